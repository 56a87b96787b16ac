package avc

// block is a 4x4 array of samples or coefficients in raster order.
type block [16]int

var (
	zigzagOrder = [16]int{0, 1, 4, 8, 5, 2, 3, 6, 9, 12, 13, 10, 7, 11, 14, 15}
	// The scales are indexed by QP%6, then by the number of odd coordinates of the coefficient.
	quantizationScales = [6][3]int{
		{13107, 8066, 5243}, {11916, 7490, 4660}, {10082, 6554, 4194}, {9362, 5825, 3647}, {8192, 5243, 3355},
		{7282, 4559, 2893},
	}
	dequantizationScales = [6][3]int{{10, 13, 16}, {11, 14, 18}, {13, 16, 20}, {14, 18, 23}, {16, 20, 25}, {18, 23, 29}}
	// highChromaQuantizers is table 8-15 from QP 30.
	highChromaQuantizers = [...]int{29, 30, 31, 32, 32, 33, 34, 34, 35, 35, 36, 36, 37, 37, 37, 38, 38, 38, 39, 39, 39, 39}
)

func getChromaQuantizer(quantizer int) int {
	if quantizer < 30 {
		return quantizer
	}
	return highChromaQuantizers[quantizer-30]
}

// applyTransform applies a one-dimensional transform to each row and then to each column.
func applyTransform(b block, transform func(a, b, c, d int) (int, int, int, int)) block {
	for i := 0; i < 16; i += 4 {
		b[i], b[i+1], b[i+2], b[i+3] = transform(b[i], b[i+1], b[i+2], b[i+3])
	}
	for i := range 4 {
		b[i], b[i+4], b[i+8], b[i+12] = transform(b[i], b[i+4], b[i+8], b[i+12])
	}
	return b
}

func transformForward(a, b, c, d int) (int, int, int, int) {
	return a + b + c + d, 2*(a-d) + b - c, a - b - c + d, a - d - 2*(b-c)
}

func transformInverse(a, b, c, d int) (int, int, int, int) {
	inner, outer := b>>1-d, b+d>>1
	return a + c + outer, a - c + inner, a - c - inner, a + c - outer
}

func transformHadamard(a, b, c, d int) (int, int, int, int) {
	return a + b + c + d, a + b - c - d, a - b - c + d, a - b + c - d
}

// transformDC transforms the 16 luma or 4 chroma DC coefficients. It is its own inverse, up to scale.
func transformDC(values block, isLuma bool) block {
	if isLuma {
		return applyTransform(values, transformHadamard)
	}
	a, b, c, d := values[0], values[1], values[2], values[3]
	return block{a + b + c + d, a - b + c - d, a + b - c - d, a - b - c + d}
}

func quantizeCoefficient(coefficient, scale, shift int) int {
	level := (max(coefficient, -coefficient)*scale + 1<<shift/3) >> shift
	if coefficient < 0 {
		return -level
	}
	return level
}

// quantizeAC returns the AC levels in zigzag order from index 1, and the dequantized coefficients.
func quantizeAC(coefficients block, quantizer int) (levels, dequantized block) {
	coefficients[0] = 0
	if coefficients == (block{}) {
		return levels, dequantized
	}
	forwardScales, inverseScales := quantizationScales[quantizer%6], dequantizationScales[quantizer%6]
	for scanIndex, index := range zigzagOrder {
		oddCount := index&1 + index>>2&1
		levels[scanIndex] = quantizeCoefficient(coefficients[index], forwardScales[oddCount], 15+quantizer/6)
		dequantized[index] = levels[scanIndex] * inverseScales[oddCount] << (quantizer / 6)
	}
	return levels, dequantized
}

// quantizeDC returns the DC levels in scan order, and the dequantized DC coefficient of each block.
func quantizeDC(coefficients block, quantizer int, isLuma bool) (levels, dequantized block) {
	shift, rounding := 1, 0
	if isLuma {
		shift, rounding = 2, 2
	}
	var rasterLevels block
	for index, coefficient := range transformDC(coefficients, isLuma) {
		rasterLevels[index] = quantizeCoefficient(coefficient, quantizationScales[quantizer%6][0], 15+shift+quantizer/6)
	}
	scale := dequantizationScales[quantizer%6][0] << (quantizer / 6)
	for index, value := range transformDC(rasterLevels, isLuma) {
		dequantized[index] = (value*scale + rounding) >> shift
	}
	if !isLuma {
		return rasterLevels, dequantized
	}
	for scanIndex, index := range zigzagOrder {
		levels[scanIndex] = rasterLevels[index]
	}
	return levels, dequantized
}
