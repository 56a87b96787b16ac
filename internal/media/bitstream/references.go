package bitstream

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/faircam/faircam/internal/media"
)

// maxReferenceCount is the size of the largest decoded picture buffer.
const maxReferenceCount = 16

// maxExtraBitCount is the largest value of the log2_max_*_minus4 fields.
const maxExtraBitCount = 12

// ReferenceTracker finds missing reference pictures in slice headers: by frame_num in H.264 (section 7.4.3), and by
// the reference picture set in H.265 (section 8.3.2). The zero value is ready.
type ReferenceTracker struct {
	h264SPS *h264.SPS
	h265SPS *h265.SPS
	h265PPS map[uint32]h265PPS

	isKnown bool
	// counter is the frame_num of the last reference picture in H.264, and the last picture's order count in H.265.
	counter uint32
	// kept has the order counts of the H.265 pictures that the next one may refer to.
	kept       []uint32
	references []reference
}

// h265PPS has the fields of a picture parameter set (H.265 section 7.3.2.3) that precede a slice's references.
type h265PPS struct {
	extraHeaderBitCount int
	hasOutputFlag       bool
}

func parseH265PPS(set []byte) (id uint32, pps h265PPS, isValid bool) {
	var r headerReader
	r.load(set)
	r.readBits(16)
	id = r.readGolomb()
	r.readGolomb() // pps_seq_parameter_set_id
	r.readBits(1)  // dependent_slice_segments_enabled_flag
	pps.hasOutputFlag, pps.extraHeaderBitCount = r.readBits(1) == 1, int(r.readBits(3))
	return id, pps, !r.isInvalid
}

// h265Slice has the start of a slice header.
type h265Slice struct {
	unitType   h265.NALUType
	orderCount uint32
	references []reference
}

// reference is an entry of a short-term reference picture set.
type reference struct {
	delta  int32
	isUsed bool
}

// SetParameterSet takes a new SPS or PPS. Pictures are not checked while the SPS is malformed.
func (t *ReferenceTracker) SetParameterSet(codec media.Codec, set []byte) {
	switch kind := GetKind(codec, set[0]); {
	case kind == KindSPS && codec == media.H264:
		t.h264SPS, t.isKnown = &h264.SPS{}, false
		if t.h264SPS.Unmarshal(set) != nil && t.h264SPS.VUI == nil {
			t.h264SPS = nil
		}
	case kind == KindSPS:
		t.h265SPS, t.isKnown = &h265.SPS{}, false
		if t.h265SPS.Unmarshal(set) != nil && t.h265SPS.VUI == nil {
			t.h265SPS = nil
		}
	case kind == KindPPS && codec == media.H265:
		if t.h265PPS == nil {
			t.h265PPS = map[uint32]h265PPS{}
		}
		if id, parsed, isValid := parseH265PPS(set); isValid {
			t.h265PPS[id] = parsed
		}
	}
}

// GetPeriod returns the number of pictures after which the counter repeats. A loss of a multiple of it does not show.
func (t *ReferenceTracker) GetPeriod() uint32 { return 1 << t.getCounterBitCount() }

// GetCounter returns the counter of the last picture, which is zero at an IDR picture, or false if it is unknown.
func (t *ReferenceTracker) GetCounter() (counter uint32, isKnown bool) {
	return t.counter, t.isKnown && (t.h264SPS != nil || t.h265SPS != nil)
}

func (t *ReferenceTracker) getCounterBitCount() int {
	switch {
	case t.h264SPS != nil:
		return 4 + int(min(t.h264SPS.Log2MaxFrameNumMinus4, maxExtraBitCount))
	case t.h265SPS != nil:
		return 4 + int(min(t.h265SPS.Log2MaxPicOrderCntLsbMinus4, maxExtraBitCount))
	default:
		return 4 + maxExtraBitCount
	}
}

// ObservePicture takes the first slice of each picture in decode order, and reports whether a reference picture is
// missing since the previous call.
func (t *ReferenceTracker) ObservePicture(slice []byte) (isMissing bool) {
	var header headerReader
	header.load(slice)
	switch {
	case t.h264SPS != nil:
		isMissing = t.observeH264(&header)
	case t.h265SPS != nil:
		isMissing = t.observeH265(&header)
	}
	isMissing, t.isKnown = isMissing && t.isKnown && !header.isInvalid, !header.isInvalid
	return isMissing
}

