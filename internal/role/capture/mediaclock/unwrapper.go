package mediaclock

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// historySize is how many frames are remembered to recognize a resent one: 68 s at 30 fps.
	historySize           = 2048
	defaultDecodeInterval = 40 * time.Millisecond
	maxReorderDepth       = 8
	// maxReorderRun bounds, in frame intervals, how far reordering moves a timestamp.
	maxReorderRun = 9
	// maxReorderedInterval is the longest frame interval that is expected with B-frames, and minIntervalCount the number of
	// measurements that establish the actual one.
	maxReorderedInterval = time.Second
	minIntervalCount     = 3
	// maxTimestampJitter applies to cameras whose timestamps are irregular.
	maxTimestampJitter = 150 * time.Millisecond
	minForwardStep     = 100 * time.Millisecond
	// A step after this much silence is a restart of the camera's encoder, which loses frames.
	minRestartSilence = time.Second
)

// unwrapper converts one session's RTP timestamps to media time, which is zero at the first frame.
type unwrapper struct {
	frameCount int
	// The frame with the latest presentation time, as received and in unwrapped ticks without steps.
	newestTimestamp uint32
	newestTicks     int64
	previousTicks   int64 // newestTicks before its last increase
	latestDecode    time.Duration
	lastArrival     clock.Time
	jumpTicks       int64 // the advance of the last frame, if it had Position.MayLowerRate
	// interAdvances has the advances before frames that are not keyframes, which no loss can lengthen.
	advances, interAdvances advanceHistory
	pattern                 reorderPattern
	order                   decodeOrder
	gop                     gopTracker
	jumps                   jumpMeter
	history                 *[historySize]uint64
}

func convertToDuration(ticks int64) time.Duration { return time.Duration(ticks * 100_000 / 9) }

func convertToTicks(duration time.Duration) int64 { return (int64(duration)*9 + 50_000) / 100_000 }

func getIdentity(sample Sample) uint64 {
	return uint64(sample.Timestamp)<<32 | uint64(sample.Fingerprint)
}

func (u *unwrapper) getAdvanceTicks(timestamp uint32) int64 {
	return int64(int32(timestamp - u.newestTimestamp))
}

// isResent searches the history, unless the frame simply follows the newest and afterStep is false.
func (u *unwrapper) isResent(sample Sample, afterStep bool) bool {
	// A frame resent from before a backward step appears to be far ahead.
	if advance := convertToDuration(u.getAdvanceTicks(sample.Timestamp)); !afterStep && advance > 0 &&
		advance < time.Second {
		return false
	}
	return slices.Contains(u.history[:min(u.frameCount, historySize)], getIdentity(sample))
}

// locateTimestamp returns the media time of timestamp, and how far that is ahead of the newest frame.
func (u *unwrapper) locateTimestamp(timestamp uint32) (mediaTime, lead time.Duration) {
	advanceTicks := u.getAdvanceTicks(timestamp)
	return convertToDuration(u.newestTicks + advanceTicks), convertToDuration(advanceTicks)
}

// locateFrame adds a frame. mediaTimeLimit is the media time of a frame captured just as it arrived.
func (u *unwrapper) locateFrame(sample Sample, mediaTimeLimit time.Duration) Position {
	position := Position{sample: sample}
	var advanceTicks int64
	if u.frameCount > 0 {
		advanceTicks, position.LossBefore = u.classifyAdvance(sample, mediaTimeLimit)
		position.isAfterStep = u.getAdvanceTicks(sample.Timestamp) != advanceTicks
		position.steppedBack = u.getAdvanceTicks(sample.Timestamp) < min(advanceTicks, 0)
		u.compareWithJump(&position, advanceTicks)
		if !position.LossBefore {
			position.LossBefore, position.RequiredLeadingCount = u.findReorderedLoss(position, advanceTicks)
		}
	}
	u.gop.addFrame(position, advanceTicks)
	position.IsLeading = u.gop.leadingCount > 0
	position.presentation = convertToDuration(u.newestTicks + advanceTicks)
	if advanceTicks > 0 {
		u.previousTicks = u.newestTicks
	}
	u.newestTimestamp, u.newestTicks = sample.Timestamp-uint32(min(advanceTicks, 0)), u.newestTicks+max(advanceTicks, 0)
	// The keyframe of a closed GOP interrupts the pattern, which continues after it.
	if !sample.Keyframe || convertToDuration(advanceTicks) > u.order.getInterval()*3/2 {
		u.pattern.addAdvance(advanceTicks)
	}
	if advanceTicks > 0 && !sample.FramesMissing {
		u.advances.addAdvance(convertToDuration(advanceTicks))
		if !sample.Keyframe {
			u.interAdvances.addAdvance(convertToDuration(advanceTicks))
		}
	}
	wasEstimated := u.order.isEstimated
	// A keyframe's estimate can follow its leading frames. A return to their times would be taken for a later origin.
	if position.decode = u.order.assignDecodeTime(position); u.frameCount > 0 {
		position.decode = max(position.decode, u.latestDecode)
	}
	switch {
	case u.frameCount == 0:
	case sample.ReorderDepth == 0:
		position.SkippedCount = u.jumps.measureInterval(position.decode - u.latestDecode)
	default:
		position.SkippedCount = u.jumps.measureLead(convertToDuration(advanceTicks))
		if !wasEstimated && !u.order.isEstimated {
			position.SkippedCount = max(position.SkippedCount, u.jumps.measureInterval(position.decode-u.latestDecode))
		}
	}
	u.latestDecode = position.decode
	u.history[u.frameCount%historySize] = getIdentity(sample)
	u.frameCount++
	u.lastArrival = sample.Arrival
	return position
}

