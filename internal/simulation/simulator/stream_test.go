package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

func TestScheduleIsInvertible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		schedule := Schedule{
			FPS: rapid.IntRange(1, 120).Draw(t, "fps"), Phase: time.Duration(rapid.IntRange(0, 1e9).Draw(t, "phase")),
		}
		instant := clock.Time(rapid.Int64Range(1e18, 4e18).Draw(t, "instant"))
		sequence := schedule.GetNextSequence(instant)
		require.GreaterOrEqual(t, schedule.GetCaptureTime(sequence), instant)
		require.Less(t, schedule.GetCaptureTime(sequence-1), instant)
		require.Equal(t, sequence, schedule.GetNextSequence(schedule.GetCaptureTime(sequence)))
		require.Equal(t, sequence+1, schedule.GetNextSequence(schedule.GetCaptureTime(sequence)+1))
	})
}

func TestSessionsAndRestartsProduceIdenticalFrames(t *testing.T) {
	first, info := startCamera(t, CameraConfig{Main: StreamConfig{BitrateVariation: 0.5}})
	clients := []*testClient{playStream(t, info.MainURL), playStream(t, info.MainURL)}
	second := startSimulator(t, Options{
		ListenAddress: loopbacktest.ReserveAddress(t), Cameras: []CameraConfig{info.Config},
	})
	secondURL := second.ListCameras()[0].MainURL
	playStream(t, secondURL).readFrame()
	second.Close()
	startSimulator(t, Options{ListenAddress: second.GetAddress(), Cameras: []CameraConfig{info.Config}})
	clients = append(clients, playStream(t, secondURL))

	start := first.Now().Add(100 * time.Millisecond)
	var results [3][][]byte
	for index, client := range clients {
		client.readUntil(start)
		for _, frame := range client.readUntil(start.Add(time.Second)) {
			require.Equal(t, info.MainSchedule.GetCaptureTime(frame.Sequence), frame.CaptureTime)
			results[index] = append(results[index], frame.data)
		}
	}
	require.Len(t, results[0], 25)
	require.Equal(t, results[0], results[1])
	require.Equal(t, results[0], results[2])
}

// measureFrames generates the main stream for duration from start, without waiting for it.
func measureFrames(simulator *Simulator, start clock.Time, duration time.Duration) (bitrateMbps,
	keyframeRatio float64) {
	stream := simulator.findCamera(testCameraID).streams[0]
	state := stream.getTimeline()
	sizes, counts := map[bool]float64{}, map[bool]float64{}
	for sequence := stream.GetNextSequence(start); sequence < stream.GetNextSequence(start.Add(duration)); sequence++ {
		frame := stream.describeFrame(&state, sequence)
		sizes[frame.GOPIndex == 0] += float64(len(stream.camera.generator.AppendFrame(nil, &frame, true)))
		counts[frame.GOPIndex == 0]++
	}
	return (sizes[true] + sizes[false]) * 8 / 1e6 / duration.Seconds(),
		sizes[true] / counts[true] / (sizes[false] / counts[false])
}

func TestBitrateAndKeyframeRatio(t *testing.T) {
	for _, config := range []StreamConfig{
		{BitrateMbps: 0.03}, {BitrateMbps: 0.03, FPS: 5}, {BitrateMbps: 0.2}, {BitrateMbps: 1}, {BitrateMbps: 4},
	} {
		simulator := startSimulator(t, Options{Cameras: []CameraConfig{{ID: testCameraID, Main: config}}})
		bitrateMbps, keyframeRatio := measureFrames(simulator, simulator.Now(), 5*time.Second)
		require.InEpsilon(t, config.BitrateMbps, bitrateMbps, 0.08, "%+v", config)
		require.InDelta(t, 15, keyframeRatio, 5, "%+v", config)
	}
}

func TestFaultsScaleFrameSizes(t *testing.T) {
	simulator, _ := startCamera(t, CameraConfig{Main: StreamConfig{BitrateMbps: 1}})
	start := simulator.Now().Add(time.Hour)
	burst := injectFault(t, simulator, Fault{Kind: FaultBurst, Start: start, Duration: 2 * time.Second})
	vanish := injectFault(t, simulator, Fault{Kind: FaultVanish, Start: start.Add(time.Minute), Duration: time.Second})
	change := injectFault(t, simulator, Fault{Kind: FaultBitrate, Start: start.Add(time.Hour)})
	injectFault(t, simulator, Fault{Kind: FaultBitrate, Factor: 7, Stream: Substream})
	for instant, expected := range map[clock.Time]float64{
		burst.Start: 15, burst.End: 1, change.Start.Add(time.Hour): 1.5,
	} {
		bitrateMbps, _ := measureFrames(simulator, instant, 2*time.Second)
		require.InEpsilon(t, expected, bitrateMbps, 0.01)
	}
	_, keyframeRatio := measureFrames(simulator, vanish.End, 2*time.Second)
	require.InEpsilon(t, 45, keyframeRatio, 0.01)
}

