package change

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var left, right = image.Rect(100, 200, 120, 260), image.Rect(400, 40, 408, 60)

func TestEachObjectIsOneRegionUntilItIsObserved(t *testing.T) {
	d, random := NewDetector(nil), rand.New(rand.NewPCG(1, 2))
	empty, occupied := mediatest.Scene{NoiseAmplitude: 8}, mediatest.Scene{NoiseAmplitude: 8, Objects: []image.Rectangle{left, right}}
	require.Equal(t, []image.Rectangle{image.Rect(0, 0, 640, 360)}, d.ObservePicture(empty.Render(random)))
	require.Empty(t, d.ObservePicture(empty.Render(random)))
	require.ElementsMatch(t, occupied.Objects, d.ComparePicture(occupied.Render(random)))
	require.ElementsMatch(t, occupied.Objects, d.ObservePicture(occupied.Render(random)))
	require.Empty(t, d.ObservePicture(occupied.Render(random)))
	require.ElementsMatch(t, occupied.Objects, d.ObservePicture(empty.Render(random)))
}

func TestSlowChangeAccumulates(t *testing.T) {
	d := NewDetector(nil)
	d.ObservePicture(mediatest.Scene{}.Render(nil))
	var regions []image.Rectangle
	for step := range 5 {
		regions = append(regions, d.ObservePicture(mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if point.In(left) {
				luma -= 2 * float64(step)
			}
			return luma
		}}.Render(nil))...)
	}
	require.Equal(t, []image.Rectangle{left}, regions)
}

func TestIgnoredRegionNeverChanges(t *testing.T) {
	d := NewDetector([]cluster.Zone{{{0.5, 0}, {1, 0}, {1, 0.5}, {0.5, 0.5}}})
	d.ObservePicture(mediatest.Scene{}.Render(nil))
	require.Equal(t, []image.Rectangle{left}, d.ObservePicture(mediatest.Scene{Objects: []image.Rectangle{left, right}}.Render(nil)))
}
