package rtsp

import (
	"bytes"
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

func TestPauseOfAnyLengthCostsNoFrame(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=7:size=320x180", mediatest.H264))
	for _, index := range []int{5, 24, 30, 55, 60, 74, 115, 140} {
		for pauseLength := 1; pauseLength < 2*encodedGOPLength; pauseLength++ {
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
	for _, encoder := range []string{mediatest.H264, mediatest.H265, mediatest.H265 + ":ref=1", mediatest.H265 + ":ref=4"} {
		frames := encodeFrames(t, encoder)
		for _, index := range []int{30, 55, 60, 74} {
			for discardedCount := 1; discardedCount < 2*encodedGOPLength; discardedCount++ {
				require.True(t, isDiscardListed(frames, index, discardedCount), "%s: %d frames at %d", encoder, discardedCount, index)
			}
		}
	}
}

func TestDiscardOfWholeGOPsIsAGap(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265, mediatest.H265 + ":open-gop=1"} {
		frames := encodeFrames(t, encoder)
		for gopCount := 1; gopCount <= 2; gopCount++ {
			require.True(t, isDiscardListed(frames, 55, gopCount*encodedGOPLength), "%s: %d GOPs", encoder, gopCount)
		}
	}
}

func TestLongDiscardIsAGapWithBFramesOrIntraRefresh(t *testing.T) {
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
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Contains(t, losses, cluster.CauseCameraStalled)
	})
}

func TestDiscardOfAllLeadingPicturesOfAnOpenGOPIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H265+":keyint=24:min-keyint=24:bframes=3:b-adapt=0:open-gop=1")
	require.True(t, frames[45].Keyframe)
	losses := feedEncodedFrames(slices.Concat(frames[:46], frames[49:]), 1).losses
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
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

func TestPauseOfWholeGOPsCostsNoFrame(t *testing.T) {
	isIntact := func(frames []media.Frame) bool {
		paused := delayFrames(frames, 80, 2*encodedGOPLength)
		return slices.Equal(make([]cluster.GapCause, len(frames)), feedEncodedFrames(paused, 1).losses)
	}
	require.True(t, isIntact(encodeFrames(t, mediatest.H265+":open-gop=1")), "the counter continues across keyframes")
	frames := encodeFrames(t, mediatest.H264)
	require.True(t, isIntact(delayFrames(frames, 40, 1)), "the camera has paused before")
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) { require.True(t, isIntact(frames)) })
	closedGOPs := encodeFrames(t, mediatest.H265)
	losses := feedEncodedFrames(delayFrames(closedGOPs, 80, encodedGOPLength), 1).losses
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Equal(t, make([]cluster.GapCause, len(closedGOPs)), losses)
	})
}

func TestPauseInTheLastGOPOfASessionCostsNoFrame(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	losses := feedEncodedFrames(delayFrames(frames, 140, encodedGOPLength), 1).losses
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Equal(t, make([]cluster.GapCause, len(frames)), losses)
	})
}

// An orderly stop ends all sessions at once. Two cameras pause in every GOP, and their keyframes are phaseOffset apart.
func TestCamerasThatKeepPausingCanBeStoppedTogetherWithoutALoss(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	for index := encodedGOPLength + 5; index < len(frames); index += encodedGOPLength {
		frames = delayFrames(frames, index, 16)
	}
	isIntact := func(frameCount int) bool { return len(feedEncodedFrames(frames[:frameCount], 1).losses) == frameCount }
	const phaseOffset = encodedGOPLength / 2
	var canStopOne, canStopBoth bool
	for frameCount := 4 * encodedGOPLength; frameCount < 5*encodedGOPLength; frameCount++ {
		canStopOne = canStopOne || isIntact(frameCount)
		canStopBoth = canStopBoth || isIntact(frameCount) && isIntact(frameCount+phaseOffset)
	}
	require.True(t, canStopOne)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) { require.True(t, canStopBoth) })
}

func TestDiscardInTheLastGOPOfASessionThatHasPausedIsAGap(t *testing.T) {
	frames := delayFrames(encodeFrames(t, mediatest.H264), 30, 16)
	require.Len(t, feedEncodedFrames(slices.Concat(frames[:77], frames[93:98]), 1).losses, 77)
}

