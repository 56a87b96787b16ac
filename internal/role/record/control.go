package record

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	// Each change of capacity is a write to the control state, so small ones are not published.
	capacityTolerance     = 0.05
	capacityCheckInterval = 10 * time.Second
)

// followControl applies changes of the view, and publishes changes of capacity, until ctx ends.
func (r *role) followControl(ctx context.Context, control *controlclient.Client, replicaReady <-chan struct{},
	bandwidths <-chan float64) {
	subscription := control.Subscribe()
	defer subscription.Close()
	ticker := time.NewTicker(capacityCheckInterval)
	defer ticker.Stop()
	published := r.getCapacity()
	var nodesRevision int64
	for {
		select {
		case <-replicaReady:
			r.env.SetReady(true)
			replicaReady = nil
		case <-subscription.Ready():
			r.applyPolicy(control, subscription.TakeChanges().CameraIDs) // The first changes are the whole view.
			if revision := sumRecordNodeRevisions(control); revision != nodesRevision {
				nodesRevision = revision
				r.repairer.Load().RequestRound()
			}
		case r.bytesPerSecond = <-bandwidths:
			published.DiskBytesPerSecond = r.bytesPerSecond
			control.SetCapacity(published)
		case <-ticker.C:
			if current := r.getCapacity(); math.Abs(float64(current.DiskBytes-published.DiskBytes)) > capacityTolerance*float64(
				published.DiskBytes) {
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

// applyPolicy gives the store the current retention and holds.
func (r *role) applyPolicy(control *controlclient.Client, changedCameraIDs []string) {
	for _, id := range changedCameraIDs {
		delete(r.holds, id)
		camera, _ := control.GetCamera(id)
		for _, hold := range camera.Holds {
			r.holds[id] = append(r.holds[id], hold.Interval)
		}
	}
	r.store.SetPolicy(volume.Policy{Retention: control.GetSettings().Retention, Holds: maps.Clone(r.holds)})
}

func (r *role) getCapacity() cluster.Capacity {
	capacity := r.env.GetBaseCapacity()
	capacity.DiskBytesPerSecond = r.bytesPerSecond
	for _, disk := range r.store.GetStatus() {
		if disk.Failure == nil {
			capacity.DiskBytes += disk.CapacityBytes - disk.HeldBytes
		}
	}
	capacity.DiskBytes = max(capacity.DiskBytes, 1) // Zero would mean unlimited.
	return capacity
}
