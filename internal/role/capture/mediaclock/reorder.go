package mediaclock

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const patternSize = 16

// decodeOrder derives decode times, which RTP does not carry: they are the sorted presentation times,
// delayed by the reorder depth.
type decodeOrder struct {
	// pending holds the sorted presentation times that are not yet used as a decode time.
	pending      [maxReorderDepth + 1]time.Duration
	pendingCount int
	lastDecode   time.Duration
	interval     time.Duration
	started      bool
	// intervals has those since the last loss or step whose start is not an estimate, as lastDecode is if isEstimated.
	intervals   advanceHistory
	isEstimated bool
	// measuredCount is the number of intervals that were ever added to intervals.
	measuredCount int
}

// getReorderLimit returns how far reordering can move a timestamp. Until the frame interval is measured, it allows for
// the lowest frame rate.
func (o *decodeOrder) getReorderLimit() time.Duration {
	if o.measuredCount < minIntervalCount {
		return maxReorderRun * max(o.getInterval(), maxReorderedInterval)
	}
	return maxReorderRun * o.getInterval()
}

func (o *decodeOrder) getInterval() time.Duration {
	if o.interval < time.Millisecond {
		return defaultDecodeInterval
	}
	return o.interval
}

func (o *decodeOrder) assignDecodeTime(position Position) time.Duration {
	isAfterLoss := position.LossBefore || position.sample.FramesMissing
	if isAfterLoss {
		o.pendingCount = 0
	}
	if isAfterLoss || position.isAfterStep {
		o.intervals, o.isEstimated = advanceHistory{}, true
	}
	pending := append(o.pending[:o.pendingCount], position.presentation)
	slices.Sort(pending)
	o.pendingCount++
	var decode time.Duration
	if surplus := len(pending) - min(position.sample.ReorderDepth, maxReorderDepth); surplus > 0 {
		decode = pending[surplus-1]
		o.pendingCount = copy(pending, pending[surplus:])
		if o.started && !isAfterLoss {
			o.interval = decode - o.lastDecode
		}
		if !o.isEstimated && o.started {
			o.intervals.addAdvance(decode - o.lastDecode)
			o.measuredCount++
		}
		o.isEstimated = false
	} else {
		o.isEstimated = true
		missingCount := time.Duration(1 - surplus)
		decode = o.pending[0] - missingCount*o.getInterval()
		if o.started {
			decode = max(decode, o.lastDecode+(o.pending[0]-o.lastDecode)/(missingCount+1))
		}
	}
	o.lastDecode, o.started = decode, true
	return decode
}

// getLargestPendingSpacing returns the longest decode interval that the pending times imply.
func (o *decodeOrder) getLargestPendingSpacing() (spacing time.Duration) {
	previous := o.lastDecode
	for _, presentation := range o.pending[:o.pendingCount] {
		spacing, previous = max(spacing, presentation-previous), presentation
	}
	return spacing
}

// reorderPattern holds the latest advances in ticks, including the negative ones of B-frames. It locates a
// frame whose own timestamp is lost to a clock step.
type reorderPattern struct {
	advances [patternSize]int32
	count    int
}

func (p *reorderPattern) addAdvance(ticks int64) {
	p.advances[p.count%patternSize] = int32(ticks)
	p.count++
}

func (p *reorderPattern) getAdvance(age int) int64 {
	return int64(p.advances[(p.count-age)%patternSize])
}

// predictAdvance repeats what followed the longest earlier match of the latest advances.
func (p *reorderPattern) predictAdvance(tolerance time.Duration) int64 {
	bestPeriod, bestLength := 1, 0
	for period := 1; period <= maxReorderRun; period++ {
		length := 0
		for length+period < patternSize &&
			convertToDuration(p.getAdvance(length+1)-p.getAdvance(length+1+period)).Abs() < tolerance {
			length++
		}
		if length > bestLength {
			bestPeriod, bestLength = period, length
		}
	}
	return p.getAdvance(bestPeriod)
}

// presentationOrder keeps reordered frames in order while the origin is corrected. A group is a frame with
// the latest presentation time so far and the B-frames that follow it. Its frames share one origin.
type presentationOrder struct {
	origin clock.Time
	// newest and previous are the media times of this group's first frame and the previous group's, which
	// is presented at previousTime.
	newest, previous time.Duration
	previousTime     clock.Time
}

// assignTimes returns a frame's decode and presentation times, given the decode time that the current origin implies.
func (o *presentationOrder) assignTimes(position Position, decodeTime clock.Time) (_, presentationTime clock.Time) {
	if o.origin == 0 || position.presentation > o.newest {
		*o = presentationOrder{
			origin: decodeTime.Add(-position.decode), newest: position.presentation, previous: o.newest,
			previousTime: o.convertTime(o.newest),
		}
	}
	return min(decodeTime, o.origin.Add(position.decode)), o.convertTime(position.presentation)
}

// convertTime compresses the spacing from the previous group by at most maxCompression.
func (o *presentationOrder) convertTime(presentation time.Duration) clock.Time {
	const maxCompression = 16 // leaves 1 ms between frames at 60 fps
	return max(o.origin.Add(presentation), o.previousTime.Add((presentation-o.previous)/maxCompression))
}
