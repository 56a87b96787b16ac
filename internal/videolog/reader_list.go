package videolog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// MaxListLimit is the largest page of ListSegments.
const MaxListLimit = protocol.MaxListedHeaders - 1

const concurrentEpochCount = 16

// keyframeSearchWindows are the distances that FindKeyframe looks back, in turn.
var keyframeSearchWindows = []time.Duration{4 * time.Second, time.Minute, 10 * time.Minute}

var listingTimeouts = map[protocol.Progress]time.Duration{
	protocol.MissingSegments:  requiredAnswerTimeout,
	protocol.MissingLocations: usefulAnswerTimeout,
	protocol.MissingExpired:   optionalAnswerTimeout,
	protocol.Complete:         0,
}

// Coverage is what a camera's log holds in an interval.
type Coverage struct {
	// Runs overlap the interval, are not clipped to it, and are in time order.
	Runs []segment.Run
	// Missing is in time order, is clipped to the interval, and overlaps no run.
	Missing []MissingRange
	// AcknowledgedUntil is the End of the camera's newest visible segment. It is only a lower bound
	// unless Exact is set, which means that nothing later was acknowledged before the query. No
	// node is asked when the log is already known to extend past the interval.
	AcknowledgedUntil clock.Time
	Exact             bool

	camera    cluster.Camera
	isCurrent bool // camera was read linearizably
	isSealed  bool
	newest    extent // of the last epoch that is not an import
	isFenced  bool   // describes any unsealed epoch
	// hasUncertainTail means that Missing includes the unknown end of an unsealed epoch.
	hasUncertainTail bool
}

// SegmentList is one page of segments. When Truncated, continue from the last segment's End.
type SegmentList struct {
	Segments  []SegmentInfo
	Missing   []MissingRange
	Truncated bool

	hasUncertainTail bool
}

// ListRuns returns the coverage of interval. It reports an uncertain end of the log as unavailable
// and does not wait for a seal.
func (r *Reader) ListRuns(ctx context.Context, camera string, interval clock.Interval) (Coverage, error) {
	extents, coverage, err := r.resolveCurrentExtents(ctx, camera, interval)
	if err != nil {
		return Coverage{}, err
	}
	if coverage, err = r.listExtentRuns(ctx, camera, interval, extents, coverage); err != nil {
		return coverage, err
	}
	extents = r.resolveUnseenImports(ctx, &coverage, interval)
	return r.listExtentRuns(ctx, camera, interval, extents, coverage)
}

// listCameraRuns returns the coverage of a camera that was read linearizably, up to the known end of its log.
func (r *Reader) listCameraRuns(ctx context.Context, camera cluster.Camera, interval clock.Interval) (Coverage, error) {
	extents, coverage := r.resolveExtents(ctx, camera, interval, true)
	return r.listExtentRuns(ctx, camera.ID, interval, extents, coverage)
}

func (r *Reader) listExtentRuns(ctx context.Context, camera string, interval clock.Interval, extents []extent,
	coverage Coverage) (Coverage, error) {
	listings := make([]*protocol.Listing, len(extents))
	var group errgroup.Group
	group.SetLimit(concurrentEpochCount)
	for index, e := range extents {
		group.Go(func() error {
			listings[index] = r.listEpoch(ctx, camera, e, interval, 0)
			return nil
		})
	}
	_ = group.Wait()
	coverage.addListings(listings)
	return coverage, ctx.Err()
}

// ListSegments returns the first limit acknowledged segments that overlap interval, in time order.
// A limit outside 1 to MaxListLimit means MaxListLimit. A page that reaches an uncertain end of the
// log waits up to sealTimeout for it to become known, and then reports it as unavailable.
func (r *Reader) ListSegments(ctx context.Context, camera string, interval clock.Interval, limit int) (SegmentList,
	error) {
	if limit < 1 || limit > MaxListLimit {
		limit = MaxListLimit
	}
	for deadline := time.Now().Add(sealTimeout); ; {
		list, err := r.listPage(ctx, camera, interval, limit)
		if err != nil || !list.hasUncertainTail || time.Now().After(deadline) {
			return list, err
		}
		if !concurrency.Sleep(ctx, retryDelay) {
			return SegmentList{}, ctx.Err()
		}
	}
}

