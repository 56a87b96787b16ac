package rtsp

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const encodedGOPLength = 25

func encodeFrames(t *testing.T, encoder string) []media.Frame {
	return mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=6:size=320x180", encoder))
}

// delayFrames returns a copy of frames in which those from index on are later by intervalCount frame intervals.
func delayFrames(frames []media.Frame, index, intervalCount int) []media.Frame {
	frames = slices.Clone(frames)
	for ; index < len(frames); index++ {
		frames[index].Time = frames[index].Time.Add(time.Duration(intervalCount) * scriptedFrameInterval)
	}
	return frames
}

// listUnverified returns IsUnverified for each of frames, if a jump before frames[index] is unexplained.
func listUnverified(frames []media.Frame, index int) []bool {
	expected := make([]bool, len(frames))
	for ; index < len(frames) && !frames[index].Keyframe; index++ {
		expected[index] = true
	}
	return expected
}

// isDiscardListed reports whether the recording of frames lacks everything from index to the next keyframe, with a gap,
// or has all of it as unverified.
func isDiscardListed(frames []media.Frame, index, discardedCount int) bool {
	rest := frames[index+discardedCount:]
	received := slices.Concat(frames[:index], rest)
	f := feedEncodedFrames(received, 1)
	if slices.Equal(f.losses, make([]cluster.GapCause, len(received))) {
		return slices.Contains(f.unverified, true) && slices.Equal(listUnverified(received, index), f.unverified)
	}
	keyframeIndex := slices.IndexFunc(rest, func(frame media.Frame) bool { return frame.Keyframe })
	expected := make([]cluster.GapCause, index+len(rest)-keyframeIndex)
	expected[index] = cluster.CauseCameraStalled
	return slices.Equal(expected, f.losses)
}

// The session continues, so only its last frame is undelivered.
func TestPauseOfAnyLengthCostsAndDelaysNoFrame(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265, mediatest.H265 + ":open-gop=1", mediatest.H264 + " -g 140"} {
		frames := encodeFrames(t, encoder)
		for _, index := range []int{5, 24, 30, 55, 60, 74, 115, 141} {
			for pauseLength := 1; pauseLength <= 2*encodedGOPLength; pauseLength++ {
				label := fmt.Sprintf("%s: %d intervals at %d", encoder, pauseLength, index)
				f := sendEncodedFrames(delayFrames(frames, index, pauseLength), 1)
				require.Equal(t, make([]cluster.GapCause, len(frames)-1), f.losses, label)
				if slices.Contains(f.unverified, true) {
					require.Equal(t, listUnverified(frames, index)[:len(frames)-1], f.unverified, label)
				}
			}
		}
	}
}

func TestPauseThatIsTooShortToHideADiscardIsVerified(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265} {
		frames := encodeFrames(t, encoder)
		for index := 52; index < 75; index++ {
			require.NotContains(t, feedEncodedFrames(delayFrames(frames, index, 5), 1).unverified, true, "%s at %d", encoder, index)
		}
	}
}

func TestUnexplainedJumpIsAGapWhileFramesCannotBeMarked(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	f := newPacketFeeder(media.H264)
	f.pipeline.canMarkFrames = func() bool { return false }
	f.sendFrames(slices.Concat(frames[:55], frames[55+16:]), 1)
	require.Equal(t, cluster.CauseCameraStalled, f.losses[55])
	require.Len(t, f.losses, 55+len(frames)-75-1)
	require.NotContains(t, f.unverified, true)
}

func TestDiscardOfAnyLengthIsListed(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265, mediatest.H265 + ":ref=1", mediatest.H265 + ":ref=4"} {
		frames := encodeFrames(t, encoder)
		for _, index := range []int{30, 55, 60, 74} {
			for discardedCount := 1; discardedCount < 2*encodedGOPLength; discardedCount++ {
				require.True(t, isDiscardListed(frames, index, discardedCount), "%s: %d frames at %d", encoder, discardedCount, index)
			}
		}
	}
}

func TestDiscardOfWholeGOPsIsListed(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265, mediatest.H265 + ":open-gop=1"} {
		frames := encodeFrames(t, encoder)
		for gopCount := 1; gopCount <= 2; gopCount++ {
			require.True(t, isDiscardListed(frames, 55, gopCount*encodedGOPLength), "%s: %d GOPs", encoder, gopCount)
		}
	}
}

