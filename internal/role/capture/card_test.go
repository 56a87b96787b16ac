package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// cardCamera is a recorded channel of a device whose other channel has a card too.
type cardCamera struct {
	*testCluster
	device *simulator.Simulator
	info   simulator.CameraInfo
	owner  *pipeline
}

func startCardCamera(t *testing.T, stream simulator.StreamConfig, behavior simulator.Behavior) *cardCamera {
	stream.BitrateMbps, stream.FPS, behavior.SDCard = 0.02, 5, true
	device, err := simulator.Start(simulator.Options{
		Listener: memorynet.Listen(), ONVIFListener: memorynet.Listen(), Cameras: []simulator.CameraConfig{
			{ID: "neighbor", Main: stream, Sub: stream, Behavior: behavior}, {ID: testCameraID, Main: stream, Sub: stream, Behavior: behavior},
		},
	})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	c := &cardCamera{testCluster: startTestCluster(t, cluster.PriorityNormal, cameraModel{}), device: device, info: device.ListCameras()[1]}
	c.updateCamera(func(camera *cluster.Camera) {
		camera.AdmittedAt, camera.Spec.MainURL, camera.Spec.HasSDCard = c.clock.Now(), c.info.MainURL, true
		camera.Spec.ONVIFURL = "http://" + device.GetONVIFAddress() + "/onvif/device_service"
		camera.Spec.Username, camera.Spec.Password = behavior.Username, behavior.Password
	})
	c.assignCamera("capture-0", "")
	c.owner = c.startRTSPPipeline("capture-0")
	time.Sleep(10300 * time.Millisecond)
	return c
}

func (c *cardCamera) runFault(fault simulator.Fault) {
	_, err := c.device.InjectFault(fault, testCameraID)
	require.NoError(c.t, err)
	time.Sleep(fault.Duration)
}

// verifyLog checks each frame's bytes, order and time bounds. It returns the gaps and the duration of the video from the card.
func (c *cardCamera) verifyLog() (gaps []time.Duration, cardDuration time.Duration) {
	t, verifier := c.t, simulator.NewVerifier(0)
	list, err := c.reader.ListSegments(t.Context(), testCameraID, clock.Interval{End: c.clock.Now()}, 0)
	require.NoError(t, err)
	var previousSequence uint64
	previousEnd, previousTime := list.Segments[0].Start, clock.Time(0)
	for _, listed := range list.Segments {
		stored, err := c.reader.ReadListedSegment(t.Context(), listed)
		require.NoError(t, err)
		frames, err := segment.ParseFrames(stored.Body.Bytes)
		require.NoError(t, err)
		require.GreaterOrEqual(t, listed.Start, previousEnd)
		if listed.Start > previousEnd {
			gaps = append(gaps, listed.Start.Sub(previousEnd))
			require.True(t, frames[0].Keyframe)
		}
		for index, frame := range frames {
			marker, err := verifier.VerifyFrame(testCameraID, frame.Data)
			require.NoError(t, err)
			if previousSequence != 0 && (index > 0 || listed.Start == previousEnd) {
				require.Equal(t, previousSequence+1, marker.Sequence, "at %s", frame.Time)
			}
			require.Greater(t, marker.Sequence, previousSequence)
			require.True(t, frame.Time > previousTime && listed.Interval().Contains(frame.Time), "at %s", frame.Time)
			if lateness := frame.Time.Sub(c.info.MainSchedule.GetCaptureTime(marker.Sequence)); !c.info.Config.Main.BFrames {
				require.True(t, -boundTolerance <= lateness && lateness <= listed.GetTimeError()+boundTolerance,
					"a frame is stored %s after its capture, with a time error of %s", lateness, listed.GetTimeError())
			}
			previousSequence, previousTime = marker.Sequence, frame.Time
		}
		if previousEnd = listed.End; listed.IsFromCard {
			cardDuration += listed.End.Sub(listed.Start)
		}
		stored.Body.Release()
	}
	return gaps, cardDuration
}

func (c *cardCamera) countImports() int {
	return len(slices.DeleteFunc(slices.Clone(c.getCamera().Epochs), func(epoch cluster.Epoch) bool { return !epoch.Import }))
}

func TestGapIsFilledFromTheCardWithoutALostOrRepeatedFrame(t *testing.T) {
	for name, test := range map[string]struct {
		stream   simulator.StreamConfig
		behavior simulator.Behavior
	}{
		"ordinary":             {},
		"wrong and slow clock": {behavior: simulator.Behavior{ClockOffset: -7 * time.Hour, DriftPPM: -400, Username: "root", Password: "secret"}},
		"no RTCP, long GOP":    {simulator.StreamConfig{GOP: 4 * time.Second}, simulator.Behavior{NoSenderReports: true, DriftPPM: 400}},
		"B-frames":             {stream: simulator.StreamConfig{BFrames: true}},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				c := startCardCamera(t, test.stream, test.behavior)
				c.runFault(simulator.Fault{Kind: simulator.FaultVanish, Duration: 20 * time.Second})
				time.Sleep(30 * time.Second)
				gaps, cardDuration := c.verifyLog()
				require.Empty(t, gaps)
				require.GreaterOrEqual(t, cardDuration, 19*time.Second)
				require.Equal(t, 1, c.countImports())
				require.Empty(t, c.owner.card.listWarnings())
			})
		})
	}
}

