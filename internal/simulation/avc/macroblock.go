package avc

import "image"

const unavailable = -1

// component is one quantized color component of a macroblock.
type component struct {
	blocksPerRow  int
	dcLevels      block
	acLevels      [16]block // for each block in raster order
	hasDC, hasAC  bool
	reconstructed samples
}

// codedMacroblock holds what the macroblocks to the right and below need from an intra macroblock.
type codedMacroblock struct {
	bottom, right [3][16]uint8
	levelCounts   [3][4][4]int // non-zero AC levels by component, block row and block column
}

// macroblockEncoder encodes the intra macroblocks of one slice.
type macroblockEncoder struct {
	writer  *bitWriter
	picture *image.YCbCr
	options SliceOptions
	coded   []*codedMacroblock // from options.FirstMacroblock; nil if skipped
}

// neighbor is an adjacent macroblock. A skipped one is in the slice but not coded.
type neighbor struct {
	inSlice bool
	coded   *codedMacroblock
}

func newMacroblockEncoder(writer *bitWriter, picture *image.YCbCr, options SliceOptions) *macroblockEncoder {
	coded := make([]*codedMacroblock, options.EndMacroblock-options.FirstMacroblock)
	return &macroblockEncoder{writer: writer, picture: picture, options: options, coded: coded}
}

func (e *macroblockEncoder) getIndex(column, row int) int {
	return row*e.picture.Rect.Dx()/16 + column - e.options.FirstMacroblock
}

func (e *macroblockEncoder) getNeighbor(column, row int) neighbor {
	if column < 0 || e.getIndex(column, row) < 0 {
		return neighbor{}
	}
	return neighbor{inSlice: true, coded: e.coded[e.getIndex(column, row)]}
}

func (n neighbor) getLevelCount(componentIndex, x, y int) int {
	switch {
	case !n.inSlice:
		return unavailable
	case n.coded == nil:
		return 0
	}
	return n.coded.levelCounts[componentIndex][y][x]
}

func (e *macroblockEncoder) readSource(componentIndex, column, row int) (source samples) {
	plane, stride, size := e.picture.Y, e.picture.YStride, 16
	if componentIndex > 0 {
		plane, stride, size = [][]uint8{e.picture.Cb, e.picture.Cr}[componentIndex-1], e.picture.CStride, 8
	}
	for y := range size {
		copy(source[y][:size], plane[(row*size+y)*stride+column*size:])
	}
	return source
}

func (e *macroblockEncoder) encodeMacroblock(column, row int) {
	current := macroblock{left: e.getNeighbor(column-1, row), top: e.getNeighbor(column, row-1), coded: &codedMacroblock{}}
	for index := range current.components {
		source, adjacent := e.readSource(index, column, row), current.getEdges(index)
		var prediction samples
		size := 16
		if index == 0 {
			current.lumaMode, prediction = adjacent.predictLuma(source)
		} else {
			prediction, size = adjacent.predictChroma(), 8
		}
		current.components[index] = quantizeComponent(source, prediction, e.options.Quantizer, index == 0)
		var right [16]uint8
		for y := range size {
			right[y] = current.components[index].reconstructed[y][size-1]
		}
		current.coded.bottom[index], current.coded.right[index] = current.components[index].reconstructed[size-1], right
	}
	current.writeLayer(e.writer, e.options.Type)
	e.coded[e.getIndex(column, row)] = current.coded
}

