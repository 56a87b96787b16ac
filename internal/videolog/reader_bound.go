package videolog

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// fetchOpenEpoch returns the visible part of an unsealed epoch, from its owner or else from its members.
func (r *Reader) fetchOpenEpoch(ctx context.Context, camera string, epoch cluster.Epoch) visibleEpoch {
	key, members := epochKey{camera, epoch.Number}, protocol.ListMembers(r.control, epoch)
	query := protocol.NewBoundQuery(camera, epoch, len(members), r.getEpochState(key).watermark)
	result := visibleEpoch{epoch: epoch}
	request := protocol.Request{Kind: protocol.KindGetWatermark, Camera: camera, Epoch: epoch.Number}
	r.queryNodes(ctx, []string{epoch.Owner}, request, usefulAnswerTimeout, func(received answer) time.Duration {
		query.AddOwnerResponse(received.Response)
		result.hasWriter = received.Status == protocol.StatusOK && received.ImportFloor == 0
		return 0
	})
	r.queryTails(ctx, members, query)
	if query.NeedsWriteBack() {
		r.queryTails(ctx, members, query)
	}
	result.bound, result.isExact = query.GetBound()
	result.bound, result.isFenced = r.mergeEpochState(key, epochState{watermark: result.bound}).watermark, query.IsFenced()
	return result
}

// queryTails runs one round of query on members, unless its bound is already exact.
func (r *Reader) queryTails(ctx context.Context, members []string, query *protocol.BoundQuery) {
	if _, isExact := query.GetBound(); isExact {
		return
	}
	r.queryNodes(ctx, members, query.BuildTailRequest(), usefulAnswerTimeout, func(received answer) time.Duration {
		query.AddTail(received.node, received.Response)
		if _, isExact := query.GetBound(); isExact {
			return 0
		}
		return usefulAnswerTimeout
	})
}

// resolveCurrentEpochs is resolveEpochs for a camera in the view. If interval reaches the end of the
// log, it confirms that the view lacks no epoch or seal. It reports an end that stays uncertain as
// unavailable.
func (r *Reader) resolveCurrentEpochs(ctx context.Context, id string, interval clock.Interval) ([]visibleEpoch,
	Coverage,
	error) {
	earlierSettings := r.waitForRecordMerge(ctx)
	camera, err := r.getCamera(ctx, id, 0)
	if err != nil {
		return nil, Coverage{}, err
	}
	epochs, coverage := r.resolveEpochs(ctx, camera, interval, false)
	if coverage.AcknowledgedUntil >= interval.End && !coverage.mayLackSeal {
		r.addLostEpochs(&coverage, interval, earlierSettings)
		return epochs, coverage, nil
	}
	newest := coverage.newest
	newest.isExact, newest.isFenced = coverage.Exact, coverage.isFenced
	current, isConfirmed := r.confirmView(ctx, camera, newest)
	if current != nil {
		epochs, coverage = r.resolveEpochs(ctx, *current, interval, true)
	}
	coverage.Exact = coverage.Exact && isConfirmed
	if !coverage.Exact && coverage.AcknowledgedUntil < interval.End {
		uncertain := clock.Interval{Start: max(coverage.AcknowledgedUntil, camera.AdmittedAt), End: clock.MaxTime}
		coverage.Missing = protocol.AppendMissing(coverage.Missing, uncertain, interval, cluster.CauseUnavailable)
		coverage.mayLackSeal = coverage.mayLackSeal || uncertain.Overlaps(interval)
	}
	r.addLostEpochs(&coverage, interval, earlierSettings)
	return epochs, coverage, nil
}

// waitForRecordMerge returns the settings once they lack AreSnapshotsMerging, or after requiredAnswerTimeout. A quorum
// recovery thereby delays reads across a gap, where it would otherwise fail them.
func (r *Reader) waitForRecordMerge(ctx context.Context) cluster.Settings {
	const pollInterval = 20 * time.Millisecond
	for start := time.Now(); ; {
		settings := r.GetSettings()
		if !settings.AreSnapshotsMerging || time.Since(start) >= requiredAnswerTimeout ||
			!concurrency.Sleep(ctx, pollInterval) {
			return settings
		}
	}
}

// addLostEpochs reports the unexpired part of interval for which control may lack epochs as unavailable. addListings
// subtracts the runs that are found. Only a writer that is not fenced shows that no epoch follows its own.
// earlierSettings are from before the camera was read, since a merge can end during the read.
func (r *Reader) addLostEpochs(coverage *Coverage, interval clock.Interval, earlierSettings cluster.Settings) {
	settings := earlierSettings
	if settings.EpochsLostSince == 0 {
		settings = r.GetSettings()
	}
	if settings.AreSnapshotsMerging {
		settings.EpochsLostSince = 1
	} else if settings.EpochsLostSince == 0 {
		return
	}
	unknown := clock.Interval{
		Start: max(coverage.camera.AdmittedAt, coverage.camera.ExpiredBefore, settings.ResolveCamera(&coverage.camera).ExpiryTime,
			settings.EpochsLostSince),
		End: clock.MaxTime,
	}
	if coverage.newest.hasWriter && !coverage.isFenced {
		unknown.End = coverage.AcknowledgedUntil
	}
	coverage.Missing = protocol.AppendMissing(coverage.Missing, unknown, interval, cluster.CauseUnavailable)
}
