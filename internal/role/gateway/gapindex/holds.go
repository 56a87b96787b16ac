package gapindex

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// ListHeldExpiredIntervals returns the held parts of the ranges that l reports as expired. The log cannot tell where
// a deleted segment ended, so a gap at the edge of a hold is part of such a range.
func (l *Log) ListHeldExpiredIntervals(camera cluster.Camera) (intervals []clock.Interval) {
	for _, gap := range l.Unreadable {
		for _, hold := range camera.Holds {
			if gap.Cause == cluster.CauseExpired {
				intervals = append(intervals, clock.Interval{
					Start: max(gap.Start, hold.Interval.Start), End: min(gap.End, hold.Interval.End),
				})
			}
		}
	}
	return clock.MergeIntervals(intervals)
}

// ExcludeAnnouncedGaps removes from the expired ranges the gaps that overlap held and that events announce. events
// are the latest gap events before held.End, in time order.
func (l *Log) ExcludeAnnouncedGaps(held clock.Interval, events []Event) {
	var announced []clock.Interval
	openStart := clock.MaxTime
	for _, event := range events {
		// The events that open and close a gap can have the same time, and come in either order.
		if last := len(announced) - 1; last >= 0 && event.Gap.End == 0 && event.Time < announced[last].End {
			continue
		}
		openStart = min(openStart, event.Time)
		if event.Gap.End != 0 {
			announced, openStart = append(announced, clock.Interval{Start: openStart, End: event.Gap.End}), clock.MaxTime
		}
	}
	announced = append(announced, clock.Interval{Start: openStart, End: held.End})
	announced = slices.DeleteFunc(clock.MergeIntervals(announced), func(gap clock.Interval) bool {
		return !gap.Overlaps(held)
	})
	var remaining []Gap
	for _, gap := range l.Unreadable {
		if gap.Cause != cluster.CauseExpired {
			remaining = append(remaining, gap)
			continue
		}
		for _, part := range clock.SubtractIntervals(gap.Interval, announced) {
			remaining = append(remaining, Gap{Interval: part, Cause: gap.Cause})
		}
	}
	l.Unreadable = remaining
}
