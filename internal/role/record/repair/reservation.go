package repair

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster"
)

var errSpaceReserved = errors.New("the remaining space is reserved for admitted recording: add a machine or disks")

// reservation is this node's cluster.RepairTarget.ReservedBytes. Sources plan independently, so only their destination
// can enforce it.
type reservation struct {
	bytes   atomic.Int64
	refresh rate.Sometimes
}

// refreshReservation keeps the previous value if control does not answer.
func (r *Repairer) refreshReservation(ctx context.Context) {
	r.reservation.refresh.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, minRetryInterval)
		defer cancel()
		targets, _ := r.Control.FetchRepairTargets(ctx)
		for _, target := range targets {
			if target.Name == r.Name {
				r.reservation.bytes.Store(target.ReservedBytes)
			}
		}
	})
}

// checkReservation decides on an unheld segment of epoch.
func (r *Repairer) checkReservation(epoch cluster.Epoch) error {
	reservedBytes := r.reservation.bytes.Load()
	if reservedBytes == 0 || slices.ContainsFunc(epoch.Nodeset, func(name string) bool {
		member, _ := r.Control.GetNode(name)
		return member.State == cluster.NodeDecommissioning
	}) {
		return nil
	}
	var availableBytes int64
	for _, disk := range r.Store.GetStatus() {
		availableBytes += disk.AvailableBytes - disk.QueuedBytes
	}
	if availableBytes <= reservedBytes {
		return errSpaceReserved
	}
	return nil
}
