package inference

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector"
)

func TestNormalizeExposure(t *testing.T) {
	// Of 200 pixels, the last two are a lamp and the three before them highlights.
	makePicture := func(background, highlight, lamp byte) detector.Picture {
		return detector.Picture{Size: image.Pt(20, 10), Data: slices.Concat(slices.Repeat([]byte{background}, 195),
			[]byte{highlight, highlight, highlight, lamp, lamp}, slices.Repeat([]byte{100}, 100))}
	}
	for name, test := range map[string]struct{ input, expected detector.Picture }{
		"well exposed": {makePicture(56, 235, 255), makePicture(56, 235, 255)},
		"dark":         {makePicture(36, 89, 255), makePicture(76, 235, 235)},
		"almost black": {makePicture(17, 20, 20), makePicture(20, 32, 32)},
		"below black":  {makePicture(0, 0, 0), makePicture(16, 16, 16)},
	} {
		original := slices.Clone(test.input.Data)
		require.Equal(t, test.expected, normalizeExposure(test.input), name)
		require.Equal(t, original, test.input.Data, "a batch can be sent again")
	}
}
