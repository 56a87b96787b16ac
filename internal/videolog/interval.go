package videolog

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func sortByStart[T any](items []T, getStart func(T) clock.Time) {
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(getStart(a), getStart(b)) })
}

// listGaps returns the parts of interval in which c has neither a run nor a missing range. A range of deleted segments
// spans the gaps between them, so it does not count within held, which is ordered and disjoint. What precedes expired video has
// expired too.
func (c *Coverage) listGaps(interval clock.Interval, held []clock.Interval) []clock.Interval {
	occupied := make([]clock.Interval, 0, len(c.Runs)+len(c.Missing))
	for _, run := range c.Runs {
		occupied = append(occupied, run.Interval())
	}
	for _, missing := range c.Missing {
		if missing.Cause == cluster.CauseExpired {
			missing.Start = 0
		}
		if missing.Cause == cluster.CauseExpired || missing.Cause == cluster.CauseDiskFull {
			occupied = append(occupied, clock.SubtractIntervals(missing.Interval, held)...)
		} else {
			occupied = append(occupied, missing.Interval)
		}
	}
	sortByStart(occupied, func(interval clock.Interval) clock.Time { return interval.Start })
	return clock.SubtractIntervals(interval, occupied)
}

// listHeldSurroundings returns, ordered and disjoint, the holds of a camera with the video before them that can have their
// keyframe. As much follows each, because an import omits the frames that may be outside a gap.
func listHeldSurroundings(camera *cluster.Camera) (intervals []clock.Interval) {
	for _, hold := range camera.Holds {
		intervals = append(intervals, clock.Interval{
			Start: hold.Interval.Start.Add(-cluster.MaxKeyframeDistance),
			End:   min(hold.Interval.End, clock.MaxTime.Add(-cluster.MaxKeyframeDistance)).Add(cluster.MaxKeyframeDistance),
		})
	}
	return clock.MergeIntervals(intervals)
}
