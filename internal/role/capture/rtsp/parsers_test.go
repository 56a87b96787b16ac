package rtsp

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

const (
	testSPS   = "\x67\x42\xc0\x0b\xda\x0a\x37\x90"
	testPPS   = "\x68\xce\x38\x80"
	testIDR   = "\x65\x88\x84"
	testInter = "\x41\x9a\x02"
)

// packetFeeder drives a receiver that has no connection.
type packetFeeder struct {
	*receiver
	sequence      uint16
	packet        []byte
	frames        [][]string // the NAL units of each delivered frame
	losses        []cluster.GapCause
	unverified    []bool
	keyframeCount int
	// presentationBounds has the earliest and the assigned presentation time of each delivered frame.
	presentationBounds []clock.Interval
}

func newPacketFeeder(codec media.Codec, parameterSets ...[]byte) *packetFeeder {
	negotiated := &negotiation{
		connection: &connection{}, track: track{codec: codec, payloadType: 96, parameterSets: parameterSets},
	}
	f := &packetFeeder{receiver: newReceiver(negotiated, Options{Clock: clock.New()}, new(mediaclock.Mapper))}
	f.pipeline.handler = func(frame media.Frame, lossBefore cluster.GapCause) error {
		var nalUnits []string
		for nalUnit := range media.NALUnits(frame.Data) {
			nalUnits = append(nalUnits, string(nalUnit))
		}
		f.frames, f.losses = append(f.frames, nalUnits), append(f.losses, lossBefore)
		if f.unverified = append(f.unverified, frame.IsUnverified); frame.Keyframe {
			f.keyframeCount++
		}
		f.presentationBounds = append(f.presentationBounds, clock.Interval{
			Start: frame.GetPresentationTime().Add(-f.pipeline.timing.GetTimeError()), End: frame.GetPresentationTime(),
		})
		return nil
	}
	return f
}

func (f *packetFeeder) sendPacket(frameIndex uint32, marker bool, payload string) {
	f.sendPacketAt(frameIndex*3600, marker, payload)
}

func (f *packetFeeder) sendPacketAt(timestamp uint32, marker bool, payload string) {
	f.packet = append(f.packet[:0], rtpVersion<<6, 96)
	if marker {
		f.packet[1] |= rtpMarkerFlag
	}
	f.packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(f.packet, f.sequence), timestamp)
	f.packet = append(append(f.packet, "SSRC"...), payload...)
	f.sequence, f.arrival = f.sequence+1, f.arrival+40e6
	f.handleVideoPacket(f.packet)
	if f.pipeline.lookahead == noLookahead {
		f.pipeline.deliverBufferedFrames()
	}
}

func TestParameterSetsWithStartCodesAreSeparated(t *testing.T) {
	joined := testSPS + "\x00\x00\x00\x01" + testPPS + "\x00\x00\x01" + testIDR
	for _, payload := range []string{joined, "\x00\x00\x00\x01" + joined} {
		f := newPacketFeeder(media.H264)
		f.sendPacket(0, true, payload)
		f.sendPacket(1, true, testInter)
		require.Equal(t, [][]string{{testSPS, testPPS, testIDR}}, f.frames)
	}
}

func TestParameterSetsWithEarlierTimestampJoinTheirKeyframe(t *testing.T) {
	f := newPacketFeeder(media.H264)
	for _, payload := range []string{testInter, testSPS, testPPS} {
		f.sendPacket(0, true, payload)
	}
	f.sendPacket(1, true, testIDR)
	f.sendPacket(2, true, testInter)
	require.Equal(t, [][]string{{testSPS, testPPS, testIDR}}, f.frames)
}

func TestEveryPPSOfTheSDPReachesKeyframes(t *testing.T) {
	const secondPPS = "\x68\x53\x8e"
	f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS), []byte(secondPPS))
	f.sendPacket(0, true, testIDR)
	f.sendPacket(1, true, testInter)
	require.Equal(t, [][]string{{testPPS, secondPPS, testIDR}}, f.frames)
}

func TestOversizedFrameBecomesGap(t *testing.T) {
	f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS))
	f.sendPacket(0, false, "\x7c\x85\x88")
	for range 3 * media.MaxFrameSize / 60000 {
		f.sendPacket(0, false, "\x7c\x05"+string(make([]byte, 60000)))
		require.LessOrEqual(t, cap(f.depacketizer.unit.data), media.MaxFrameSize)
	}
	f.sendPacket(0, true, "\x7c\x45\x01")
	for index, payload := range []string{testInter, testIDR, testInter} {
		f.sendPacket(uint32(1+index), false, payload)
	}
	require.Equal(t, [][]string{{testIDR}}, f.frames)
	require.Equal(t, corrupt, f.losses)
}

func TestFrameThatLostAnyPacketIsDiscarded(t *testing.T) {
	keyframe := []string{
		"\x06\x05\x01", "\x7c\x86\x05", "\x7c\x06\x02", "\x7c\x46\x03", "\x06\x05\x04", "\x7c\x85\x88", "\x7c\x45\x84",
	}
	for lostIndex := range keyframe {
		f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS))
		f.sendPacket(0, true, testIDR)
		f.sendPacket(1, true, testInter)
		for index, payload := range keyframe {
			if index == lostIndex {
				f.sequence++
			} else {
				f.sendPacket(2, index == len(keyframe)-1, payload)
			}
		}
		f.sendPacket(3, true, testIDR)
		f.sendPacket(4, false, testInter)
		require.Equal(t, [][]string{{testIDR}, {testInter}, {testIDR}}, f.frames, "packet %d", lostIndex)
		require.Equal(t, cluster.CauseCorruptStream, f.losses[2])
	}
}

