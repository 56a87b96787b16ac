package volume

import (
	"encoding/binary"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// An index file or checkpoint is a header frame followed by one entry block per extent.

const (
	entryEncrypted = 1 << iota
	entryHasKeyframe
	entryUnverified
	entryFromCard
)

// The bits of an entry's flags from entryTimeErrorShift up hold the header's TimeErrorMillis.
const entryTimeErrorShift = 6

// indexFile is a decoded index file or checkpoint.
type indexFile struct {
	volumeID    uint64
	coveredSize int64 // the entries describe the batches before this offset
	tier        budgetTier
	blocks      [][]entry
}

func (f indexFile) encode() (data []byte, handles []blockHandle) {
	data = appendFrame(nil, kindIndexHeader, func(output []byte) []byte {
		output = appendVarints(output, int64(f.volumeID), f.coveredSize, int64(len(f.blocks)))
		if f.tier != tierReserved {
			output = appendVarints(output, int64(f.tier))
		}
		return output
	})
	for _, entries := range f.blocks {
		start := len(data)
		data = appendEntryBlock(data, entries)
		handles = append(handles, blockHandle{uint32(start), uint32(len(data) - start)})
	}
	return data, handles
}

func parseIndexFile(data []byte, volumeID uint64) (result indexFile, handles []blockHandle, err error) {
	input := parseFrame(data, kindIndexHeader)
	result = indexFile{volumeID: uint64(input.readVarint()), coveredSize: input.readVarint()}
	blockCount := input.readVarint()
	if input.hasMore() {
		result.tier = input.readTier()
	}
	input.require(result.volumeID == volumeID && result.coveredSize >= 0)
	if input.err != nil {
		return indexFile{}, nil, input.err
	}
	offset := getFrameSize(data)
	for range blockCount {
		entries, err := parseEntryBlock(data[offset:])
		if err != nil {
			return indexFile{}, nil, err
		}
		size := getFrameSize(data[offset:])
		result.blocks, handles = append(result.blocks, entries), append(handles, blockHandle{uint32(offset), uint32(size)})
		offset += size
	}
	return result, handles, nil
}

func (d *decoder) readTier() budgetTier {
	tier := d.readVarint()
	d.require(0 <= tier && tier <= int64(tierRows))
	return budgetTier(tier)
}

// appendEntryBlock encodes contiguous entries, each as its difference from the previous one.
func appendEntryBlock(output []byte, entries []entry) []byte {
	return appendFrame(output, kindEntryBlock, func(output []byte) []byte {
		first := entries[0].header
		output = appendString(output, first.Camera)
		output = appendVarints(output, int64(first.Epoch), int64(first.Sequence), int64(first.Start), int64(len(entries)))
		var previousOffset, previousDuration int64
		for _, stored := range entries {
			header := stored.header
			var keyframeOffset int64
			flags := int64(header.TimeErrorMillis) << entryTimeErrorShift
			if header.Encrypted {
				flags |= entryEncrypted
			}
			if header.IsUnverified {
				flags |= entryUnverified
			}
			if header.IsFromCard {
				flags |= entryFromCard
			}
			if header.FirstKeyframe != 0 {
				flags, keyframeOffset = flags|entryHasKeyframe, int64(header.FirstKeyframe-header.Start)
			}
			duration := int64(header.End - header.Start)
			output = appendVarints(output, flags, keyframeOffset, duration-previousDuration,
				int64(header.Sequence-header.Watermark),
				stored.offset-previousOffset, int64(stored.size), int64(stored.size)-int64(header.Size))
			output = binary.BigEndian.AppendUint32(output, stored.checksum)
			output = binary.BigEndian.AppendUint32(output, header.CRC32C)
			previousOffset, previousDuration = stored.offset, duration
		}
		return output
	})
}

func parseEntryBlock(data []byte) ([]entry, error) {
	input := parseFrame(data, kindEntryBlock)
	camera, epoch := input.readString(), uint32(input.readVarint())
	firstSequence, start, length := uint64(input.readVarint()), clock.Time(input.readVarint()), input.readVarint()
	input.require(0 < length && length <= maxExtentLength)
	if input.err != nil {
		return nil, input.err
	}
	entries := make([]entry, length)
	var offset, duration int64
	for index := range entries {
		header := segment.Header{Camera: camera, Epoch: epoch, Sequence: firstSequence + uint64(index), Start: start}
		flags, keyframeOffset := input.readVarint(), input.readVarint()
		header.Encrypted, header.TimeErrorMillis = flags&entryEncrypted != 0, uint32(flags>>entryTimeErrorShift)
		header.IsUnverified, header.IsFromCard = flags&entryUnverified != 0, flags&entryFromCard != 0
		if flags&entryHasKeyframe != 0 {
			header.FirstKeyframe = start + clock.Time(keyframeOffset)
		}
		duration += input.readVarint()
		header.End, header.Watermark = start+clock.Time(duration), header.Sequence-uint64(input.readVarint())
		offset += input.readVarint()
		size := uint32(input.readVarint())
		header.Size = size - uint32(input.readVarint())
		body := location{offset, size, input.readUint32()}
		header.CRC32C = input.readUint32()
		input.require(offset >= 0 && size <= maxStoredBodySize)
		entries[index], start = entry{header, body}, header.End
	}
	return entries, input.err
}
