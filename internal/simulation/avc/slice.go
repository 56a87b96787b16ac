package avc

import (
	"image"

	"github.com/faircam/faircam/internal/simulation/marker"
)

// SliceType is the slice_type syntax element.
type SliceType int

// Slice types. B slices are never used for reference.
const (
	SliceP   SliceType = 5
	SliceB   SliceType = 6
	SliceIDR SliceType = 7
)

const (
	initialQuantizer = 26
	pcmType          = 25 // mb_type of I_PCM in an I slice
)

// getIntraTypeOffset returns the mb_type of the first intra macroblock type.
func (t SliceType) getIntraTypeOffset() int {
	if t == SliceP {
		return 5
	}
	return 0
}

// SliceOptions selects what EncodeSlice encodes.
type SliceOptions struct {
	Type SliceType
	// The slice holds the macroblocks [FirstMacroblock, EndMacroblock) in raster order.
	FirstMacroblock int
	EndMacroblock   int
	// Changed is the region that an IDR or P slice encodes. Macroblocks outside it are skipped, so
	// it must cover the whole picture for SliceIDR, and be empty for SliceB.
	Changed image.Rectangle
	// Quantizer is QP, from 12 to 51.
	Quantizer int
}

// Counters holds the slice header fields that differ between uses of a Slice.
type Counters struct {
	FrameNumber int // frame_num
	OrderCount  int // pic_order_cnt_lsb; used only with B-frames
	IDRParity   int // 0 or 1; must differ between consecutive IDR pictures
}

// Slice is an encoded slice whose Counters are filled in at each use. It is immutable.
type Slice struct {
	sliceType     SliceType
	hasOrderCount bool
	counterOffset int    // bit offset of frame_num in head
	head          []byte // not escaped; includes the header
	tail          []byte // escaped
}

// EncodeSlice encodes part of picture, which is 4:2:0 with dimensions rounded up to multiples of 16.
func (f Format) EncodeSlice(picture *image.YCbCr, options SliceOptions) *Slice {
	slice, writer := f.beginSlice(options)
	var encoder *macroblockEncoder
	skipCount := 0
	for index := options.FirstMacroblock; index < options.EndMacroblock; index++ {
		column, row := index%f.getColumnCount(), index/f.getColumnCount()
		if !image.Rect(column*16, row*16, column*16+16, row*16+16).Overlaps(options.Changed) {
			skipCount++
			continue
		}
		if options.Type != SliceIDR {
			writer.writeUnsigned(skipCount)
			skipCount = 0
		}
		if encoder == nil {
			encoder = newMacroblockEncoder(writer, picture, options)
		}
		encoder.encodeMacroblock(column, row)
	}
	if skipCount > 0 {
		writer.writeUnsigned(skipCount)
	}
	writer.writeTrailingBits()

	// The head ends with a non-zero byte after the counters, so both parts escape independently.
	headSize := min((slice.counterOffset+2*counterBitCount+3)/8+1, len(writer.data))
	for writer.data[headSize-1] == 0 {
		headSize++
	}
	slice.head = append(slice.head, writer.data[:headSize]...)
	slice.tail = marker.AppendEscaped(nil, writer.data[headSize:])
	return slice
}

// beginSlice writes the NAL header and the slice header (section 7.3.3) with zero counters.
func (f Format) beginSlice(options SliceOptions) (*Slice, *bitWriter) {
	nalHeader := map[SliceType]byte{SliceIDR: 0x65, SliceP: 0x41, SliceB: 0x01}[options.Type]
	writer := &bitWriter{data: []byte{nalHeader}}
	writer.writeUnsigned(options.FirstMacroblock)
	writer.writeUnsigned(int(options.Type))
	writer.writeUnsigned(0) // pic_parameter_set_id
	slice := &Slice{sliceType: options.Type, hasOrderCount: f.BFrames, counterOffset: writer.getBitCount()}
	writer.writeBits(0, counterBitCount)
	if options.Type == SliceIDR {
		writer.writeUnsigned(1) // idr_pic_id; setting the last of its 3 bits makes it 2
	}
	if f.BFrames {
		writer.writeBits(0, counterBitCount)
	}
	switch options.Type {
	case SliceIDR:
		writer.writeBits(0, 2) // no_output_of_prior_pics_flag, long_term_reference_flag
	case SliceP:
		writer.writeBits(0, 3) // default reference count, list and marking
	case SliceB:
		writer.writeBits(0b1000, 4) // spatial direct prediction; default reference count and lists
	}
	writer.writeSigned(options.Quantizer - initialQuantizer)
	return slice, writer
}

// GetSize returns the length of the NAL unit, without emulation prevention bytes in its header.
func (s *Slice) GetSize() int { return len(s.head) + len(s.tail) }

// AppendNALUnit appends the slice to buffer.
func (s *Slice) AppendNALUnit(buffer []byte, counters Counters) []byte {
	fields, bitCount := uint64(uint16(counters.FrameNumber)), counterBitCount
	if s.sliceType == SliceIDR {
		fields, bitCount = fields<<3|uint64(counters.IDRParity), bitCount+3
	}
	if s.hasOrderCount {
		fields, bitCount = fields<<counterBitCount|uint64(uint16(counters.OrderCount)), bitCount+counterBitCount
	}
	head := append(make([]byte, 0, 32), s.head...)
	fields <<= 64 - bitCount - s.counterOffset%8
	for index := s.counterOffset / 8; fields != 0; index, fields = index+1, fields<<8 {
		head[index] |= byte(fields >> 56)
	}
	return append(marker.AppendEscaped(buffer, head), s.tail...)
}

// PCMBlock holds the 256 luma and 2x64 chroma samples of a macroblock. No sample may be zero.
type PCMBlock [384]byte

// PCMSlice is a slice of uncompressed macroblocks that starts at the top left of the picture.
type PCMSlice struct {
	header      *Slice // includes the prefix of the first macroblock
	blockPrefix []byte
}

// NewPCMSlice returns a PCMSlice of type SliceIDR or SliceP.
func (f Format) NewPCMSlice(sliceType SliceType) *PCMSlice {
	writePrefix := func(writer *bitWriter) []byte {
		if sliceType == SliceP {
			writer.writeUnsigned(0) // mb_skip_run
		}
		writer.writeUnsigned(sliceType.getIntraTypeOffset() + pcmType)
		writer.alignToByte()
		return writer.data
	}
	header, writer := f.beginSlice(SliceOptions{Type: sliceType, Quantizer: initialQuantizer})
	header.head = writePrefix(writer)
	return &PCMSlice{header: header, blockPrefix: writePrefix(&bitWriter{})}
}

// AppendNALUnit appends a slice that consists of blocks to buffer.
func (s *PCMSlice) AppendNALUnit(buffer []byte, counters Counters, blocks []*PCMBlock) []byte {
	buffer = s.header.AppendNALUnit(buffer, counters)
	for index, block := range blocks {
		if index > 0 {
			buffer = append(buffer, s.blockPrefix...)
		}
		buffer = append(buffer, block[:]...)
	}
	return append(buffer, 0x80)
}
