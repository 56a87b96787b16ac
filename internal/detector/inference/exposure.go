package inference

import (
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

const (
	blackLevel, whiteLevel = 16, 235 // of video range
	// highlightShare of the pixels may become white, so that a small lamp does not set the exposure.
	highlightShare = 0.01
	// maxGain keeps the noise of a black picture from becoming texture.
	maxGain = 4
)

// normalizeExposure returns picture, or a copy whose luma is amplified until its highlights are white. Models are
// trained on well-exposed photographs, and score a person in a dark monochrome picture lower. Amplifying the chroma
// too finds fewer persons; see journal/alert-identity.md.
func normalizeExposure(picture detector.Picture) detector.Picture {
	luma := picture.GetPlanes()[0].Data
	var histogram [256]int
	for _, level := range luma {
		histogram[level]++
	}
	highlight, remainingCount := len(histogram)-1, int(highlightShare*float64(len(luma)))
	for ; remainingCount >= histogram[highlight]; highlight-- {
		remainingCount -= histogram[highlight]
	}
	if highlight >= whiteLevel {
		return picture
	}
	gain := min((whiteLevel-blackLevel)/float64(max(highlight-blackLevel, 1)), maxGain)
	var levels [256]byte
	for level := range levels {
		levels[level] = byte(min(blackLevel+gain*float64(max(level-blackLevel, 0))+0.5, whiteLevel))
	}
	picture.Data = slices.Clone(picture.Data)
	for index, level := range luma {
		picture.Data[index] = levels[level]
	}
	return picture
}
