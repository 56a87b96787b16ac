package simulator

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestVanishSendsNeitherDataNorFIN(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		previous := playStream(t, info.MainURL)
		fault := injectFault(t, simulator, Fault{Kind: FaultVanish, Duration: 500 * time.Millisecond})
		require.GreaterOrEqual(t, playStream(t, info.MainURL).readFrame().CaptureTime, fault.End)

		ended := waitForEntry(t, simulator, EntrySessionEnd)
		require.Equal(t, FaultVanish, ended.Fault)
		require.LessOrEqual(t, ended.EndSequence, info.MainSchedule.GetNextSequence(fault.Start))
		require.NoError(t, previous.socket.SetDeadline(time.Now().Add(300*time.Millisecond)))
		_, err := previous.callMethod(base.Options, base.Header{})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestOutagesCloseSessionsAndRefuseNewOnes(t *testing.T) {
	for kind, expectedError := range map[FaultKind]string{
		FaultDisconnect: "EOF", FaultReboot: "EOF", FaultFlap: "EOF", FaultRejectAuth: "Unauthorized",
	} {
		t.Run(string(kind), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				simulator, info := startCamera(t, CameraConfig{})
				client := playStream(t, info.MainURL)
				injectFault(t, simulator, Fault{Kind: kind, Stream: MainStream, Duration: time.Hour, Period: time.Hour})
				_, err := io.Copy(io.Discard, client.socket)
				require.NoError(t, err)
				require.EqualError(t, dialStream(t, info.MainURL).startPlaying(), expectedError)
				playStream(t, info.SubURL).readFrame()
			})
		})
	}
}

func TestFlapAlternates(t *testing.T) {
	state := timeline{faults: []*scheduledFault{{Fault: Fault{Kind: FaultFlap, Start: 100, Period: 10}, end: 122}}}
	for state.now = 90; state.now < 140; state.now++ {
		require.Equal(t, state.now >= 100 && state.now < 122 && state.now%10 < 5, state.findOutage(state.now) != nil,
			state.now)
		if state.now >= 105 {
			require.Equal(t, state.now >= 110, state.findOutage(105) != nil, state.now)
		}
	}
}

func TestHangHandshakeDelaysEachStageInRotation(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		injectFault(t, simulator, Fault{Kind: FaultHangHandshake, Duration: time.Hour})
		methods := []base.Method{base.Options, base.Describe, base.Setup, base.Play}
		for index, hangingMethod := range methods {
			client := dialStream(t, info.MainURL)
			for _, method := range methods[:index] {
				_, err := client.callMethod(method, base.Header{})
				require.NoError(t, err)
			}
			require.NoError(t, client.socket.SetReadDeadline(time.Now().Add(150*time.Millisecond)))
			_, err := client.callMethod(hangingMethod, base.Header{})
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Eventually(t, func() bool {
				return simulator.findCamera(testCameraID).connectionCount.Load() == uint64(index+1)
			}, testTimeout, time.Millisecond)
		}
	})
}

func TestStallsOverflowTheBuffer(t *testing.T) {
	for _, kind := range []FaultKind{FaultFreeze, FaultFreezeVideo, FaultTrickle} {
		t.Run(string(kind), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{BufferDuration: time.Second}})
				client := playStream(t, info.MainURL)
				frames := []testFrame{client.readFrame()}
				fault := injectFault(t, simulator, Fault{Kind: kind, Duration: 1800 * time.Millisecond})
				requireLoggedDiscards(t, simulator, append(frames, client.readUntil(fault.End)...), kind)
			})
		})
	}
}

func TestCongestionOverflowsTheBuffer(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{BufferDuration: time.Second}})
		client := playStream(t, info.MainURL)
		frames := []testFrame{client.readFrame()}
		fault := injectFault(t, simulator, Fault{Kind: FaultCongest, Duration: 8 * time.Second})
		requireLoggedDiscards(t, simulator, append(frames, client.readUntil(fault.End)...), FaultCongest)
	})
}

func TestFreezeStopsInsideAPacket(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		injectFault(t, simulator, Fault{Kind: FaultFreeze, Duration: time.Hour})
		client := playStream(t, info.MainURL)
		require.Eventually(t, func() bool { return simulator.GetStatus().BytesSent > 0 }, testTimeout, time.Millisecond)
		time.Sleep(500 * time.Millisecond)
		simulator.Close()
		var err error
		for err == nil {
			_, err = client.parser.Read()
		}
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Zero(t, simulator.GetStatus().FramesSent)
	})
}

