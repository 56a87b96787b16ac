package rtsp

import (
	"cmp"

	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

// continuity is what a frame's slice header and timestamp show about the frames before it.
type continuity uint8

const (
	isContinuous continuity = iota
	// followsDiscard means that a reference frame is certainly missing.
	followsDiscard
	// followsUnexplainedJump means that the encoder has paused, or that discarded frames have left its counter where it
	// was. Both have the same headers and timestamps.
	followsUnexplainedJump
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
	// These count received frames: since the last keyframe, and in the GOP before it or zero.
	gopIndex, lastGOPLength int
}

// observeFrame takes the first slice of each frame, and its mediaclock.Position.SkippedCount.
func (d *discardDetector) observeFrame(slice []byte, sample mediaclock.Sample, skippedCount int) continuity {
	isMissing, previous := d.references.ObservePicture(slice), d.advances
	var advance int64
	if d.hasFrame {
		advance = int64(int32(sample.Timestamp - d.lastTimestamp))
	}
	d.lastTimestamp, d.hasFrame, d.advances = sample.Timestamp, true, [2]int64{advance, previous[0]}
	const maxAssumedInterval = videoClockRate / 10
	interval := cmp.Or(min(previous[0], previous[1]), previous[0], maxAssumedInterval)
	isJump := advance != 0 && (sample.ReorderDepth > 0 || advance > interval*3/2)
	if d.missingHistory <<= 1; isMissing && !isJump {
		d.missingHistory |= 1
	}
	if d.gopIndex++; sample.Keyframe {
		d.lastGOPLength, d.gopIndex = d.gopIndex, 0
	}
	switch {
	case isMissing && isJump && d.missingHistory == 0:
		return followsDiscard
	case !sample.Keyframe && skippedCount > 0 && skippedCount >= d.getMinHiddenCount():
		return followsUnexplainedJump
	}
	return isContinuous
}

// getMinHiddenCount returns the length of the shortest discard before the latest frame that its counter cannot show. The
// counter repeats after its period, and after the next IDR picture, which ends a GOP that is as long as the last one.
func (d *discardDetector) getMinHiddenCount() int {
	counter, isKnown := d.references.GetCounter()
	if !isKnown || d.missingHistory != 0 {
		return 1
	}
	return min(int(d.references.GetPeriod()), max(d.lastGOPLength-d.gopIndex, 0)+min(int(counter), d.gopIndex))
}
