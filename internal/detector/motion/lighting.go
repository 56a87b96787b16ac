package motion

import "math"

const (
	// lightingSampleStride has no common factor with gridWidth, so the samples cover every column.
	lightingSampleStride = 13
	// Candidate gains are gainStep to the powers -gainStepCount..gainStepCount: 1/4 to 4.
	gainStep      = 1.12
	gainStepCount = 12
	// maxInlierResidual is in luma levels.
	maxInlierResidual = 10
)

// grid holds the mean luma of each cell.
type grid [cellCount]float32

// lighting maps background luma to the luma expected under the current illumination and exposure.
type lighting struct{ gain, offset float32 }

func (l lighting) predictLuma(background float32) float32 { return l.gain*background + l.offset }

func getMagnitude(value float32) float32 {
	return math.Float32frombits(math.Float32bits(value) &^ (1 << 31))
}

// lumaSample is one cell's luma in the background and in the current picture.
type lumaSample struct{ background, current float32 }

func (l lighting) computeResidual(sample lumaSample) float32 {
	return sample.current - l.predictLuma(sample.background)
}

func isClipped(luma float32) bool { return luma < minUnclippedLuma || luma > maxUnclippedLuma }

// estimateLighting finds the mapping that explains most cells, so that objects do not influence it.
// noise is the median absolute residual.
func estimateLighting(background, current *grid) (estimate lighting, noise float32) {
	samples := make([]lumaSample, 0, cellCount/lightingSampleStride+1)
	for index := 0; index < cellCount; index += lightingSampleStride {
		if !isClipped(background[index]) && !isClipped(current[index]) {
			samples = append(samples, lumaSample{background[index], current[index]})
		}
	}
	if len(samples) < cap(samples)/10 {
		return lighting{gain: 1}, 0
	}
	bestCost := float32(math.MaxFloat32)
	for step := -gainStepCount; step <= gainStepCount; step++ {
		candidate, cost := evaluateGain(samples, float32(math.Pow(gainStep, float64(step))))
		// The penalty keeps the gain at 1 in a scene with too little contrast to measure it.
		cost += getMagnitude(float32(step*len(samples))) / 50
		if cost < bestCost {
			estimate, bestCost = candidate, cost
		}
	}
	estimate = refineLighting(samples, estimate)
	return estimate, estimateNoise(samples, estimate)
}

// evaluateGain pairs gain with the median offset, and sums the truncated residuals.
func evaluateGain(samples []lumaSample, gain float32) (candidate lighting, cost float32) {
	const minOffset = -1024
	var offsetCounts [256 - minOffset]uint16
	for _, sample := range samples {
		offsetCounts[int(sample.current-gain*sample.background-minOffset)]++
	}
	candidate = lighting{gain, float32(findMedianBin(offsetCounts[:], len(samples))+minOffset) + 0.5}
	for _, sample := range samples {
		cost += float32(min(int(getMagnitude(candidate.computeResidual(sample))), maxInlierResidual))
	}
	return candidate, cost
}

// refineLighting corrects an estimate by ridge regression on the residuals of its inliers.
func refineLighting(samples []lumaSample, estimate lighting) lighting {
	const ridgeVariance = 4
	var count, sumX, sumY, sumXX, sumXY float64
	for _, sample := range samples {
		if residual := estimate.computeResidual(sample); getMagnitude(residual) < maxInlierResidual {
			x, y := float64(sample.background), float64(residual)
			count, sumX, sumY, sumXX, sumXY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		}
	}
	// count is positive, since the sample with the median offset is an inlier.
	slope := (sumXY - sumX*sumY/count) / (sumXX - sumX*sumX/count + ridgeVariance*count)
	return lighting{estimate.gain + float32(slope), estimate.offset + float32((sumY-slope*sumX)/count)}
}

func estimateNoise(samples []lumaSample, estimate lighting) float32 {
	const binsPerLevel = 4
	var counts [256]uint16
	for _, sample := range samples {
		counts[min(int(binsPerLevel*getMagnitude(estimate.computeResidual(sample))), len(counts)-1)]++
	}
	return float32(findMedianBin(counts[:], len(samples))) / binsPerLevel
}

func findMedianBin(counts []uint16, sampleCount int) int {
	bin := 0
	for remaining := sampleCount/2 - int(counts[0]); remaining > 0; remaining -= int(counts[bin]) {
		bin++
	}
	return bin
}
