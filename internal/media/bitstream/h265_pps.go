package bitstream

// h265PPS has the fields of a picture parameter set (H.265 section 7.3.2.3) that a slice's syntax depends on.
type h265PPS struct {
	extraHeaderBitCount, initialQP int
	// referenceCounts and isWeighted are for lists 0 and 1, and for P and B slices.
	referenceCounts [2]uint32
	isWeighted      [2]bool

	hasOutputFlag, hasCABACInitFlag, hasChromaQPOffsets, hasTransquantBypass, hasEntryPoints bool
	filtersAcrossSlices, hasDeblockingOverride, isDeblockingDisabled                         bool
	hasListModification, hasHeaderExtension                                                  bool
	// isComplete is false if the set has scaling lists or is truncated. Only the fields up to slice_type are valid then.
	isComplete bool
}

func parseH265PPS(set []byte) (id uint32, pps h265PPS, isValid bool) {
	var r headerReader
	r.load(set, maxHeaderSize)
	r.readBits(16)
	id = r.readGolomb()
	r.readGolomb() // pps_seq_parameter_set_id
	r.readBits(1)  // dependent_slice_segments_enabled_flag
	pps.hasOutputFlag, pps.extraHeaderBitCount = r.readFlag(), int(r.readBits(3))
	isValid = !r.isInvalid
	r.readBits(1) // sign_data_hiding_enabled_flag
	pps.hasCABACInitFlag = r.readFlag()
	pps.referenceCounts = [2]uint32{r.readGolomb() + 1, r.readGolomb() + 1}
	pps.initialQP = 26 + r.readSignedGolomb()
	r.readBits(2) // constrained_intra_pred_flag and transform_skip_enabled_flag
	if hasQPDelta := r.readFlag(); hasQPDelta {
		r.readGolomb()
	}
	r.skipGolombs(2) // chroma QP offsets
	pps.hasChromaQPOffsets, pps.isWeighted = r.readFlag(), [2]bool{r.readFlag(), r.readFlag()}
	pps.hasTransquantBypass = r.readFlag()
	hasTiles, hasWavefronts := r.readFlag(), r.readFlag()
	if pps.hasEntryPoints = hasTiles || hasWavefronts; hasTiles {
		if boundaryCount := r.readGolomb() + r.readGolomb(); !r.readFlag() {
			r.skipGolombs(boundaryCount)
		}
		r.readBits(1) // loop_filter_across_tiles_enabled_flag
	}
	pps.filtersAcrossSlices = r.readFlag()
	if hasDeblockingControl := r.readFlag(); hasDeblockingControl {
		pps.hasDeblockingOverride, pps.isDeblockingDisabled = r.readFlag(), r.readDeblockingParameters()
	}
	hasScalingLists := r.readFlag()
	pps.hasListModification = r.readFlag()
	r.readGolomb() // log2_parallel_merge_level_minus2
	pps.hasHeaderExtension = r.readFlag()
	pps.isComplete = !hasScalingLists && !r.isInvalid
	return id, pps, isValid
}

func (r *headerReader) readDeblockingParameters() (isDisabled bool) {
	if isDisabled = r.readFlag(); !isDisabled {
		r.skipGolombs(2)
	}
	return isDisabled
}
