package rtsp

import (
	"cmp"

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
}

// observeFrame takes the first slice of each frame, and reports whether it follows discarded frames.
func (d *discardDetector) observeFrame(slice []byte, timestamp uint32, isKeyframe, isReordered bool) bool {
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
	return isMissing && isJump && d.missingHistory == 0 || !isKeyframe && d.skipsWholePeriods(advance, previous)
}

// skipsWholePeriods reports whether regular timestamps omit just as many frames as the slice headers cannot show.
func (d *discardDetector) skipsWholePeriods(advance int64, previous [2]int64) bool {
	interval := previous[0]
	return interval > 0 && interval == previous[1] && advance > interval &&
		(advance-interval)%(interval*int64(d.references.GetPeriod())) == 0
}
