package segment

import (
	"hash/crc32"

	"github.com/faircam/faircam/internal/bufferpool"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/media"
)

// Builder assembles frames with equal Parameters into one segment. The zero value is ready, and a
// Builder is reusable after Finish.
type Builder struct {
	body          *bufferpool.Buffer
	firstKeyframe clock.Time
	checksum      uint32
	// peakSize is the size of recent segments, as a slowly decaying maximum.
	peakSize int
}

// Size returns the body's current size in bytes, which is zero before the first frame.
func (b *Builder) Size() int {
	if b.body == nil {
		return 0
	}
	return len(b.body.Bytes)
}

// AddFrame copies frame into the segment.
func (b *Builder) AddFrame(frame media.Frame) {
	// The spare capacity lets Cipher.Seal work in place.
	required := frameHeaderSize + len(frame.Data) + CipherOverhead
	previousSize := b.Size()
	if b.body == nil {
		b.body = bufferpool.Get(max(b.peakSize+CipherOverhead, required+getPreambleSize(frame.Parameters)))
		b.body.Bytes = appendPreamble(b.body.Bytes[:0], frame.Parameters)
	} else if size := previousSize + required; size > cap(b.body.Bytes) {
		b.body = growBuffer(b.body, size+size/4)
	}
	b.body.Bytes = appendFrame(b.body.Bytes, frame)
	// The frame is in the CPU cache now, and will not be at Finish.
	b.checksum = crc32.Update(b.checksum, castagnoli, b.body.Bytes[previousSize:])
	if frame.Keyframe && b.firstKeyframe == 0 {
		b.firstKeyframe = frame.Time
	}
}

// Finish returns the plaintext segment, without epoch and sequence. It needs at least one frame.
func (b *Builder) Finish(camera string, interval clock.Interval) Segment {
	result := Segment{Body: b.body, Header: Header{
		Camera: camera, Start: interval.Start, End: interval.End, FirstKeyframe: b.firstKeyframe,
		Size: uint32(b.Size()), CRC32C: b.checksum,
	}}
	*b = Builder{peakSize: max(b.Size(), b.peakSize-b.peakSize/32)}
	return result
}

// Trim returns a new plaintext segment with the frames of source that lie in bounds, or false when
// there are none. The caller still owns source.
func Trim(source Segment, bounds clock.Interval) (Segment, bool, error) {
	frames, err := ParseFrames(source.Body.Bytes)
	if err != nil {
		return Segment{}, false, err
	}
	var builder Builder
	for _, frame := range frames {
		if bounds.Contains(frame.Time) {
			builder.AddFrame(frame)
		}
	}
	if builder.Size() == 0 {
		return Segment{}, false, nil
	}
	interval := clock.Interval{Start: max(source.Start, bounds.Start), End: min(source.End, bounds.End)}
	return builder.Finish(source.Camera, interval), true, nil
}

func growBuffer(buffer *bufferpool.Buffer, capacity int) *bufferpool.Buffer {
	grown := bufferpool.Get(capacity)
	grown.Bytes = append(grown.Bytes[:0], buffer.Bytes...)
	buffer.Release()
	return grown
}
