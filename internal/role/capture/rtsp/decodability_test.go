package rtsp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const testStartCode = "\x00\x00\x00\x01"

func newH264Feeder() *packetFeeder {
	return newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS))
}

func TestLostKeyframeOfALongGOPIsNotTakenForIntraRefresh(t *testing.T) {
	for gopLength, expectedCount := range map[uint32]int{1500: 1500 + 1000, 1 << 20: 1500 + 873} {
		f := newH264Feeder()
		f.setRefreshMode(cluster.RefreshUndeclared)
		for index := range uint32(4000) {
			switch {
			case index == 1500:
				f.sequence++
			case index%gopLength == 0:
				f.sendPacket(index, true, testIDR)
			default:
				f.sendPacket(index, true, testInter)
			}
		}
		require.Len(t, f.losses, expectedCount, "GOP of %d", gopLength)
	}
}

func TestH265ParameterSetsAtTheStartOfASessionAreNoKeyframe(t *testing.T) {
	f := newPacketFeeder(media.H265)
	f.setRefreshMode(cluster.RefreshUndeclared)
	for _, set := range scriptedH265Sets {
		f.sendPacket(0, false, string(set))
	}
	for index, header := range []byte{0x02, 0x02, 0x26, 0x02} {
		f.sendPacket(uint32(index), false, string(buildSlice(index, header, 1)))
	}
	require.Equal(t, [][]string{{string(buildSlice(2, 0x26, 1))}}, f.frames)
}

func TestH265ParameterSetsAreNoKeyframeAfterASessionWithKeyframes(t *testing.T) {
	f := newPacketFeeder(media.H265)
	f.setRefreshMode(cluster.RefreshUndeclared)
	f.pipeline.parameters.refresh.hadKeyframes = true
	for index := range 3 {
		for _, unit := range append(slices.Clone(scriptedH265Sets), buildSlice(index, 0x02, 1)) {
			f.sendPacket(uint32(index), false, string(unit))
		}
	}
	require.Empty(t, f.frames)
}

// feedEncodedFrames is sendEncodedFrames and the end of the session.
func feedEncodedFrames(frames []media.Frame, slowdown uint32) *packetFeeder {
	f := sendEncodedFrames(frames, slowdown)
	f.finishSession()
	return f
}

func (f *packetFeeder) finishSession() {
	f.depacketizer.finishUnit()
	f.pipeline.deliverBufferedFrames()
}

// sendEncodedFrames multiplies the frame interval by slowdown after 2 s.
func sendEncodedFrames(frames []media.Frame, slowdown uint32) *packetFeeder {
	f := newPacketFeeder(frames[0].Parameters.Codec)
	f.sendFrames(frames, slowdown)
	return f
}

func (f *packetFeeder) sendFrames(frames []media.Frame, slowdown uint32) {
	f.pipeline.isRecording = true
	start := f.arrival
	getIndex := func(t clock.Time) uint32 {
		index := uint32(t.Sub(mediatest.Origin).Round(scriptedFrameInterval) / scriptedFrameInterval)
		return index + (max(index, 50)-50)*(slowdown-1)
	}
	for _, frame := range frames {
		for nalUnit := range media.NALUnits(bitstream.AppendSelfContained(nil, frame)) {
			f.arrival = start.Add(time.Duration(getIndex(frame.Time)) * scriptedFrameInterval)
			f.sendPacket(getIndex(frame.GetPresentationTime()), false, string(nalUnit))
		}
	}
}

func TestDiscardedReferenceFramesAreAGapAndALowerFrameRateIsNone(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H264BFrames, mediatest.H265, mediatest.H265OpenGOP} {
		frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=5:size=128x72", encoder))
		require.Equal(t, make([]cluster.GapCause, len(frames)), feedEncodedFrames(frames, 2).losses, encoder)
		nextKeyframe := 1 + slices.IndexFunc(frames[1:], func(frame media.Frame) bool { return frame.Keyframe })
		require.True(t, isDiscardListed(frames, 5, 16), encoder)
		for _, droppedCount := range []int{6, 15} {
			f := feedEncodedFrames(slices.Concat(frames[:5], frames[5+droppedCount:]), 1)
			require.Len(t, f.losses, len(frames)-nextKeyframe+5, "%s without %d frames", encoder, droppedCount)
			require.Equal(t, cluster.CauseCameraStalled, f.losses[5], "%s without %d frames", encoder, droppedCount)
		}
	}
}

func TestRecordingSessionsHaveTheSameFramesAfterACommonOpenGOPKeyframe(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=5:size=128x72", mediatest.H265OpenGOP))
	openGOPCount := 0
	for index, frame := range frames[:len(frames)-1] {
		if frame.Keyframe && frames[index+1].GetPresentationTime() < frame.GetPresentationTime() {
			openGOPCount++
			require.Len(t, feedEncodedFrames(frames[index:], 1).losses, len(frames)-index)
		}
	}
	require.NotZero(t, openGOPCount)
}

func TestHeavyPacketLossIsNeverIgnored(t *testing.T) {
	for _, lossShare := range []float64{0.4, 0.5, 0.9} {
		random, tracker, wasLost := rand.New(rand.NewPCG(1, 1)), sequenceTracker{started: true}, false
		for sequence := range uint16(20000) {
			isLost := random.Float64() < lossShare || sequence >= 15000 && sequence%2 == 0
			if isLost = isLost && sequence/100 != 149; !isLost {
				_, skipped := tracker.observeSequence(sequence)
				require.Equal(t, wasLost, skipped, "packet %d at a loss of %g", sequence, lossShare)
			}
			wasLost = isLost
		}
	}
}