func TestPauseDelaysRecordingByLessThanTheLagLimit(t *testing.T) {
	const maxLagFrameCount = 5 * 25
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=18:size=128x72", mediatest.H264+" -g 250"))
	deliveredCount := len(sendEncodedFrames(delayFrames(frames, 260, 16), 1).losses)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Less(t, len(frames)-deliveredCount, maxLagFrameCount)
	})
}

// The received frames of the GOP last 10 s, as those of a paused GOP of 250 frames do.
func TestDiscardInALongFirstGOPIsAGap(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=22:size=128x72", mediatest.H264+" -g 266"))
	losses := feedEncodedFrames(slices.Concat(frames[:20], frames[36:]), 1).losses
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Contains(t, losses, cluster.CauseCameraStalled)
	})
}

func TestDiscardOfInterlacedVideoWithBFramesIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264BFrames+" -flags +ildct+ilme")
	losses := feedEncodedFrames(slices.Concat(frames[:55], frames[55+encodedGOPLength:]), 1).losses
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Contains(t, losses, cluster.CauseCameraStalled)
	})
}

func TestDiscardAfterAPauseIsAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264)
	for _, pauseLength := range []int{1, 7, 16} {
		for _, pauseIndex := range []int{30, 40, 51} {
			// With two suspected jumps in a GOP, the gap begins at the first.
			index := 55 + encodedGOPLength*min(pauseLength/16, pauseIndex/50)
			require.True(t, isDiscardListed(delayFrames(frames, pauseIndex, pauseLength), index, 16),
				"%d intervals at %d", pauseLength, pauseIndex)
		}
	}
	require.True(t, isDiscardListed(delayFrames(frames, 30, 16), 55, 2*encodedGOPLength))
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.True(t, isDiscardListed(delayFrames(frames, 40, 1), 55, 2*encodedGOPLength))
	})
}

func TestJumpLongBeforeAKeyframeIsAGapOnlyIfItIsADiscard(t *testing.T) {
	const gopLength = 300
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=25:size=128x72", mediatest.H264+" -g 300"))
	for _, index := range []int{5, gopLength + 5, gopLength + 100} {
		require.True(t, isDiscardListed(frames, index, 16), index)
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(delayFrames(frames, index, 16), 1).losses, index)
	}
}

