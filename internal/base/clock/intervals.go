package clock

import (
	"cmp"
	"slices"
	"sort"
)

// MergeIntervals returns the union of intervals as ordered, non-empty intervals that do not touch. It reuses the
// storage of intervals.
func MergeIntervals(intervals []Interval) []Interval {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	merged := intervals[:0]
	for _, next := range intervals {
		switch last := len(merged) - 1; {
		case next.Start >= next.End:
		case last >= 0 && next.Start <= merged[last].End:
			merged[last].End = max(merged[last].End, next.End)
		default:
			merged = append(merged, next)
		}
	}
	return merged
}

// SubtractIntervals returns the parts of interval outside occupied, which is ordered and disjoint.
func SubtractIntervals(interval Interval, occupied []Interval) []Interval {
	var parts []Interval
	first := sort.Search(len(occupied), func(index int) bool { return occupied[index].End > interval.Start })
	for _, other := range occupied[first:] {
		if other.Start >= interval.End {
			break
		}
		if other.Start > interval.Start {
			parts = append(parts, Interval{Start: interval.Start, End: other.Start})
		}
		interval.Start = max(interval.Start, other.End)
	}
	if interval.Start < interval.End {
		parts = append(parts, interval)
	}
	return parts
}