func (t *ReferenceTracker) observeH264(header *headerReader) (isMissing bool) {
	isReference, isIDR := header.readBits(3) != 0, h264.NALUType(header.readBits(5)) == h264.NALUTypeIDR
	for range 3 { // first_mb_in_slice, slice_type and pic_parameter_set_id
		header.readGolomb()
	}
	if t.h264SPS.SeparateColourPlaneFlag {
		header.readBits(2)
	}
	frameNumber := header.readBits(t.getCounterBitCount())
	isField := !t.h264SPS.FrameMbsOnlyFlag && header.readBits(1) == 1
	advance := (frameNumber - t.counter) % t.GetPeriod()
	if t.counter = frameNumber; !isReference {
		t.counter -= min(advance, 1)
	}
	return !isIDR && advance != 1 && (advance != 0 || !isField)
}

// readH265Header reads a picture's first slice header up to its short-term references, which it appends to references.
func (t *ReferenceTracker) readH265Header(header *headerReader, references []reference) h265Slice {
	slice := h265Slice{unitType: h265.NALUType(header.readBits(7)), references: references}
	header.readBits(10) // the rest of the NAL unit header, and first_slice_segment_in_pic_flag
	if slice.unitType >= h265.NALUType_BLA_W_LP {
		header.readBits(1)
	}
	pps, found := t.h265PPS[header.readGolomb()]
	header.isInvalid = header.isInvalid || !found
	header.readBits(pps.extraHeaderBitCount)
	header.readGolomb() // slice_type
	if pps.hasOutputFlag {
		header.readBits(1)
	}
	if t.h265SPS.SeparateColourPlaneFlag {
		header.readBits(2)
	}
	if slice.unitType != h265.NALUType_IDR_W_RADL && slice.unitType != h265.NALUType_IDR_N_LP {
		slice.orderCount = header.readBits(t.getCounterBitCount())
		slice.references = header.appendReferences(references, t.h265SPS.ShortTermRefPicSets)
	}
	return slice
}

func (t *ReferenceTracker) observeH265(header *headerReader) (isMissing bool) {
	slice := t.readH265Header(header, t.references[:0])
	t.counter, t.references = slice.orderCount, slice.references
	isRandomAccess := slice.unitType >= h265.NALUType_BLA_W_LP
	getOrderCount := func(entry reference) uint32 { return (t.counter + uint32(entry.delta)) % t.GetPeriod() }
	// A CRA picture uses none of its references, but its leading pictures do.
	isMissing = slices.ContainsFunc(t.references, func(entry reference) bool {
		isRequired := entry.isUsed && !isRandomAccess || slice.unitType == h265.NALUType_CRA_NUT
		return isRequired && !slices.Contains(t.kept, getOrderCount(entry))
	})
	// An order count repeats only after an IDR picture, so the references that match are those of an earlier GOP.
	isMissing = isMissing || !isRandomAccess && slices.Contains(t.kept, t.counter)
	t.kept = append(t.kept[:0], t.counter)
	for _, entry := range t.references {
		t.kept = append(t.kept, getOrderCount(entry))
	}
	return isMissing
}

// appendReferences reads a slice's short-term reference picture set (H.265 sections 7.3.6.1 and 7.3.7).
func (r *headerReader) appendReferences(output []reference, sets []*h265.SPS_ShortTermRefPicSet) []reference {
	if isInSPS := r.readBits(1) == 1; isInSPS {
		bitCount := 0
		for 1<<bitCount < len(sets) {
			bitCount++
		}
		return r.appendSet(output, sets, int(r.readBits(bitCount)))
	}
	if isPredicted := len(sets) > 0 && r.readBits(1) == 1; isPredicted {
		candidates := append(r.appendSet(output, sets, len(sets)-1-int(r.readGolomb())), reference{})
		shift := (1 - 2*int32(r.readBits(1))) * int32(r.readGolomb()+1)
		selected := candidates[:len(output)]
		for _, entry := range candidates[len(output):] {
			if isUsed := r.readBits(1) == 1; isUsed || r.readBits(1) == 1 {
				selected = append(selected, reference{entry.delta + shift, isUsed})
			}
		}
		return selected
	}
	counts := [2]uint32{r.readGolomb(), r.readGolomb()}
	for index, sign := range [2]int32{-1, 1} {
		var delta int32
		for range min(counts[index], maxReferenceCount) {
			delta += sign * int32(r.readGolomb()+1)
			output = append(output, reference{delta, r.readBits(1) == 1})
		}
	}
	return output
}

func (r *headerReader) appendSet(output []reference, sets []*h265.SPS_ShortTermRefPicSet, setIndex int) []reference {
	if setIndex < 0 || setIndex >= len(sets) {
		r.isInvalid = true
		return output
	}
	for index, delta := range sets[setIndex].DeltaPocS0 {
		output = append(output, reference{delta, sets[setIndex].UsedByCurrPicS0Flag[index]})
	}
	for index, delta := range sets[setIndex].DeltaPocS1 {
		output = append(output, reference{delta, sets[setIndex].UsedByCurrPicS1Flag[index]})
	}
	return output
}
