package rtsp

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/marker"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulator"
)

const (
	benchmarkCameraCount = 500
	// simulatorVariable makes the test binary serve cameras, whose CPU time must not count.
	simulatorVariable = "FAIRCAM_TEST_SIMULATOR"
)

type receiveFunc func(ctx context.Context, url string, handler FrameHandler)

// BenchmarkReceive measures one window of each variant, whatever -benchtime says. Use -benchtime 1x -cpu 8.
func BenchmarkReceive(b *testing.B) {
	for _, load := range []string{"main", "main_per_packet", "substream"} {
		for _, batchReads := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/batch=%t", load, batchReads), func(b *testing.B) {
				measureReceiver(b, load, func(ctx context.Context, url string, handler FrameHandler) {
					_ = receiveUntilCanceled(ctx, NewClient(Options{URL: url, BatchReads: batchReads}), nil, handler)
				})
			})
		}
	}
}

func measureReceiver(b *testing.B, load string, receive receiveFunc) {
	const warmup, window = 3 * time.Second, 6 * time.Second
	var frameCount, maxTimeError atomic.Int64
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
		handler := func(frame media.Frame, _ cluster.GapCause) error {
			truth, found := marker.Find(frame.Data)
			if frameCount.Add(1)%500 == 0 {
				_, err := verifier.VerifyFrame(camera.ID, frame.Data)
				found = err == nil
			}
			if !found || previous != 0 && truth.Sequence != previous+1 {
				b.Errorf("camera %s: the frame after %d is missing or changed", camera.ID, previous)
			}
			if timeError := int64(frame.Time.Sub(truth.CaptureTime).Abs()); frame.Time != 0 && timeError > maxTimeError.Load() {
				maxTimeError.Store(timeError)
			}
			previous = truth.Sequence
			return nil
		}
		group.Go(func() { receive(ctx, url, handler) })
	}
	time.Sleep(warmup)
	startCount, startCPU := frameCount.Load(), getCPUTime()
	time.Sleep(window)
	b.ReportMetric(benchmarkCameraCount*float64(window)/float64(getCPUTime()-startCPU), "cameras/core")
	require.InEpsilon(b, benchmarkCameraCount*25*window.Seconds(), frameCount.Load()-startCount, 0.02)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapInuse+memory.StackInuse)/benchmarkCameraCount/1e3, "kB/camera")
	b.ReportMetric(float64(maxTimeError.Load())/1e6, "max-time-error-ms")
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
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
		configs[index] = simulator.CameraConfig{ID: fmt.Sprint(index), Main: stream{BitrateMbps: 3.5}, Behavior: behavior{PacketAtATime: packetAtATime}}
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
