// Package avc is a minimal H.264 encoder for mostly static pictures: 16x16 intra prediction, CAVLC,
// skipped macroblocks and PCM macroblocks, at a fixed quantizer. A slice is encoded once and can
// then be emitted at any position of a GOP for the cost of a copy. Section and table numbers refer
// to ITU-T H.264.
package avc

import "github.com/faircam/faircam/internal/simulation/marker"

// counterBitCount is the width of frame_num and pic_order_cnt_lsb.
const counterBitCount = 16

// Format holds the properties of a stream that its SPS declares. Width and Height must be even.
type Format struct {
	Width   int
	Height  int
	BFrames bool
}

func (f Format) getColumnCount() int { return (f.Width + 15) / 16 }
func (f Format) getRowCount() int    { return (f.Height + 15) / 16 }

// GetMacroblockCount returns the number of macroblocks in a picture.
func (f Format) GetMacroblockCount() int { return f.getColumnCount() * f.getRowCount() }

// EncodeSPS returns the SPS NAL unit: Constrained Baseline profile, or Main with B-frames.
func (f Format) EncodeSPS() []byte {
	profile, constraints, orderCountType, reorderCount := 66, 0xc0, 2, 0
	if f.BFrames {
		profile, constraints, orderCountType, reorderCount = 77, 0x40, 0, 1
	}
	writer := bitWriter{data: []byte{0x67, byte(profile), byte(constraints), 42}}
	writer.writeUnsigned(0) // seq_parameter_set_id
	writer.writeUnsigned(counterBitCount - 4)
	writer.writeUnsigned(orderCountType)
	if f.BFrames {
		writer.writeUnsigned(counterBitCount - 4)
	}
	writer.writeUnsigned(1 + reorderCount) // max_num_ref_frames
	writer.writeBits(0, 1)                 // gaps_in_frame_num_value_allowed_flag
	writer.writeUnsigned(f.getColumnCount() - 1)
	writer.writeUnsigned(f.getRowCount() - 1)
	writer.writeBits(0b111, 3) // frame_mbs_only_flag, direct_8x8_inference_flag, frame_cropping_flag
	for _, cropOffset := range []int{0, -f.Width & 15, 0, -f.Height & 15} {
		writer.writeUnsigned(cropOffset / 2)
	}
	writeVUI(&writer, reorderCount)
	writer.writeTrailingBits()
	return marker.AppendEscaped(nil, writer.data)
}

// writeVUI declares BT.709 colors and the reorder depth, without which decoders delay their output.
func writeVUI(writer *bitWriter, reorderCount int) {
	writer.writeBits(0b100, 3)       // VUI present; no aspect ratio or overscan information
	writer.writeBits(0b1_101_0_1, 6) // signal type present: unspecified format, limited range, colors present
	writer.writeBits(0x010101, 24)   // BT.709 primaries, transfer function and matrix
	writer.writeBits(0, 5)           // no chroma location, timing, HRD or picture structure
	writer.writeBits(0b11, 2)        // bitstream_restriction_flag, motion_vectors_over_pic_boundaries_flag
	for _, value := range []int{0, 0, 10, 10, reorderCount, 1 + reorderCount} {
		writer.writeUnsigned(value)
	}
}

// EncodePPS returns the PPS NAL unit.
func EncodePPS() []byte {
	writer := bitWriter{data: []byte{0x68}}
	writer.writeBits(0b11, 2)  // PPS 0 refers to SPS 0
	writer.writeBits(0, 2)     // CAVLC, no field order
	writer.writeBits(0b111, 3) // one slice group, one reference in each list
	writer.writeBits(0, 3)     // no weighted prediction
	writer.writeBits(0b111, 3) // initial quantizers of 26, no chroma offset
	// constrained_intra_pred_flag makes the intra macroblocks of a P slice independent of earlier
	// pictures, so that one encoding is valid after any history.
	writer.writeBits(0b010, 3)
	writer.writeTrailingBits()
	return writer.data
}
