package comparison

import (
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	meanBitrateMbps  = 4
	busyCameraPeriod = 20
	busyCameraFactor = 6
	bitrateVariation = 0.2
	// busyKeyframeRatio keeps keyframes within MediaMTX's default queue of 512 packets, beyond which it
	// drops frames.
	busyKeyframeRatio = 3
	// quotaMargin covers uneven placement and the volumes that retention keeps free.
	quotaMargin  = 1.6
	minDiskQuota = 4e9

	meanIntrusionInterval = 30 * time.Second
)

// workload is one case of the comparison.
type workload struct {
	cameraCount int
	writes      string
	isEven      bool
	isAnalyzed  bool // every camera has a substream with intrusions
}

func (w workload) countSessions() int {
	if w.isAnalyzed {
		return 2 * w.cameraCount
	}
	return w.cameraCount
}

func (w workload) buildCameras() []simulator.CameraConfig {
	busyCount := w.cameraCount / busyCameraPeriod
	baseMbps := meanBitrateMbps * float64(w.cameraCount) / float64(w.cameraCount+busyCount*(busyCameraFactor-1))
	configs := make([]simulator.CameraConfig, w.cameraCount)
	for index := range configs {
		stream := simulator.StreamConfig{BitrateMbps: baseMbps, BitrateVariation: bitrateVariation}
		if w.isEven {
			stream = simulator.StreamConfig{BitrateMbps: meanBitrateMbps}
		} else if (index+1)%busyCameraPeriod == 0 {
			stream.BitrateMbps *= busyCameraFactor
			stream.KeyframeRatio = busyKeyframeRatio
		}
		configs[index] = simulator.CameraConfig{
			ID: fmt.Sprintf("cam-%04d", index+1), Main: stream,
			Behavior: simulator.Behavior{PacketAtATime: w.writes == "packet"},
		}
		if w.isAnalyzed {
			configs[index].Intrusions.MeanInterval = meanIntrusionInterval
		}
	}
	return configs
}

func computeVideoSize(cameraCount int, duration time.Duration) float64 {
	return float64(cameraCount) * meanBitrateMbps * 1e6 / 8 * duration.Seconds()
}

// computeDiskQuota returns a quota under which faircam keeps two copies of the whole run, as MediaMTX keeps its one.
func (c *Command) computeDiskQuota(cameraCount int) int64 {
	return int64(max(2*computeVideoSize(cameraCount, c.WarmUp+c.Duration+flushDelay)*quotaMargin/launcher.RecordQuotaShare,
		minDiskQuota))
}

func (c *Command) checkFreeSpace(cameraCount int) error {
	space, err := vfs.OS{}.GetSpace(c.DataDir)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	required := max(c.computeDiskQuota(cameraCount),
		int64(computeVideoSize(cameraCount, connectTimeout+c.WarmUp+c.Duration+flushDelay)))
	if available := node.ByteSize(space.AvailableBytes); available < node.ByteSize(required) {
		return fmt.Errorf("--data-dir %s has %s free and %d cameras need %s: lower --cameras, --duration or --warm-up",
			c.DataDir, available, cameraCount, node.ByteSize(required))
	}
	return nil
}