func TestLongDiscardIsListedWithBFramesOrIntraRefresh(t *testing.T) {
	const minCount = 8 // Fewer frames can all be unreferenced.
	for _, encoder := range append(reorderingEncoders, mediatest.H264+" -intra-refresh 1 -refs 1") {
		frames := encodeFrames(t, encoder)
		for index := 53; index < 57; index++ {
			for count := minCount; count <= 2*encodedGOPLength; count++ {
				require.True(t, isDiscardListed(frames, index, count), "%s: %d frames at %d", encoder, count, index)
			}
		}
	}
}

func TestDiscardOfAnUnreferencedBFrameIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264BFrames)
	losses := feedEncodedFrames(slices.Concat(frames[:53], frames[54:]), 1).losses
	knownbug.ExpectFailure(t, "discarded-unreferenced-frames", func(t knownbug.T) {
		require.Contains(t, losses, cluster.CauseCameraStalled)
	})
}

func TestDiscardOfAllLeadingPicturesOfAnOpenGOPIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H265+":keyint=24:min-keyint=24:bframes=3:b-adapt=0:open-gop=1")
	require.True(t, frames[45].Keyframe)
	losses := feedEncodedFrames(slices.Concat(frames[:46], frames[49:]), 1).losses
	knownbug.ExpectFailure(t, "discarded-unreferenced-frames", func(t knownbug.T) {
		require.Contains(t, losses, cluster.CauseCameraStalled)
	})
}

func TestDiscardBeforeAnIDRPictureWithLeadingPicturesIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H265+":keyint=48:min-keyint=48:bframes=3:b-adapt=0:radl=2")
	// The encoder's first IDR picture has no leading pictures, so those of the second are unexpected.
	for start := range 50 {
		losses := feedEncodedFrames(frames[start:], 1).losses[1:]
		require.Equal(t, make([]cluster.GapCause, len(losses)), losses, "from %d", start)
	}
	findNextKeyframe := func() int {
		return 1 + slices.IndexFunc(frames[1:], func(frame media.Frame) bool { return frame.Keyframe })
	}
	for range 2 {
		keyframeIndex := findNextKeyframe()
		for count := 1; count <= 16; count++ {
			require.True(t, isDiscardListed(frames, keyframeIndex-count, count), count)
		}
		frames = frames[keyframeIndex:]
	}
}

func TestDiscardInALongFirstGOPIsListed(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=22:size=128x72", mediatest.H264+" -g 266"))
	require.True(t, isDiscardListed(frames, 20, 16))
}

func TestDiscardOfInterlacedVideoWithBFramesIsListed(t *testing.T) {
	require.True(t, isDiscardListed(encodeFrames(t, mediatest.H264BFrames+" -flags +ildct+ilme"), 55, encodedGOPLength))
}

func TestDiscardAfterAPauseIsListed(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	for _, pauseLength := range []int{1, 7} {
		for _, pauseIndex := range []int{30, 40, 51} {
			for _, count := range []int{16, 2 * encodedGOPLength} {
				require.True(t, isDiscardListed(delayFrames(frames, pauseIndex, pauseLength), 55, count),
					"%d frames after %d intervals at %d", count, pauseLength, pauseIndex)
			}
		}
	}
}

func TestJumpLongBeforeAKeyframeIsListedAndCostsNoFrame(t *testing.T) {
	const gopLength = 300
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=25:size=128x72", mediatest.H264+" -g 300"))
	for _, index := range []int{5, gopLength + 5, gopLength + 100} {
		require.True(t, isDiscardListed(frames, index, 16), index)
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(delayFrames(frames, index, 16), 1).losses, index)
	}
}

func TestDiscardBeforeAForcedKeyframeOrTheEndOfASessionIsListed(t *testing.T) {
	require.True(t, isDiscardListed(encodeFrames(t, mediatest.H264+" -force_key_frames 2.8"), 52, 16))
	frames := encodeFrames(t, mediatest.H264)
	require.True(t, isDiscardListed(frames[:73], 52, 16))
}

func TestPauseAfterAShortGOPCostsNoFrame(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264+" -force_key_frames 1.4")
	require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(delayFrames(frames, 48, 16), 1).losses)
}

