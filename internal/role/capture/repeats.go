package capture

import (
	"hash/crc32"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// maxRepeatOffset is how far the times that two sessions give one frame can differ.
const maxRepeatOffset = 500 * time.Millisecond

// repeatFilter drops the cached frames with which a new session repeats an earlier one. If they are exactly the frames
// of the current GOP, the stream continues after them. Otherwise it continues at the next keyframe.
type repeatFilter struct {
	lastTime clock.Time
	// accepted is the GOP of the last accepted frame, and repeated its repetition so far.
	accepted, repeated gopPrefix
	isRepeated         bool // describes the last frame
	needsKeyframe      bool
}

// gopPrefix identifies the first frames of a GOP.
type gopPrefix struct {
	start      clock.Time
	frameCount int
	checksum   uint32 // of the end of each frame, where no session adds parameter sets
}

func (p *gopPrefix) addFrame(frame media.Frame) {
	const checkedSize = 64
	if frame.Keyframe {
		*p = gopPrefix{start: frame.Time}
	}
	p.frameCount++
	p.checksum = crc32.Update(p.checksum, crc32.IEEETable, frame.Data[max(len(frame.Data)-checkedSize, 0):])
}

func (f *repeatFilter) acceptFrame(frame media.Frame, now clock.Time) bool {
	f.isRepeated = frame.Time <= f.lastTime && f.lastTime < now // Otherwise the cluster clock has stepped back.
	if f.isRepeated || f.needsKeyframe && !frame.Keyframe {
		f.repeated.addFrame(frame)
		isSameGOP := f.repeated.start.Sub(f.accepted.start).Abs() < maxRepeatOffset
		f.isRepeated = f.isRepeated || isSameGOP && f.repeated.checksum == f.accepted.checksum
		f.needsKeyframe = !isSameGOP || f.repeated.frameCount != f.accepted.frameCount ||
			f.repeated.checksum != f.accepted.checksum
		return false
	}
	f.accepted.addFrame(frame)
	f.lastTime, f.repeated, f.needsKeyframe = frame.Time, gopPrefix{}, false
	return true
}
