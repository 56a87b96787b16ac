package repair

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/time/rate"
)

var errSpaceReserved = errors.New("the remaining space is reserved for admitted recording: add a machine or disks")

// reservation is this node's cluster.RepairTarget.ReservedBytes. Sources plan independently, so only their destination
// can enforce it.
type reservation struct {
	bytes atomic.Int64
	// spareBytes is what repair may still write. Unlike the available space it does not rise when video expires.
	spareBytes atomic.Int64
	refresh    rate.Sometimes
}

// refreshReservation keeps the previous value if control does not answer.
func (r *Repairer) refreshReservation(ctx context.Context) {
	r.reservation.refresh.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, minRetryInterval)
		defer cancel()
		targets, _ := r.Control.FetchRepairTargets(ctx)
		for _, target := range targets {
			if target.Name == r.Name {
				r.reservation.spareBytes.Store(target.AvailableBytes - target.ReservedBytes)
				r.reservation.bytes.Store(target.ReservedBytes)
			}
		}
	})
}

// checkReservation decides on an unheld segment of size bytes.
func (r *Repairer) checkReservation(ctx context.Context, size int64) error {
	r.refreshReservation(ctx)
	reservedBytes := r.reservation.bytes.Load()
	if reservedBytes == 0 {
		return nil
	}
	var availableBytes int64
	for _, disk := range r.Store.GetStatus() {
		availableBytes += disk.AvailableBytes - disk.QueuedBytes
	}
	if availableBytes <= reservedBytes || r.reservation.spareBytes.Add(-size) < 0 {
		return errSpaceReserved
	}
	return nil
}
