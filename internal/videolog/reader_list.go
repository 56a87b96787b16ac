package videolog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// MaxListLimit is the largest page of ListSegments.
const MaxListLimit = protocol.MaxListedHeaders - 1

// keyframeSearchWindows are the distances that FindKeyframe looks back, in turn.
var keyframeSearchWindows = []time.Duration{4 * time.Second, time.Minute, 10 * time.Minute}

var listingTimeouts = map[protocol.Progress]time.Duration{
	protocol.MissingSegments:  requiredAnswerTimeout,
	protocol.MissingCopies:    optionalAnswerTimeout,
	protocol.MissingLocations: usefulAnswerTimeout,
	protocol.MissingExpired:   optionalAnswerTimeout,
	protocol.Complete:         0,
}

// SegmentList is one page of segments. When Truncated, continue from the last segment's End.
type SegmentList struct {
	Segments  []SegmentInfo
	Missing   []MissingRange
	Truncated bool

	mayLackSeal bool
}

// ListSegments returns the first limit acknowledged segments that overlap interval, in time order.
// A limit outside 1 to MaxListLimit means MaxListLimit. A page that depends on an unknown seal, of the end
// of the log or of an import, waits up to sealTimeout for it, and then reports that interval as unavailable.
func (r *Reader) ListSegments(ctx context.Context, camera string, interval clock.Interval, limit int) (SegmentList,
	error) {
	if limit < 1 || limit > MaxListLimit {
		limit = MaxListLimit
	}
	for deadline := time.Now().Add(sealTimeout); ; {
		list, err := r.listPage(ctx, camera, interval, limit)
		if err != nil || !list.mayLackSeal || time.Now().After(deadline) {
			return list, err
		}
		if !concurrency.Sleep(ctx, retryDelay) {
			return SegmentList{}, ctx.Err()
		}
	}
}

func (r *Reader) listPage(ctx context.Context, camera string, interval clock.Interval, limit int) (SegmentList, error) {
	epochs, coverage, err := r.resolveCurrentEpochs(ctx, camera, interval)
	if err != nil {
		return SegmentList{}, err
	}
	var segments []SegmentInfo
	addEpochs := func(epochs []visibleEpoch) {
		var listings []*protocol.Listing
		for _, e := range epochs {
			if len(segments) > limit && e.bound.Start >= segments[limit].Start {
				break
			}
			listing := r.listEpoch(ctx, e, protocol.Request{
				Camera: camera, Interval: interval, Limit: limit + 1, RunLimit: limit + 1,
			})
			listings, segments = append(listings, listing), append(segments, listing.ListSegments()...)
			sortByStart(segments, func(info SegmentInfo) clock.Time { return info.Start })
		}
		coverage.addListings(listings)
	}
	addEpochs(epochs)
	page := interval
	if len(segments) > limit {
		page.End = segments[limit].Start
	}
	addEpochs(r.resolveUnseenImports(ctx, &coverage, page))
	list := SegmentList{
		Segments: segments[:min(len(segments), limit)], Missing: coverage.Missing, Truncated: len(segments) > limit,
	}
	if list.Truncated {
		list.Missing = slices.DeleteFunc(list.Missing, func(missing MissingRange) bool {
			return missing.Start >= segments[limit-1].End
		})
	}
	list.mayLackSeal = coverage.mayLackSeal &&
		slices.ContainsFunc(list.Missing, func(missing MissingRange) bool {
			return missing.Cause == cluster.CauseUnavailable
		})
	for index := range list.Segments {
		info := &list.Segments[index]
		slices.Sort(info.Nodes)
		slices.Sort(info.ParityNodes)
		for _, name := range append(slices.Clip(info.Nodes), info.ParityNodes...) {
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