func (r *Reader) listPage(ctx context.Context, camera string, interval clock.Interval, limit int) (SegmentList, error) {
	extents, coverage, err := r.resolveCurrentExtents(ctx, camera, interval)
	if err != nil {
		return SegmentList{}, err
	}
	var segments []SegmentInfo
	addExtents := func(extents []extent) {
		var listings []*protocol.Listing
		for _, e := range extents {
			if len(segments) > limit && e.bound.Start >= segments[limit].Start {
				break
			}
			listing := r.listEpoch(ctx, camera, e, interval, limit+1)
			listings, segments = append(listings, listing), append(segments, listing.ListSegments()...)
			sortByStart(segments, func(info SegmentInfo) clock.Time { return info.Start })
		}
		coverage.addListings(listings)
	}
	addExtents(extents)
	page := interval
	if len(segments) > limit {
		page.End = segments[limit].Start
	}
	addExtents(r.resolveUnseenImports(ctx, &coverage, page))
	list := SegmentList{
		Segments: segments[:min(len(segments), limit)], Missing: coverage.Missing, Truncated: len(segments) > limit,
	}
	if list.Truncated {
		list.Missing = slices.DeleteFunc(list.Missing, func(missing MissingRange) bool {
			return missing.Start >= segments[limit-1].End
		})
	}
	list.hasUncertainTail = coverage.hasUncertainTail &&
		slices.ContainsFunc(list.Missing, func(missing MissingRange) bool {
			return missing.Cause == cluster.CauseUnavailable
		})
	for index := range list.Segments {
		info := &list.Segments[index]
		slices.Sort(info.Nodes)
		for _, name := range info.Nodes {
			info.Machines = append(info.Machines, protocol.GetMachine(r.control, name))
		}
	}
	return list, ctx.Err()
}

// FindKeyframe returns the segment with the last keyframe at or before t from which the video is
// contiguous up to t. It returns false when there is none within 10 minutes, such as when t lies in
// a gap.
func (r *Reader) FindKeyframe(ctx context.Context, camera string, t clock.Time) (SegmentInfo, bool, error) {
	for _, window := range keyframeSearchWindows {
		interval := clock.Interval{Start: t.Add(-window), End: min(t, clock.MaxTime-1) + 1}
		list, err := r.ListSegments(ctx, camera, interval, MaxListLimit)
		if err != nil {
			return SegmentInfo{}, false, err
		}
		contiguousFrom := interval.End
		for _, info := range slices.Backward(list.Segments) {
			if info.End < contiguousFrom {
				break
			}
			if info.FirstKeyframe != 0 && info.FirstKeyframe <= t {
				return info, true, nil
			}
			contiguousFrom = info.Start
		}
		if slices.ContainsFunc(list.Missing, func(missing MissingRange) bool {
			return missing.Cause == cluster.CauseUnavailable && missing.Contains(contiguousFrom-1)
		}) {
			return SegmentInfo{}, false, fmt.Errorf("video of camera %q at %s: %w", camera, t, ErrUnavailable)
		}
		if contiguousFrom > interval.Start {
			break
		}
	}
	return SegmentInfo{}, false, nil
}

func (r *Reader) listEpoch(ctx context.Context, camera string, e extent, interval clock.Interval,
	limit int) *protocol.Listing {
	request := protocol.Request{
		Kind: protocol.KindList, Camera: camera, Epoch: e.epoch.Number, Interval: interval, Limit: limit,
	}
	members := protocol.ListMembers(r.control, e.epoch)
	listing := protocol.NewListing(request, e.bound, len(members))
	r.queryNodes(ctx, members, request, requiredAnswerTimeout, func(received answer) time.Duration {
		listing.AddResponse(received.node, received.Response)
		return listingTimeouts[listing.GetProgress()]
	})
	return listing
}

// addListings merges the results of the epochs. An import's run can lie within a missing range.
func (c *Coverage) addListings(listings []*protocol.Listing) {
	candidates := c.Missing
	for _, listing := range listings {
		c.Runs, candidates = append(c.Runs, listing.ListRuns()...), append(candidates, listing.ListMissing()...)
	}
	sortByStart(c.Runs, func(run segment.Run) clock.Time { return run.Start })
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
		for _, part := range subtractIntervals(candidate.Interval, occupied) {
			if last := len(c.Missing) - 1; last >= 0 && c.Missing[last].End == part.Start &&
				c.Missing[last].Cause == candidate.Cause {
				c.Missing[last].End = part.End
			} else {
				c.Missing = append(c.Missing, MissingRange{Interval: part, Cause: candidate.Cause})
			}
		}
	}
}
