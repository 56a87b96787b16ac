package mediaclock

import (
	"slices"
	"time"
)

// jumpMeter finds Position.SkippedCount, by comparing each interval in decode time with the median of the latest ones.
type jumpMeter struct {
	intervals advanceHistory
	// isUsual is true if the latest interval was no jump, so that a similar one needs no median.
	isUsual bool
}

// measureInterval takes the advance of the decode time.
func (m *jumpMeter) measureInterval(interval time.Duration) (skippedCount int) {
	defer m.intervals.addAdvance(interval)
	if m.isUsual && interval <= m.intervals.latest*3/2 {
		return 0
	}
	median, isRegular := m.getMedian()
	threshold := median * 7 / 4
	if !isRegular {
		threshold += maxTimestampJitter
	}
	if m.isUsual = interval <= threshold || median <= 0; m.isUsual {
		return 0
	}
	return int(interval.Round(median)/median) - 1
}

// measureLead takes the advance of the newest presentation time in a stream with B-frames, where a jump reaches the decode
// time only after the reorder depth. The result is an upper bound, because the frame's own reordering is unknown.
func (m *jumpMeter) measureLead(lead time.Duration) (skippedCount int) {
	if m.isUsual && lead <= maxReorderRun*m.intervals.latest {
		return 0
	}
	if median, _ := m.getMedian(); median > 0 && lead > maxReorderRun*median {
		return int(lead/median) + maxReorderRun
	}
	return 0
}

// getMedian returns zero before the first interval.
func (m *jumpMeter) getMedian() (median time.Duration, isRegular bool) {
	recent := m.intervals.recent
	sorted := recent[:min(m.intervals.count, len(recent))]
	if len(sorted) == 0 {
		return 0, false
	}
	slices.Sort(sorted)
	median = sorted[(len(sorted)-1)/2]
	return median, len(sorted) >= minIntervalCount && median-sorted[0] <= median/20
}
