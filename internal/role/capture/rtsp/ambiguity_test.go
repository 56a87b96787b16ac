package rtsp

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestPauseOfAnyLengthCostsNoFrame(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	for _, index := range []int{5, 24, 30, 55, 60, 74, 140} {
		for pauseLength := 1; pauseLength <= 2*encodedGOPLength; pauseLength++ {
			require.Equal(t, make([]cluster.GapCause, len(frames)),
				feedEncodedFrames(delayFrames(frames, index, pauseLength), 1).losses, "%d intervals at %d", pauseLength, index)
		}
	}
}

// isDiscardListed reports whether the recording of frames lacks everything from index to the next keyframe, with a gap.
func isDiscardListed(frames []media.Frame, index, discardedCount int) bool {
	rest := frames[index+discardedCount:]
	keyframeIndex := slices.IndexFunc(rest, func(frame media.Frame) bool { return frame.Keyframe })
	expected := make([]cluster.GapCause, index+len(rest)-keyframeIndex)
	expected[index] = cluster.CauseCameraStalled
	return slices.Equal(expected, feedEncodedFrames(slices.Concat(frames[:index], rest), 1).losses)
}

func TestDiscardOfAnyLengthIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	for _, index := range []int{30, 55, 60, 74} {
		for discardedCount := 1; discardedCount < 2*encodedGOPLength; discardedCount++ {
			require.True(t, isDiscardListed(frames, index, discardedCount), "%d frames at %d", discardedCount, index)
		}
	}
}

func TestDiscardThatEqualsAPauseIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.True(t, isDiscardListed(frames, 55, 2*encodedGOPLength))
	})
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.True(t, isDiscardListed(delayFrames(frames, 40, 1), 55, 16))
	})
}

func TestDiscardLongBeforeAKeyframeIsAGap(t *testing.T) {
	const gopLength = 300
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=25:size=128x72", mediatest.H264+" -g 300"))
	require.True(t, isDiscardListed(frames, gopLength+100, 16), "7 s before the keyframe")
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.True(t, isDiscardListed(frames, gopLength+5, 16))
	})
}

func TestFramesAfterAPauseWaitForLessThanTheLagLimit(t *testing.T) {
	const maxLagTicks = 5 * videoClockRate
	cadence, suspicion := frameCadence{hasKeyframe: true, gopLength: 200}, discardSuspicion{}
	suspicion.observeFrame(&cadence, 16, 17*3600, false)
	for suspicion.verdict == undecided {
		cadence.gopIndex++
		suspicion.observeFrame(&cadence, 0, 3600, false)
	}
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Less(t, suspicion.waitedTicks, int64(maxLagTicks))
	})
}

