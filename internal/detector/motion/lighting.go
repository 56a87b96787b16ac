package motion

import "math"

const (
	// lightingSampleStride is a prime that divides no common width, so the samples cover every column.
	lightingSampleStride = 59
	// Candidate gains are gainStep to the powers -gainStepCount..gainStepCount: 1/4 to 4.
	gainStep      = 1.12
	gainStepCount = 12
	// maxInlierResidual is in luma levels.
	maxInlierResidual = 10
	// Luma outside these limits may be clipped, so its response to a change of lighting is unknown.
	minUnclippedLuma, maxUnclippedLuma = 18, 233
)

// lighting maps background luma to the luma expected under the current illumination and exposure.
type lighting struct{ gain, offset float32 }

func (l lighting) predictLuma(background float32) float32 { return l.gain*background + l.offset }

func getAbsolute(value float32) float32 { return max(value, -value) }

// lightingTable applies a lighting to colors.
type lightingTable struct {
	lighting
	scaledGain, scaledOffset int32 // in 1/256
}

func (t *lightingTable) update(estimate lighting) {
	estimate.gain = max(estimate.gain, 0.1)
	*t = lightingTable{estimate, int32(estimate.gain * 256), int32(estimate.offset * levelScale * 256)}
}

// apply leaves the chroma unchanged, because exposure and white balance treat it in different ways.
func (t *lightingTable) apply(background color) color {
	luma := (int32(background.luma)*t.scaledGain + t.scaledOffset) >> 8
	background.luma = int16(min(max(luma, 0), 255*levelScale))
	return background
}

func (t *lightingTable) revert(current color) color {
	current.luma = int16(min(max((float32(current.luma)-t.offset*levelScale)/t.gain, 0), 255*levelScale))
	return current
}

// minChroma returns the lowest value that the lighting can give a chroma component.
func (t *lightingTable) minChroma(value int16) int16 {
	return min(value, int16(int32(value)*t.scaledGain>>8))
}

// lumaSample is one cell's luma in the background and in the current picture.
type lumaSample struct{ background, current float32 }

func (l lighting) computeResidual(sample lumaSample) float32 {
	return sample.current - l.predictLuma(sample.background)
}

func isClipped(luma float32) bool { return luma < minUnclippedLuma || luma > maxUnclippedLuma }

// estimateLighting finds the mapping that explains most cells, so that objects do not influence it.
// noise is the median absolute residual. It and meanLuma are in luma levels.
func estimateLighting(background, current []color) (estimate lighting, noise, meanLuma float32) {
	samples := make([]lumaSample, 0, len(current)/lightingSampleStride+1)
	for index := 0; index < len(current); index += lightingSampleStride {
		sample := lumaSample{float32(background[index].luma) / levelScale, float32(current[index].luma) / levelScale}
		meanLuma += sample.current / float32(cap(samples))
		if !isClipped(sample.background) && !isClipped(sample.current) {
			samples = append(samples, sample)
		}
	}
	if len(samples) < cap(samples)/10 {
		return lighting{gain: 1}, 0, meanLuma
	}
	bestCost := float32(math.MaxFloat32)
	for step := -gainStepCount; step <= gainStepCount; step++ {
		candidate, cost := evaluateGain(samples, float32(math.Pow(gainStep, float64(step))))
		// The penalty keeps the gain at 1 in a scene with too little contrast to measure it.
		cost += getAbsolute(float32(step*len(samples))) / 50
		if cost < bestCost {
			estimate, bestCost = candidate, cost
		}
	}
	estimate = refineLighting(samples, estimate)
	return estimate, estimateNoise(samples, estimate), meanLuma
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
		cost += float32(min(int(getAbsolute(candidate.computeResidual(sample))), maxInlierResidual))
	}
	return candidate, cost
}

// refineLighting corrects an estimate by ridge regression on the residuals of its inliers.
func refineLighting(samples []lumaSample, estimate lighting) lighting {
	const ridgeVariance = 4
	var count, sumX, sumY, sumXX, sumXY float64
	for _, sample := range samples {
		if residual := estimate.computeResidual(sample); getAbsolute(residual) < maxInlierResidual {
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
		counts[min(int(binsPerLevel*getAbsolute(estimate.computeResidual(sample))), len(counts)-1)]++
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
