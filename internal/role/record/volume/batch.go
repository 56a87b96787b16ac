package volume

import (
	"encoding/binary"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	maxBatchSegments   = 2048
	batchPrefixSize    = frameHeaderSize + 20 // volume ID, offset and batch size
	locationSize       = 12
	maxBatchHeaderSize = batchPrefixSize + maxBatchSegments*(segment.MaxHeaderSize+locationSize)
	maxStoredBodySize  = segment.MaxBodySize + segment.CipherOverhead
	// A body of at least zeroCopyThreshold bytes is written from its own buffer. Aligning it costs half
	// a block on average, which is at most 3% of its size.
	zeroCopyThreshold = 64 << 10
)

// location is where a body is in its volume, with the CRC32C of the stored bytes.
type location struct {
	offset   int64
	size     uint32
	checksum uint32
}

// entry is the index entry of one stored segment.
type entry struct {
	header segment.Header
	location
}

// batch is the unit of commit: a header frame, then the bodies, padded to a multiple of the block
// size. The volume ID has random bits and the offset is the batch's own, so neither video bytes nor
// a stale block can be taken for a header.
type batch struct {
	volumeID uint64
	offset   int64
	size     int64
	entries  []entry
}

// layOutBatch assigns each body its offset. A large body gets an offset that is congruent to its
// memory address modulo the block size, so that direct I/O can read it where it is.
func layOutBatch(volumeID uint64, offset int64, writes []*write) batch {
	var scratch [segment.MaxHeaderSize]byte
	position := offset + batchPrefixSize
	for _, pending := range writes {
		position += int64(len(segment.AppendHeader(scratch[:0], pending.Header))) + locationSize
	}
	entries := make([]entry, len(writes))
	for index, pending := range writes {
		body := pending.Body.Bytes
		if len(body) >= zeroCopyThreshold {
			position += (int64(vfs.GetMisalignment(body)) - position) & (vfs.BlockSize - 1)
		}
		entries[index] = entry{pending.Header, location{position, uint32(len(body)), pending.checksum}}
		position += int64(len(body))
	}
	return batch{volumeID, offset, vfs.RoundUp(position) - offset, entries}
}

// splitBody returns the parts of a body that are copied, and between them the aligned part that is not.
func splitBody(body []byte) (head, aligned, tail []byte) {
	if len(body) < zeroCopyThreshold {
		return body, nil, nil
	}
	suffix := vfs.AlignBuffer(body)
	alignedSize := vfs.RoundDown(len(suffix))
	return body[:len(body)-len(suffix)], suffix[:alignedSize], suffix[alignedSize:]
}

// writeTo writes the batch with one vectored write.
func (b batch) writeTo(file vfs.File, writes []*write) error {
	stagingSize := int(b.size)
	for _, pending := range writes {
		_, aligned, _ := splitBody(pending.Body.Bytes)
		stagingSize -= len(aligned)
	}
	buffer := bufferpool.Get(stagingSize + vfs.BlockSize)
	defer buffer.Release()
	staging, stagingOffset := vfs.AlignBuffer(buffer.Bytes)[:stagingSize], b.offset
	clear(staging)
	b.appendHeader(staging[:0])

	vector := make([][]byte, 0, 2*len(writes)+1)
	for index, pending := range writes {
		head, aligned, tail := splitBody(pending.Body.Bytes)
		start := int(b.entries[index].offset - stagingOffset)
		end := start + copy(staging[start:], head)
		if aligned != nil {
			vector = append(vector, staging[:end], aligned)
			staging, stagingOffset = staging[end:], stagingOffset+int64(end+len(aligned))
			copy(staging, tail)
		}
	}
	return file.WriteBuffers(b.offset, append(vector, staging)...)
}

func (b batch) appendHeader(output []byte) []byte {
	return appendFrame(output, kindBatch, func(output []byte) []byte {
		output = binary.BigEndian.AppendUint64(output, b.volumeID)
		output = binary.BigEndian.AppendUint64(output, uint64(b.offset))
		output = binary.BigEndian.AppendUint32(output, uint32(b.size))
		for _, stored := range b.entries {
			output = segment.AppendHeader(output, stored.header)
			output = binary.BigEndian.AppendUint32(output, uint32(stored.offset-b.offset))
			output = binary.BigEndian.AppendUint32(output, stored.size)
			output = binary.BigEndian.AppendUint32(output, stored.checksum)
		}
		return output
	})
}

// parseBatchHeader decodes the header of the batch at an offset of a volume.
func parseBatchHeader(data []byte, volumeID uint64, offset int64) (batch, error) {
	input := parseFrame(data, kindBatch)
	result := batch{volumeID: input.readUint64(), offset: int64(input.readUint64()), size: int64(input.readUint32())}
	input.require(result.volumeID == volumeID && result.offset == offset && result.size > 0 &&
		result.size%vfs.BlockSize == 0)
	for input.hasMore() {
		header, rest, err := segment.ParseHeader(input.data)
		input.data = rest
		input.require(err == nil)
		body := location{offset + int64(input.readUint32()), input.readUint32(), input.readUint32()}
		input.require(body.size <= maxStoredBodySize && body.offset+int64(body.size) <= offset+result.size)
		result.entries = append(result.entries, entry{header, body})
	}
	return result, input.err
}
