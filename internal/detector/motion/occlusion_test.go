package motion

import (
	"fmt"
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func mirrorPoint(point image.Point, isMirrored bool) image.Point {
	if isMirrored {
		point.X = 639 - point.X
	}
	return point
}

// listTrainEntries shows a train with upright doors that passes at speed pixels per picture from picture 14 on, and a person
// in front of it from then on.
func listTrainEntries(speed int, isMirrored bool, personLuma float64, getPerson func(index int) image.Rectangle) []entry {
	return listEntries(cluster.DetectionOptions{MaxObjectArea: 0.1}, 22, func(index int) mediatest.Scene {
		offset := 56*min(index, 13) + speed*max(index-13, 0)
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			switch point = mirrorPoint(point, isMirrored); {
			case index >= 14 && point.In(getPerson(index)):
				return personLuma
			case point.In(image.Rect(700-offset, 200, 2000, 310)):
				return float64(20 + (point.X+offset)/70%2*40)
			}
			return luma
		}}
	})
}

func TestMovingTrainRaisesNoAlert(t *testing.T) {
	for _, speed := range []int{0, 1, 3, 9, 70, 138, 140} {
		for _, isMirrored := range []bool{false, true} {
			t.Run(fmt.Sprint(speed, isMirrored), func(t *testing.T) {
				t.Parallel()
				require.Empty(t, listTrainEntries(speed, isMirrored, 0, func(int) image.Rectangle { return image.Rectangle{} }))
			})
		}
	}
}

func TestPersonWhoFirstAppearsOnTopOfSimilarObjectAlerts(t *testing.T) {
	for _, object := range []image.Rectangle{image.Rect(150, 220, 174, 280), image.Rect(301, 190, 341, 300)} {
		for _, offset := range []image.Point{{6, 6}, {-7, 3}, {9, -10}} {
			t.Run(fmt.Sprint(object, offset), func(t *testing.T) {
				t.Parallel()
				require.Len(t, listEntries(cluster.DetectionOptions{}, 34, func(index int) mediatest.Scene {
					return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
						switch {
						case index >= 15 && point.In(object.Add(offset)):
							return 40
						case index > 0 && point.In(object):
							return 232
						}
						return luma * 0.8
					}}
				}), 2)
			})
		}
	}
}

func TestShadowAcrossStaticObjectRaisesNoSecondAlert(t *testing.T) {
	t.Parallel()
	require.Len(t, listEntries(cluster.DetectionOptions{}, 22, func(index int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if luma *= 0.8; index > 0 && point.In(image.Rect(150, 220, 174, 280)) {
				luma = 232
			}
			if index >= 15 && point.X < 166 {
				luma = 16 + (luma-16)*0.6
			}
			return luma
		}}
	}), 1)
}