func TestSuspectedDiscardInALongGOPDelaysFramesOnlyUpToItsLimit(t *testing.T) {
	for _, gopLength := range []int64{0, 1500} {
		cadence, suspicion := frameCadence{hasKeyframe: true, gopLength: gopLength}, discardSuspicion{}
		suspicion.observeFrame(&cadence, 16, 17*3600, false)
		for suspicion.verdict == undecided {
			cadence.gopIndex++
			suspicion.observeFrame(&cadence, 0, 3600, false)
		}
		require.Equal(t, refuted, suspicion.verdict)
		require.LessOrEqual(t, cadence.gopIndex*3600, int64(maxSuspicionTicks+3600))
	}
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

// repeatParameterSets puts the sets before each frame whose index is a multiple of period.
func repeatParameterSets(frames []media.Frame, period int) []media.Frame {
	frames = slices.Clone(frames)
	for index := 0; index < len(frames); index += period {
		var sets []byte
		for _, set := range [][]byte{frames[0].Parameters.VPS, frames[0].Parameters.SPS, frames[0].Parameters.PPS} {
			sets = media.AppendNALUnit(sets, set)
		}
		frames[index].Data = append(sets, frames[index].Data...)
	}
	return frames
}

// h265Variants differ in the syntax that precedes a picture's first prediction mode.
var h265Variants = []string{
	"", ":sao=1:weightp=1:ref=3:wpp=1:pools=2:ctu=64", ":sao=1:ctu=16:crf=15:deblock=1,1", ":sao=1:cu-lossless=1:rd=3:slices=2:pools=2",
}

func TestH265ParameterSetsThatRepeatWithinAGOPAreNoKeyframe(t *testing.T) {
	for _, variant := range append(h265Variants, ":bframes=3:weightb=1:sao=1") {
		frames := encodeFrames(t, mediatest.H265+variant)
		for _, period := range []int{1, 5} {
			for start := 1; start < encodedGOPLength; start++ {
				require.Len(t, feedEncodedFrames(repeatParameterSets(frames[start:], period), 1).losses,
					len(frames)-encodedGOPLength, "%s: every %d frames from %d", variant, period, start)
			}
		}
	}
}

func TestH265IntraRefreshIsRecordedFromTheFirstStartOfACycle(t *testing.T) {
	for _, variant := range h265Variants {
		frames := repeatParameterSets(encodeFrames(t, mediatest.H265+variant+":intra-refresh=1"), encodedGOPLength)
		for index := range frames {
			frames[index].Keyframe = false
		}
		for start := encodedGOPLength; start < 4*encodedGOPLength; start += 5 {
			expectedCount := (len(frames) - start) / encodedGOPLength * encodedGOPLength
			require.Len(t, feedEncodedFrames(frames[start:], 1).losses, expectedCount, "%s from %d", variant, start)
		}
	}
}

func TestH265ParameterSetsBeforeAnIntraBlockWithinAGOPAreNoKeyframe(t *testing.T) {
	// The stream has a keyframe later, so the refreshed columns of its first frames are a coincidence.
	refreshed, rest := encodeFrames(t, mediatest.H265+":intra-refresh=1")[20:30], encodeFrames(t, mediatest.H265)[50:]
	frames := slices.Concat(repeatParameterSets(refreshed, 5), rest)
	knownbug.ExpectFailure(t, "h265-repeated-parameter-sets", func(t knownbug.T) {
		require.Len(t, feedEncodedFrames(frames, 1).losses, len(rest))
	})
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
			losses := feedEncodedFrames(frames[start:], 1).losses[1:]
			require.Equal(t, make([]cluster.GapCause, len(losses)), losses, "%s from %d", encoder, start)
		}
	}
}

func TestShortPauseBeforeAKeyframeIsNoGapWithBFrames(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264BFrames)
	require.Equal(t, make([]cluster.GapCause, len(frames)),
		feedEncodedFrames(delayFrames(frames, 3*encodedGOPLength, 3), 1).losses)
}

func TestFirstGOPOfALongGOPTellsADiscardFromAPause(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=25:size=128x72", mediatest.H264+" -g 250"))
	for _, index := range []int{20, 170} {
		for _, count := range []int{16, 32, 48} {
			require.True(t, isDiscardListed(frames, index, count), "%d frames at %d", count, index)
			require.Equal(t, make([]cluster.GapCause, len(frames)),
				feedEncodedFrames(delayFrames(frames, index, count), 1).losses, "%d intervals at %d", count, index)
		}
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
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Len(t, feedEncodedFrames(delayFrames(frames, 170, 16), 1).losses, len(frames))
	})
	frames = encodeFrames(t, mediatest.H264)
	for index := encodedGOPLength; index < len(frames); index++ {
		frames = delayFrames(frames, index, 1)
	}
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.NotContains(t, feedEncodedFrames(frames, 1).losses, cluster.CauseCameraStalled)
	})
}

func TestCrashAfterAPauseLosesAtMostASecond(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=18:size=128x72", mediatest.H264+" -g 250"))
	deliveredCount := len(sendEncodedFrames(delayFrames(frames, 260, 16), 1).losses)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.GreaterOrEqual(t, deliveredCount, len(frames)-25)
	})
}