func TestDiscardBeforeAForcedKeyframeOrTheEndOfASessionIsAGap(t *testing.T) {
	require.True(t, isDiscardListed(encodeFrames(t, mediatest.H264+" -force_key_frames 2.8"), 52, 16))
	frames := encodeFrames(t, mediatest.H264)
	require.Len(t, feedEncodedFrames(slices.Concat(frames[:52], frames[68:73]), 1).losses, 52)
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

func TestHoldThatReachesItsLimitEndsInAGap(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264+" -g 150")
	filler := append([]byte{0x0c}, bytes.Repeat([]byte{0xff}, maxHeldSize/64)...)
	for index := range frames {
		frames[index].Data = media.AppendNALUnit(slices.Clip(frames[index].Data), filler)
	}
	f := sendEncodedFrames(slices.Concat(frames[:5], frames[21:]), 1)
	require.Empty(t, f.pipeline.held)
	require.Len(t, f.losses, 5)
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

func TestH265IntraRefreshResumesAtTheNextCycleAfterADiscardInASessionThatBeganWithAnIDRPicture(t *testing.T) {
	frames := repeatParameterSets(encodeFrames(t, mediatest.H265+":intra-refresh=1"), encodedGOPLength)
	for index := range frames {
		frames[index].Keyframe = index == 0
	}
	for _, index := range []int{10, 30, 55} {
		expected := make([]cluster.GapCause, len(frames)-encodedGOPLength+index%encodedGOPLength)
		expected[index] = cluster.CauseCameraStalled
		require.Equal(t, expected, feedEncodedFrames(slices.Concat(frames[:index], frames[index+4:]), 1).losses, index)
	}
	// These discards end at the start of a cycle, from which all frames are decodable.
	for _, index := range []int{10, 24, 40, 49, 74} {
		received := slices.Concat(frames[:index], frames[(index/encodedGOPLength+1)*encodedGOPLength:])
		expected := make([]cluster.GapCause, len(received))
		expected[index] = cluster.CauseCameraStalled
		require.Equal(t, expected, feedEncodedFrames(received, 1).losses, index)
	}
}

func TestH265ParameterSetsThatFollowADiscardWithinAGOPAreNoKeyframe(t *testing.T) {
	const index = 4
	for name, frames := range map[string][]media.Frame{
		"ordinary": encodeFrames(t, mediatest.H265+":keyint=50:min-keyint=50"), "flashing": encodeFlashingCorner(t, 1),
	} {
		for _, period := range []int{1, 5} {
			repeated := repeatParameterSets(frames, period)
			for end := 10; end <= 50; end += 5 {
				expected := make([]cluster.GapCause, index+len(frames)-50)
				expected[index] = cluster.CauseCameraStalled
				require.Equal(t, expected, feedEncodedFrames(slices.Concat(repeated[:index], repeated[end:]), 1).losses,
					"%s: every %d frames, until %d", name, period, end)
			}
		}
	}
}

func TestH265ParameterSetsBeforeAnIntraBlockWithinAGOPAreNoKeyframe(t *testing.T) {
	// The stream has a keyframe later, so the refreshed columns of its first frames are a coincidence.
	refreshed, rest := encodeFrames(t, mediatest.H265+":intra-refresh=1")[20:30], encodeFrames(t, mediatest.H265)[50:]
	frames := slices.Concat(repeatParameterSets(refreshed, 5), rest)
	require.Len(t, feedEncodedFrames(frames, 1).losses, len(rest))
}

// encodeFlashingCorner returns H.265 frames whose top left corner has another brightness in each period of frames.
func encodeFlashingCorner(t *testing.T, period int) []media.Frame {
	source := fmt.Sprintf("testsrc2=duration=4:size=320x180,geq=lum='if(lt(X,64)*lt(Y,64),"+
		"mod(floor(N/%d)*97,256),lum(X,Y))':cb=128:cr=128", period)
	return mediatest.ReadFrames(t, mediatest.EncodeClip(t, source, mediatest.H265+":keyint=50"))
}

func TestH265ParameterSetsInAStreamWithFrequentIntraBlocksAreNoKeyframe(t *testing.T) {
	requireStartAtKeyframe := func(t knownbug.T, frames []media.Frame, period int) {
		for start := 5; start < 50; start += 5 {
			require.Len(t, feedEncodedFrames(repeatParameterSets(frames[start:], period), 1).losses, 50,
				"every %d frames from %d", period, start)
		}
	}
	frames := encodeFlashingCorner(t, 1)
	for _, period := range []int{1, 2, 5, 25} {
		requireStartAtKeyframe(t, frames, period)
	}
	frames = encodeFlashingCorner(t, 5)
	for _, period := range []int{1, 2, 3, 7} {
		requireStartAtKeyframe(t, frames, period)
	}
	knownbug.ExpectFailure(t, "h265-repeated-parameter-sets", func(t knownbug.T) { requireStartAtKeyframe(t, frames, 5) })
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
		requireNoGap(t, 53, 73, 16, 32, 40)
		if encoder == mediatest.H264BFrames { // idr_pic_id excludes the loss of one GOP.
			requireNoGap(t, 53, 73, encodedGOPLength)
		}
		knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) { requireNoGap(t, 20, 28, 1) })
		knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) { requireNoGap(t, 73, 78, 16) })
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
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(delayFrames(frames, 170, 16), 1).losses)
	})
	frames = encodeFrames(t, mediatest.H264)
	for index := encodedGOPLength; index < len(frames); index++ {
		frames = delayFrames(frames, index, 1)
	}
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(frames, 1).losses)
	})
}

func TestCrashAfterAPauseLosesAtMostASecond(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=18:size=128x72", mediatest.H264+" -g 250"))
	deliveredCount := len(sendEncodedFrames(delayFrames(frames, 260, 16), 1).losses)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) {
		require.GreaterOrEqual(t, deliveredCount, len(frames)-25)
	})
}

func TestFrameRateDropOfAnAllIntraStreamIsNoLossAndADiscardIs(t *testing.T) {
	frames := encodeFrames(t, mediatest.H264+" -g 1")
	require.True(t, isDiscardListed(frames, 60, 4))
	require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(frames, 5).losses)
}

const (
	refreshCycleLength = 50
	// counterPeriod is that of the picture order count in encodeShortCounter.
	counterPeriod = 16
)

func encodeShortCounter(t *testing.T, source, options string) []media.Frame {
	return mediatest.ReadFrames(t, mediatest.EncodeClip(t, source, mediatest.H265+":keyint=50:min-keyint=50:log2-max-poc-lsb=4"+options))
}

