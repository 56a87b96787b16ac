package rtsp

import (
	"cmp"
	"math"

	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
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
	display        displayOrder
	cadence        frameCadence
	suspicion      discardSuspicion
}

// observeFrame takes the first slice of each frame, and reports whether it certainly follows discarded frames.
func (d *discardDetector) observeFrame(slice []byte, sample mediaclock.Sample, isAfterStep bool) bool {
	isMissing, previous, isReordered := d.references.ObservePicture(slice), d.advances, sample.ReorderDepth > 0
	var advance int64
	if d.hasFrame {
		advance = int64(int32(sample.Timestamp - d.lastTimestamp))
	}
	d.lastTimestamp, d.hasFrame, d.advances = sample.Timestamp, true, [2]int64{advance, previous[0]}
	const maxAssumedInterval = videoClockRate / 10
	interval := cmp.Or(min(previous[0], previous[1]), previous[0], maxAssumedInterval)
	isJump := advance != 0 && (isReordered || advance > interval*3/2)
	if d.missingHistory <<= 1; isMissing && !isJump {
		d.missingHistory |= 1
	}
	isDiscard := isMissing && isJump && d.missingHistory == 0
	if sample.Keyframe {
		d.cadence.countsAcrossKeyframes = !sample.IsIDR
	}
	period := int64(d.references.GetPeriod())
	if isReordered {
		displayIndex, displayPeriod := d.references.GetDisplayIndex()
		advance, period = d.display.removeReordering(advance, displayIndex, displayPeriod, sample), max(period, displayPeriod)
	}
	if isAfterStep {
		advance = 0
	}
	hiddenCount := d.cadence.observeFrame(advance, sample.Keyframe, isDiscard || sample.FramesMissing, period)
	d.suspicion.observeFrame(&d.cadence, &d.references, hiddenCount, advance)
	return isDiscard
}

// retractKeyframe joins the last two GOPs, because the frame between them was a false candidate for a refresh cycle.
func (d *discardDetector) retractKeyframe() {
	d.cadence.gopIndex += d.cadence.endedLength
	d.cadence.endedLength, d.cadence.mayHaveLoss, d.suspicion.receivedCount = 0, true, 0
}

// maxComparisonTicks is how long a recording may wait if that lets it compare a GOP with the following one.
const maxComparisonTicks = 10 * videoClockRate

// discardSuspicion tells a pause of the encoder from a discard that left the counter unchanged. The frames up to the
// next keyframe are the same in both cases, but an encoder counts only discarded frames toward the length of its GOP.
// Without evidence for either, the verdict is getDefaultVerdict.
type discardSuspicion struct {
	// verdict is about the jump that preceded the latest frame. isNew is true if that frame follows another one.
	verdict verdict
	isNew   bool
	// omittedCounts has an entry for each suspected jump of one GOP. It is empty once they are decided.
	omittedCounts []int64
	// receivedCount is the number of frames of that GOP, or zero until it ends.
	receivedCount int64
	// jumpTicks is the advance of the first jump, and waitedTicks the time since.
	jumpTicks, waitedTicks int64
}

// observeFrame follows frameCadence.observeFrame, whose result is hiddenCount.
func (s *discardSuspicion) observeFrame(cadence *frameCadence, references *bitstream.ReferenceTracker,
	hiddenCount, advance int64) {
	s.waitedTicks += advance
	switch {
	case len(s.omittedCounts) == 0:
	case s.waitedTicks == advance && advance >= s.jumpTicks*9/10 && advance <= s.jumpTicks*11/10:
		s.verdict, cadence.hasPaused = refuted, true // The jump was the first interval of a lower frame rate.
	case cadence.gopIndex == 0:
		s.verdict = s.judgeAtKeyframe(cadence, references, advance)
	case hiddenCount > 0 && s.receivedCount > 0:
		s.verdict = cadence.getDefaultVerdict()
	default:
		s.verdict = undecided
	}
	if s.verdict != undecided {
		s.omittedCounts, s.receivedCount, s.jumpTicks, s.waitedTicks = s.omittedCounts[:0], 0, advance, 0
	}
	if s.isNew = hiddenCount > 0 && len(s.omittedCounts) == 0; hiddenCount > 0 {
		s.omittedCounts = append(s.omittedCounts, hiddenCount)
	}
}

