package join

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// The video after the gap starts with keyframe 25, which its writer dated 3 ms later than the run does.
func TestImportEndsBeforeTheKeyframeOfADeletedNeighbor(t *testing.T) {
	const keyframeIndex, frameCount = 25, 75
	describeFrames := func(first int, lateness time.Duration) (frames []Frame) {
		for index := first; index < frameCount; index++ {
			frame := Frame{Earliest: getCaptureTime(index).Add(-frameInterval), Latest: getCaptureTime(index).Add(lateness)}
			if index%keyframeIndex == 0 {
				frame.KeyframeHash = uint64(index + 1)
			}
			frames = append(frames, frame)
		}
		return frames
	}
	run := Run{Frames: describeFrames(0, 9*time.Millisecond), End: getCaptureTime(frameCount), Limit: frameCount}
	right := describeFrames(keyframeIndex, 12*time.Millisecond)
	gap := Gap{Interval: clock.Interval{End: right[0].Latest}, Right: right}
	require.Equal(t, keyframeIndex, Fit(gap, run).To)

	gap.Right, gap.IsRightDeleted = nil, true
	require.Equal(t, keyframeIndex, Fit(gap, run).To)

	for _, count := range []int{keyframeIndex - 1, keyframeIndex, keyframeIndex + 1} {
		shortRun := Run{Frames: run.Frames[:count], End: getCaptureTime(count), Limit: count}
		require.Equal(t, min(count, keyframeIndex), Fit(gap, shortRun).To, "a run of %d frames", count)
	}
}