func encodeRefreshCycles(t *testing.T) []media.Frame {
	frames := repeatParameterSets(encodeShortCounter(t, "testsrc2=duration=18:size=320x180", ":intra-refresh=1"), refreshCycleLength)
	for index := range frames {
		frames[index].Keyframe = index == 0
	}
	return frames
}

// requireResumptionAtNextCycle takes discards as pairs of a start and an exclusive end index, at most one in each cycle.
func requireResumptionAtNextCycle(t knownbug.T, frames []media.Frame, discards ...[2]int) {
	var received []media.Frame
	var expected []cluster.GapCause
	var receivedUntil, resumeIndex int
	var cause cluster.GapCause
	for _, discard := range append(discards, [2]int{len(frames), len(frames)}) {
		received = append(received, frames[receivedUntil:discard[0]]...)
		expected = append(append(expected, cause), make([]cluster.GapCause, discard[0]-resumeIndex-1)...)
		receivedUntil, cause = discard[1], cluster.CauseCameraStalled
		resumeIndex = (discard[1] + refreshCycleLength - 1) / refreshCycleLength * refreshCycleLength
	}
	require.Equal(t, expected, feedEncodedFrames(received, 1).losses, discards)
}

func TestDiscardThatKeepsTheCounterInAnUnconfirmedRefreshCycleIsAGap(t *testing.T) {
	frames := encodeRefreshCycles(t)
	for _, second := range [][2]int{{310, 310 + counterPeriod}, {308, 308 + 2*counterPeriod}, {360, 360 + counterPeriod}} {
		// With the second discard, those of 34 and 18 frames leave whole seconds since the IDR picture.
		for _, first := range [][2]int{{285, 300}, {285, 290}, {270, 273}, {266, 300}, {282, 300}} {
			requireResumptionAtNextCycle(t, frames, first, second)
		}
	}
	requireResumptionAtNextCycle(t, frames[refreshCycleLength:], [2]int{10, 10 + counterPeriod})
}

func TestH265IntraRefreshResumesAtTheNextCycleAfterADiscardThatKeepsTheCounter(t *testing.T) {
	frames := encodeRefreshCycles(t)
	for _, index := range []int{10, 60, 260, 290} {
		requireResumptionAtNextCycle(t, frames, [2]int{index, index + counterPeriod})
	}
	knownbug.ExpectFailure(t, "h265-refresh-first-discard", func(t knownbug.T) {
		requireResumptionAtNextCycle(t, frames, [2]int{300 - counterPeriod, 300})
	})
}

func TestPauseThatKeepsTheCounterCostsNoFrameOfH265IntraRefresh(t *testing.T) {
	frames := encodeRefreshCycles(t)
	requireNoLoss := func(t knownbug.T, frames []media.Frame, index int) {
		// The session continues, so only its last frame is undelivered.
		require.Equal(t, make([]cluster.GapCause, len(frames)-1),
			sendEncodedFrames(delayFrames(frames, index, counterPeriod), 1).losses, index)
	}
	for _, index := range []int{10, 260} {
		requireNoLoss(t, frames, index)
		requireNoLoss(t, frames[refreshCycleLength:], index)
	}
	// The first GOP is two cycles long, so its comparison with the third cycle decides nothing.
	require.GreaterOrEqual(t, len(feedEncodedFrames(delayFrames(frames, 60, counterPeriod), 1).losses), len(frames)-refreshCycleLength)
	knownbug.ExpectFailure(t, "pause-or-discarded-frames", func(t knownbug.T) { requireNoLoss(t, frames, 60) })
}

func TestPauseBeforeAFalseCandidateForARefreshCycleCostsNoFrame(t *testing.T) {
	const source = "testsrc2=duration=8:size=192x108,geq=lum='if(lt(X,64)*lt(Y,64),mod(N*97,256),lum(X,Y))':cb=128:cr=128"
	frames := encodeShortCounter(t, source, "")
	for _, period := range []int{5, 25} {
		for _, index := range []int{51, 68} {
			paused := delayFrames(repeatParameterSets(frames, period), index, 2*counterPeriod)
			for _, start := range []int{20, 50} {
				require.Len(t, feedEncodedFrames(paused[start:], 1).losses, len(frames)-50,
					"every %d frames from %d, pause at %d", period, start, index)
			}
		}
	}
}
