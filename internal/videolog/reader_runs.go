package videolog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const concurrentEpochCount = 16

// Coverage is what a camera's log holds in an interval.
type Coverage struct {
	// Runs overlap the interval, are not clipped to it, and are in time order.
	Runs []segment.Run
	// Missing is in time order, is clipped to the interval, and overlaps no run.
	Missing []MissingRange
	// IsTruncated means that the result ends with its last run, before the end of the interval.
	IsTruncated bool
	// PreviousEnd and NextStart estimate where the nearest video outside the interval ends and starts. They are
	// zero if there is none.
	PreviousEnd, NextStart clock.Time
	// AcknowledgedUntil is the End of the camera's newest visible segment. It is only a lower bound
	// unless Exact is set, which means that nothing later was acknowledged before the query. No
	// node is asked when the log is already known to extend past the interval.
	AcknowledgedUntil clock.Time
	Exact             bool

	camera    cluster.Camera
	isCurrent bool // camera was read linearizably
	isSealed  bool
	newest    visibleEpoch // the last epoch that is not an import
	isFenced  bool         // describes any unsealed epoch
	// mayLackSeal means that Missing includes the unknown end of an unsealed epoch, or an import whose seal is unknown.
	mayLackSeal bool
}

// ListRuns returns the coverage of interval. It reports an uncertain end of the log as unavailable
// and does not wait for a seal.
func (r *Reader) ListRuns(ctx context.Context, camera string, interval clock.Interval) (Coverage, error) {
	return r.ListFirstRuns(ctx, camera, interval, math.MaxInt32)
}

// ListFirstRuns is ListRuns with at most limit runs, at a cost that does not depend on the later ones.
func (r *Reader) ListFirstRuns(ctx context.Context, camera string, interval clock.Interval, limit int) (Coverage,
	error) {
	return r.ListRunsAround(ctx, camera, interval, interval, limit)
}

// ListRunsAround is ListFirstRuns for a caller that needs only the gaps that overlap focus. Unless there is one, it does
// not ask control for the imports that the view may lack in the rest of interval.
func (r *Reader) ListRunsAround(ctx context.Context, camera string, interval, focus clock.Interval,
	limit int) (Coverage, error) {
	epochs, coverage, err := r.resolveCurrentEpochs(ctx, camera, interval)
	if err != nil {
		return Coverage{}, err
	}
	interval = r.addRuns(ctx, &coverage, epochs, interval, limit)
	if slices.ContainsFunc(coverage.listFillableGaps(interval), focus.Overlaps) {
		r.addRuns(ctx, &coverage, r.resolveUnseenImports(ctx, &coverage, interval), interval, limit)
	}
	return coverage, ctx.Err()
}

// listCameraRuns returns the coverage of a camera that was read linearizably, up to the known end of its log.
func (r *Reader) listCameraRuns(ctx context.Context, camera cluster.Camera, interval clock.Interval) (Coverage, error) {
	epochs, coverage := r.resolveEpochs(ctx, camera, interval, true)
	r.addRuns(ctx, &coverage, epochs, interval, math.MaxInt32)
	return coverage, ctx.Err()
}

// addRuns lists epochs, which are ordered by start, and keeps the first limit runs. It returns the part of
// interval that coverage then describes.
func (r *Reader) addRuns(ctx context.Context, coverage *Coverage, epochs []visibleEpoch, interval clock.Interval,
	limit int) clock.Interval {
	coverage.addListings(nil) // orders Missing even without an epoch
	for batch := range slices.Chunk(epochs, concurrentEpochCount) {
		if batch[0].bound.Start >= interval.End {
			break
		}
		pages := make([][]*protocol.Listing, len(batch))
		var queries sync.WaitGroup
		for index, e := range batch {
			queries.Go(func() { pages[index] = r.listEpochRuns(ctx, coverage.camera.ID, e, interval, limit+1) })
		}
		queries.Wait()
		listings := slices.Concat(pages...)
		coverage.addListings(listings)
		for _, listing := range listings {
			for _, run := range listing.GetOuterRuns() {
				coverage.addNeighbor(run.Interval(), interval)
			}
		}
		if len(coverage.Runs) > limit {
			coverage.Runs, coverage.IsTruncated = coverage.Runs[:limit], true
			interval.End = coverage.Runs[limit-1].End
		}
	}
	coverage.Missing = slices.DeleteFunc(coverage.Missing, func(missing MissingRange) bool {
		return missing.Start >= interval.End
	})
	return interval
}