func TestDiscardAfterTheFirstFrameIsNotCorruption(t *testing.T) {
	f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS))
	f.sendPacket(1000, true, testIDR)
	f.sequence += 24
	f.sendPacket(1025, true, testIDR)
	f.sendPacket(1026, false, testInter)
	require.Equal(t, []cluster.GapCause{"", cluster.CauseCameraStalled}, f.losses)
}

func TestConstantSequenceNumberDoesNotStopRecording(t *testing.T) {
	f := newPacketFeeder(media.H264, []byte(testSPS), []byte(testPPS))
	for index := range uint32(100) {
		for _, payload := range []string{"\x7c\x85\x88", "\x7c\x45\x84"} {
			f.sequence = 0
			f.sendPacket(index, false, payload)
		}
	}
	require.Greater(t, len(f.frames), 75)
}

func TestFramesCauseNoAllocation(t *testing.T) {
	f := newPacketFeeder(media.H264)
	f.pipeline.handler = func(media.Frame, cluster.GapCause) error { return nil }
	var index uint32
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		for _, payload := range []string{testSPS, testPPS, "\x7c\x85\x88", "\x7c\x45\x84"} {
			f.sendPacket(index, false, payload)
		}
		f.sendPacket(index+1, true, testInter)
		index += 2
	}))
	require.Greater(t, f.pipeline.deliveredCount, 1990)
}

const sloppyResponse = "RTSP/1.0 200\ncseq:2\nnot a field\ncontent-length: 118 bytes\nSession: 5 ; Timeout = 10s\n\n" +
	"o=\nm=audio\na=control:a\nm=video 0\nb=\na=rtpmap:97 h264/90000\na=fmtp:97 " +
	"Sprop-Parameter-Sets=AAAAAWdC,aM4=,?\na=control:v\n"

func TestSloppyResponse(t *testing.T) {
	parsed, size, err := parseMessage([]byte(sloppyResponse + "$"))
	require.NoError(t, err)
	require.Len(t, sloppyResponse, size)
	require.Equal(t, 10, parseLeadingInteger(findParameter(parsed.response.header.Get("Session"), "timeout"), 0))
	video, err := findVideoTrack(parsed.response.body)
	require.NoError(t, err)
	require.Equal(t,
		track{codec: media.H264, payloadType: 97, clockRate: 90000, control: "v", otherControls: []string{"a"},
			parameterSets: [][]byte{{0x67, 0x42}, {0x68, 0xce}}}, video)
}

func FuzzMessage(f *testing.F) {
	for _, seed := range []string{
		sloppyResponse, "$\x00\x00\x10\xb1\xc8" + string(make([]byte, 20)),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, size, _ := parseMessage(data)
		require.LessOrEqual(t, size, len(data))
		new(rtpPacket).parse(parsed.packet)
		parseSenderReport(parsed.packet, 1)
		if video, err := findVideoTrack(string(data)); err == nil {
			newParameterTracker(video)
		}
	})
}

// FuzzPackets reads packets separated by 0xff. The first byte of each gives its marker bit, skipped
// sequence numbers and timestamp.
func FuzzPackets(f *testing.F) {
	f.Add(false, []byte("\x00\x18\x00\x08"+testSPS+"\x00\x04"+testPPS+"\xff\x00\x7c\x85\x88\xff\x80\x7c\x45\x84\xff\x81"+
		testInter+"\xff\x02"+testInter))
	f.Add(true, []byte(
		"\x00\x40\x01\x0c\xff\x00\x42\x01\x01\x01\x60\xff\x00\x60\x01\x00\x03\x44\x01\xc1\xff\x80\x62\x01\xd3\xaf\xff\x01\x02\x01\xd0"))
	f.Fuzz(func(t *testing.T, isH265 bool, data []byte) {
		feeder := newPacketFeeder(map[bool]media.Codec{false: media.H264, true: media.H265}[isH265])
		writer, previous := mp4mux.NewMP4Writer(new(bytes.Buffer)), clock.Time(0)
		feeder.pipeline.handler = func(frame media.Frame, _ cluster.GapCause) error {
			var encoded []byte
			for nalUnit := range media.NALUnits(frame.Data) {
				encoded = media.AppendNALUnit(encoded, nalUnit)
			}
			require.Equal(t, encoded, frame.Data)
			require.True(t, previous != 0 || frame.Keyframe)
			require.Greater(t, frame.Time, previous)
			previous = frame.Time
			return writer.WriteFrame(frame)
		}
		for _, packet := range slices.DeleteFunc(bytes.Split(data, []byte{0xff}), func(packet []byte) bool {
			return len(packet) == 0
		}) {
			feeder.sequence += uint16(packet[0] >> 6 & 1)
			feeder.sendPacket(uint32(packet[0]&0x3f), packet[0]&0x80 != 0, string(packet[1:]))
		}
		require.NoError(t, feeder.pipeline.handlerErr)
	})
}
