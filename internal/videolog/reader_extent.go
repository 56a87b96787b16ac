package videolog

import (
	"cmp"
	"context"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// extent is the visible part of an epoch.
type extent struct {
	epoch cluster.Epoch
	bound protocol.Watermark
	// isExact means that nothing beyond bound had been acknowledged when it was obtained.
	isExact bool
	// hasWriter means that the owner is writing the epoch, and isFenced that it may have a seal.
	hasWriter, isFenced bool
}

// resolveExtent returns the seal of an epoch, or its watermark. It makes no request when
// isSufficient accepts the cached watermark.
func (r *Reader) resolveExtent(ctx context.Context, camera string, epoch cluster.Epoch,
	isSufficient func(protocol.Watermark) bool) extent {
	switch {
	case epoch.Seal != nil:
		return extent{epoch: epoch, bound: protocol.GetSealWatermark(*epoch.Seal), isExact: epoch.Seal.ExtendableUntil == 0}
	case epoch.Import:
		return extent{epoch: epoch, isExact: true}
	}
	if cached := r.getEpochState(epochKey{camera, epoch.Number}).watermark; isSufficient(cached) {
		return extent{epoch: epoch, bound: cached}
	}
	return r.fetchOpenExtent(ctx, camera, epoch)
}

// resolveExtents returns the extents that overlap interval, ordered by start, and the part of the
// coverage that follows from the epochs alone. isCurrent means that camera was read linearizably;
// otherwise a fenced epoch may already have a longer seal.
func (r *Reader) resolveExtents(ctx context.Context, camera cluster.Camera, interval clock.Interval,
	isCurrent bool) ([]extent, Coverage) {
	coverage := Coverage{
		AcknowledgedUntil: camera.ExpiredBefore, Exact: true, isSealed: true, camera: camera, isCurrent: isCurrent,
	}
	coverage.Missing = protocol.AppendMissing(nil, clock.Interval{End: camera.ExpiredBefore}, interval,
		cluster.CauseExpired)
	var extents []extent
	var previousEnd clock.Time
	isPreviousEndExact, isPreviousFenced := true, false
	for _, epoch := range camera.Epochs {
		e := r.resolveExtent(ctx, camera.ID, epoch, func(cached protocol.Watermark) bool {
			return max(previousEnd, cached.End) >= interval.End
		})
		if !epoch.Import {
			unknown := clock.Interval{Start: previousEnd}
			if e.bound.Sequence > 0 {
				if !isPreviousEndExact || isPreviousFenced {
					unknown.End = cmp.Or(e.bound.Start, e.bound.End)
					coverage.hasUncertainTail = coverage.hasUncertainTail || unknown.Start < unknown.End && unknown.Overlaps(interval)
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
			extents = append(extents, e)
		}
	}
	coverage.AcknowledgedUntil, coverage.Exact = max(coverage.AcknowledgedUntil, previousEnd), isPreviousEndExact
	sortByStart(extents, func(e extent) clock.Time { return e.bound.Start })
	return extents, coverage
}