// listEpochRuns returns consecutive pages that cover interval, or that have at least count runs.
func (r *Reader) listEpochRuns(ctx context.Context, camera string, e visibleEpoch, interval clock.Interval,
	count int) (pages []*protocol.Listing) {
	for count > 0 && interval.Start < interval.End && ctx.Err() == nil {
		page := r.listEpoch(ctx, e, protocol.Request{Camera: camera, Interval: interval, RunLimit: count + 1})
		// The next page may repeat the last run.
		pages, count, interval.Start = append(pages, page), count-max(len(page.ListRuns())-1, 0), page.GetEnd()
	}
	return pages
}

// listEpoch completes request as a KindList of e, and sends it to the members.
func (r *Reader) listEpoch(ctx context.Context, e visibleEpoch, request protocol.Request) *protocol.Listing {
	request.Kind, request.Epoch = protocol.KindList, e.epoch.Number
	members := r.chooseRecipients(request.Camera, e.epoch)
	listing := protocol.NewListing(request, e.epoch, e.bound, len(members.first)+len(members.spares))
	listing.Retention = r.getRetention(request.Camera)
	var answered, holders []string
	isSelected := func(run segment.Run) bool { return run.Interval().Overlaps(request.Interval) }
	hasAskedAll := r.queryRecipients(ctx, members, request, requiredAnswerTimeout, func(received answer) time.Duration {
		listing.AddResponse(received.node, received.Response)
		if slices.ContainsFunc(received.PackedRuns, isSelected) || slices.ContainsFunc(received.CodedRuns, isSelected) {
			holders = append(holders, received.node)
		}
		if answered = append(answered, received.node); r.listsForImports && !e.epoch.HasWriteQuorum(e.epoch.ListOtherMembers(answered)) {
			return min(listingTimeouts[listing.GetProgress()], usefulAnswerTimeout)
		}
		return listingTimeouts[listing.GetProgress()]
	})
	if hasAskedAll && e.epoch.HasWriteQuorum(holders) {
		r.mergeEpochState(epochKey{request.Camera, e.epoch.Number}, epochState{holders: holders})
	}
	if listing.NeedsDecodedList() {
		request.Mode = protocol.ReadDecoded
		return r.listEpoch(ctx, e, request)
	}
	return listing
}

func (r *Reader) getRetention(cameraID string) protocol.Retention {
	camera, _ := r.control.GetCamera(cameraID)
	return protocol.Retention{Camera: &camera, Settings: r.GetSettings().ResolveCamera(&camera)}
}

// addListings merges the results of the epochs. An import's run can lie within a missing range.
func (c *Coverage) addListings(listings []*protocol.Listing) {
	runLists, candidates := [][]segment.Run{c.Runs}, c.Missing
	for _, listing := range listings {
		runLists, candidates = append(runLists, listing.ListRuns()), append(candidates, listing.ListMissing()...)
	}
	if len(listings) > 0 {
		c.Runs = segment.MergeRuns(slices.Concat(runLists...))
		sortByStart(c.Runs, func(run segment.Run) clock.Time { return run.Start })
	}
	sortByStart(candidates, func(missing MissingRange) clock.Time { return missing.Start })
	occupied := make([]clock.Interval, len(c.Runs))
	for index, run := range c.Runs {
		occupied[index] = run.Interval()
	}
	c.Missing = nil
	var previousEnd clock.Time
	for _, candidate := range candidates {
		candidate.Start = max(candidate.Start, previousEnd)
		previousEnd = max(previousEnd, candidate.End)
		for _, part := range clock.SubtractIntervals(candidate.Interval, occupied) {
			if last := len(c.Missing) - 1; last >= 0 && c.Missing[last].End == part.Start &&
				c.Missing[last].Cause == candidate.Cause {
				c.Missing[last].End = part.End
			} else {
				candidate.Interval = part
				c.Missing = append(c.Missing, candidate)
			}
		}
	}
}

// addNeighbor takes the time span of video that may lie outside interval.
func (c *Coverage) addNeighbor(video, interval clock.Interval) {
	if video.End <= interval.Start {
		c.PreviousEnd = max(c.PreviousEnd, video.End)
	} else if video.Start >= interval.End {
		c.NextStart = min(cmp.Or(c.NextStart, video.Start), video.Start)
	}
}
