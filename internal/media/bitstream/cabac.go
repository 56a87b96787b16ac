package bitstream

// Tables 9-52 (rangeTabLps) and 9-53 (transIdxLps) of ITU-T H.265.
var (
	lpsRanges = [64][4]uint8{
		{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195},
		{111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150},
		{85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116},
		{66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85},
		{48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62},
		{35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53}, {30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45},
		{26, 31, 37, 43}, {24, 30, 35, 41}, {23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33},
		{19, 23, 27, 31}, {18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24},
		{14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18},
		{10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14}, {8, 9, 11, 13},
		{7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9}, {2, 2, 2, 2},
	}
	statesAfterLPS = [64]uint8{
		0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
		24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37,
		38, 38, 63,
	}
)

// cabacContext is the probability model of one syntax element.
type cabacContext struct {
	state        uint8
	mostProbable bool
}

// cabacDecoder is the arithmetic decoder of H.265 section 9.3.
type cabacDecoder struct {
	reader       *headerReader
	qp           int
	size, offset uint32 // ivlCurrRange and ivlOffset
}

func newCABACDecoder(reader *headerReader, qp int) cabacDecoder {
	return cabacDecoder{reader: reader, qp: min(max(qp, 0), 51), size: 510, offset: reader.readBits(9)}
}

func (d *cabacDecoder) newContext(initValue int) *cabacContext {
	state := min(max((initValue>>4*5-45)*d.qp>>4+initValue&15<<3-16, 1), 126)
	if state > 63 {
		return &cabacContext{state: uint8(state - 64), mostProbable: true}
	}
	return &cabacContext{state: uint8(63 - state)}
}

func (d *cabacDecoder) decodeBin(context *cabacContext) bool {
	bin, lpsRange := context.mostProbable, uint32(lpsRanges[context.state][d.size>>6&3])
	if d.size -= lpsRange; d.offset >= d.size {
		bin, d.offset, d.size = !bin, d.offset-d.size, lpsRange
		context.mostProbable = context.mostProbable != (context.state == 0)
		context.state = statesAfterLPS[context.state]
	} else {
		context.state = min(context.state+1, 62)
	}
	for d.size < 256 {
		d.size, d.offset = d.size<<1, d.offset<<1|d.reader.readBits(1)
	}
	return bin
}

func (d *cabacDecoder) decodeBypassBin() bool {
	if d.offset = d.offset<<1 | d.reader.readBits(1); d.offset < d.size {
		return false
	}
	d.offset -= d.size
	return true
}
