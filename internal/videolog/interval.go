package videolog

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

func sortByStart[T any](items []T, getStart func(T) clock.Time) {
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(getStart(a), getStart(b)) })
}

// listGaps returns the parts of interval in which c has neither a run nor a missing range.
func (c *Coverage) listGaps(interval clock.Interval) []clock.Interval {
	occupied := make([]clock.Interval, 0, len(c.Runs)+len(c.Missing))
	for _, run := range c.Runs {
		occupied = append(occupied, run.Interval())
	}
	for _, missing := range c.Missing {
		occupied = append(occupied, missing.Interval)
	}
	sortByStart(occupied, func(interval clock.Interval) clock.Time { return interval.Start })
	return clock.SubtractIntervals(interval, occupied)
}
