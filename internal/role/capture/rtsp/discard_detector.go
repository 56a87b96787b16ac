package rtsp

import (
	"cmp"
	"math"

	"github.com/faircam/faircam/internal/media/bitstream"
)

// discardDetector finds the reference frames that a camera has discarded before numbering their packets. It needs a
// jump in both the slice headers and the timestamps: a lower frame rate causes only the second, and a faulty encoder
// only the first.
type discardDetector struct {
	references    bitstream.ReferenceTracker
	lastTimestamp uint32
	hasFrame      bool
	advances      [2]int64 // of the previous timestamps, newest first; zero if unknown
	// missingHistory has a bit for each recent frame whose header showed a missing reference without a jump in time.
	missingHistory uint32
	cadence        frameCadence
	suspicion      discardSuspicion
}

// observeFrame takes the first slice of each frame, and reports whether it certainly follows discarded frames.
func (d *discardDetector) observeFrame(slice []byte, timestamp uint32, isKeyframe, isReordered, isAfterStep bool) bool {
	isMissing, previous := d.references.ObservePicture(slice), d.advances
	var advance int64
	if d.hasFrame {
		advance = int64(int32(timestamp - d.lastTimestamp))
	}
	d.lastTimestamp, d.hasFrame, d.advances = timestamp, true, [2]int64{advance, previous[0]}
	const maxAssumedInterval = videoClockRate / 10
	interval := cmp.Or(min(previous[0], previous[1]), previous[0], maxAssumedInterval)
	isJump := advance != 0 && (isReordered || advance > interval*3/2)
	if d.missingHistory <<= 1; isMissing && !isJump {
		d.missingHistory |= 1
	}
	hiddenCount := d.cadence.observeFrame(advance, isKeyframe, isMissing, int64(d.references.GetPeriod()))
	if isReordered || isAfterStep {
		hiddenCount = 0
	}
	d.suspicion.observeFrame(&d.cadence, hiddenCount, advance, d.references.HasSkippedIDR())
	return isMissing && isJump && d.missingHistory == 0
}

// maxSuspicionTicks is how long a recording may wait for the keyframe that decides a discardSuspicion.
const maxSuspicionTicks = 10 * videoClockRate

// discardSuspicion tells a pause of the encoder from a discard that left the counter unchanged. The frames up to the
// next keyframe are the same in both cases, but an encoder counts only discarded frames toward the length of its GOP.
// If that keyframe is too far away, the verdict is a pause, which keeps the frames.
type discardSuspicion struct {
	verdict verdict
	isNew   bool // the latest frame is the one after the jump
	// gopLength is that of the preceding GOP. If that is unknown, the GOP with the jump is compared with the next one.
	gopLength, omittedCount, waitedTicks int64
}

// observeFrame follows frameCadence.observeFrame, whose result is hiddenCount.
func (s *discardSuspicion) observeFrame(cadence *frameCadence, hiddenCount, advance int64, hasSkippedIDR bool) {
	if s.isNew = s.verdict != undecided && hiddenCount > 0 && cadence.hasKeyframe; s.isNew {
		s.verdict, s.gopLength, s.omittedCount, s.waitedTicks = undecided, cadence.gopLength, hiddenCount, 0
		return
	} else if s.verdict != undecided {
		return
	}
	s.waitedTicks += advance
	isKeyframe, remainingCount := cadence.gopIndex == 0, s.gopLength-cadence.gopIndex
	switch {
	case isKeyframe && s.gopLength == 0:
		s.gopLength = cadence.gopLength
		if s.waitedTicks+s.gopLength*advance > maxSuspicionTicks {
			// The next GOP ends too late to compare. The only evidence of a pause is a GOP of whole seconds without it.
			s.verdict = getVerdict(cadence.lastsWholeSeconds(s.gopLength) ||
				!cadence.lastsWholeSeconds(s.gopLength-s.omittedCount))
		}
	case isKeyframe:
		s.verdict = getVerdict(cadence.gopLength == s.gopLength && (s.omittedCount%s.gopLength != 0 || hasSkippedIDR))
	case s.gopLength > 0 && remainingCount <= 0, s.waitedTicks+max(remainingCount, 0)*advance > maxSuspicionTicks:
		s.verdict = refuted
	}
	cadence.hasPaused = cadence.hasPaused || s.verdict == refuted
}

// frameCadence finds the possible losses that slice headers cannot show, because their counter repeats after a period and in
// each GOP. Such a loss looks like a pause of the encoder, so it counts only in a stream that has had no pause.
type frameCadence struct {
	// runTicks is the duration of the last runLength frame intervals, which were regular.
	runTicks, runLength    int64
	gopIndex, gopLength    int64 // of the last frame, and of the last GOP or zero
	hasKeyframe, hasPaused bool
}

// lastsWholeSeconds reports whether frameCount is a multiple of the nominal frame rate, such as 30 for 29.97 frames/s.
func (c *frameCadence) lastsWholeSeconds(frameCount int64) bool {
	frameRate := math.Round(float64(videoClockRate*c.runLength) / float64(max(c.runTicks, 1)))
	return frameCount%max(int64(frameRate), 1) == 0
}

// observeFrame returns the number of frames that advance omits, if their loss would leave the counter unchanged.
func (c *frameCadence) observeFrame(advance int64, isKeyframe, isMissing bool, period int64) (hiddenCount int64) {
	const minRunLength, tolerance = 2, 0.2
	intervalCount := float64(advance*c.runLength) / float64(max(c.runTicks, 1))
	omittedCount := int64(math.Round(intervalCount)) - 1
	isWhole := math.Abs(intervalCount-math.Round(intervalCount)) < tolerance
	c.gopIndex++
	if omittedCount > 0 && c.runLength >= minRunLength {
		expectedIndex := c.gopIndex
		// gopLength predicts an omitted keyframe only in a GOP that has not exceeded it.
		if c.gopIndex += omittedCount; expectedIndex <= c.gopLength && !isKeyframe {
			c.gopIndex %= c.gopLength
		}
		isHidden := !isKeyframe && !c.hasPaused && isWhole && (c.gopIndex-expectedIndex)%period == 0
		c.hasPaused = c.hasPaused || !isKeyframe && !isMissing && !isHidden
		if isHidden {
			hiddenCount = omittedCount
		}
	}
	if omittedCount != 0 || !isWhole {
		c.runTicks, c.runLength = 0, 0
	}
	c.runTicks, c.runLength = c.runTicks+advance, c.runLength+1
	if isKeyframe {
		if c.hasKeyframe {
			c.gopLength = c.gopIndex
		}
		c.gopIndex, c.hasKeyframe = 0, true
	}
	return hiddenCount
}
