package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// MaxKeyframeDistance is how far a hold reaches back for a keyframe.
const MaxKeyframeDistance = time.Minute

// IsHeld reports whether a hold overlaps interval.
func (c *Camera) IsHeld(interval clock.Interval) bool {
	return slices.ContainsFunc(c.Holds, func(hold Hold) bool { return hold.Interval.Overlaps(interval) })
}

// ListHeldIntervals returns, ordered and disjoint, the times whose video the holds may keep, given that each reaches
// back by keyframeDistance. It omits what had been deleted before it was held.
func (c *Camera) ListHeldIntervals(keyframeDistance time.Duration) []clock.Interval {
	intervals := make([]clock.Interval, len(c.Holds))
	for index, hold := range c.Holds {
		intervals[index] = clock.Interval{
			Start: max(hold.Interval.Start, hold.Stored.Start).Add(-keyframeDistance), End: hold.Interval.End,
		}
	}
	return clock.MergeIntervals(intervals)
}

// ListPrunedIntervals returns, in order, the intervals whose epochs were pruned. The result is read-only.
func (c *Camera) ListPrunedIntervals() []clock.Interval {
	if c.PrunedIntervals != nil || c.ExpiredBefore == 0 {
		return c.PrunedIntervals
	}
	// The first release stored only ExpiredBefore. It pruned no epoch between two that one hold keeps.
	var retained []clock.Interval
	for _, hold := range c.Holds {
		var hull clock.Interval
		for _, epoch := range c.Epochs {
			if seal := epoch.Seal; seal != nil && hold.Interval.Overlaps(clock.Interval{Start: seal.Start, End: seal.End}) {
				hull.Start, hull.End = min(cmp.Or(hull.Start, seal.Start), cmp.Or(seal.Start, hold.Interval.Start)),
					max(hull.End, seal.End)
			}
		}
		retained = append(retained, hull)
	}
	return clock.SubtractIntervals(clock.Interval{End: c.ExpiredBefore}, clock.MergeIntervals(retained))
}

// RecordPruning takes the interval of an epoch that is being pruned. It joins the pruned intervals between which
// nothing is held, so their number is at most one more than that of the holds.
func (c *Camera) RecordPruning(interval clock.Interval) {
	if interval.End == 0 {
		return
	}
	joined := []clock.Interval{{}}
	for _, next := range clock.MergeIntervals(append(slices.Clone(c.ListPrunedIntervals()), interval)) {
		if last := &joined[len(joined)-1]; last.End < next.Start &&
			c.IsHeld(clock.Interval{Start: last.End, End: next.Start}) {
			joined = append(joined, next)
		} else {
			last.End = next.End
		}
	}
	c.PrunedIntervals, c.ExpiredBefore = clock.MergeIntervals(joined), max(c.ExpiredBefore, interval.End)
}