// Each pause shortens its GOP, as a discard does.
func TestCameraThatTimesKeyframesByTheClockLosesNoFrameOnceItHasPaused(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264+" -force_key_frames expr:eq(n,47)+eq(n,81)")
	paused := delayFrames(delayFrames(frames, 30, 3), 76, 16)
	require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(paused, 1).losses)
}

func TestLowerFrameRateWhoseIntervalEqualsADiscardIsDeliveredAtOnce(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)[:60]
	for index := 55; index < len(frames); index++ {
		frames = delayFrames(frames, index, 16)
	}
	require.Equal(t, make([]cluster.GapCause, len(frames)-1), sendEncodedFrames(frames, 1).losses)
}

func TestFrameRateDropAtAKeyframeIsNoLoss(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265} {
		frames := encodeFrames(t, encoder)
		for _, slowdown := range []int{2, 5, 25} {
			slower := frames
			for index := 2 * encodedGOPLength; index < len(frames); index++ {
				slower = delayFrames(slower, index, slowdown-1)
			}
			require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(slower, 1).losses, encoder)
			// The session ends before a second slow frame.
			require.NotEmpty(t, feedEncodedFrames(slower[:2*encodedGOPLength+1], 1).losses[2*encodedGOPLength], encoder)
		}
	}
}

func TestDiscardBeforeAKeyframeIsAGapIfTheFrameRateThenFalls(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265} {
		frames := encodeFrames(t, encoder)
		for _, keyframeIndex := range []int{encodedGOPLength, 3 * encodedGOPLength} {
			for _, discardedCount := range []int{1, 4, 10} {
				slower := frames
				for index := keyframeIndex + 1; index < len(frames); index++ {
					slower = delayFrames(slower, index, discardedCount)
				}
				require.True(t, isDiscardListed(slower, keyframeIndex-discardedCount, discardedCount),
					"%s: %d frames before %d", encoder, discardedCount, keyframeIndex)
			}
		}
	}
}

var reorderingEncoders = []string{
	mediatest.H264BFrames, mediatest.H264 + " -bf 3 -x264-params open-gop=1:b-adapt=0", mediatest.H265OpenGOP,
	mediatest.H265 + ":bframes=3:open-gop=0", mediatest.H265 + ":bframes=7:rc-lookahead=10:b-adapt=0:open-gop=1",
}

func TestDiscardBeforeAKeyframeIsAGapWithBFrames(t *testing.T) {
	for _, encoder := range reorderingEncoders {
		frames := encodeFrames(t, encoder)
		for keyframeIndex, frame := range frames {
			for count := 1; frame.Keyframe && keyframeIndex > 0 && count <= 16; count++ {
				require.True(t, isDiscardListed(frames, keyframeIndex-count, count),
					"%s: %d frames before %d", encoder, count, keyframeIndex)
			}
		}
	}
}

func TestIntactVideoWithBFramesHasNoGapFromAnyFirstFrame(t *testing.T) {
	for _, encoder := range append(reorderingEncoders, mediatest.H265+":bframes=3:open-gop=0:radl=2",
		mediatest.H264BFrames+" -b_strategy 1 -force_key_frames 0.3,1.1,1.5,2.7,2.8,4.3") {
		frames := encodeFrames(t, encoder)
		for start := range 2 * encodedGOPLength {
			f := feedEncodedFrames(frames[start:], 1)
			require.Equal(t, make([]cluster.GapCause, len(f.losses)-1), f.losses[1:], "%s from %d", encoder, start)
			require.NotContains(t, f.unverified, true, "%s from %d", encoder, start)
		}
	}
}

func TestShortPauseBeforeAKeyframeIsNoGapWithBFrames(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264BFrames)
	require.Equal(t, make([]cluster.GapCause, len(frames)),
		feedEncodedFrames(delayFrames(frames, 3*encodedGOPLength, 3), 1).losses)
}

func TestJumpInALongFirstGOPIsListedAndCostsNoFrame(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=25:size=128x72", mediatest.H264+" -g 250"))
	for _, index := range []int{20, 170} {
		for _, count := range []int{16, 32, 48} {
			require.True(t, isDiscardListed(frames, index, count), "%d frames at %d", count, index)
			require.Equal(t, make([]cluster.GapCause, len(frames)),
				feedEncodedFrames(delayFrames(frames, index, count), 1).losses, "%d intervals at %d", count, index)
		}
	}
}

