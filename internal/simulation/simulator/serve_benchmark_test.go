package simulator

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const readyFileVariable = "FAIRCAM_BENCHMARK_READY_FILE"

var (
	serverThreadCount   = flag.String("server-threads", "1", "GOMAXPROCS of the simulator in BenchmarkServe")
	cameraCountOverride = flag.Int("cameras", 0, "number of cameras in BenchmarkServe, instead of each case's own")
)

// BenchmarkServe measures the cameras per core of a simulator process. Each iteration is 1 s.
func BenchmarkServe(b *testing.B) {
	if readyPath := os.Getenv(readyFileVariable); readyPath != "" {
		b.Fatal((&Command{ControlListen: "127.0.0.1:0", ReadyFile: readyPath, Seed: uint64(os.Getpid())}).Run(b.Context()))
	}
	lowRate := StreamConfig{BitrateMbps: 0.03, FPS: 5}
	b.Run("frames", func(b *testing.B) { measureServer(b, 500, CameraConfig{}) })
	b.Run("packets", func(b *testing.B) { measureServer(b, 500, CameraConfig{Behavior: Behavior{PacketAtATime: true}}) })
	b.Run("low_bitrate", func(b *testing.B) { measureServer(b, 6000, CameraConfig{Main: lowRate, Sub: lowRate}) })
}

func startServerProcess(b *testing.B) *Client {
	readyPath := filepath.Join(b.TempDir(), "ready.json")
	server := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkServe$")
	server.Env = append(os.Environ(), readyFileVariable+"="+readyPath, "GOMAXPROCS="+*serverThreadCount)
	require.NoError(b, server.Start())
	b.Cleanup(func() { _ = server.Wait() })
	var ready ReadyFile
	require.Eventually(b, func() bool {
		encoded, err := os.ReadFile(readyPath)
		return err == nil && json.Unmarshal(encoded, &ready) == nil
	}, testTimeout, 10*time.Millisecond)
	client := NewClient(ready.ControlURL, "")
	b.Cleanup(client.Close)
	return client
}

// drainStream reads and counts a stream's bytes as soon as they arrive, so that the simulator pays
// for waking the reader.
func drainStream(b *testing.B, streamURL string, byteCount *atomic.Uint64) {
	socket := playStream(b, streamURL).socket
	require.NoError(b, socket.SetDeadline(time.Time{}))
	go func() {
		buffer := make([]byte, 32<<10)
		for size, err := 0, error(nil); err == nil; byteCount.Add(uint64(size)) {
			size, err = socket.Read(buffer)
		}
	}()
}

func measureServer(b *testing.B, cameraCount int, template CameraConfig) {
	cameraCount = cmp.Or(*cameraCountOverride, cameraCount)
	template.Behavior.SessionTimeout = time.Hour
	client, configs := startServerProcess(b), NewDemoCameras(cameraCount)
	template = template.applyDefaults()
	for index := range configs {
		// One camera in 20 has six times the bitrate of the others. The mean is the template's.
		configs[index].Main, configs[index].Sub, configs[index].Behavior = template.Main, template.Sub, template.Behavior
		configs[index].Main.BitrateMbps *= 0.8
		if index%20 == 0 {
			configs[index].Main.BitrateMbps *= 6
		}
	}
	infos, err := client.PutCameras(b.Context(), configs)
	require.NoError(b, err)
	var byteCount atomic.Uint64
	var connectors sync.WaitGroup
	for batch := range slices.Chunk(infos, 25) {
		connectors.Go(func() {
			for _, info := range batch {
				drainStream(b, info.MainURL, &byteCount)
				drainStream(b, info.SubURL, &byteCount)
			}
		})
	}
	connectors.Wait()
	before, err := client.GetStatus(b.Context())
	require.NoError(b, err)
	byteCount.Store(0)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	after, err := client.GetStatus(b.Context())
	require.NoError(b, err)
	seconds := after.Time.Sub(before.Time).Seconds()
	require.Zero(b, after.FramesDiscarded)
	require.InEpsilon(b, float64(cameraCount)*(template.Main.BitrateMbps+template.Sub.BitrateMbps),
		float64(byteCount.Load())*8/1e6/seconds, 0.15)
	b.ReportMetric(float64(cameraCount)*seconds/(after.CPUTime-before.CPUTime).Seconds(), "cameras/core")
	b.ReportMetric(after.MaxLateness.Seconds()*1000, "max-lateness-ms")
}