// judgeAtKeyframe compares the GOP of the jumps with the preceding one, and then with the following one.
func (s *discardSuspicion) judgeAtKeyframe(cadence *frameCadence, references *bitstream.ReferenceTracker,
	advance int64) verdict {
	isOwnEnd := s.receivedCount == 0
	s.receivedCount = cmp.Or(s.receivedCount, cadence.endedLength)
	encodedCount, spannedGOPCount := s.receivedCount, int64(0)
	for _, omittedCount := range s.omittedCounts {
		if encodedCount += omittedCount; omittedCount%s.receivedCount == 0 {
			spannedGOPCount += omittedCount / s.receivedCount
		}
	}
	switch isComplete := s.receivedCount == cadence.gopLength; {
	case isComplete && (spannedGOPCount == 0 || isOwnEnd && references.ExcludesSkippedIDRs(spannedGOPCount)):
		return refuted
	case isComplete && references.HasSkippedIDR(), !isComplete && cadence.gopLength > 0 && encodedCount%cadence.gopLength == 0:
		return confirmed
	case isComplete || !isOwnEnd || cadence.hasPaused:
		return cadence.getDefaultVerdict()
	case s.waitedTicks+encodedCount*advance <= maxComparisonTicks:
		return undecided
	default: // The only evidence of a pause is a GOP of whole seconds without it.
		return getVerdict(cadence.lastsWholeSeconds(encodedCount) || !cadence.lastsWholeSeconds(s.receivedCount))
	}
}

// frameCadence finds the possible losses that slice headers cannot show, because their counter repeats after a period and
// after each IDR picture. Such a loss looks like a pause of the encoder.
type frameCadence struct {
	// runTicks is the duration of the last runLength frame intervals, which were regular.
	runTicks, runLength int64
	// These count received frames: since the last keyframe, in the GOP before it, and in the last GOP that certainly had
	// no loss. The last two are zero while unknown.
	gopIndex, endedLength, gopLength int64
	hasKeyframe, mayHaveLoss         bool // in the current GOP
	countsAcrossKeyframes            bool // the last keyframe did not reset the counter
	// hasPaused is true after a jump that was certainly no loss. hasVariableGOP is true if the length of a GOP has changed
	// since, as when keyframes are timed by the clock. That length is then no evidence.
	hasPaused, hasVariableGOP bool
}

// getDefaultVerdict decides a suspected discard without evidence: it is one, unless the stream is known to pause.
func (c *frameCadence) getDefaultVerdict() verdict { return getVerdict(!c.hasPaused) }

// lastsWholeSeconds reports whether frameCount is a multiple of the nominal frame rate, such as 30 for 29.97 frames/s.
func (c *frameCadence) lastsWholeSeconds(frameCount int64) bool {
	frameRate := math.Round(float64(videoClockRate*c.runLength) / float64(max(c.runTicks, 1)))
	return frameCount%max(int64(frameRate), 1) == 0
}

// observeFrame returns the number of frames that advance omits, if their loss would leave the counter unchanged and can
// still be told from a pause. advance is zero if it is unknown.
func (c *frameCadence) observeFrame(advance int64, isKeyframe, isAfterLoss bool, period int64) (hiddenCount int64) {
	const minRunLength, tolerance = 2, 0.2
	intervalCount := float64(advance*c.runLength) / float64(max(c.runTicks, 1))
	omittedCount := int64(math.Round(intervalCount)) - 1
	isWhole := math.Abs(intervalCount-math.Round(intervalCount)) < tolerance
	c.gopIndex++
	switch {
	case isAfterLoss:
		c.mayHaveLoss = true
	case omittedCount <= 0 || c.runLength < minRunLength:
	case isKeyframe:
		c.mayHaveLoss = c.mayHaveLoss || c.gopIndex != c.gopLength
	case !isWhole || !c.keepsCounter(omittedCount, period):
		c.hasPaused = c.hasPaused || !c.mayHaveLoss
	case c.hasKeyframe && (!c.hasPaused || c.gopLength > 0 && !c.hasVariableGOP):
		hiddenCount, c.mayHaveLoss = omittedCount, true
	}
	if omittedCount != 0 || !isWhole {
		c.runTicks, c.runLength = 0, 0
	}
	if advance != 0 {
		c.runTicks, c.runLength = c.runTicks+advance, c.runLength+1
	}
	if isKeyframe {
		c.finishGOP()
	}
	return hiddenCount
}

// keepsCounter reports whether the current inter frame would have the same counter after omittedCount discarded frames.
func (c *frameCadence) keepsCounter(omittedCount, period int64) bool {
	index := c.gopIndex + omittedCount
	// gopLength predicts an omitted keyframe only in a GOP that has not exceeded it.
	if c.gopIndex <= c.gopLength && !c.countsAcrossKeyframes {
		index %= c.gopLength
	}
	return (index-c.gopIndex)%period == 0
}

func (c *frameCadence) finishGOP() {
	if c.hasKeyframe {
		c.endedLength = c.gopIndex
		if !c.mayHaveLoss {
			c.hasVariableGOP = c.hasVariableGOP || c.hasPaused && c.gopLength > 0 && c.gopIndex != c.gopLength
			c.gopLength = c.gopIndex
		}
	}
	c.gopIndex, c.hasKeyframe, c.mayHaveLoss = 0, true, false
}
