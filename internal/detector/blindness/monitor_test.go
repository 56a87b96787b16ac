package blindness

import (
	"image"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/knownbug"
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
	renderBlurred := func(divisor int) [2]detector.Picture {
		pictures := render(mediatest.Scene{})
		for _, picture := range pictures {
			small := detector.NewPicture(picture.Size.Div(divisor))
			picture.ScaleInto(small)
			small.ScaleInto(picture)
		}
		return pictures
	}
	usable, blurred, veryBlurred := render(mediatest.Scene{}), renderBlurred(10), renderBlurred(20)
	addText := func(pictures [2]detector.Picture) [2]detector.Picture {
		for index, picture := range pictures {
			pictures[index].Data = slices.Clone(picture.Data)
			for offset := 22 * 640; offset < 42*640; offset++ {
				if offset%640 < 460 {
					pictures[index].Data[offset] = byte(16 + 219*((offset%640/5+offset/640/7)%2))
				}
			}
		}
		return pictures
	}
	smooth := mediatest.Scene{Light: func(point image.Point, _ float64) float64 {
		return 120 + 45*math.Sin(float64(point.X)/100)
	}}.Render(nil)
	for name, test := range map[string]struct {
		pictures [2]detector.Picture
		expected cluster.BlindCause
	}{
		"covered":             {render(fill(120)), cluster.BlindCovered},
		"dark":                {render(fill(18)), cluster.BlindDark},
		"defocused":           {blurred, cluster.BlindDefocused},
		"frozen":              {[2]detector.Picture{usable[0], usable[0]}, cluster.BlindFrozen},
		"turned away":         {render(mediatest.Scene{Seed: 3}), cluster.BlindTurnedAway},
		"covered with text":   {addText(render(fill(120))), cluster.BlindCovered},
		"defocused with text": {addText(veryBlurred), cluster.BlindDefocused},
		"smooth with text":    {addText([2]detector.Picture{smooth, smooth}), cluster.BlindDefocused},
		"knocked":             {render(mediatest.Scene{Shift: image.Pt(6, 4)}), ""},
		"train":               {render(mediatest.Scene{Objects: []image.Rectangle{image.Rect(0, 240, 640, 360)}}), ""},
		"night":               {render(mediatest.Scene{Light: func(_ image.Point, luma float64) float64 { return 16 + luma/4 }}), ""},
	} {
		var monitor Monitor
		now := clock.Time(time.Hour)
		observe := func(pictures [2]detector.Picture, duration time.Duration) (cause cluster.BlindCause) {
			for second := range duration / time.Second {
				now = now.Add(time.Second)
				picture := detector.Picture{Size: pictures[0].Size, Data: slices.Clone(pictures[second%2].Data)}
				if test.expected != cluster.BlindFrozen || &pictures[1].Data[0] == &usable[1].Data[0] {
					picture.Data[4*(time.Duration(now)/time.Second%160)] ^= 64 // A sensor's noise never repeats.
				}
				cause = monitor.ObservePicture(now, picture)
			}
			return cause
		}
		require.Empty(t, observe(usable, 4*time.Second), name)
		require.Empty(t, observe(test.pictures, Delay-2*time.Second), name)
		require.Equal(t, test.expected, observe(test.pictures, frozenDelay), name)
		if test.expected != cluster.BlindTurnedAway {
			monitor.AcceptDirection()
			require.Equal(t, test.expected, observe(test.pictures, 4*time.Second), name)
		}
		require.Empty(t, observe(usable, 4*time.Second), name)
	}
}

func TestPictureThatIsFrozenFromTheStartBehindClockIsRecognized(t *testing.T) {
	var monitor Monitor
	var cause cluster.BlindCause
	for second := range 30 {
		digit := image.Rect(20, 20, 24+4*(second%3), 36)
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second),
			mediatest.Scene{Objects: []image.Rectangle{digit}}.Render(nil))
	}
	knownbug.ExpectFailure(t, "frozen-picture-unrecognized", func(t knownbug.T) {
		require.Equal(t, cluster.BlindFrozen, cause)
	})
}

func TestPictureThatIsFrozenAndEncodedAgainIsRecognized(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	live := mediatest.Scene{NoiseAmplitude: 6}
	requantized := mediatest.Scene{NoiseAmplitude: 6, Light: func(point image.Point, luma float64) float64 {
		return luma + float64(point.X/8%2*6)
	}}
	pictures := [2]detector.Picture{live.Render(random), requantized.Render(random)}
	var monitor Monitor
	var cause cluster.BlindCause
	for second := range 34 {
		picture := pictures[second%2]
		if second < 4 {
			picture = live.Render(random)
		}
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), picture)
	}
	knownbug.ExpectFailure(t, "frozen-picture-unrecognized", func(t knownbug.T) {
		require.Equal(t, cluster.BlindFrozen, cause)
	})
}

func TestTurnBehindTextIsRecognized(t *testing.T) {
	observeTurn := func(textWidth int) (cause cluster.BlindCause) {
		random := rand.New(rand.NewPCG(1, 2))
		drawText := func(point image.Point, luma float64) float64 {
			if point.In(image.Rect(0, 22, textWidth, 42)) {
				return float64(16 + 219*((point.X/5+point.Y/7)%2))
			}
			return luma
		}
		var monitor Monitor
		for second := range 18 {
			scene := mediatest.Scene{Seed: 3 * min(second/4, 1), Light: drawText, NoiseAmplitude: 6}
			cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), scene.Render(random))
		}
		return cause
	}
	require.Equal(t, cluster.BlindTurnedAway, observeTurn(0))
	cause := observeTurn(460)
	knownbug.ExpectFailure(t, "frozen-picture-unrecognized", func(t knownbug.T) { require.Equal(t, cluster.BlindTurnedAway, cause) })
}

