package rtsp

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

func TestFrameTimesFollowEveryClockCorrection(t *testing.T) {
	type testCase struct {
		correction       time.Duration
		stepsAtKeyframes bool
		expectedGapCount int
	}
	runInVirtualTime(t, map[string]testCase{
		"forward": {90 * time.Second, true, 1}, "backward": {-time.Hour, true, 1},
		"forward_substream": {90 * time.Second, false, 0}, "backward_substream": {-time.Hour, false, 0},
		"small_forward": {900 * time.Millisecond, true, 0}, "small_backward": {-900 * time.Millisecond, true, 0},
	}, func(t *testing.T, test testCase) {
		_, options := startCamera(t, simulator.StreamConfig{}, simulator.Behavior{})
		options.Clock, options.IsRecording, options.BatchReads = clock.New(), test.stepsAtKeyframes, true
		time.AfterFunc(4*time.Second, func() { options.Clock.Adjust(test.correction, 0) })
		verifier, start, gapCount := simulator.NewVerifier(testSeed), time.Now(), 0
		var lastSequence uint64
		require.NoError(t, receiveUntilCanceled(t.Context(), NewClient(options), nil,
			func(frame media.Frame, lossBefore cluster.GapCause) error {
				truth, err := verifier.VerifyFrame(testCameraID, frame.Data)
				require.NoError(t, err)
				require.Contains(t, []uint64{0, truth.Sequence - 1}, lastSequence)
				lastSequence = truth.Sequence
				if lossBefore != "" {
					require.True(t, frame.Keyframe)
					gapCount++
				}
				if time.Since(start) < 10*time.Second {
					return nil
				}
				require.InDelta(t, test.correction, frame.Time.Sub(truth.CaptureTime), float64(50*time.Millisecond))
				return context.Canceled
			}))
		require.Equal(t, test.expectedGapCount, gapCount)
	})
}