// quantizeComponent quantizes source minus prediction, and reconstructs it as a decoder does.
func quantizeComponent(source, prediction samples, quantizer int, isLuma bool) component {
	result := component{blocksPerRow: 4}
	if !isLuma {
		result.blocksPerRow, quantizer = 2, getChromaQuantizer(quantizer)
	}
	blockCount := result.blocksPerRow * result.blocksPerRow
	var dcCoefficients block
	var dequantized [16]block
	for blockIndex := range blockCount {
		x, y := blockIndex%result.blocksPerRow*4, blockIndex/result.blocksPerRow*4
		var residual block
		for index := range residual {
			residual[index] = int(source[y+index/4][x+index%4]) - int(prediction[y+index/4][x+index%4])
		}
		coefficients := applyTransform(residual, transformForward)
		dcCoefficients[blockIndex] = coefficients[0]
		result.acLevels[blockIndex], dequantized[blockIndex] = quantizeAC(coefficients, quantizer)
		result.hasAC = result.hasAC || result.acLevels[blockIndex] != block{}
	}
	result.dcLevels, dcCoefficients = quantizeDC(dcCoefficients, quantizer, isLuma)
	result.hasDC = result.dcLevels != block{}
	for blockIndex := range blockCount {
		x, y := blockIndex%result.blocksPerRow*4, blockIndex/result.blocksPerRow*4
		dequantized[blockIndex][0] = dcCoefficients[blockIndex]
		for index, value := range applyTransform(dequantized[blockIndex], transformInverse) {
			sample := int(prediction[y+index/4][x+index%4]) + (value+32)>>6
			result.reconstructed[y+index/4][x+index%4] = uint8(min(max(sample, 0), 255))
		}
	}
	return result
}

// macroblock is the Intra_16x16 macroblock that is being encoded.
type macroblock struct {
	left, top  neighbor
	coded      *codedMacroblock
	lumaMode   int
	components [3]component
}

func (m *macroblock) getEdges(componentIndex int) (adjacent edges) {
	if m.top.coded != nil {
		adjacent.top, adjacent.hasTop = m.top.coded.bottom[componentIndex], true
	}
	if m.left.coded != nil {
		adjacent.left, adjacent.hasLeft = m.left.coded.right[componentIndex], true
	}
	return adjacent
}

// writeLayer writes macroblock_layer (section 7.3.5).
func (m *macroblock) writeLayer(writer *bitWriter, sliceType SliceType) {
	luma, blue, red := &m.components[0], &m.components[1], &m.components[2]
	lumaPattern, chromaPattern := 0, 0
	if luma.hasAC {
		lumaPattern = 1
	}
	if blue.hasAC || red.hasAC {
		chromaPattern = 2
	} else if blue.hasDC || red.hasDC {
		chromaPattern = 1
	}
	writer.writeUnsigned(sliceType.getIntraTypeOffset() + 1 + m.lumaMode + 4*chromaPattern + 12*lumaPattern)
	writer.writeUnsigned(0) // intra_chroma_pred_mode: DC
	writer.writeSigned(0)   // mb_qp_delta

	writeResidualBlock(writer, luma.dcLevels[:], m.predictLevelCount(0, 0, 0))
	for index := 0; luma.hasAC && index < 16; index++ {
		m.writeACBlock(writer, 0, index&1|index>>1&2, index>>1&1|index>>2&2)
	}
	if chromaPattern > 0 {
		writeResidualBlock(writer, blue.dcLevels[:chromaDCCount], 0)
		writeResidualBlock(writer, red.dcLevels[:chromaDCCount], 0)
	}
	for index := 0; chromaPattern == 2 && index < 8; index++ {
		m.writeACBlock(writer, 1+index/4, index&1, index>>1&1)
	}
}

func (m *macroblock) writeACBlock(writer *bitWriter, componentIndex, x, y int) {
	source := &m.components[componentIndex]
	levels := source.acLevels[y*source.blocksPerRow+x][1:]
	m.coded.levelCounts[componentIndex][y][x] = writeResidualBlock(writer, levels,
		m.predictLevelCount(componentIndex, x, y))
}

// predictLevelCount returns nC (section 9.2.1) for the block at column x and row y.
func (m *macroblock) predictLevelCount(componentIndex, x, y int) int {
	lastIndex := m.components[componentIndex].blocksPerRow - 1
	left, top := m.left.getLevelCount(componentIndex, lastIndex, y), m.top.getLevelCount(componentIndex, x, lastIndex)
	if x > 0 {
		left = m.coded.levelCounts[componentIndex][y][x-1]
	}
	if y > 0 {
		top = m.coded.levelCounts[componentIndex][y-1][x]
	}
	if left == unavailable || top == unavailable {
		return max(left, top, 0)
	}
	return (left + top + 1) / 2
}
