package rtsp

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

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

// encodeRefreshCycles returns x265's intra refresh, in which only parameter sets mark the cycles after the first.
func encodeRefreshCycles(t *testing.T) []media.Frame {
	frames := repeatParameterSets(encodeFrames(t, mediatest.H265+":intra-refresh=1"), encodedGOPLength)
	for index := range frames {
		frames[index].Keyframe = index == 0
	}
	return frames
}

func (f *packetFeeder) setRefreshMode(mode cluster.RefreshMode) {
	f.pipeline.getRefreshMode = func() cluster.RefreshMode { return mode }
}

func feedWithRefreshMode(frames []media.Frame, mode cluster.RefreshMode) *packetFeeder {
	f := newPacketFeeder(frames[0].Parameters.Codec)
	f.setRefreshMode(mode)
	f.sendFrames(frames, 1)
	f.finishSession()
	return f
}

func TestRepeatedParameterSetsAreNoKeyframeByDefault(t *testing.T) {
	frames := encodeFrames(t, mediatest.H265)
	for _, period := range []int{1, 5} {
		for start := 1; start < encodedGOPLength; start++ {
			require.Len(t, feedEncodedFrames(repeatParameterSets(frames[start:], period), 1).losses,
				len(frames)-encodedGOPLength, "every %d frames from %d", period, start)
		}
	}
	require.Empty(t, feedEncodedFrames(encodeRefreshCycles(t)[1:], 1).losses)
}

func TestGOPOfAnyLengthHasNoFalseKeyframeByDefault(t *testing.T) {
	const gopLength = 120 * 25
	for _, start := range []uint32{0, 100} {
		f := newH264Feeder()
		for index := start; index <= gopLength+1; index++ {
			f.sendPacket(index, true, map[bool]string{true: testIDR, false: testInter}[index%gopLength == 0])
		}
		require.Equal(t, map[uint32]int{0: 2, 100: 1}[start], f.keyframeCount, start)
	}
}

func TestIntraRefreshIsRecordedFromTheFirstStartOfACycle(t *testing.T) {
	frames := encodeRefreshCycles(t)
	for start := encodedGOPLength; start < 4*encodedGOPLength; start += 5 {
		cycleCount := (len(frames) - start) / encodedGOPLength
		f := feedWithRefreshMode(frames[start:], cluster.RefreshByIntraBlocks)
		require.Equal(t, make([]bool, cycleCount*encodedGOPLength), f.unverified, start)
		require.Equal(t, cycleCount, f.keyframeCount, start)
	}
}

func TestIntraRefreshResumesAtTheNextCycleAfterADiscard(t *testing.T) {
	frames := encodeRefreshCycles(t)
	for _, mode := range []cluster.RefreshMode{cluster.RefreshByIntraBlocks, cluster.RefreshUndeclared} {
		for _, index := range []int{10, 30, 55} {
			expected := make([]cluster.GapCause, len(frames)-encodedGOPLength+index%encodedGOPLength)
			expected[index] = cluster.CauseCameraStalled
			require.Equal(t, expected, feedWithRefreshMode(slices.Concat(frames[:index], frames[index+4:]), mode).losses, index)
		}
	}
	// These discards end at the start of a cycle, from which all frames are decodable.
	for _, index := range []int{10, 24, 40, 49, 74} {
		received := slices.Concat(frames[:index], frames[(index/encodedGOPLength+1)*encodedGOPLength:])
		expected := make([]cluster.GapCause, len(received))
		expected[index] = cluster.CauseCameraStalled
		require.Equal(t, expected, feedWithRefreshMode(received, cluster.RefreshByIntraBlocks).losses, index)
	}
}

func TestIntraRefreshWithoutAnyMarkIsRecorded(t *testing.T) {
	const frameCount = 80 * 25
	for mode, waitSeconds := range map[cluster.RefreshMode]int{cluster.RefreshByIntraBlocks: 4, cluster.RefreshUndeclared: 65} {
		f := newH264Feeder()
		f.setRefreshMode(mode)
		for index := range uint32(frameCount) {
			f.sendPacket(index, true, testInter)
		}
		require.InDelta(t, frameCount-25*waitSeconds, len(f.losses), 2, mode)
		require.NotContains(t, f.unverified, mode == cluster.RefreshByIntraBlocks, mode)
	}
}

func TestUndeclaredCameraIsUnverifiedUntilAKeyframe(t *testing.T) {
	f := feedWithRefreshMode(encodeRefreshCycles(t)[30:], cluster.RefreshUndeclared)
	require.Equal(t, slices.Repeat([]bool{true}, 4*encodedGOPLength), f.unverified)
	require.True(t, f.pipeline.assumesIntraRefresh)

	frames := repeatParameterSets(encodeFrames(t, mediatest.H265)[10:], 5)
	f = feedWithRefreshMode(frames, cluster.RefreshUndeclared)
	require.Equal(t, listUnverified(frames, 0)[5:], f.unverified)
	require.False(t, f.pipeline.assumesIntraRefresh)
}