func TestUnitsJoinedByStartCodesAreSeparated(t *testing.T) {
	const unescapedSEI, secondSlice = "\x06\x05\x07a\x00\x00\x01\x65\x88b\x80", "\x65\x44\x21"
	for _, units := range [][]string{
		{unescapedSEI, testSPS, testPPS, testIDR}, {testSPS, testPPS, unescapedSEI, testIDR}, {testPPS, testIDR},
		{testIDR, secondSlice},
	} {
		for _, prefix := range []string{"", testStartCode, testStartCode[1:]} {
			joined := prefix + strings.Join(units, testStartCode)
			f := newH264Feeder()
			f.sendPacket(0, true, joined)
			indicator, unitType := joined[0]&0xe0|h264Fragmentation, joined[0]&0x1f
			f.sendPacket(1, false, string([]byte{indicator, fragmentStartFlag | unitType})+joined[1:8])
			f.sendPacket(1, true, string([]byte{indicator, fragmentEndFlag | unitType})+joined[8:])
			f.sendPacket(2, true, testInter)
			require.Equal(t, [][]string{units, units}, f.frames, "%q", joined)
		}
	}
}

func TestSlicesWithATimestampEachAreOneFrame(t *testing.T) {
	f, units := newH264Feeder(), []string{testIDR, "\x65\x44\x21", "\x65\x24\x21"}
	for index := range uint32(10) {
		for sliceIndex, unit := range units {
			f.sendPacketAt(index*3600+uint32(9*sliceIndex), true, unit)
		}
	}
	require.Equal(t, slices.Repeat([][]string{units}, 9), f.frames)
}

func TestPacketsInsideAResponseAreDelivered(t *testing.T) {
	const text = "RTSP/1.0 200 OK\r\nCSeq: 7\r\nContent-Length: 3\r\n\r\nabc"
	packet := string(encodePacket(1, 1, 1, true, []byte("\x41\r\n\r\n")))
	for offset := len("RTSP/"); offset < len(text); offset++ {
		c := connection{unread: []byte(text[:offset] + packet + packet + text[offset:])}
		var actual []string
		for len(c.unread) > 0 {
			parsed, size, err := c.parseNextMessage()
			require.NoError(t, err)
			require.NotZero(t, size)
			if parsed.response != nil {
				parsed.packet = fmt.Append(nil, parsed.response.header.Get("CSeq"), parsed.response.body)
			}
			actual, c.unread = append(actual, string(parsed.packet)), c.unread[size:]
		}
		require.Equal(t, []string{packet[4:], packet[4:], "7abc"}, actual, "offset %d", offset)
	}
}

func TestKeyframeWithOnePPSGetsTheOther(t *testing.T) {
	const secondPPS = "\x68\x53\x8e"
	f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS), []byte(secondPPS))
	for _, payload := range []string{testSPS, testPPS, testIDR} {
		f.sendPacket(0, false, payload)
	}
	f.sendPacket(1, false, testInter)
	require.Equal(t, [][]string{{testSPS, testPPS, secondPPS, testIDR}}, f.frames)
}

func TestIntraRefreshIsRecordedAfterASecondKeyframe(t *testing.T) {
	var tracker refreshTracker
	getArrival := func(second int) clock.Time { return clock.Time(1).Add(time.Duration(second) * time.Second) }
	tracker.observeKeyframe(getArrival(0))
	tracker.observeKeyframe(getArrival(1))
	for second := 2; second < 100; second++ {
		require.Equal(t, second > 66, tracker.observeInterFrame(getArrival(second), true, cluster.RefreshByIntraBlocks), second)
	}
}

func TestRandomSequenceNumbersAreIgnored(t *testing.T) {
	random, tracker := rand.New(rand.NewPCG(1, 1)), sequenceTracker{}
	for index := range 10000 {
		discontinuous, _ := tracker.observeSequence(uint16(random.Uint32()))
		require.False(t, discontinuous && index > 100, index)
	}
}

func TestParametersFollowACameraThatAlternatesBetweenTwoSPSIdentifiers(t *testing.T) {
	var clips [2][]media.Frame
	for id, size := range []string{"128x72", "256x144"} {
		clips[id] = mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=1:size="+size,
			fmt.Sprint(mediatest.H264, " -x264-params sps-id=", id)))
	}
	f := newPacketFeeder(media.H264)
	var actual, expected []*media.Parameters
	f.pipeline.handler = func(frame media.Frame, _ cluster.GapCause) error {
		actual = append(actual, frame.Parameters)
		return nil
	}
	for index, frame := range slices.Concat(clips[0], clips[1], clips[0], clips[1]) {
		expected = append(expected, frame.Parameters)
		for nalUnit := range media.NALUnits(bitstream.AppendSelfContained(nil, frame)) {
			f.sendPacket(uint32(index), false, string(nalUnit))
		}
	}
	require.Equal(t, expected[:len(expected)-1], actual)
}

func TestProgressTellsDiscardedFramesFromLateOnes(t *testing.T) {
	f := newH264Feeder()
	f.tracker = &progressTracker{}
	for index, payload := range []string{testIDR, testInter, testInter, "", testInter, testInter, testIDR, testInter} {
		if payload == "" {
			f.sequence, f.arrival = f.sequence+1, f.arrival.Add(scriptedFrameInterval)
			continue
		}
		f.sendPacket(uint32(index), true, payload)
		f.depacketizer.markerProbation = 0
		f.depacketizer.flushMarked()
		f.pipeline.deliverBufferedFrames()
		f.publishProgress(0)
		require.Equal(t, index == 4 || index == 5, f.tracker.progress.HasDiscardedUntil(f.arrival-clock.Time(time.Second/10)), index)
		require.False(t, f.tracker.progress.HasDiscardedUntil(f.arrival.Add(time.Second)), index)
	}
}
