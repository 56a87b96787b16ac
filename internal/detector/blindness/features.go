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
	const cellShare = 1.0 / (tileSize * tileSize)
	getRow := func(y int) []float32 { return cells.Means[y*size.X:][:size.X] }
	for y := range tiles.Y * tileSize {
		upper, row, lower := getRow(max(y-1, 0)), getRow(y), getRow(y+1)
		for column := range tiles.X {
			var luma, edge, curvature float64
			for x := column * tileSize; x < (column+1)*tileSize; x++ {
				mean, right, below := row[x], row[x+1], lower[x]
				luma += float64(mean)
				edge += math.Abs(float64(right-mean)) + math.Abs(float64(below-mean))
				curvature += math.Abs(float64(row[max(x-1, 0)]+right-2*mean)) + math.Abs(float64(upper[x]+below-2*mean))
			}
			tile := y/tileSize*tiles.X + column
			measured.meanLuma += luma * cellShare / float64(len(measured.Edges))
			measured.Edges[tile] += edge * cellShare
			curvatures[tile] += curvature * cellShare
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
