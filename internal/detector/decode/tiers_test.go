package decode

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const (
	movingSource = "testsrc2=duration=4:size=640x360"
	// steadyH264 has predicted frames of similar size.
	steadyH264 = "-c:v libx264 -preset ultrafast -tune zerolatency -x264-params nal-hrd=cbr -b:v 1M -maxrate 1M -minrate 1M " +
		"-bufsize 40k -sc_threshold 0 -g "
)

// listPictureMillis returns the times of the emitted pictures since the start of the clip.
func (s *testStream) listPictureMillis() (times []int64) {
	for _, captureTime := range slices.Sorted(maps.Keys(s.pictures)) {
		times = append(times, captureTime.Sub(mediatest.Origin).Milliseconds())
	}
	return times
}

func TestIdleStreamDecodesKeyframesAndCatchesUpAfterAChange(t *testing.T) {
	mediatest.UseCompanion(t)
	frames, checksums := encodeClip(t, movingSource, steadyH264+"25")
	runStageInVirtualTime(t, 1, func(t *testing.T, stage *Stage) {
		stream := openStream(t, stage)
		stream.demand = detector.DemandOnChange
		stream.decodeFrames(frames[:60])
		require.Equal(t, []int64{0, 1000, 2000}, stream.listPictureMillis())
		require.Zero(t, stream.frameCPUTime, "no predicted frame has been decoded")
		stream.hasChanged = true
		stream.decodeFrames(frames[60:])
		require.Equal(t, []int64{0, 1000, 2000, 2200, 2400, 2600, 2800, 3000}, stream.listPictureMillis())
		stream.requireChecksums(checksums, 8)
		require.Len(t, stream.guaranteedTimes, 4)
		stream.Close()
		require.Equal(t, map[string]int{detector.NotSampled: len(frames) - 8}, stream.skips)
	})
}

func TestLargeFrameWakesAnIdleStream(t *testing.T) {
	mediatest.UseCompanion(t)
	frames, checksums := encodeClip(t, "color=gray:640x360:d=4[a];testsrc2=200x200[b];[a][b]overlay=shortest=1:enable='between(t,2.3,2.7)'",
		"-c:v libx264 -preset ultrafast -sc_threshold 0 -g 25")
	runStageInVirtualTime(t, 1, func(t *testing.T, stage *Stage) {
		stream := openStream(t, stage)
		stream.demand = detector.DemandOnChange
		stream.decodeFrames(frames)
		require.Contains(t, stream.listPictureMillis(), int64(2400))
		require.NotContains(t, stream.listPictureMillis(), int64(1400))
		stream.requireChecksums(checksums, 5)
	})
}

func TestEveryStreamHasAGuaranteedSampleEachSecond(t *testing.T) {
	mediatest.UseCompanion(t)
	for _, encoder := range []string{
		steadyH264 + "1", steadyH264 + "7", steadyH264 + "26", steadyH264 + "30", steadyH264 + "60", mediatest.H264BFrames,
		mediatest.H265OpenGOP, "-c:v libx264 -preset ultrafast -intra-refresh 1 -g 25",
	} {
		frames, checksums := encodeClip(t, movingSource, encoder)
		runStageInVirtualTime(t, 1, func(t *testing.T, stage *Stage) {
			stream := openStream(t, stage)
			stream.demand = detector.DemandDenied
			stream.decodeFrames(frames)
			stream.requireChecksums(checksums, 4)
			times := stream.listPictureMillis()
			for index, next := range append(times[1:], 4000) {
				require.LessOrEqual(t, next-times[index], int64(1200), "%s: %v", encoder, times)
			}
			require.LessOrEqual(t, len(times), 6, encoder)
			require.Positive(t, stream.skips[detector.SkipOverload])
		})
	}
}

func TestLongGroupIsSampledFullyBecauseItCannotCatchUp(t *testing.T) {
	mediatest.UseCompanion(t)
	frames, checksums := encodeClip(t, movingSource, steadyH264+"50")
	runStageInVirtualTime(t, 1, func(t *testing.T, stage *Stage) {
		stream := openStream(t, stage)
		stream.demand = detector.DemandOnChange
		stream.decodeFrames(frames)
		stream.requireChecksums(checksums, 20)
	})
}

func TestSamplesFollowKeyframesAtAnyFrameRate(t *testing.T) {
	for _, fps := range []int{1, 5, 6, 10, 12, 15, 25, 30, 60} {
		var c cadence
		sampleCount := 0
		for index := range 10 * fps {
			jitter := time.Duration(index*7%5) * time.Millisecond
			frame := media.Frame{Keyframe: index%fps == 0, Time: clock.Time(time.Hour + time.Duration(index)*time.Second/time.Duration(fps) + jitter)}
			isSample, isGuaranteed := c.classifyFrame(frame)
			require.Equal(t, frame.Keyframe, isGuaranteed, "frame %d at %d fps", index, fps)
			if isSample {
				sampleCount++
			}
		}
		require.Equal(t, 10*min(fps, 5), sampleCount, "%d fps", fps)
	}
}
