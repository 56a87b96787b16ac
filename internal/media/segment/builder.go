package segment

import (
	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// builderChunkSize is the unit in which an open segment takes memory. A buffer for the whole segment
// would be half empty on average (journal/buffer-memory.md).
const builderChunkSize = 32 << 10

// Builder assembles frames with equal Parameters into one segment. The zero value is ready, and a
// Builder is reusable after Finish.
type Builder struct {
	buffers       []*bufferpool.Buffer // chunks, and the buffers of frames
	parts         [][]byte             // of the body, except for the written bytes of chunk
	chunk         []byte               // its capacity is unwritten
	scratch       []byte               // for encoding the preamble and the frame headers
	size          int
	firstKeyframe clock.Time
	checksum      uint32
	isUnverified  bool
}

// Size returns the body's current size in bytes, which is zero before the first frame.
func (b *Builder) Size() int { return b.size }

// AddFrame appends frame to the segment. It retains frame.Buffer, or else copies frame.Data.
func (b *Builder) AddFrame(frame media.Frame) {
	b.scratch = b.scratch[:0]
	if b.size == 0 {
		b.scratch = appendPreamble(b.scratch, frame.Parameters)
	}
	b.scratch = appendFrameHeader(b.scratch, frame)
	b.appendBytes(b.scratch)
	if frame.Buffer != nil {
		b.countBytes(frame.Data)
		b.buffers, b.parts = append(b.buffers, frame.Buffer.Retain()), append(b.parts, b.chunk, frame.Data)
		b.chunk = b.chunk[len(b.chunk):]
	} else {
		b.appendBytes(frame.Data)
	}
	b.isUnverified = b.isUnverified || frame.IsUnverified
	if frame.Keyframe && b.firstKeyframe == 0 {
		b.firstKeyframe = frame.Time
	}
}

func (b *Builder) countBytes(data []byte) {
	b.size += len(data)
	b.checksum = updateChecksum(b.checksum, data)
}

func (b *Builder) appendBytes(data []byte) {
	b.countBytes(data)
	for len(data) > 0 {
		if len(b.chunk) == cap(b.chunk) {
			added := bufferpool.Get(builderChunkSize)
			b.buffers, b.parts, b.chunk = append(b.buffers, added), append(b.parts, b.chunk), added.Bytes[:0]
		}
		count := min(len(data), cap(b.chunk)-len(b.chunk))
		b.chunk, data = append(b.chunk, data[:count]...), data[count:]
	}
}

// Finish returns the plaintext segment, without epoch and sequence. It needs at least one frame.
func (b *Builder) Finish(camera string, interval clock.Interval) Segment {
	result := Segment{Body: bufferpool.Get(b.size), Header: Header{
		Camera: camera, Start: interval.Start, End: interval.End, FirstKeyframe: b.firstKeyframe,
		Size: uint32(b.size), CRC32C: b.checksum, IsUnverified: b.isUnverified,
	}}
	b.parts = append(b.parts, b.chunk)
	offset := 0
	for _, part := range b.parts {
		offset += copy(result.Body.Bytes[offset:], part)
	}
	for _, buffer := range b.buffers {
		buffer.Release()
	}
	clear(b.buffers)
	clear(b.parts)
	*b = Builder{buffers: b.buffers[:0], parts: b.parts[:0], scratch: b.scratch}
	return result
}
