package blindness

import (
	"image"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

// View describes a picture independently of its brightness. On-screen text stays sharp on a blind camera, so SceneDetail
// and SceneSharpness omit the quarter of the tiles with the most contrast.
type View struct {
	// Sharpness is about 0.2 for step edges, and zero for a picture that is linear across 8 pixels.
	Sharpness      float64   `cbor:"1,keyasint"`
	Edges          []float64 `cbor:"2,keyasint"` // the mean gradient of each tile
	SceneDetail    float64   `cbor:"3,keyasint"`
	SceneSharpness float64   `cbor:"4,keyasint"` // the cells' second differences relative to their first
}

type features struct {
	View
	meanLuma, detail float64
}

func measureFeatures(picture detector.Picture, cells *detector.Cells) features {
	size := cells.Size
	tiles := image.Pt((size.X-1)/tileSize, (size.Y-1)/tileSize)
	measured := features{View: View{Edges: make([]float64, tiles.X*tiles.Y), Sharpness: measureSharpness(picture)}}
	curvatures := make([]float64, len(measured.Edges))
	for y := range tiles.Y * tileSize {
		for x := range tiles.X * tileSize {
			index, tile := y*size.X+x, y/tileSize*tiles.X+x/tileSize
			mean := cells.Means[index]
			measured.meanLuma += float64(mean) / float64(len(measured.Edges)*tileSize*tileSize)
			for _, neighbors := range [2][2]int{{index - min(x, 1), index + 1}, {index - min(y, 1)*size.X, index + size.X}} {
				previous, next := cells.Means[neighbors[0]], cells.Means[neighbors[1]]
				measured.Edges[tile] += math.Abs(float64(next-mean)) / (tileSize * tileSize)
				curvatures[tile] += math.Abs(float64(previous+next-2*mean)) / (tileSize * tileSize)
			}
		}
	}
	sorted, count := slices.Sorted(slices.Values(measured.Edges)), len(curvatures)
	slices.Sort(curvatures)
	noise := min(sorted[count/10], maxNoise)
	measured.detail, measured.SceneDetail = sorted[count*9/10]-noise, sorted[count*3/4]-noise
	measured.SceneSharpness = (curvatures[count*3/4] - curvatures[count/10]) / max(sorted[count*3/4]-sorted[count/10], minDetail)
	return measured
}

// measureSharpness compares the luma differences across 2 and across 8 pixels, at strong edges only, so that
// noise does not count as detail. Their energies have the ratio 1/4 at a step and 1/16 on a ramp.
func measureSharpness(picture detector.Picture) float64 {
	const rowStride, minEdgeContrast = 4, 16
	var nearEnergy, farEnergy int
	for y := 0; y < picture.Size.Y; y += rowStride {
		row := picture.Data[y*picture.Size.X:][:picture.Size.X]
		for x := 4; x < len(row)-4; x++ {
			if far := int(row[x+4]) - int(row[x-4]); far*far >= minEdgeContrast*minEdgeContrast {
				near := int(row[x+1]) - int(row[x-1])
				nearEnergy, farEnergy = nearEnergy+near*near, farEnergy+far*far
			}
		}
	}
	return float64(nearEnergy)/float64(max(farEnergy, 1)) - 1.0/16
}

// computeCorrelation returns Pearson's coefficient of the square roots, which limits the weight of a few strong
// edges. It is 1 if b is too uniform to identify a view.
func computeCorrelation(a, b []float64) float64 {
	const minVariation = 0.15
	var sumA, sumB, sumAA, sumBB, sumAB float64
	for index := range a {
		x, y := math.Sqrt(a[index]), math.Sqrt(b[index])
		sumA, sumB, sumAA, sumBB, sumAB = sumA+x, sumB+y, sumAA+x*x, sumBB+y*y, sumAB+x*y
	}
	count := float64(len(a))
	deviationA, deviationB := math.Sqrt(max(count*sumAA-sumA*sumA, 1e-9)), math.Sqrt(max(count*sumBB-sumB*sumB, 0))
	if deviationB < minVariation*sumB {
		return 1
	}
	return (count*sumAB - sumA*sumB) / (deviationA * deviationB)
}
