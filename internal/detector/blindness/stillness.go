package blindness

import (
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

const (
	// Two pictures are equal if no cell's luma differs by more than maxEqualDifference.
	maxEqualDifference = 2.5
	// At a low bitrate, an encoder cycles through renditions of a frozen picture as it refines each keyframe. They differ
	// by up to maxRenditionDifference. A live picture's noise makes each cycle different.
	maxRenditionDifference = 32
	maxRenditionCount      = 10
)

// stillnessDetector holds the recent renditions of one picture, oldest first. The zero value is ready to use.
type stillnessDetector struct{ renditions [][]uint8 }

// observeCells reports whether the picture equals a recent one, with nothing but encoding noise since.
func (d *stillnessDetector) observeCells(cells *detector.Cells) (isRepeated bool) {
	isWithin := func(rendition []uint8, maxDifference float32) bool {
		return slices.EqualFunc(cells.Means, rendition, func(a float32, b uint8) bool {
			return max(a-float32(b), float32(b)-a) <= maxDifference
		})
	}
	if slices.ContainsFunc(d.renditions, func(rendition []uint8) bool { return isWithin(rendition, maxEqualDifference) }) {
		return true
	}
	if len(d.renditions) > 0 && (!isWithin(d.renditions[0], maxRenditionDifference) || hasLocalChange(cells, d.renditions[0])) {
		d.renditions = nil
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
func hasLocalChange(cells *detector.Cells, rendition []uint8) bool {
	const maxPeakRatio = 6 // of the largest difference to the 99th percentile
	differences := make([]float32, len(rendition))
	for index, mean := range cells.Means {
		differences[index] = max(mean-float32(rendition[index]), float32(rendition[index])-mean)
	}
	slices.Sort(differences)
	return differences[len(differences)-1] > maxPeakRatio*differences[len(differences)*99/100]
}
