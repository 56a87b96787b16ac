package videolog

import (
	"cmp"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
)

func sortByStart[T any](items []T, getStart func(T) clock.Time) {
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(getStart(a), getStart(b)) })
}

// subtractIntervals returns the parts of interval outside occupied, which is ordered and disjoint.
func subtractIntervals(interval clock.Interval, occupied []clock.Interval) []clock.Interval {
	var parts []clock.Interval
	first := sort.Search(len(occupied), func(index int) bool { return occupied[index].End > interval.Start })
	for _, other := range occupied[first:] {
		if other.Start >= interval.End {
			break
		}
		if other.Start > interval.Start {
			parts = append(parts, clock.Interval{Start: interval.Start, End: other.Start})
		}
		interval.Start = max(interval.Start, other.End)
	}
	if interval.Start < interval.End {
		parts = append(parts, interval)
	}
	return parts
}

// listGaps returns the parts of interval in which c has neither a run nor a missing range.
func (c *Coverage) listGaps(interval clock.Interval) []clock.Interval {
	var occupied []clock.Interval
	for _, run := range c.Runs {
		occupied = append(occupied, run.Interval())
	}
	for _, missing := range c.Missing {
		occupied = append(occupied, missing.Interval)
	}
	sortByStart(occupied, func(interval clock.Interval) clock.Time { return interval.Start })
	return subtractIntervals(interval, occupied)
}
