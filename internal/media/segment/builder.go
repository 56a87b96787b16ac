package segment

import (
	"hash/crc32"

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
	chunks        []*bufferpool.Buffer
	free          []byte // the unwritten end of the last chunk
	scratch       []byte // for encoding the preamble and the frame headers
	size          int
	firstKeyframe clock.Time
	checksum      uint32
	isUnverified  bool
}

// Size returns the body's current size in bytes, which is zero before the first frame.
func (b *Builder) Size() int { return b.size }

// AddFrame copies frame into the segment.
func (b *Builder) AddFrame(frame media.Frame) {
	b.scratch = b.scratch[:0]
	if b.size == 0 {
		b.scratch = appendPreamble(b.scratch, frame.Parameters)
	}
	b.scratch = appendFrameHeader(b.scratch, frame)
	b.appendBytes(b.scratch)
	b.appendBytes(frame.Data)
	b.isUnverified = b.isUnverified || frame.IsUnverified
	if frame.Keyframe && b.firstKeyframe == 0 {
		b.firstKeyframe = frame.Time
	}
}

func (b *Builder) appendBytes(data []byte) {
	b.size += len(data)
	b.checksum = crc32.Update(b.checksum, castagnoli, data)
	for len(data) > 0 {
		if len(b.free) == 0 {
			chunk := bufferpool.Get(builderChunkSize)
			b.chunks, b.free = append(b.chunks, chunk), chunk.Bytes
		}
		count := copy(b.free, data)
		b.free, data = b.free[count:], data[count:]
	}
}

// Finish returns the plaintext segment, without epoch and sequence. It needs at least one frame.
func (b *Builder) Finish(camera string, interval clock.Interval) Segment {
	result := Segment{Body: bufferpool.Get(b.size), Header: Header{
		Camera: camera, Start: interval.Start, End: interval.End, FirstKeyframe: b.firstKeyframe,
		Size: uint32(b.size), CRC32C: b.checksum, IsUnverified: b.isUnverified,
	}}
	for index, chunk := range b.chunks {
		copy(result.Body.Bytes[index*builderChunkSize:], chunk.Bytes)
		chunk.Release()
	}
	clear(b.chunks)
	*b = Builder{chunks: b.chunks[:0], scratch: b.scratch}
	return result
}