func TestFreezeVideoAnswersKeepalives(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		injectFault(t, simulator, Fault{Kind: FaultFreezeVideo, Duration: time.Hour})
		client := playStream(t, info.MainURL)
		_, err := client.callMethod(base.GetParameter, base.Header{})
		require.NoError(t, err)
		interleaved, err := client.parser.ReadInterleavedFrame()
		require.NoError(t, err)
		require.Equal(t, 1, interleaved.Channel)
		require.Zero(t, simulator.GetStatus().FramesSent)
	})
}

func TestBacklogIsReleasedWhole(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{BufferDuration: 1500 * time.Millisecond}})
		connected := playStream(t, info.MainURL)
		fault := injectFault(t, simulator, Fault{Kind: FaultBacklog, Duration: 3 * time.Second})
		reconnected := playStream(t, info.MainURL)

		first := reconnected.readFrame()
		require.GreaterOrEqual(t, simulator.Now(), fault.End)
		require.True(t, first.Keyframe)
		require.Less(t, first.CaptureTime.Sub(fault.Start), info.Config.Main.GOP)
		require.Empty(t, listJumps(connected.readUntil(fault.End)))
		require.Empty(t, listJumps(reconnected.readUntil(fault.End)))
		require.Empty(t, listEntries(t, simulator, EntryDiscard))
		require.GreaterOrEqual(t, playStream(t, info.MainURL).readFrame().CaptureTime, fault.End)
	})
}

func TestResendRepeatsBytesAndTimestamps(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		client, originals := playStream(t, info.MainURL), map[uint64]testFrame{}
		fault := injectFault(t, simulator, Fault{
			Kind: FaultResend, Start: simulator.Now().Add(700 * time.Millisecond), Offset: 200 * time.Millisecond,
		})
		frames := client.readUntil(fault.Start.Add(200 * time.Millisecond))
		require.Len(t, listJumps(frames), 1)
		for _, frame := range frames {
			if original, ok := originals[frame.Sequence]; ok {
				require.Equal(t, original.data, frame.data)
				require.Equal(t, original.packets[0].Timestamp, frame.packets[0].Timestamp)
			}
			originals[frame.Sequence] = frame
		}
		require.GreaterOrEqual(t, len(frames)-len(originals), 5)
	})
}

func TestClockStepShiftsTimestampsButNotMarkers(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		client := playStream(t, info.MainURL)
		first := client.readFrame()
		fault := injectFault(t, simulator, Fault{Kind: FaultClockStep, Offset: -time.Hour, Duration: 400 * time.Millisecond})
		for _, frame := range client.readUntil(fault.End) {
			expected := first.packets[0].Timestamp + uint32(frame.Sequence-first.Sequence)*3600
			if frame.CaptureTime >= fault.Start && frame.CaptureTime < fault.End {
				expected -= 3600 * 90000
			}
			require.Equal(t, expected, frame.packets[0].Timestamp)
		}
	})
}

func TestEndlessFrameNeverEnds(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		injectFault(t, simulator, Fault{Kind: FaultEndlessFrame, Duration: time.Hour})
		client := playStream(t, info.MainURL)
		first := client.readPacket()
		require.Equal(t, []byte{0x5c, 0x81}, first.Payload[:2])
		for range 30 {
			packet := client.readPacket()
			require.Equal(t, []byte{0x5c, 0x01}, packet.Payload[:2])
			require.Equal(t, first.Timestamp, packet.Timestamp)
			require.False(t, packet.Marker)
		}
	})
}

func TestDamagedFramesAreLogged(t *testing.T) {
	for _, kind := range []FaultKind{FaultMalformed, FaultPacketLoss} {
		t.Run(string(kind), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				simulator, info := startCamera(t, CameraConfig{})
				playStream(t, info.MainURL)
				fault := injectFault(t, simulator, Fault{Kind: kind, Factor: 1, Duration: 400 * time.Millisecond})
				discard := waitForEntry(t, simulator, EntryDiscard)
				require.Equal(t, kind, discard.Fault)
				require.Equal(t, info.MainSchedule.GetNextSequence(fault.Start), discard.FirstSequence)
				require.Equal(t, info.MainSchedule.GetNextSequence(fault.End), discard.EndSequence)
			})
		})
	}
}

func TestResolutionChangeSendsParameterSetsInBand(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{ParameterSets: ParameterSetsSDPOnly}})
		client := playStream(t, info.MainURL)
		fault := injectFault(t, simulator, Fault{Kind: FaultResolution})
		frame := client.readFrame()
		for !frame.Keyframe || frame.CaptureTime < fault.Start {
			require.EqualValues(t, 6, frame.data[4])
			frame = client.readFrame()
		}
		require.Equal(t, 180, parseHeight(t, frame.packets[0].Payload))
	})
}
