package rtsp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestPauseAmongTheLeadingFramesOfAKeyframeIsNoClockStep(t *testing.T) {
	const tolerance = 50 * time.Millisecond
	for _, encoder := range append(reorderingEncoders,
		mediatest.H264+" -bf 2 -x264-params b-adapt=0:b-pyramid=none:intra-refresh=1:ref=1") {
		frames := encodeFrames(t, encoder)
		for pauseIndex := 70; pauseIndex < 84; pauseIndex++ {
			for _, pauseLength := range []int{5, 14, 37} {
				label := fmt.Sprintf("%s: %d intervals at %d", encoder, pauseLength, pauseIndex)
				paused := retimeFrames(frames, func(index int) int { return index + pauseLength*min(index/pauseIndex, 1) })
				f := feedEncodedFrames(paused, 1)
				require.Len(t, f.presentationBounds, len(paused), label)
				require.Zero(t, f.pipeline.timing.GetHealth().StepCount, label)
				offset := f.presentationBounds[50].End.Sub(paused[50].GetPresentationTime())
				for index := 50; index < len(paused); index++ {
					expected, bounds := paused[index].GetPresentationTime().Add(offset), f.presentationBounds[index]
					require.Less(t, expected.Sub(bounds.End), tolerance, "%s: frame %d is dated early", label, index)
					require.LessOrEqual(t, bounds.Start, expected, "%s: frame %d is later than its time error", label, index)
					if paused[index].PresentationOffset >= 0 {
						require.Less(t, bounds.End.Sub(expected), tolerance, "%s: frame %d is dated late", label, index)
					}
				}
			}
		}
	}
}