func TestVanishAlignsKeyframesAndSpreadsReturns(t *testing.T) {
	configs, cameraIDs := NewDemoCameras(50), []string{}
	for index := range configs {
		configs[index], cameraIDs = newTestConfig(configs[index]), append(cameraIDs, configs[index].ID)
	}
	simulator := startSimulator(t, Options{Cameras: configs})
	start := simulator.Now().Add(time.Hour)
	entries, err := simulator.InjectFault(Fault{Kind: FaultVanish, Start: start, Duration: 10 * time.Second,
		Spread: 2 * time.Second}, cameraIDs...)
	require.NoError(t, err)
	returnTimes, keyframesBefore := map[clock.Time]bool{}, map[clock.Time]bool{}
	for _, entry := range entries {
		stream := simulator.findCamera(entry.Camera).streams[0]
		state := stream.getTimeline()
		returnTimes[entry.End], keyframesBefore[stream.GetCaptureTime(stream.getNextKeyframe(&state, start))/40e6] = true,
			true
		require.InDelta(t, 11, entry.End.Sub(start).Seconds(), 1)
		require.Zero(t, stream.getGOPIndex(&state, stream.GetNextSequence(start.Add(12*time.Second))))
	}
	require.Len(t, returnTimes, 50)
	require.Greater(t, len(keyframesBefore), 5)
}

func TestGOPRestartKeepsBFramePresentationTimesUnique(t *testing.T) {
	simulator, _ := startCamera(t, CameraConfig{Main: StreamConfig{BFrames: true}})
	start := simulator.Now().Add(time.Hour)
	for index := range 30 {
		injectFault(t, simulator, Fault{
			Kind: FaultReboot, Start: start.Add(time.Duration(index*index) * 17 * time.Millisecond),
		})
	}
	stream := simulator.findCamera(testCameraID).streams[0]
	state, seen := stream.getTimeline(), map[int]bool{}
	for index := range 500 {
		frame := stream.describeFrame(&state, stream.GetNextSequence(start)+uint64(index))
		require.False(t, seen[index+frame.GetReorderOffset()], "frame %d", index)
		seen[index+frame.GetReorderOffset()] = true
	}
}

func TestIntrusionsMatchTheLog(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{})
		clients := []*testClient{playStream(t, info.MainURL), playStream(t, info.SubURL)}
		entry := injectFault(t, simulator, Fault{Kind: FaultIntrusion, Duration: 400 * time.Millisecond})
		for index, client := range clients {
			var visible []testFrame
			for _, frame := range client.readUntil(entry.End) {
				require.Equal(t, index == 1, frame.Substream)
				if frame.Intrusion {
					visible = append(visible, frame)
				}
			}
			require.Len(t, visible, 10)
			require.Equal(t, entry.Start, visible[0].CaptureTime)
			require.Equal(t, entry.FirstSequence, visible[0].Sequence)
			require.Greater(t, visible[0].Box[3], 0.2)
		}
		distant := injectFault(t, simulator, Fault{Kind: FaultIntrusion, Start: entry.Start.Add(time.Hour)})
		earlier := injectFault(t, simulator, Fault{Kind: FaultIntrusion, Start: entry.Start.Add(10 * time.Minute)})
		overlapping := injectFault(t, simulator, Fault{Kind: FaultIntrusion, Start: distant.Start.Add(-time.Second)})
		require.Equal(t, entry.Start.Add(10*time.Minute), earlier.Start)
		require.Equal(t, distant.End.Add(MinIntrusionGap), overlapping.Start)
	})
}

func TestRandomIntrusionsHaveTheMeanInterval(t *testing.T) {
	simulator, _ := startCamera(t, CameraConfig{Intrusions: IntrusionConfig{MeanInterval: time.Minute}})
	for range 501 {
		simulator.findCamera(testCameraID).scheduleRandomIntrusion(simulator.Now(), 24*time.Hour)
	}
	entries := listEntries(t, simulator, EntryIntrusion)
	require.InEpsilon(t, 500, entries[500].Start.Sub(entries[0].Start).Minutes(), 0.05)
}

func TestSlowClientLosesWholeFramesAndOthersDoNot(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{
			Main: StreamConfig{BitrateMbps: 8}, Behavior: Behavior{BufferDuration: 2 * time.Second},
		})
		slow, fast := playStream(t, info.MainURL), playStream(t, info.MainURL)
		require.Empty(t, listJumps(fast.readUntil(simulator.Now().Add(3500*time.Millisecond))))
		requireLoggedDiscards(t, simulator, slow.readUntil(simulator.Now()), "")
	})
}

// A slower host can only add discards. Without limitUnsentBytes, the socket would hold all 3.5 MB.
func TestKernelDoesNotBufferForSlowClient(t *testing.T) {
	simulator, info := startTCPCamera(t, CameraConfig{
		Main: StreamConfig{BitrateMbps: 8}, Behavior: Behavior{BufferDuration: 2 * time.Second},
	})
	client := playStream(t, info.MainURL)
	frames := []testFrame{client.readFrame()}
	time.Sleep(3500 * time.Millisecond)
	requireLoggedDiscards(t, simulator, append(frames, client.readUntil(simulator.Now())...), "")
}
