package avc

const chromaDCCount = 4

// codeTable maps a symbol to a variable-length code.
type codeTable struct {
	lengths []int
	codes   []int
}

func (t *codeTable) writeSymbol(writer *bitWriter, symbol int) {
	writer.writeBits(t.codes[symbol], t.lengths[symbol])
}

// Table 9-5, indexed by 4*TotalCoeff + TrailingOnes: for nC below 2, 4 and 8, and for chroma DC.
var (
	tokenTables = [3]codeTable{{
		[]int{1, 0, 0, 0, 6, 2, 0, 0, 8, 6, 3, 0, 9, 8, 7, 5, 10, 9, 8, 6, 11, 10, 9, 7, 13, 11, 10, 8, 13, 13, 11, 9, 13, 13,
			13, 10,
			14, 14, 13, 11, 14, 14, 14, 13, 15, 15, 14, 14, 15, 15, 15, 14, 16, 15, 15, 15, 16, 16, 16, 15, 16, 16, 16, 16, 16,
			16, 16, 16},
		[]int{1, 0, 0, 0, 5, 1, 0, 0, 7, 4, 1, 0, 7, 6, 5, 3, 7, 6, 5, 3, 7, 6, 5, 4, 15, 6, 5, 4, 11, 14, 5, 4, 8, 10, 13, 4,
			15, 14, 9, 4, 11, 10, 13, 12, 15, 14, 9, 12, 11, 10, 13, 8, 15, 1, 9, 12, 11, 14, 13, 8, 7, 10, 9, 12, 4, 6, 5, 8},
	}, {
		[]int{2, 0, 0, 0, 6, 2, 0, 0, 6, 5, 3, 0, 7, 6, 6, 4, 8, 6, 6, 4, 8, 7, 7, 5, 9, 8, 8, 6, 11, 9, 9, 6, 11, 11, 11, 7,
			12, 11, 11, 9, 12, 12, 12, 11, 12, 12, 12, 11, 13, 13, 13, 12, 13, 13, 13, 13, 13, 14, 13, 13, 14, 14, 14, 13, 14,
			14, 14, 14},
		[]int{3, 0, 0, 0, 11, 2, 0, 0, 7, 7, 3, 0, 7, 10, 9, 5, 7, 6, 5, 4, 4, 6, 5, 6, 7, 6, 5, 8, 15, 6, 5, 4, 11, 14, 13,
			4,
			15, 10, 9, 4, 11, 14, 13, 12, 8, 10, 9, 8, 15, 14, 13, 12, 11, 10, 9, 12, 7, 11, 6, 8, 9, 8, 10, 1, 7, 6, 5, 4},
	}, {
		[]int{4, 0, 0, 0, 6, 4, 0, 0, 6, 5, 4, 0, 6, 5, 5, 4, 7, 5, 5, 4, 7, 5, 5, 4, 7, 6, 6, 4, 7, 6, 6, 4, 8, 7, 7, 5,
			8, 8, 7, 6, 9, 8, 8, 7, 9, 9, 8, 8, 9, 9, 9, 8, 10, 9, 9, 9, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10},
		[]int{15, 0, 0, 0, 15, 14, 0, 0, 11, 15, 13, 0, 8, 12, 14, 12, 15, 10, 11, 11, 11, 8, 9, 10, 9, 14, 13, 9, 8, 10, 9,
			8, 15, 14, 13, 13,
			11, 14, 10, 12, 15, 10, 13, 12, 11, 14, 9, 12, 8, 10, 13, 8, 13, 7, 9, 12, 9, 12, 11, 10, 5, 8, 7, 6, 1, 4, 3, 2},
	}}
	chromaTokenTable = codeTable{
		[]int{2, 0, 0, 0, 6, 1, 0, 0, 6, 6, 3, 0, 6, 7, 7, 6, 6, 8, 8, 7},
		[]int{1, 0, 0, 0, 7, 1, 0, 0, 4, 6, 1, 0, 3, 3, 2, 5, 2, 3, 2, 0},
	}
)

// Tables 9-7 to 9-9, indexed by TotalCoeff-1.
var (
	totalZerosTables = [15]codeTable{
		{[]int{1, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 9}, []int{1, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 1}},
		{[]int{3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 6, 6, 6}, []int{7, 6, 5, 4, 3, 5, 4, 3, 2, 3, 2, 3, 2, 1, 0}},
		{[]int{4, 3, 3, 3, 4, 4, 3, 3, 4, 5, 5, 6, 5, 6}, []int{5, 7, 6, 5, 4, 3, 4, 3, 2, 3, 2, 1, 1, 0}},
		{[]int{5, 3, 4, 4, 3, 3, 3, 4, 3, 4, 5, 5, 5}, []int{3, 7, 5, 4, 6, 5, 4, 3, 3, 2, 2, 1, 0}},
		{[]int{4, 4, 4, 3, 3, 3, 3, 3, 4, 5, 4, 5}, []int{5, 4, 3, 7, 6, 5, 4, 3, 2, 1, 1, 0}},
		{[]int{6, 5, 3, 3, 3, 3, 3, 3, 4, 3, 6}, []int{1, 1, 7, 6, 5, 4, 3, 2, 1, 1, 0}},
		{[]int{6, 5, 3, 3, 3, 2, 3, 4, 3, 6}, []int{1, 1, 5, 4, 3, 3, 2, 1, 1, 0}},
		{[]int{6, 4, 5, 3, 2, 2, 3, 3, 6}, []int{1, 1, 1, 3, 3, 2, 2, 1, 0}},
		{[]int{6, 6, 4, 2, 2, 3, 2, 5}, []int{1, 0, 1, 3, 2, 1, 1, 1}},
		{[]int{5, 5, 3, 2, 2, 2, 4}, []int{1, 0, 1, 3, 2, 1, 1}},
		{[]int{4, 4, 3, 3, 1, 3}, []int{0, 1, 1, 2, 1, 3}},
		{[]int{4, 4, 2, 1, 3}, []int{0, 1, 1, 1, 1}},
		{[]int{3, 3, 1, 2}, []int{0, 1, 1, 1}},
		{[]int{2, 2, 1}, []int{0, 1, 1}},
		{[]int{1, 1}, []int{0, 1}},
	}
	chromaTotalZerosTables = [3]codeTable{
		{[]int{1, 2, 3, 3}, []int{1, 1, 1, 0}},
		{[]int{1, 2, 2}, []int{1, 1, 0}},
		{[]int{1, 1}, []int{1, 0}},
	}
)

