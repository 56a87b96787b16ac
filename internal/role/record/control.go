package record

import (
	"context"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// Each change of capacity is a write to the control state, so small ones are not published.
	capacityTolerance     = 0.05
	capacityCheckInterval = time.Second
	// A node is published as full from when less than the first share of its capacity is available, until the second
	// is. The first leaves time to renew its nodesets. An eviction frees about 3%, so it does not end that state.
	fullShare, notFullShare = 0.03, 0.08
	// recordDutyDivisor bounds the time spent on encoding the control record to one part in this many.
	recordDutyDivisor = 10
)

// followControl applies changes of the view, and publishes changes of capacity, until ctx ends.
func (r *role) followControl(ctx context.Context, control *controlclient.Client, replicaReady <-chan struct{},
	bandwidths <-chan float64) {
	subscription := control.Subscribe()
	defer subscription.Close()
	ticker := time.NewTicker(capacityCheckInterval)
	defer ticker.Stop()
	published := r.getCapacity(false)
	var nodesRevision int64
	for {
		select {
		case <-replicaReady:
			r.env.SetReady(true)
			replicaReady = nil
		case <-subscription.Ready():
			subscription.TakeChanges()
			if revision := sumRecordNodeRevisions(control); revision != nodesRevision {
				nodesRevision = revision
				r.repairer.Load().RequestRound()
			}
		case r.bytesPerSecond = <-bandwidths:
			published.DiskBytesPerSecond, published.UnprovenDevice, r.unprovenDevice = r.bytesPerSecond, "", ""
			control.SetCapacity(published)
		case <-ticker.C:
			r.store.SetPolicyStale(!control.IsConnected())
			r.store.SetSpaceShort(control.IsDiskSpaceShort())
			current := r.getCapacity(published.IsFull)
			change := math.Abs(float64(current.DiskBytes - published.DiskBytes))
			if current.IsFull != published.IsFull || current.HasFailedDisk != published.HasFailedDisk ||
				change > capacityTolerance*float64(published.DiskBytes) {
				published = current
				control.SetCapacity(current)
			}
		case <-ctx.Done():
			return
		}
	}
}

// sumRecordNodeRevisions returns a value that changes whenever a record node of the view does.
func sumRecordNodeRevisions(control *controlclient.Client) (sum int64) {
	for _, member := range control.ListNodes(cluster.RoleRecord) {
		sum += member.Revision
	}
	return sum
}

// followRetention passes each change of the view to the store until ctx ends.
func (r *role) followRetention(ctx context.Context, control *controlclient.Client) {
	subscription := control.Subscribe()
	defer subscription.Close()
	var retry <-chan time.Time
	var lifetimeRevisions int64
	for {
		select {
		case <-subscription.Ready():
			subscription.TakeChanges()
		case <-retry:
		case <-r.store.RecordStored():
			if revision := r.store.GetStoredRevision(); revision != 0 && r.follower.HasPendingHold() {
				_ = control.ReportStoredRevision(ctx, revision) // The next heartbeat repeats it.
			}
			continue
		case <-ctx.Done():
			return
		}
		start := time.Now()
		if err := r.follower.Update(ctx, control); err != nil && ctx.Err() == nil {
			r.env.Logger.Warn("the expiry time stays as it is until control answers", "error", err)
			retry = time.After(capacityCheckInterval)
		}
		if next := r.follower.SumLifetimeRevisions(); next != lifetimeRevisions {
			lifetimeRevisions = next
			r.repairer.Load().RequestRound()
		}
		concurrency.Sleep(ctx, min(time.Since(start)*recordDutyDivisor, capacityCheckInterval))
	}
}

func (r *role) getCapacity(wasFull bool) cluster.Capacity {
	capacity := r.env.GetBaseCapacity()
	capacity.DiskBytesPerSecond, capacity.UnprovenDevice = r.bytesPerSecond, r.unprovenDevice
	capacity.IsWitness = r.config.Witness
	var availableBytes int64
	for _, disk := range r.store.GetStatus() {
		if disk.Failure != nil || disk.IsOutOfSpace {
			capacity.HasFailedDisk = true
		} else {
			capacity.DiskBytes += disk.CapacityBytes
			availableBytes += disk.AvailableBytes
		}
	}
	capacity.DiskBytes = max(capacity.DiskBytes, 1) // Zero would mean unlimited.
	availableShare := float64(availableBytes) / float64(capacity.DiskBytes)
	capacity.IsFull = availableShare < fullShare || wasFull && availableShare < notFullShare
	return capacity
}
