// Package detect is the role that analyzes sampled frames in batches. It holds no camera state, so
// any detect node can take any frame.
package detect

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/mosaic"
)

const (
	maxWorkers = 1024
	maxNice    = 19
	// minCostScale bounds the capacity that admission assumes when there is little calibrated work.
	minCostScale = 0.05
	// requestTime is the CPU time of a request beside the model's. A node in a capture node's process shares its cores,
	// on which the same sample has cost hostedCaptureTime.
	requestTime, hostedCaptureTime = time.Millisecond, 8 * time.Millisecond
	// Admission reserves a whole picture, and a congested node falls back to smaller crops. Those may take at most
	// maxCongestedShare of the reservation, because alerts are late once they take all of it.
	maxCongestedShare = 0.75
	// viewCheckInterval bounds the delay of a new model.
	viewCheckInterval = 250 * time.Millisecond
	// registrationTimeout bounds the wait for control before the node is ready.
	registrationTimeout = 2 * time.Second
)

// Config holds the detect role's flags.
type Config struct {
	Workers        int     `help:"Batches that a detect node analyzes at once. Default: one per core."`
	DetectFPS      float64 `name:"detect-fps" help:"Frames per second that admission counts for this detect node. Default: measured for a model file; otherwise 400 per worker at the reference cost, and 8,000 without calibrated work."`
	DetectNice     int     `default:"7" help:"Nice value, 0 to 19, of a detect node's workers, so that recording wins on a shared machine. A fifth of them keep their priority."`
	DetectorConfig `embed:""`
}

func (c *Config) applyDefaults(common node.Config) error {
	switch {
	case c.Workers < 0 || c.Workers > maxWorkers:
		return fmt.Errorf("--workers is %d; use 1 to %d, or omit it for one per core", c.Workers, maxWorkers)
	case c.DetectNice < 0 || c.DetectNice > maxNice:
		return fmt.Errorf("--detect-nice is %d; use 0 to %d", c.DetectNice, maxNice)
	case c.DetectFPS < 0 || math.IsNaN(c.DetectFPS) || math.IsInf(c.DetectFPS, 0):
		return fmt.Errorf("--detect-fps is %g; use a positive number, or omit it", c.DetectFPS)
	}
	if c.Workers == 0 {
		c.Workers = min(max(int(common.Cores), 1), maxWorkers)
	}
	return nil
}

// getCapacityFPS returns the guaranteed samples a second that the node can analyze if all of each picture changes.
func (c *Config) getCapacityFPS(common node.Config, format detector.PictureFormat) float64 {
	otherTime := requestTime
	switch {
	case c.DetectFPS != 0:
		return c.DetectFPS
	case format.CPUTime == 0:
		return computeCapacity(c.Workers, max(common.CostScale, minCostScale))
	case common.IsHosted:
		otherTime += hostedCaptureTime
	}
	wholeSeconds := (format.CPUTime + otherTime).Seconds()
	congestedSeconds := wholeSeconds
	if format.TakesMosaics {
		congestedSeconds -= (1 - mosaic.CongestedShare) * format.CPUTime.Seconds()
	}
	return math.Ceil(min(float64(c.Workers), common.Cores) / max(wholeSeconds, congestedSeconds/maxCongestedShare))
}

// Run serves detection requests until ctx ends.
func Run(ctx context.Context, env *node.Env, config Config) error {
	if err := config.applyDefaults(env.Config); err != nil {
		return err
	}
	// The companions outlive ctx until the server has closed.
	detectorContext, stopDetectors := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDetectors()
	detectorContext = yieldToRecording(detectorContext, env, &config)
	executable, _ := os.Executable() // Without it there is no packaged model.
	own := config.getInferenceConfig(executable)
	models, err := newModelLoader(detectorContext, own, config.Workers, filepath.Join(env.Config.DataDir, "models"))
	if err != nil {
		return err
	}
	capacity := env.GetBaseCapacity()
	capacity.FramesPerSecond = config.getCapacityFPS(env.Config, models.GetPictureFormat())
	server := NewServer(env, map[cluster.Detector]detector.Detector{
		cluster.DetectorSynthetic: config.Synthetic, cluster.DetectorInference: models,
	}, config.Workers, capacity.FramesPerSecond)
	defer server.Close()
	detector.CheckModel.Handle(env.Server, rpc.FromGateway, models.checkModel)

	control, err := controlclient.Connect(ctx, env.GetControlEnvironment(), controlclient.Options{
		Capacity: capacity,
		Report: func() cluster.NodeReport {
			return cluster.NodeReport{Stopping: ctx.Err() != nil, Detect: models.addState(server.GetReport())}
		},
	})
	if err != nil {
		return err
	}
	defer control.Close()
	connectedAt := time.Now()
	for isRunning := true; isRunning; isRunning = tick.Sleep(ctx, viewCheckInterval) {
		next := capacity
		if models.applyClusterModel(ctx, control) {
			next.FramesPerSecond, next.ClassCount = config.getCapacityFPS(env.Config, models.GetPictureFormat()), 0
		}
		if control.HasClusterVersion(cluster.FormatVersion3) { // A model server's count is unknown after each failure.
			next.ClassCount = cmp.Or(models.GetPictureFormat().ClassCount, next.ClassCount)
		}
		next.HasModel = (own.ModelFile != "" || own.URL != "") && control.HasClusterVersion(cluster.FormatVersion3)
		if next != capacity {
			capacity = next
			control.SetCapacity(capacity)
		}
		// A camera that is added once the node is ready gets the model as its default.
		if stored, _ := control.GetNode(env.Config.Name); stored.Capacity.HasModel || !capacity.HasModel || time.Since(connectedAt) > registrationTimeout {
			env.SetReady(true)
		}
	}
	return nil
}
