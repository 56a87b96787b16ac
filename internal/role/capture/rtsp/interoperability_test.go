package rtsp

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestOtherServersDecodeFrameForFrame(t *testing.T) {
	t.Parallel()
	type testCase struct {
		serve   func(testing.TB, string) string
		encoder string
	}
	cases := map[string]testCase{}
	for name, encoder := range map[string]string{
		"h264": mediatest.H264, "h264_b_frames": mediatest.H264BFrames, "h265": mediatest.H265,
		"h265_open_gop": mediatest.H265OpenGOP,
	} {
		cases["mediamtx_"+name] = testCase{mediatest.ServeWithMediaMTX, encoder}
		cases["gstreamer_"+name] = testCase{mediatest.ServeWithGStreamer, encoder}
	}
	runConcurrently(t, cases, func(t *testing.T, test testCase) {
		clip := mediatest.EncodeClip(t, "testsrc2=duration=12:size=256x144", test.encoder)
		expected, _ := mediatest.DecodeFile(t, clip)
		client := NewClient(Options{URL: test.serve(t, clip), BatchReads: true})
		var output bytes.Buffer
		writer, keyframeCount := mp4mux.NewMP4Writer(&output), 0
		err := receiveUntilCanceled(t.Context(), client, nil, func(frame media.Frame, lossBefore cluster.GapCause) error {
			require.Empty(t, lossBefore)
			if frame.Keyframe {
				keyframeCount++
				if keyframeCount > 3 {
					return context.Canceled
				}
			}
			return writer.WriteFrame(frame)
		})
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		actual, times := mediatest.DecodeBytes(t, output.Bytes())
		require.Greater(t, len(actual), 70)
		require.Equal(t, expected[slices.Index(expected, actual[0]):][:len(actual)], actual)
		require.IsIncreasing(t, times)
		require.InDelta(t, 2800*time.Millisecond, times[70]-times[0], float64(timeTolerance))
	})
}

func TestGStreamerReplaysFromTheKeyframeBeforeTheRange(t *testing.T) {
	t.Parallel()
	const frameInterval, firstIndex, frameCount = 40 * time.Millisecond, 50, 75
	startTime := time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	start := clock.FromStd(startTime)
	runConcurrently(t, map[string]string{"h264": mediatest.H264, "h265": mediatest.H265}, func(t *testing.T, encoder string) {
		clip := mediatest.EncodeClip(t, "testsrc2=duration=8:size=256x144", encoder)
		expected, _ := mediatest.DecodeFile(t, clip)
		var output bytes.Buffer
		writer, index := mp4mux.NewMP4Writer(&output), firstIndex
		options := Options{URL: mediatest.ReplayWithGStreamer(t, clip, startTime), GetRefreshMode: func() (mode cluster.RefreshMode) { return }}
		interval := clock.Interval{Start: start.Add(2500 * time.Millisecond), End: start.Add(6 * time.Second)}
		err := Replay(t.Context(), options, interval, func(frame media.Frame, followsHole bool) error {
			if index == firstIndex+frameCount {
				return context.Canceled
			}
			require.InDelta(t, time.Duration(index)*frameInterval, frame.Time.Sub(start), float64(time.Millisecond))
			require.False(t, followsHole && index > firstIndex)
			index++
			return writer.WriteFrame(frame)
		})
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, writer.Close())
		actual, _ := mediatest.DecodeBytes(t, output.Bytes())
		require.Equal(t, expected[firstIndex:][:frameCount], actual)
	})
}
