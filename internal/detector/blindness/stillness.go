package blindness

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// Two pictures are equal if no cell's luma differs by more than maxEqualDifference.
	maxEqualDifference = 2.5
	// At a low bitrate, an encoder cycles through renditions of a frozen picture as it refines each keyframe. They differ
	// by up to maxRenditionDifference. A live picture's noise makes each cycle different.
	maxRenditionDifference = 32
	maxRenditionCount      = 10
	// On-screen text is within 1/textMarginDivisor of the height from the top or the bottom.
	textMarginDivisor = 6
)

// stillnessDetector recognizes a picture that does not change. A clean camera's live picture can repeat, or change only in
// its clock. Those count as unchanged only for a camera whose noise has just stopped. The zero value is ready to use.
type stillnessDetector struct {
	// renditions are the recent ones of one picture, oldest first.
	renditions    [][]uint8
	noise         noiseHistory
	previousMeans []float32 // of the last picture, between the text margins
}

// observeCells reports whether the picture shows nothing new.
func (d *stillnessDetector) observeCells(captureTime clock.Time, cells *detector.Cells) (isUnchanged bool) {
	if len(d.renditions) > 0 && len(d.renditions[0]) != len(cells.Means) {
		d.renditions = nil
	}
	margin := cells.Size.Y / textMarginDivisor * cells.Size.X
	isWithin := func(rendition []uint8, margin int, maxDifference float32) bool {
		end := len(rendition) - margin
		return slices.EqualFunc(cells.Means[margin:end], rendition[margin:end], func(a float32, b uint8) bool {
			return max(a-float32(b), float32(b)-a) <= maxDifference
		})
	}
	means := cells.Means[margin : len(cells.Means)-margin]
	hasNoise := hasFaintNoise(means, d.previousMeans)
	d.previousMeans = append(d.previousMeans[:0], means...)
	if len(d.renditions) > 0 {
		last := d.renditions[len(d.renditions)-1]
		if isWithin(last, 0, maxEqualDifference) {
			return !hasNoise
		}
		isRepeated := slices.ContainsFunc(d.renditions, func(rendition []uint8) bool {
			return isWithin(rendition, margin, maxEqualDifference)
		})
		if isRepeated && d.noise.isSustained() {
			return !hasNoise
		}
		isNoisy, hasCoherentChange := compareTiles(cells, last)
		d.noise.addChange(captureTime, isNoisy && !isRepeated)
		if first := d.renditions[0]; hasCoherentChange || !isWithin(first, margin, maxRenditionDifference) ||
			hasLocalChange(cells.Means[margin:len(first)-margin], first[margin:len(first)-margin]) {
			d.renditions = nil
		}
	}
	rendition := make([]uint8, len(cells.Means))
	for index, mean := range cells.Means {
		rendition[index] = uint8(mean + 0.5)
	}
	d.renditions = append(d.renditions[max(len(d.renditions)+1-maxRenditionCount, 0):], rendition)
	return false
}

// hasLocalChange reports whether a few cells differ from rendition far more than the others, as those of a blinking lamp
// do. An encoder's differences are spread over the picture.
func hasLocalChange(means []float32, rendition []uint8) bool {
	const maxPeakRatio = 6 // of the largest difference to the 99th percentile
	getDifference := func(index int) float32 {
		difference := means[index] - float32(rendition[index])
		return max(difference, -difference)
	}
	var peak float32
	for index := range means {
		peak = max(peak, getDifference(index))
	}
	smallCount := 0
	for index := range means {
		if peak > maxPeakRatio*getDifference(index) {
			smallCount++
		}
	}
	return smallCount > len(means)*99/100
}
