package bitstream

import (
	mathbits "math/bits"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// slice_type of H.265.
const (
	h265SliceB = iota
	h265SliceP
	h265SliceI
)

// h265Slice has the fields of a slice header that its data depends on.
type h265Slice struct {
	sps        *h265.SPS
	pps        h265PPS
	unitType   h265.NALUType
	sliceType  uint32
	orderCount uint32
	references []reference

	hasSAO        [2]bool // for luma and chroma
	swapsContexts bool    // cabac_init_flag
	qp            int
}

// IsFirstBlockPredicted reports whether the top left coding unit of an H.265 picture certainly refers to an earlier
// picture. A cycle of intra refresh begins at the top or the left edge, so its first picture has an intra unit there.
// slice is the picture's first. Both results are false if it cannot be parsed.
func (t *ReferenceTracker) IsFirstBlockPredicted(slice []byte) (isPredicted, isParsed bool) {
	if t.h265SPS == nil {
		return false, false
	}
	var r headerReader
	r.load(slice, maxHeaderSize)
	header := t.readH265Header(&r, nil)
	if !header.pps.isComplete || header.sliceType >= h265SliceI || !header.readRemainingHeader(&r) {
		return false, false
	}
	isPredicted = header.decodeFirstPredictionMode(newCABACDecoder(&r, header.qp))
	return isPredicted && !r.isInvalid, !r.isInvalid
}

func (s *h265Slice) hasChroma() bool {
	return s.sps.ChromaFormatIdc != 0 && !s.sps.SeparateColourPlaneFlag
}

// readRemainingHeader reads from the short-term reference picture set to the slice's data (H.265 section 7.3.6.1).
func (s *h265Slice) readRemainingHeader(r *headerReader) (isValid bool) {
	if s.sps.LongTermRefPicsPresentFlag && r.readGolomb() > 0 {
		return false
	}
	hasTemporalPrediction := s.sps.TemporalMvpEnabledFlag && r.readFlag()
	if s.sps.SampleAdaptiveOffsetEnabledFlag {
		s.hasSAO = [2]bool{r.readFlag(), s.hasChroma() && r.readFlag()}
	}
	s.readPredictionFields(r, hasTemporalPrediction)
	s.qp = s.pps.initialQP + r.readSignedGolomb()
	if s.pps.hasChromaQPOffsets {
		r.skipGolombs(2)
	}
	isDeblockingDisabled := s.pps.isDeblockingDisabled
	if s.pps.hasDeblockingOverride && r.readFlag() {
		isDeblockingDisabled = r.readDeblockingParameters()
	}
	if s.pps.filtersAcrossSlices && (s.hasSAO[0] || s.hasSAO[1] || !isDeblockingDisabled) {
		r.readBits(1)
	}
	if s.pps.hasEntryPoints {
		if offsetCount := r.readGolomb(); offsetCount > 0 {
			r.skipBits(offsetCount * (r.readGolomb() + 1))
		}
	}
	if s.pps.hasHeaderExtension {
		r.skipBits(8 * r.readGolomb())
	}
	return r.readFlag() && r.readBits(-r.position&7) == 0 && !r.isInvalid // byte_alignment
}

func (s *h265Slice) readPredictionFields(r *headerReader, hasTemporalPrediction bool) {
	isB, counts := s.sliceType == h265SliceB, s.pps.referenceCounts[:2-s.sliceType]
	if isOverridden := r.readFlag(); isOverridden {
		for index := range counts {
			counts[index] = r.readGolomb() + 1
		}
	}
	var usedCount uint
	for _, entry := range s.references {
		if entry.isUsed {
			usedCount++
		}
	}
	for _, count := range counts {
		if s.pps.hasListModification && usedCount > 1 && r.readFlag() {
			r.skipBits(count * uint32(mathbits.Len(usedCount-1)))
		}
	}
	if isB {
		r.readBits(1) // mvd_l1_zero_flag
	}
	s.swapsContexts = s.pps.hasCABACInitFlag && r.readFlag()
	if hasTemporalPrediction {
		collocatedCount := counts[0]
		if isB && !r.readFlag() {
			collocatedCount = counts[1]
		}
		if collocatedCount > 1 {
			r.readGolomb()
		}
	}
	if s.pps.isWeighted[len(counts)-1] {
		s.skipWeights(r, counts)
	}
	r.readGolomb() // five_minus_max_num_merge_cand
}

// skipWeights reads pred_weight_table (H.265 section 7.3.6.3).
func (s *h265Slice) skipWeights(r *headerReader, referenceCounts []uint32) {
	valueCounts := []int{2} // of a reference's luma and chroma weights
	if s.hasChroma() {
		valueCounts = append(valueCounts, 4)
	}
	r.skipGolombs(uint32(len(valueCounts)))
	for _, referenceCount := range referenceCounts {
		total := 0
		for _, valueCount := range valueCounts {
			total += valueCount * mathbits.OnesCount32(r.readBits(int(min(referenceCount, maxReferenceCount))))
		}
		r.skipGolombs(uint32(total))
	}
}

// decodeFirstPredictionMode reads the first coding tree unit up to pred_mode_flag (H.265 sections 7.3.8.2 to 7.3.8.5).
// The unit has no neighbors, so each syntax element uses its first context.
func (s *h265Slice) decodeFirstPredictionMode(decoder cabacDecoder) (isInter bool) {
	const splitInit, transquantBypassInit, skipInit = 107, 154, 197
	saoTypeInit, modeInit := 185, 149
	if (s.sliceType == h265SliceB) != s.swapsContexts {
		saoTypeInit, modeInit = 160, 134
	}
	s.skipSAO(&decoder, decoder.newContext(saoTypeInit))
	const maxDepth = 3
	split, pictureLength := decoder.newContext(splitInit), min(s.sps.PicWidthInLumaSamples, s.sps.PicHeightInLumaSamples)
	for depth := min(s.sps.Log2DiffMaxMinLumaCodingBlockSize, maxDepth); depth > 0; depth-- {
		if 8<<(s.sps.Log2MinLumaCodingBlockSizeMinus3+depth) <= pictureLength && !decoder.decodeBin(split) {
			break
		}
	}
	if s.pps.hasTransquantBypass {
		decoder.decodeBin(decoder.newContext(transquantBypassInit))
	}
	return decoder.decodeBin(decoder.newContext(skipInit)) || !decoder.decodeBin(decoder.newContext(modeInit))
}

// skipSAO reads the parameters of the sample adaptive offset (H.265 section 7.3.8.3).
func (s *h265Slice) skipSAO(decoder *cabacDecoder, typeContext *cabacContext) {
	const offsetCount, bandPositionSize, edgeClassSize = 4, 5, 2
	var isApplied, isEdge bool
	for component, extraDepth := range [3]uint32{s.sps.BitDepthLumaMinus8, s.sps.BitDepthChromaMinus8, s.sps.BitDepthChromaMinus8} {
		hasOwnType := component < 2
		if hasOwnType {
			isApplied = s.hasSAO[component] && decoder.decodeBin(typeContext)
			isEdge = isApplied && decoder.decodeBypassBin()
		}
		if !isApplied {
			continue
		}
		remainingCount := bandPositionSize
		for range offsetCount {
			offset := 0
			for offset < 8<<min(extraDepth, 2)-1 && decoder.decodeBypassBin() {
				offset++
			}
			remainingCount += min(offset, 1) // its sign
		}
		if isEdge && hasOwnType {
			remainingCount = edgeClassSize
		} else if isEdge {
			remainingCount = 0
		}
		for range remainingCount {
			decoder.decodeBypassBin()
		}
	}
}
