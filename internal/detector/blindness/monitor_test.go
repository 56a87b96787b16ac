package blindness

import (
	"image"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestCauseBeginsAfterDelayAndEnds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// Each case alternates between two pictures.
	render := func(scene mediatest.Scene) [2]detector.Picture {
		scene.NoiseAmplitude = 6
		return [2]detector.Picture{scene.Render(random), scene.Render(random)}
	}
	fill := func(level float64) mediatest.Scene {
		return mediatest.Scene{Light: func(image.Point, float64) float64 { return level }}
	}
	usable, blurred := render(mediatest.Scene{}), render(mediatest.Scene{})
	for _, picture := range blurred {
		small := detector.NewPicture(picture.Size.Div(10))
		picture.ScaleInto(small)
		small.ScaleInto(picture)
	}
	for name, test := range map[string]struct {
		pictures [2]detector.Picture
		expected cluster.BlindCause
	}{
		"covered":     {render(fill(120)), cluster.BlindCovered},
		"dark":        {render(fill(18)), cluster.BlindDark},
		"defocused":   {blurred, cluster.BlindDefocused},
		"frozen":      {[2]detector.Picture{usable[0], usable[0]}, cluster.BlindFrozen},
		"turned away": {render(mediatest.Scene{Seed: 3}), cluster.BlindTurnedAway},
		"knocked":     {render(mediatest.Scene{Shift: image.Pt(6, 4)}), ""},
		"train":       {render(mediatest.Scene{Objects: []image.Rectangle{image.Rect(0, 240, 640, 360)}}), ""},
		"night":       {render(mediatest.Scene{Light: func(_ image.Point, luma float64) float64 { return 16 + luma/4 }}), ""},
	} {
		var monitor Monitor
		now := clock.Time(time.Hour)
		observe := func(pictures [2]detector.Picture, duration time.Duration) (cause cluster.BlindCause) {
			for second := range duration / time.Second {
				now = now.Add(time.Second)
				cause = monitor.ObservePicture(now, pictures[second%2])
			}
			return cause
		}
		require.Empty(t, observe(usable, 4*time.Second), name)
		require.Empty(t, observe(test.pictures, Delay-2*time.Second), name)
		require.Equal(t, test.expected, observe(test.pictures, frozenDelay), name)
		require.Empty(t, observe(usable, 4*time.Second), name)
	}
}