func TestReplayThatYieldedToLiveVideoResumesOnceThatIsTimely(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const outageDuration = 12 * time.Second
		c := startCardCamera(t, simulator.StreamConfig{}, simulator.Behavior{})
		c.runFault(simulator.Fault{Kind: simulator.FaultDisconnect, Duration: outageDuration})
		for c.owner.card.replays.activeCount.Load() == 0 {
			time.Sleep(tickInterval)
		}
		c.owner.card.importer.isLiveVideoLate.Store(true)
		time.Sleep(maxReplayPause + time.Second)
		gaps, _ := c.verifyLog()
		require.Len(t, gaps, 1)
		require.Zero(t, c.owner.card.replays.activeCount.Load())
		c.owner.card.importer.isLiveVideoLate.Store(false)
		time.Sleep(firstCardRetryDelay - 2*time.Second) // It is no failed attempt.
		gaps, _ = c.verifyLog()
		require.Empty(t, gaps)
		require.Empty(t, c.owner.card.listWarnings())
	})
}

func TestReplaysOfANodeAddAtMostItsCamerasBitrate(t *testing.T) {
	var slots replaySlots
	slots.cameraCount.Store(100)
	for slots.tryAcquire() {
		require.LessOrEqual(t, slots.activeCount.Load()*replaySpeed, slots.cameraCount.Load())
	}
	require.Equal(t, slots.cameraCount.Load(), slots.activeCount.Load()*replaySpeed)
}

func TestWithoutSpareDiskSpaceOnlyVideoWithinTheContractIsFilled(t *testing.T) {
	for declaredMbps, isFilled := range map[float64]bool{0.02: true, 0.005: false} {
		clocktest.Run(t, func(t *testing.T) {
			c := startCardCamera(t, simulator.StreamConfig{}, simulator.Behavior{})
			c.updateCamera(func(camera *cluster.Camera) { camera.Spec.BitrateMbps = declaredMbps })
			c.owner.card.isDiskSpaceShort.Store(true)
			c.runFault(simulator.Fault{Kind: simulator.FaultDisconnect, Duration: 20 * time.Second})
			time.Sleep(30 * time.Second)
			gaps, cardDuration := c.verifyLog()
			if isFilled {
				require.Empty(t, gaps)
			} else {
				require.Zero(t, cardDuration)
				require.ErrorIs(t, c.owner.card.failure.load(), errReplayOverRate)
			}
		})
	}
}

func TestLongGapIsFilledAtALimitedRateWithFewImports(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const outageDuration = 7 * time.Minute
		c := startCardCamera(t, simulator.StreamConfig{}, simulator.Behavior{})
		c.runFault(simulator.Fault{Kind: simulator.FaultDisconnect, Duration: outageDuration})
		time.Sleep(outageDuration / replaySpeed)
		gaps, _ := c.verifyLog()
		require.Len(t, gaps, 1)
		time.Sleep(20 * time.Second)
		gaps, _ = c.verifyLog()
		require.Empty(t, gaps)
		require.Equal(t, 2, c.countImports())
	})
}

func TestOnlyVideoThatTheCardLacksOrCannotDateStaysAGap(t *testing.T) {
	// A reboot resets the camera's clock, so the video before it is not found.
	for kind, expectedGap := range map[simulator.FaultKind]time.Duration{
		simulator.FaultFreezeVideo: 5 * time.Second, simulator.FaultReboot: 15 * time.Second,
	} {
		clocktest.Run(t, func(t *testing.T) {
			c := startCardCamera(t, simulator.StreamConfig{}, simulator.Behavior{DriftPPM: 300})
			_, err := c.device.InjectFault(simulator.Fault{Kind: kind, Start: c.device.Now().Add(10 * time.Second), Duration: 5 * time.Second},
				"neighbor", testCameraID)
			require.NoError(t, err)
			c.runFault(simulator.Fault{Kind: simulator.FaultDisconnect, Duration: 30 * time.Second})
			time.Sleep(2 * time.Minute)
			gaps, _ := c.verifyLog()
			require.Len(t, gaps, 1, kind)
			require.InDelta(t, expectedGap.Seconds()+0.5, gaps[0].Seconds(), 0.7, "up to a GOP more, for %s", kind)
			require.LessOrEqual(t, c.countImports(), 2, "an attempt without video writes nothing to control")
		})
	}
}

func TestVideoOfARemovalIsNotFetched(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startCardCamera(t, simulator.StreamConfig{}, simulator.Behavior{})
		start := c.clock.Now()
		c.runFault(simulator.Fault{Kind: simulator.FaultDisconnect, Duration: 10 * time.Second})
		c.updateCamera(func(camera *cluster.Camera) {
			camera.DeclaredRevision, camera.Removals = 1, []clock.Interval{{Start: start.Add(time.Second), End: start.Add(9 * time.Second)}}
		})
		time.Sleep(30 * time.Second)
		gaps, cardDuration := c.verifyLog()
		require.Len(t, gaps, 1)
		require.Zero(t, cardDuration)
	})
}
