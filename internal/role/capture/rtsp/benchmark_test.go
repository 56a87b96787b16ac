package rtsp

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/marker"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	benchmarkCameraCount = 500
	// simulatorVariable makes the test binary serve cameras, whose CPU time must not count.
	simulatorVariable = "FAIRCAM_TEST_SIMULATOR"
)

type receiveFunc func(ctx context.Context, url string, handler FrameHandler)

// BenchmarkReceive measures one window of each variant, whatever -benchtime says. Use -benchtime 1x -cpu 8.
func BenchmarkReceive(b *testing.B) {
	for _, name := range strings.Fields("main/immediate main/batched main_per_packet/immediate " +
		"main_per_packet/batched substream/immediate substream/sampled") {
		load, mode, _ := strings.Cut(name, "/")
		b.Run(name, func(b *testing.B) {
			measureReceiver(b, load, func(ctx context.Context, url string, handler FrameHandler) {
				options := Options{URL: url}
				readModes[mode](&options)
				_ = receiveUntilCanceled(ctx, NewClient(options), nil, handler)
			})
		})
	}
}

func measureReceiver(b *testing.B, load string, receive receiveFunc) {
	const warmup, window = 4 * time.Second, 4 * time.Second
	var frameCount, maxTimeError, sampleCount, sampleDelay atomic.Int64
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	verifier := simulator.NewVerifier(testSeed)
	for _, camera := range startSimulatorProcess(b, load == "main_per_packet") {
		url, previous := camera.MainURL, uint64(0)
		if load == "substream" {
			url = camera.SubURL
		}
		phase := getSamplingPhase(url)
		handler := func(frame media.Frame, _ cluster.GapCause) error {
			truth, found := marker.Find(frame.Data)
			if frameCount.Add(1)%500 == 0 || previous == 0 {
				_, err := verifier.VerifyFrame(camera.ID, frame.Data)
				found = err == nil
			}
			if !found || previous != 0 && truth.Sequence != previous+1 {
				b.Errorf("camera %s: the frame after %d is missing or changed", camera.ID, previous)
			}
			if timeError := int64(frame.Time.Sub(truth.CaptureTime).Abs()); frame.Time != 0 && timeError > maxTimeError.Load() {
				maxTimeError.Store(timeError)
			}
			if time.Duration(truth.CaptureTime.Add(phase))%samplingInterval < time.Second/25 {
				sampleCount.Add(1)
				sampleDelay.Add(int64(time.Since(truth.CaptureTime.Std())))
			}
			previous = truth.Sequence
			return nil
		}
		group.Go(func() { receive(ctx, url, handler) })
	}
	time.Sleep(warmup)
	startCount, startCPU := frameCount.Load(), measure.GetOwnCPUTime()
	sampleCount.Store(0)
	sampleDelay.Store(0)
	time.Sleep(window)
	b.ReportMetric(benchmarkCameraCount*float64(window)/float64(measure.GetOwnCPUTime()-startCPU), "cameras/core")
	require.InEpsilon(b, benchmarkCameraCount*25*window.Seconds(), frameCount.Load()-startCount, 0.02)
	b.ReportMetric(float64(maxTimeError.Load())/1e6, "max-time-error-ms")
	b.ReportMetric(float64(sampleDelay.Load()/sampleCount.Load())/1e6, "mean-sample-delay-ms")
	liveBytes := measureLiveBytes()
	cancel()
	group.Wait()
	b.ReportMetric((liveBytes-measureLiveBytes())/benchmarkCameraCount/1e3, "kB/camera")
	runtime.KeepAlive(verifier)
}

func measureLiveBytes() float64 {
	runtime.GC()
	runtime.GC() // The second cycle empties the buffer pools.
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc + memory.StackInuse)
}

// startSimulatorProcess serves main streams that average 4 Mbit/s: one in 25 has 16 and the others 3.5.
func startSimulatorProcess(b *testing.B, packetAtATime bool) []simulator.CameraInfo {
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = []string{simulatorVariable + "=1"}
	_, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	var controlURL string
	_, err = fmt.Fscan(output, &controlURL)
	require.NoError(b, err)
	configs := make([]simulator.CameraConfig, benchmarkCameraCount)
	for index := range configs {
		configs[index] = simulator.CameraConfig{
			ID: fmt.Sprint(index), Main: stream{BitrateMbps: 3.5}, Behavior: behavior{PacketAtATime: packetAtATime},
		}
		if index%25 == 0 {
			configs[index].Main.BitrateMbps = 16
		}
	}
	client := simulator.NewClient(controlURL, "")
	defer client.Close()
	cameras, err := client.PutCameras(b.Context(), configs)
	require.NoError(b, err)
	return cameras
}

// serveSimulator prints the control URL and runs until standard input is closed.
func serveSimulator() {
	server, err := simulator.Start(simulator.Options{Seed: testSeed, ControlAddress: "127.0.0.1:0"})
	if err != nil {
		panic(err)
	}
	fmt.Println(server.GetControlURL())
	_, _ = io.Copy(io.Discard, os.Stdin)
}