// compareWithJump sets position's MayLowerRate and ConfirmsLowerRate.
func (u *unwrapper) compareWithJump(position *Position, advanceTicks int64) {
	isIntact := !position.sample.FramesMissing && !position.isAfterStep
	mayLackInterFrames := position.sample.Keyframe && u.gop.expectedLength != 1
	position.ConfirmsLowerRate = isIntact && !mayLackInterFrames && u.jumpTicks > 0 && advanceTicks >= u.jumpTicks*9/10
	position.MayLowerRate, u.jumpTicks = isIntact && position.LossBefore && u.gop.isComplete(), 0
	if position.MayLowerRate {
		u.jumpTicks = advanceTicks
	}
}

// findReorderedLoss reports whether the GOP before a keyframe lacks its last frames in decode order. With B-frames they
// leave a hole in the sorted presentation times, which need not be next to the keyframe.
func (u *unwrapper) findReorderedLoss(position Position, advanceTicks int64) (hasLoss bool, requiredLeadingCount int) {
	sample, intervals := position.sample, &u.order.intervals
	hasEstimatedTimes := position.isAfterStep || u.gop.hasStep
	if !sample.Keyframe || sample.ReorderDepth == 0 || hasEstimatedTimes || u.gop.frameCount == 0 || u.gop.isComplete() ||
		intervals.count < minIntervalCount {
		return false, 0
	}
	if intervals.isUnusual(u.order.getLargestPendingSpacing()) {
		return true, 0
	}
	// Of later frames, only its leading ones can fill the interval before an IDR picture.
	advance, interval := convertToDuration(advanceTicks), u.order.getInterval()
	if !sample.IsIDR || !intervals.isUnusual(advance-time.Duration(u.gop.maxLeadingCount)*interval) {
		return false, 0
	}
	return true, int(advance.Round(interval)/interval) - 1
}

// classifyAdvance returns the frame's distance from the newest one with any clock step removed.
func (u *unwrapper) classifyAdvance(sample Sample, mediaTimeLimit time.Duration) (advanceTicks int64, lossBefore bool) {
	advanceTicks = u.getAdvanceTicks(sample.Timestamp)
	mediaTime, advance := u.locateTimestamp(sample.Timestamp)
	if sample.ReorderDepth > 0 && advance != 0 {
		withinRun := advance.Abs() <= u.order.getReorderLimit()
		// After a jump, lastDecode is an estimate that can follow the frames that are shown before the jump.
		isInLastAdvance := mediaTime > min(u.order.lastDecode, convertToDuration(u.previousTicks))
		if advance > 0 && withinRun || advance < 0 && !sample.Keyframe && (withinRun || isInLastAdvance) {
			return advanceTicks, false
		}
	}
	// Discarded frames took real time. A forward step did not, so it puts the frame in the future.
	if advance > 0 && sample.FramesMissing && mediaTime-mediaTimeLimit < maxBacklog/2 {
		return advanceTicks, true // If it is in the future, the earlier frames were delayed.
	}
	if advance > 0 && (advance <= u.advances.latest*3/2 || mediaTime-mediaTimeLimit < minForwardStep) {
		return advanceTicks, sample.Keyframe && u.isJump(advance)
	}
	usual, _ := u.advances.getUsual()
	elapsed := mediaTimeLimit - convertToDuration(u.newestTicks)
	if silence := min(sample.Arrival.Sub(u.lastArrival), elapsed); silence > minRestartSilence+usual {
		return convertToTicks(silence), sample.Keyframe
	}
	if sample.ReorderDepth > 0 && !sample.Keyframe && u.pattern.count >= patternSize {
		return u.pattern.predictAdvance(u.order.getInterval() / 2), false
	}
	return convertToTicks(u.order.getInterval()), false
}

// advanceHistory remembers the latest increases of the presentation time.
type advanceHistory struct {
	recent [16]time.Duration
	latest time.Duration
	count  int
}

func (h *advanceHistory) addAdvance(advance time.Duration) {
	h.recent[h.count%len(h.recent)], h.latest = advance, advance
	h.count++
}

// getUsual returns the second largest advance, which ignores one loss, and whether the smallest is
// within 5% of it.
func (h *advanceHistory) getUsual() (usual time.Duration, regular bool) {
	if h.count == 0 {
		return 0, false
	}
	recent := h.recent
	sorted := recent[:min(h.count, len(recent))]
	slices.Sort(sorted)
	usual = sorted[max(len(sorted)-2, 0)]
	return usual, len(sorted) > 2 && usual-sorted[0] <= usual/20
}

// isJump reports whether advance is unusually long. Before a keyframe that shows a loss, because a camera that
// discards encoded frames resumes at one, possibly without skipping sequence numbers, unless the GOP is complete and
// the next advance is as long. Before any other frame it is a change of the frame rate.
func (u *unwrapper) isJump(advance time.Duration) bool {
	const maxFirstAdvance = 2500 * time.Millisecond
	h := &u.interAdvances
	if h.count == 0 {
		h = &u.advances
	}
	if advance <= h.latest*3/2 || h.count == 0 && advance <= maxFirstAdvance {
		return false
	}
	return h.isUnusual(advance)
}

// isUnusual reports whether advance is long enough to omit a frame.
func (h *advanceHistory) isUnusual(advance time.Duration) bool {
	usual, isRegular := h.getUsual()
	if isRegular {
		return advance > usual*7/4
	}
	return advance > usual*7/4+maxTimestampJitter
}
