package blindness

import (
	"image"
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

// blurLuma applies a box filter of 2*radius+1 pixels twice. step is 1 for rows, and the width for columns.
func blurLuma(luma []byte, radius, step int) {
	for range 2 {
		source := slices.Clone(luma)
		for index := radius * step; index < len(luma)-radius*step; index++ {
			sum := 0
			for offset := -radius; offset <= radius; offset++ {
				sum += int(source[index+offset*step])
			}
			luma[index] = byte(sum / (2*radius + 1))
		}
	}
}

// observeBlur returns the cause after 13 s of pictures that blur has changed. The noise and the text are added after it.
func observeBlur(textWidth, noiseAmplitude int, blur func(luma []byte)) (cause cluster.BlindCause) {
	const width, height = 640, 360
	sharp, blurred := mediatest.Scene{}.Render(nil), mediatest.Scene{}.Render(nil)
	blur(blurred.Data[:width*height])
	random := rand.New(rand.NewPCG(1, 2))
	var monitor Monitor
	for second := range 15 {
		picture := detector.Picture{Size: sharp.Size, Data: slices.Clone(blurred.Data)}
		if second < 2 {
			copy(picture.Data, sharp.Data)
		}
		for index := range width * height {
			picture.Data[index] += byte(random.IntN(2*noiseAmplitude+1) - noiseAmplitude)
			if point := image.Pt(index%width, index/width); point.In(image.Rect(0, 22, textWidth, 42)) {
				picture.Data[index] = byte(16 + 219*((point.X/5+point.Y/7)%2))
			}
		}
		cause = monitor.ObservePicture(clock.Time(time.Hour+time.Duration(second)*time.Second), picture)
	}
	return cause
}

func TestSlightBlurBehindTextIsRecognized(t *testing.T) {
	t.Parallel()
	defocus := func(luma []byte) {
		blurLuma(luma, 2, 1)
		blurLuma(luma, 2, 640)
	}
	require.Equal(t, cluster.BlindDefocused, observeBlur(0, 1, defocus))
	for _, noiseAmplitude := range []int{1, 10} {
		cause := observeBlur(460, noiseAmplitude, defocus)
		knownbug.ExpectFailure(t, "frozen-picture-unrecognized", func(t knownbug.T) { require.Equal(t, cluster.BlindDefocused, cause) })
	}
}

func TestMotionBlurBetweenTheMarginsIsHealthy(t *testing.T) {
	t.Parallel()
	require.Empty(t, observeBlur(460, 1, func(luma []byte) { blurLuma(luma[60*640:300*640], 8, 1) }))
}

func TestBlurredTrainBetweenTheMarginsIsHealthy(t *testing.T) {
	t.Parallel()
	cause := observeBlur(0, 1, func(luma []byte) {
		blurLuma(luma[40*640:320*640], 2, 1)
		blurLuma(luma[40*640:320*640], 2, 640)
	})
	require.Empty(t, cause)
}