// retimeFrames moves each presentation time to the frame interval whose index convertIndex returns. A frame is sent once
// it and all before it in decode order are captured.
func retimeFrames(frames []media.Frame, convertIndex func(int) int) []media.Frame {
	convertTime := func(t clock.Time) clock.Time {
		index := t.Sub(mediatest.Origin).Round(scriptedFrameInterval) / scriptedFrameInterval
		return mediatest.Origin.Add(time.Duration(convertIndex(int(index))) * scriptedFrameInterval)
	}
	frames = slices.Clone(frames)
	var newest clock.Time
	for index, frame := range frames {
		presentation := convertTime(frame.GetPresentationTime())
		newest = max(newest, presentation)
		frames[index].Time, frames[index].PresentationOffset = newest, presentation.Sub(newest)
	}
	return frames
}

func TestSessionThatStartsWithBFramesAtALowFrameRateHasNoGapOrClockStep(t *testing.T) {
	for _, gopLength := range []string{"2", "3", "4", "5", "10", "25"} {
		frames := encodeFrames(t, mediatest.H264BFrames+" -g "+gopLength)
		for _, slowdown := range []int{2, 3, 5, 12, 25} {
			f := feedEncodedFrames(retimeFrames(frames, func(index int) int { return index * slowdown }), 1)
			require.Equal(t, make([]cluster.GapCause, len(frames)), f.losses, "GOP of %s, slowdown %d", gopLength, slowdown)
			require.NotContains(t, f.unverified, true, "GOP of %s, slowdown %d", gopLength, slowdown)
			require.Zero(t, f.pipeline.timing.GetHealth().StepCount, "GOP of %s, slowdown %d", gopLength, slowdown)
		}
	}
}

func TestPauseWithBFramesIsNoGap(t *testing.T) {
	for _, encoder := range reorderingEncoders {
		frames := encodeFrames(t, encoder)
		requireNoGap := func(t knownbug.T, start, end int, pauseLengths ...int) {
			for pauseIndex := start; pauseIndex < end; pauseIndex++ {
				for _, pauseLength := range pauseLengths {
					paused := retimeFrames(frames, func(index int) int { return index + pauseLength*min(index/pauseIndex, 1) })
					require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(paused, 1).losses,
						"%s: %d intervals at %d", encoder, pauseLength, pauseIndex)
				}
			}
		}
		requireNoGap(t, 60, 60+encodedGOPLength, 1, 3)
		requireNoGap(t, 53, 73, 16, encodedGOPLength, 32, 40)
		knownbug.ExpectFailure(t, "pause-before-keyframe", func(t knownbug.T) { requireNoGap(t, 20, 28, 1) })
		knownbug.ExpectFailure(t, "pause-before-keyframe", func(t knownbug.T) { requireNoGap(t, 73, 78, 16) })
	}
}

func TestBFramesAtALowFrameRateHaveNoGapOnceTheirIntervalIsKnown(t *testing.T) {
	const startupCount = 6
	for _, gopLength := range []string{"2", "3", "4", "5", "6", "10", "15", "30"} {
		frames := encodeFrames(t, mediatest.H264BFrames+" -g "+gopLength)[60:]
		for _, slowdown := range []uint32{2, 5, 12, 25} {
			require.Equal(t, make([]cluster.GapCause, len(frames)-startupCount),
				feedEncodedFrames(frames, slowdown).losses[startupCount:], "GOP of %s, slowdown %d", gopLength, slowdown)
		}
	}
}

func TestPauseOrRateDropInAFirstGOPIsNoGap(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=22:size=128x72", mediatest.H264+" -g 260"))
	require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(delayFrames(frames, 170, 16), 1).losses)
	frames = encodeFrames(t, mediatest.H264)
	for index := encodedGOPLength; index < len(frames); index++ {
		frames = delayFrames(frames, index, 1)
	}
	knownbug.ExpectFailure(t, "pause-before-keyframe", func(t knownbug.T) {
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(frames, 1).losses)
	})
}

func TestFrameRateDropOfAnAllIntraStreamIsNoLossAndADiscardIs(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264+" -g 1")
	require.True(t, isDiscardListed(frames, 60, 4))
	require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(frames, 5).losses)
}
