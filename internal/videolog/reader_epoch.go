package videolog

import (
	"cmp"
	"context"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// visibleEpoch is the visible part of an epoch.
type visibleEpoch struct {
	epoch cluster.Epoch
	bound protocol.Watermark
	// isExact means that nothing beyond bound had been acknowledged when it was obtained.
	isExact bool
	// hasWriter means that the owner is writing the epoch and lets no import pass its end. isFenced means that the epoch
	// may have a seal.
	hasWriter, isFenced bool
}

// resolveEpoch returns the seal of an epoch, or its watermark. It makes no request when
// isSufficient accepts the cached watermark.
func (r *Reader) resolveEpoch(ctx context.Context, camera string, epoch cluster.Epoch,
	isSufficient func(protocol.Watermark) bool) visibleEpoch {
	switch {
	case epoch.Seal != nil:
		return visibleEpoch{
			epoch: epoch, bound: protocol.GetSealWatermark(*epoch.Seal), isExact: epoch.Seal.ExtendableUntil == 0,
		}
	case epoch.Import:
		return visibleEpoch{epoch: epoch, isExact: true}
	}
	if cached := r.getEpochState(epochKey{camera, epoch.Number}).watermark; isSufficient(cached) {
		return visibleEpoch{epoch: epoch, bound: cached}
	}
	return r.fetchOpenEpoch(ctx, camera, epoch)
}

// resolveEpochs returns the epochs that overlap interval, ordered by start, and the part of the
// coverage that follows from the epochs alone. isCurrent means that camera was read linearizably;
// otherwise a fenced epoch may already have a longer seal.
func (r *Reader) resolveEpochs(ctx context.Context, camera cluster.Camera, interval clock.Interval,
	isCurrent bool) ([]visibleEpoch, Coverage) {
	coverage := Coverage{
		AcknowledgedUntil: camera.ExpiredBefore, Exact: true, isSealed: true, camera: camera, isCurrent: isCurrent,
	}
	for _, pruned := range camera.ListPrunedIntervals() {
		coverage.Missing = protocol.AppendMissing(coverage.Missing, pruned, interval, cluster.CauseExpired)
	}
	var epochs []visibleEpoch
	var previousEnd, importedUntil clock.Time
	isPreviousEndExact, isPreviousFenced := true, false
	for _, epoch := range camera.Epochs {
		e := r.resolveEpoch(ctx, camera.ID, epoch, func(cached protocol.Watermark) bool {
			return max(previousEnd, cached.End) >= interval.End
		})
		if epoch.Import {
			importedUntil = max(importedUntil, e.bound.End)
		} else {
			unknown := clock.Interval{Start: previousEnd}
			if e.bound.Sequence > 0 {
				if !isPreviousEndExact || isPreviousFenced {
					unknown.End = cmp.Or(e.bound.Start, e.bound.End)
					coverage.mayLackSeal = coverage.mayLackSeal || unknown.Start < unknown.End && unknown.Overlaps(interval)
				}
				e.bound.Start, previousEnd, isPreviousEndExact = max(e.bound.Start, previousEnd), max(previousEnd, e.bound.End),
					true
				isPreviousFenced = false
			}
			coverage.Missing = protocol.AppendMissing(coverage.Missing, unknown, interval, cluster.CauseUnavailable)
			if epoch.Seal != nil {
				unknown = clock.Interval{Start: cmp.Or(previousEnd, epoch.OpenedAt), End: epoch.Seal.ExtendableUntil}
				coverage.Missing = protocol.AppendMissing(coverage.Missing, unknown, interval, cluster.CauseUnavailable)
			} else {
				isPreviousEndExact = isPreviousEndExact && e.isExact && (isCurrent || !e.isFenced)
				isPreviousFenced = isPreviousFenced || e.isFenced
				coverage.isSealed = false
			}
			coverage.newest, coverage.isFenced = e, coverage.isFenced || e.isFenced
		}
		if e.bound.Sequence > 0 && interval.Overlaps(clock.Interval{Start: e.bound.Start, End: e.bound.End}) {
			epochs = append(epochs, e)
		} else if e.bound.Sequence > 0 {
			coverage.addNeighbor(clock.Interval{Start: e.bound.Start, End: e.bound.End}, interval)
		}
	}
	if isPreviousEndExact { // Otherwise a writer's unknown segments may precede the import.
		previousEnd = max(previousEnd, importedUntil)
	}
	coverage.AcknowledgedUntil, coverage.Exact = max(coverage.AcknowledgedUntil, previousEnd), isPreviousEndExact
	sortByStart(epochs, func(e visibleEpoch) clock.Time { return e.bound.Start })
	return epochs, coverage
}