func TestBlinkingLampIsNotFrozen(t *testing.T) {
	for _, contrast := range []float64{6, 17, 30} {
		pictures := [2]detector.Picture{mediatest.Scene{}.Render(nil), mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if point.In(image.Rect(500, 60, 516, 76)) || point.In(image.Rect(40, 300, 48, 308)) {
				return luma - contrast
			}
			return luma
		}}.Render(nil)}
		var monitor Monitor
		for second := range 25 {
			captureTime := clock.Time(time.Hour + time.Duration(second)*time.Second)
			require.Empty(t, monitor.ObservePicture(captureTime, pictures[second%2]), "contrast %v", contrast)
		}
	}
}

func TestLivePicturesThatAlternateAreNotFrozen(t *testing.T) {
	scene, random := mediatest.Scene{NoiseAmplitude: 6}, rand.New(rand.NewPCG(1, 2))
	pictures := [2]detector.Picture{scene.Render(random), scene.Render(random)}
	var monitor Monitor
	var cause cluster.BlindCause
	for second := range 30 {
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), pictures[second%2])
	}
	require.Empty(t, cause)
}

func TestOnlyEndOfNoiseMakesClockOrCycleFrozen(t *testing.T) {
	addClock := func(second int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{image.Rect(20, 22, 24+4*second, 40)}}
	}
	requantize := func(second int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			return luma + float64(second%2*(point.X/8%2*12-6))
		}}
	}
	flash := func(second int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if second%2 == 1 && point.In(image.Rect(200, 100, 400, 250)) {
				return luma + 6
			}
			return luma
		}}
	}
	for name, test := range map[string]struct {
		cleanSeconds, noisySeconds int
		getScene                   func(second int) mediatest.Scene
		expected                   cluster.BlindCause
	}{
		"frozen behind a clock":       {0, 12, addClock, cluster.BlindFrozen},
		"frozen and encoded":          {0, 12, requantize, cluster.BlindFrozen},
		"clean with a clock":          {0, 0, addClock, ""},
		"clean again after a train":   {15, 12, addClock, ""},
		"faint flash":                 {0, 0, flash, ""},
		"faint flash after the noise": {0, 12, flash, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var monitor Monitor
			random, frozenSecond := rand.New(rand.NewPCG(1, 2)), test.cleanSeconds+test.noisySeconds
			for second := range frozenSecond + 25 {
				scene := test.getScene(second)
				if second >= test.cleanSeconds && second < frozenSecond {
					scene = addClock(second)
					scene.NoiseAmplitude = 6
				}
				cause := monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), scene.Render(random))
				if second < frozenSecond+18 {
					require.Empty(t, cause, "second %d", second)
				} else if second > frozenSecond+22 {
					require.Equal(t, test.expected, cause, "second %d", second)
				}
			}
		})
	}
}

func TestLivePictureWithClockIsNotFrozenWhenItsNoiseFalls(t *testing.T) {
	t.Parallel()
	var monitor Monitor
	var cause cluster.BlindCause
	random := rand.New(rand.NewPCG(1, 2))
	for second := range 40 {
		scene := mediatest.Scene{NoiseAmplitude: 6, Objects: []image.Rectangle{image.Rect(20, 22, 24+4*second, 40)}}
		if second >= 12 {
			scene.NoiseAmplitude = 1
		}
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), scene.Render(random))
	}
	knownbug.ExpectFailure(t, "live-picture-called-frozen", func(t knownbug.T) { require.Empty(t, cause) })
}

func TestFaintNoiseIsLiveUntilItEnds(t *testing.T) {
	t.Parallel()
	for _, clockStep := range []int{0, 4} {
		var monitor Monitor
		random := rand.New(rand.NewPCG(1, 2))
		for second := range 62 {
			scene := mediatest.Scene{Objects: []image.Rectangle{image.Rect(20, 22, 24+clockStep*second, 40)}}
			if second < 12 {
				scene.NoiseAmplitude = 6
			} else if second < 40 {
				scene.NoiseAmplitude = 2.2
			}
			cause := monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), scene.Render(random))
			if second < 58 {
				require.Empty(t, cause, "second %d", second)
			} else if second == 61 {
				require.Equal(t, cluster.BlindFrozen, cause, "clockStep %d", clockStep)
			}
		}
	}
}

// At a low bitrate, each keyframe of a frozen picture changes most cells slightly and a few of them more.
func TestCycleOfRenditionsWithFaintDifferencesIsFrozen(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	renditions := [2]detector.Picture{
		mediatest.Scene{NoiseAmplitude: 2.2}.Render(random),
		mediatest.Scene{NoiseAmplitude: 2.2, Light: func(point image.Point, luma float64) float64 {
			if point.X%32 < 4 && point.Y%32 < 8 {
				return luma + 5
			}
			return luma
		}}.Render(random),
	}
	var monitor Monitor
	var cause cluster.BlindCause
	for second := range 40 {
		picture := renditions[second%2]
		if second < 12 {
			picture = mediatest.Scene{NoiseAmplitude: 6}.Render(random)
		}
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), picture)
	}
	require.Equal(t, cluster.BlindFrozen, cause)
}
