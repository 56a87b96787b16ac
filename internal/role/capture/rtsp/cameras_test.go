package rtsp

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/simulation/content"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const specialPassword = `p#@:/%^" s\`

type (
	behavior = simulator.Behavior
	stream   = simulator.StreamConfig
	fault    = simulator.Fault
)

type cameraCase struct {
	stream   stream
	behavior behavior
	fault    fault // starts 1 s after the first frame
	// expectedCauses lists the allowed gap causes. Without any, no frame may be lost.
	expectedCauses []cluster.GapCause
	// startError may end sessions before the first frame. Without it, the first session must deliver that frame.
	startError error
	check      func(*testing.T, recording)
}

func (c cameraCase) injectFault(t *testing.T, server *simulator.Simulator) {
	if injected := c.fault; injected.Kind != "" {
		injected.Start = server.Now().Add(time.Second)
		_, err := server.InjectFault(injected, testCameraID)
		require.NoError(t, err)
	}
}

// getReorderDelay returns how far a B-frame's presentation precedes its marker's time, which is in decode order.
func (c cameraCase) getReorderDelay() time.Duration {
	if !c.stream.BFrames {
		return 0
	}
	return content.BFrameGroupSize * time.Second / 25
}

func runCameraCases(t *testing.T, cases map[string]cameraCase) {
	runConcurrently(t, cases, func(t *testing.T, test cameraCase) {
		runInVirtualTime(t, readModes, func(t *testing.T, setMode func(*Options)) {
			server, options := startCamera(t, test.stream, test.behavior)
			setMode(&options)
			result := recordFrames(t, options, 5*time.Second+test.fault.Duration+test.behavior.SessionTimeout, func() {
				test.injectFault(t, server)
			})
			for _, failure := range result.startFailures {
				require.ErrorIs(t, failure, test.startError)
			}
			require.Less(t, result.timeError, maxTimeError+test.getReorderDelay())
			require.Equal(t, len(test.expectedCauses) > 0, len(result.losses) > 0, "losses %v, errors %v", result.losses,
				result.failures)
			require.Subset(t, test.expectedCauses, result.losses)
			if test.check != nil {
				test.check(t, result)
			}
		})
	})
}

func TestCameraDeviations(t *testing.T) {
	runConcurrently(t, map[string]map[string]cameraCase{
		"clocks": clockCases, "handshakes": handshakeCases, "codec": codecCases, "packetization": packetizationCases,
		"credentials": credentialCases, "liveness": livenessCases,
	}, runCameraCases)
}

var (
	corrupt      = []cluster.GapCause{cluster.CauseCorruptStream}
	stalled      = []cluster.GapCause{cluster.CauseCameraStalled}
	disconnected = []cluster.GapCause{cluster.CauseCameraStalled, cluster.CauseCameraUnreachable}
)

var clockCases = map[string]cameraCase{
	"wrap":              {behavior: behavior{WrapTimestamp: true, WrapSequence: true}},
	"drift":             {behavior: behavior{DriftPPM: 100}},
	"1970":              {behavior: behavior{ClockAt1970: true}},
	"ahead":             {behavior: behavior{ClockOffset: time.Hour}},
	"no_sender_reports": {behavior: behavior{NoSenderReports: true}},
	"step_forward":      {fault: fault{Kind: simulator.FaultClockStep, Offset: time.Hour}},
	"step_backward":     {fault: fault{Kind: simulator.FaultClockStep, Offset: -time.Hour}},
	"step_rtp_and_back": {
		fault: fault{
			Kind: simulator.FaultClockStep, Offset: -3 * time.Second, Clock: simulator.ClockRTP, Duration: 2 * time.Second,
		},
	},
	"step_wall": {
		fault: fault{Kind: simulator.FaultClockStep, Offset: -30 * time.Second, Clock: simulator.ClockWall},
	},
	"step_b_frames": {
		stream: stream{BFrames: true}, fault: fault{Kind: simulator.FaultClockStep, Duration: 2 * time.Second},
		check: expectDecodableExport,
	},
	"reboot": {fault: fault{Kind: simulator.FaultReboot}, expectedCauses: disconnected},
	"resend": {
		fault: fault{Kind: simulator.FaultResend, Offset: time.Second, Period: 2 * time.Second, Duration: 5 * time.Second},
	},
	"resend_unseen": {fault: fault{Kind: simulator.FaultResend, Offset: 5 * time.Second}},
	"opening_backlog": {
		stream: stream{GOP: 20 * time.Second}, behavior: behavior{
			SessionStart: simulator.StartAtLastKeyframe, NoSenderReports: true, BufferDuration: time.Minute,
		},
	},
}

func expectDecodableExport(t *testing.T, result recording) {
	var output bytes.Buffer
	writer := mp4mux.NewMP4Writer(&output)
	for _, frame := range result.frames {
		require.NoError(t, writer.WriteFrame(frame))
	}
	require.NoError(t, writer.Close())
	_, times := mediatest.DecodeBytes(t, output.Bytes())
	require.Len(t, times, len(result.frames))
	require.IsIncreasing(t, times)
}

func expectHeights(heights ...int) func(*testing.T, recording) {
	return func(t *testing.T, result recording) {
		var actual []int
		for _, frame := range result.frames {
			actual = append(actual, bitstream.ParseFormat(media.H264, frame.Parameters.SPS).Height)
		}
		require.Equal(t, heights, slices.Compact(actual))
		expectDecodableExport(t, result)
	}
}

var handshakeCases = map[string]cameraCase{
	"sdp_only": {
		stream: stream{Height: 90}, behavior: behavior{ParameterSets: simulator.ParameterSetsSDPOnly},
		check: expectHeights(90),
	},
	"stream_only": {
		stream: stream{Height: 90}, behavior: behavior{ParameterSets: simulator.ParameterSetsStreamOnly},
		check: expectHeights(90),
	},
	"wrong_sdp": {
		stream: stream{Height: 90}, behavior: behavior{ParameterSets: simulator.ParameterSetsWrongSDP},
		check: expectHeights(90),
	},
	"malformed_headers": {behavior: behavior{MalformedHeaders: true}},
	"other_tracks":      {behavior: behavior{AudioTrack: true, MetadataTrack: true, UnsolicitedTracks: true}},
}

var codecCases = map[string]cameraCase{
	"resolution": {
		stream: stream{Height: 90}, fault: fault{Kind: simulator.FaultResolution}, check: expectHeights(90, 180),
	},
	"b_frames": {stream: stream{BFrames: true}, check: expectDecodableExport},
	"long_gop": {
		stream: stream{GOP: 15 * time.Second}, behavior: behavior{SessionStart: simulator.StartAtNextKeyframe},
		startError: errSilent,
	},
	"many_slices": {
		stream: stream{Height: 180, SliceCount: 200, BitrateMbps: 1}, behavior: behavior{AggregateNALUnits: true},
		check: expectDecodableExport,
	},
	"1_fps": {stream: stream{FPS: 1}, check: func(t *testing.T, result recording) {
		require.Empty(t, result.failures)
	}},
}

var packetizationCases = map[string]cameraCase{
	"large_packets":  {stream: stream{Height: 90, BitrateMbps: 3}, behavior: behavior{PacketSize: 65535}},
	"small_packets":  {behavior: behavior{PacketSize: 100, PacketAtATime: true}},
	"marker_missing": {stream: stream{SliceCount: 4}, behavior: behavior{MarkerBits: simulator.MarkerBitsMissing}},
	"marker_every_unit": {
		stream: stream{SliceCount: 4}, behavior: behavior{MarkerBits: simulator.MarkerBitsEveryNALUnit},
	},
	"marker_every_packet": {behavior: behavior{MarkerBits: simulator.MarkerBitsEveryPacket}},
	"malformed": {
		fault: fault{Kind: simulator.FaultMalformed, Duration: 4 * time.Second}, expectedCauses: corrupt,
	},
	"endless_frame": {
		fault: fault{Kind: simulator.FaultEndlessFrame, Duration: 3 * time.Second}, expectedCauses: corrupt,
	},
	"packet_loss": {
		fault:          fault{Kind: simulator.FaultPacketLoss, Factor: 0.2, Duration: 4 * time.Second},
		expectedCauses: slices.Concat(corrupt, stalled), check: expectDecodableExport,
	},
}

var credentialCases = map[string]cameraCase{
	"basic": {
		behavior: behavior{Username: "operator", Password: specialPassword, Authentication: simulator.AuthenticationBasic},
	},
	"md5":      {behavior: behavior{Username: "operator", Password: specialPassword}},
	"redirect": {behavior: behavior{Username: "operator", Password: specialPassword, RedirectCount: 2}},
	"tls":      {behavior: behavior{Username: "operator", Password: specialPassword, TLS: true}},
	"sha256_with_expiring_nonce": {behavior: behavior{
		Username: "operator", Password: specialPassword, Authentication: simulator.AuthenticationDigestSHA256,
		DigestQOP:     true,
		NonceLifetime: time.Second, SessionTimeout: 5 * time.Second, Keepalive: simulator.KeepaliveGetParameter,
	}},
}

func expectWatchdog(t *testing.T, result recording) {
	require.NotEmpty(t, result.failures)
	require.ErrorIs(t, result.failures[0], errSilent)
}

var livenessCases = map[string]cameraCase{
	"options_only": {
		behavior: behavior{
			SessionTimeout: 10 * time.Second, Keepalive: simulator.KeepaliveOptions, RejectOtherKeepalive: true,
		},
	},
	"get_parameter_only": {
		behavior: behavior{SessionTimeout: 10 * time.Second, Keepalive: simulator.KeepaliveGetParameter},
	},
	"frozen_video": {
		fault: fault{Kind: simulator.FaultFreezeVideo, Duration: 5 * time.Second}, expectedCauses: disconnected,
		check: expectWatchdog,
	},
	"frozen_in_packet": {
		fault:          fault{Kind: simulator.FaultFreeze, Duration: 5 * time.Second},
		expectedCauses: slices.Concat(disconnected, corrupt), check: expectWatchdog,
	},
	"vanished": {
		fault: fault{Kind: simulator.FaultVanish, Duration: 5 * time.Second}, expectedCauses: disconnected,
		check: expectWatchdog,
	},
	"hung_handshake": {
		fault: fault{Kind: simulator.FaultHangHandshake, Duration: 5 * time.Second}, expectedCauses: disconnected,
	},
	"backlog": {fault: fault{Kind: simulator.FaultBacklog, Duration: 15 * time.Second},
		check: func(t *testing.T, result recording) {
			require.Greater(t, result.maxAge, 14*time.Second)
		}},
}
