package rtsp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

const (
	testSeed         = 7
	testCameraID     = "camera"
	samplingInterval = 200 * time.Millisecond
	// maxTimeError bounds the error of a capture time on the virtual clock.
	maxTimeError = 5 * time.Millisecond
	// timeTolerance allows for a loaded machine.
	timeTolerance = 500 * time.Millisecond
)

var readModes = map[string]func(*Options){
	"immediate": func(*Options) {},
	"batched":   func(options *Options) { options.BatchReads = true },
	"sampled": func(options *Options) {
		phase := getSamplingPhase(options.URL)
		options.SamplingInterval, options.GetSamplingPhase = samplingInterval, func() time.Duration { return phase }
	},
}

func getSamplingPhase(url string) time.Duration {
	return time.Duration(computeFingerprint([]byte(url))) % samplingInterval
}

func TestMain(m *testing.M) {
	if os.Getenv(simulatorVariable) != "" {
		serveSimulator()
		return
	}
	goleak.VerifyTestMain(m)
}

// runConcurrently runs all cases at once. They mostly wait, and t.Parallel would run one per core.
func runConcurrently[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, Case)) {
	var group sync.WaitGroup
	for name, test := range cases {
		group.Go(func() { t.Run(name, func(t *testing.T) { run(t, test) }) })
	}
	group.Wait()
}

// runInVirtualTime runs each case on its own virtual clock, from a start time that depends on the test's
// name. The cases thus meet the camera's frames and keyframes and the read schedule at different phases.
func runInVirtualTime[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, Case)) {
	runConcurrently(t, cases, func(t *testing.T, test Case) {
		clocktest.Run(t, func(t *testing.T) {
			time.Sleep(time.Duration(crc32.ChecksumIEEE([]byte(t.Name()))) * time.Microsecond)
			run(t, test)
		})
	})
}

func dialMemory(ctx context.Context, address string) (Socket, error) {
	return memorynet.DialSocket(ctx, address)
}

// receiveUntilCanceled redials as a capture node does until handler returns context.Canceled. It appends
// the other errors to failures, and closes client.
func receiveUntilCanceled(ctx context.Context, client *Client, failures *[]error, handler FrameHandler) error {
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	for previous := error(nil); ; time.Sleep(100 * time.Millisecond) {
		session, err := client.Dial(ctx)
		if err == nil {
			err = session.Run(ctx, handler)
		}
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("timeout after: %w", previous)
		case errors.Is(err, context.Canceled):
			return nil
		case failures != nil:
			*failures = append(*failures, err)
		}
		previous = err
	}
}

// startCamera serves a camera over in-memory connections, for a test on the virtual clock.
func startCamera(t testing.TB, stream simulator.StreamConfig, behavior simulator.Behavior) (*simulator.Simulator,
	Options) {
	server, options := serveCamera(t, memorynet.Listen(), stream, behavior)
	options.DialSocket = dialMemory
	return server, options
}

// serveCamera serves a camera on listener, or on a TCP port if that is nil.
func serveCamera(t testing.TB, listener net.Listener, stream simulator.StreamConfig,
	behavior simulator.Behavior) (*simulator.Simulator, Options) {
	stream.BitrateMbps = max(stream.BitrateMbps, 0.3)
	behavior.BufferDuration = cmp.Or(behavior.BufferDuration, 3*time.Second)
	server, err := simulator.Start(simulator.Options{Seed: testSeed, Listener: listener, Cameras: []simulator.CameraConfig{
		{ID: testCameraID, Main: stream, Sub: stream, Behavior: behavior},
	}})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	return server, Options{
		URL: server.ListCameras()[0].MainURL, Username: behavior.Username, Password: behavior.Password,
		TLSFingerprint: server.GetStatus().CertificateSHA256,
	}
}

// recording is a stream whose every frame was verified against the simulator.
type recording struct {
	frames []media.Frame
	losses []cluster.GapCause
	// startFailures precede the first frame, and failures follow it.
	startFailures, failures []error

	maxAge    time.Duration
	timeError time.Duration // the largest of any frame
}

// recordCamera is recordFrames on the virtual clock, where every frame must also be correctly timed.
func recordCamera(t *testing.T, options Options, duration time.Duration, atFirstFrame func()) recording {
	result := recordFrames(t, options, duration, atFirstFrame)
	require.Less(t, result.timeError, maxTimeError)
	require.Empty(t, result.startFailures)
	return result
}

// recordFrames receives duration of video, calling atFirstFrame from the handler. Every frame must be
// intact and in order, with lossBefore set exactly where frames are missing.
func recordFrames(t *testing.T, options Options, duration time.Duration, atFirstFrame func()) recording {
	var result recording
	var previousSequence uint64
	verifier, startedAt := simulator.NewVerifier(testSeed), time.Now()
	require.NoError(t, receiveUntilCanceled(t.Context(), NewClient(options), &result.failures,
		func(frame media.Frame, lossBefore cluster.GapCause) error {
			truth, err := verifier.VerifyFrame(testCameraID, frame.Data)
			require.NoError(t, err)
			// The upper bound allows for 500 ppm of drift since the last timely frame.
			lateness := frame.Time.Add(frame.PresentationOffset).Sub(truth.CaptureTime)
			result.timeError = max(result.timeError, -lateness, lateness-time.Since(startedAt)/2000)
			if count := len(result.frames); count == 0 {
				require.True(t, frame.Keyframe)
				result.startFailures, result.failures = result.failures, nil
				atFirstFrame()
			} else {
				require.Greater(t, frame.Time, result.frames[count-1].Time)
				require.Greater(t, truth.Sequence, previousSequence)
				require.Equal(t, truth.Sequence > previousSequence+1, lossBefore != "", "lossBefore is %q at frame %d", lossBefore,
					count)
			}
			if lossBefore != "" {
				result.losses = append(result.losses, lossBefore)
			}
			frame.Data, previousSequence = append([]byte(nil), frame.Data...), truth.Sequence
			result.frames = append(result.frames, frame)
			result.maxAge = max(result.maxAge, clock.FromStd(time.Now()).Sub(frame.Time))
			if frame.Time.Sub(result.frames[0].Time) >= duration {
				return context.Canceled
			}
			return nil
		}))
	return result
}
