package decode

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	// timeTolerance allows for jitter in capture times.
	timeTolerance = detector.SlotDuration / 20
	// maxKeyframeInterval is the longest group of pictures whose keyframes serve as the guaranteed samples.
	maxKeyframeInterval = detector.GuaranteedInterval * 11 / 10
)

// cadence selects a stream's samples from its frames alone, so two nodes select the same ones. Each guaranteed keyframe
// starts a slot. The frames between a group's last sample and the next keyframe then need no decoding.
type cadence struct {
	phase                                  time.Duration // of detector.StartsSlot
	previousTime, keyframeAt, guaranteedAt clock.Time
	keyframeInterval                       time.Duration // of the last group, or of the current one once that is longer
}

func (c *cadence) hasShortGroups() bool { return c.keyframeInterval <= maxKeyframeInterval }

func (c *cadence) classifyFrame(frame media.Frame) (isSample, isGuaranteed bool) {
	if interval := frame.Time.Sub(c.keyframeAt).Abs(); c.keyframeAt != 0 && (frame.Keyframe || interval > c.keyframeInterval) {
		c.keyframeInterval = interval
	}
	elapsed := frame.Time.Sub(c.guaranteedAt).Abs()
	isDue := elapsed >= detector.GuaranteedInterval-timeTolerance
	isSample = detector.StartsSlot(c.previousTime, frame.Time, c.phase)
	if !c.hasShortGroups() {
		isGuaranteed = isSample && isDue
	} else if frame.Keyframe {
		isGuaranteed = isDue || elapsed+c.keyframeInterval > maxKeyframeInterval
	} else {
		isGuaranteed = isSample && elapsed > maxKeyframeInterval
	}
	if c.previousTime = frame.Time; isGuaranteed {
		c.guaranteedAt = frame.Time
	}
	if frame.Keyframe {
		c.keyframeAt = frame.Time
	}
	if frame.Keyframe && isGuaranteed {
		c.phase = detector.SlotDuration - time.Duration(frame.Time.Add(-timeTolerance))%detector.SlotDuration
	}
	return isSample || isGuaranteed, isGuaranteed
}

// resetsDecoder reports whether frame is a keyframe that neither it nor a later frame can decode past. That excludes
// the start of an open group of pictures and of an intra refresh cycle.
func resetsDecoder(frame media.Frame) bool {
	if frame.Keyframe {
		for nalUnit := range media.NALUnits(frame.Data) {
			if kind := bitstream.GetKind(frame.Parameters.Codec, nalUnit[0]); kind.IsSlice() {
				return kind == bitstream.KindRefreshSlice
			}
		}
	}
	return false
}