// runTables is table 9-10, indexed by min(zerosLeft, 7)-1.
var runTables = [7]codeTable{
	{[]int{1, 1}, []int{1, 0}},
	{[]int{1, 2, 2}, []int{1, 1, 0}},
	{[]int{2, 2, 2, 2}, []int{3, 2, 1, 0}},
	{[]int{2, 2, 2, 3, 3}, []int{3, 2, 1, 1, 0}},
	{[]int{2, 2, 3, 3, 3, 3}, []int{3, 2, 3, 2, 1, 0}},
	{[]int{2, 3, 3, 3, 3, 3, 3}, []int{3, 0, 1, 3, 2, 5, 4}},
	{[]int{3, 3, 3, 3, 3, 3, 3, 4, 5, 6, 7, 8, 9, 10, 11}, []int{7, 6, 5, 4, 3, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1}},
}

// writeResidualBlock writes residual_block_cavlc (section 9.2) for levels in scan order, and returns
// the number of non-zero levels. predictedCount is nC, and is ignored for a chroma DC block.
func writeResidualBlock(writer *bitWriter, levels []int, predictedCount int) int {
	positions := make([]int, 0, 16) // of the non-zero levels, from the highest frequency
	trailingOneCount := 0
	for position := len(levels) - 1; position >= 0; position-- {
		level := levels[position]
		if level*level == 1 && trailingOneCount == len(positions) && trailingOneCount < 3 {
			trailingOneCount++
		}
		if level != 0 {
			positions = append(positions, position)
		}
	}
	isChromaDC := len(levels) == chromaDCCount
	writeToken(writer, 4*len(positions)+trailingOneCount, predictedCount, isChromaDC)
	writeLevels(writer, levels, positions, trailingOneCount)
	if len(positions) > 0 && len(positions) < len(levels) {
		writeZeroRuns(writer, positions, isChromaDC)
	}
	return len(positions)
}

func writeToken(writer *bitWriter, token, predictedCount int, isChromaDC bool) {
	switch {
	case isChromaDC:
		chromaTokenTable.writeSymbol(writer, token)
	case predictedCount < 8:
		tokenTables[min(predictedCount/2, 2)].writeSymbol(writer, token)
	case token == 0:
		writer.writeBits(3, 6)
	default:
		writer.writeBits(token-4, 6)
	}
}

func writeLevels(writer *bitWriter, levels, positions []int, trailingOneCount int) {
	suffixLength := 0
	if len(positions) > 10 && trailingOneCount < 3 {
		suffixLength = 1
	}
	for index, position := range positions {
		level := levels[position]
		levelCode := max(2*level-2, -2*level-1)
		if index < trailingOneCount {
			writer.writeBits(levelCode, 1)
			continue
		}
		if index == trailingOneCount && trailingOneCount < 3 {
			levelCode -= 2
		}
		writeLevelCode(writer, levelCode, suffixLength)
		suffixLength = max(suffixLength, 1)
		if max(level, -level) > 3<<(suffixLength-1) && suffixLength < 6 {
			suffixLength++
		}
	}
}

// writeLevelCode writes level_prefix and level_suffix. A 12-bit suffix suffices from QP 12.
func writeLevelCode(writer *bitWriter, levelCode, suffixLength int) {
	prefix, suffix := levelCode>>suffixLength, levelCode&(1<<suffixLength-1)
	if escapeStart := 15 << max(suffixLength, 1); levelCode >= escapeStart {
		prefix, suffix, suffixLength = 15, levelCode-escapeStart, 12
	} else if suffixLength == 0 && levelCode >= 14 {
		prefix, suffix, suffixLength = 14, levelCode-14, 4
	}
	writer.writeBits(1, prefix+1)
	writer.writeBits(suffix, suffixLength)
}

func writeZeroRuns(writer *bitWriter, positions []int, isChromaDC bool) {
	zerosLeft := positions[0] + 1 - len(positions)
	if isChromaDC {
		chromaTotalZerosTables[len(positions)-1].writeSymbol(writer, zerosLeft)
	} else {
		totalZerosTables[len(positions)-1].writeSymbol(writer, zerosLeft)
	}
	for index := 0; index < len(positions)-1 && zerosLeft > 0; index++ {
		run := positions[index] - positions[index+1] - 1
		runTables[min(zerosLeft, 7)-1].writeSymbol(writer, run)
		zerosLeft -= run
	}
}
