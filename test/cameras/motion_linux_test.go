package cameras

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// BenchmarkMotion runs 100 cameras of 640x360 at 25 fps and 1 Mbit/s, with one intrusion on all of them at
// once. Use -benchtime 1x.
func BenchmarkMotion(b *testing.B) {
	b.Run("h264", func(b *testing.B) { measureMotion(b, mediatest.H264) })
	b.Run("h265", func(b *testing.B) { measureMotion(b, mediatest.H265) })
}

func measureMotion(b *testing.B, encoder string) {
	const cameraCount, window, intrusionOnset = 100, 15 * time.Second, 20 * time.Second
	clip := mediatest.EncodeClip(b, buildScene(640, 360, intrusionOnset), encoder+" -b:v 1M")
	running := launchertest.StartCluster(b, launcher.Options{DiskQuota: 20e9})
	listAlerts := subscribeToAlerts(b, running.API)
	url, publishedAt := mediatest.ServeWithMediaMTX(b, clip), time.Now()
	for index := range cameraCount {
		_, err := running.API.PutCamera(b.Context(), fmt.Sprint(index), api.CameraSpec{
			MainURL: url, SubURL: url, BitrateMbps: 1, Zones: lowerHalf,
		})
		require.NoError(b, err)
	}
	time.Sleep(time.Until(publishedAt.Add(8 * time.Second)))
	before, _ := measureUsage(b, running)
	time.Sleep(window)
	after, ffmpegBytes := measureUsage(b, running)
	for name, seconds := range after {
		b.ReportMetric((seconds-before[name])/window.Seconds()/cameraCount, name+"-cores/camera")
	}
	b.ReportMetric(float64(ffmpegBytes)/cameraCount/1e6, "ffmpeg-MB/camera")

	expected, _ := mediatest.DecodeFile(b, clip)
	start, recorded := exportRecording(b, running.API, "0", window)
	onsetTime := findClipStart(b, expected, recorded, start).Add(intrusionOnset)
	var latencies []time.Duration
	for index := range cameraCount {
		alerts := listAlerts(fmt.Sprint(index))
		require.Len(b, alerts, 1)
		latencies = append(latencies, alerts[0].receivedAt.Sub(onsetTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[cameraCount/2].Milliseconds()), "p50-alert-ms")
	b.ReportMetric(float64(latencies[cameraCount-1].Milliseconds()), "max-alert-ms")
	require.Positive(b, latencies[0])
	require.Less(b, latencies[cameraCount-1], time.Second)
}

// measureUsage returns the CPU time of the capture nodes, their subprocesses and the detect nodes, and the
// private memory of the subprocesses.
func measureUsage(b *testing.B, running *launcher.Cluster) (cpuSeconds map[string]float64, ffmpegBytes uint64) {
	roles := map[int]cluster.Role{}
	for _, node := range running.ListNodes(cluster.RoleCapture, cluster.RoleDetect) {
		roles[node.PID()] = node.Role
	}
	processes, err := procfs.AllProcs()
	require.NoError(b, err)
	cpuSeconds = map[string]float64{}
	for _, process := range processes {
		statistics, _ := process.Stat()
		if role, isNode := roles[process.PID]; isNode {
			cpuSeconds[string(role)] += statistics.CPUTime()
		} else if roles[statistics.PPID] == cluster.RoleCapture {
			status, _ := process.NewStatus()
			cpuSeconds["ffmpeg"] += statistics.CPUTime()
			ffmpegBytes += status.RssAnon
		}
	}
	return cpuSeconds, ffmpegBytes
}
