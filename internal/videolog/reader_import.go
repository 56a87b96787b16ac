package videolog

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// resolveUnseenImports returns the imports that the view lacks and that lie in the gaps of coverage within
// interval. If control does not answer, it reports as unavailable the gaps that such an import may fill.
func (r *Reader) resolveUnseenImports(ctx context.Context, coverage *Coverage,
	interval clock.Interval) (epochs []visibleEpoch) {
	known, gaps := coverage.camera, coverage.listFillableGaps(interval)
	if coverage.isCurrent || len(gaps) == 0 {
		return nil
	}
	if r.isRefreshInBackoff() && len(r.listUnseenCopies(ctx, known, gaps)) == 0 {
		return nil
	}
	current, found := r.refreshCamera(ctx, known.ID)
	if !found {
		unseen := r.listUnseenCopies(ctx, known, gaps)
		coverage.Missing, coverage.mayLackSeal = append(coverage.Missing, unseen...), coverage.mayLackSeal || len(unseen) > 0
	}
	for _, epoch := range current.Epochs {
		if epoch.Import && epoch.Seal != nil && mayBeUnseenImport(known, epoch.Number) &&
			slices.ContainsFunc(gaps, clock.Interval{Start: epoch.Seal.Start, End: epoch.Seal.End}.Overlaps) {
			epochs = append(epochs, visibleEpoch{epoch: epoch, bound: protocol.GetSealWatermark(*epoch.Seal), isExact: true})
		}
	}
	sortByStart(epochs, func(e visibleEpoch) clock.Time { return e.bound.Start })
	return epochs
}

// listFillableGaps returns the gaps within interval in which an import can lie.
func (c *Coverage) listFillableGaps(interval clock.Interval) []clock.Interval {
	return c.listGaps(clock.Interval{
		Start: max(interval.Start, c.camera.AdmittedAt), End: min(interval.End, c.AcknowledgedUntil),
	}, nil)
}

func mayBeUnseenImport(known cluster.Camera, number uint32) bool {
	epoch, _ := known.GetEpoch(number)
	return number > known.LastEpoch || epoch.Import && epoch.Seal == nil
}

// listUnproposedImports returns the numbers of the unsealed imports whose owners confirm that they have sent no seal.
func (r *Reader) listUnproposedImports(ctx context.Context, known cluster.Camera) (numbers []uint32) {
	for _, epoch := range known.Epochs {
		if !epoch.Import || epoch.Seal != nil {
			continue
		}
		request := protocol.Request{Kind: protocol.KindGetWatermark, Camera: known.ID, Epoch: epoch.Number}
		r.queryNodes(ctx, []string{epoch.Owner}, request, requiredAnswerTimeout, func(received answer) time.Duration {
			if received.IsImportUnproposed {
				numbers = append(numbers, epoch.Number)
			}
			return 0
		})
	}
	return numbers
}

// listUnseenCopies returns the parts of gaps for which a record node holds segments that may belong to an
// import whose seal known lacks. If it may not ask them, that is all of gaps.
func (r *Reader) listUnseenCopies(ctx context.Context, known cluster.Camera,
	gaps []clock.Interval) (missing []MissingRange) {
	records, isAdmitted := r.admitBroadcast()
	if !isAdmitted {
		for _, gap := range gaps {
			missing = protocol.AppendMissing(missing, gap, gap, cluster.CauseUnavailable)
		}
		return missing
	}
	request := protocol.Request{
		Kind: protocol.KindGetFence, Camera: known.ID,
		Interval: clock.Interval{Start: gaps[0].Start, End: gaps[len(gaps)-1].End},
	}
	unproposed := r.listUnproposedImports(ctx, known)
	r.queryNodes(ctx, listNames(records), request, usefulAnswerTimeout,
		func(received answer) time.Duration {
			for _, run := range received.Runs {
				if mayBeUnseenImport(known, run.Epoch) && !slices.Contains(unproposed, run.Epoch) {
					for _, gap := range gaps {
						missing = protocol.AppendMissing(missing, run.Interval(), gap, cluster.CauseUnavailable)
					}
				}
			}
			return usefulAnswerTimeout
		})
	return missing
}
