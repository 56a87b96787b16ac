package avc

// samples holds one color component of a macroblock. Chroma uses the top left 8x8.
type samples [16][16]uint8

// edges holds the reconstructed samples next to one color component of a macroblock.
type edges struct {
	top, left       [16]uint8
	hasTop, hasLeft bool
}

// Intra_16x16 prediction modes (table 8-4).
const (
	modeVertical = iota
	modeHorizontal
	modeDC
)

// getMean returns the rounded mean of the available edges above and left of the size x size square
// at (x, y), or 128 if there is none.
func (e edges) getMean(x, y, size int) uint8 {
	sum, count := 0, 0
	for index := range size {
		if e.hasTop {
			sum, count = sum+int(e.top[x+index]), count+1
		}
		if e.hasLeft {
			sum, count = sum+int(e.left[y+index]), count+1
		}
	}
	if count == 0 {
		return 128
	}
	return uint8((sum + count/2) / count)
}

// predictLuma returns the mode with the least sum of absolute differences, and its prediction.
func (e edges) predictLuma(source samples) (mode int, prediction samples) {
	mean := e.getMean(0, 0, 16)
	var costs [3]int
	for y := range 16 {
		for x := range 16 {
			for candidate, predicted := range [3]uint8{e.top[x], e.left[y], mean} {
				costs[candidate] += int(max(source[y][x], predicted) - min(source[y][x], predicted))
			}
		}
	}
	mode = modeDC
	if e.hasTop && costs[modeVertical] <= costs[mode] {
		mode = modeVertical
	}
	if e.hasLeft && costs[modeHorizontal] < costs[mode] {
		mode = modeHorizontal
	}
	for y := range 16 {
		for x := range 16 {
			prediction[y][x] = [3]uint8{e.top[x], e.left[y], mean}[mode]
		}
	}
	return mode, prediction
}

// predictChroma returns the chroma DC prediction (section 8.3.4).
func (e edges) predictChroma() (prediction samples) {
	for blockIndex := range 4 {
		x, y := blockIndex%2*4, blockIndex/2*4
		used := e
		used.hasLeft = e.hasLeft && (x <= y || !e.hasTop)
		used.hasTop = e.hasTop && (y <= x || !e.hasLeft)
		mean := used.getMean(x, y, 4)
		for index := range 16 {
			prediction[y+index/4][x+index%4] = mean
		}
	}
	return prediction
}
