// Package detect is the role that analyzes sampled frames in batches. It holds no camera state, so
// any detect node can take any frame.
package detect

import (
	"context"
	"fmt"
	"math"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	maxWorkers = 1024
	maxNice    = 19
	// minCostScale bounds the capacity that admission assumes when there is little calibrated work.
	minCostScale = 0.05
)

// Config holds the detect role's flags.
type Config struct {
	Workers        int     `help:"Batches that a detect node analyzes at once. Default: one per core."`
	DetectFPS      float64 `name:"detect-fps" help:"Frames per second that admission counts for this detect node. Default: 400 per worker at the reference cost, 8,000 without calibrated work."`
	DetectNice     int     `default:"7" help:"Increment of the nice value of a detect node's threads, 0 to 19, so that recording wins on a shared machine."`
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
	if c.DetectFPS == 0 {
		c.DetectFPS = computeCapacity(c.Workers, max(common.CostScale, minCostScale))
	}
	return nil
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
	detectors, err := newDetectors(detectorContext, config.DetectorConfig, config.Workers)
	if err != nil {
		return err
	}
	server := NewServer(env, detectors, config.Workers, config.DetectFPS)
	defer server.Close()

	capacity := env.GetBaseCapacity()
	capacity.FramesPerSecond = config.DetectFPS
	control, err := controlclient.Connect(ctx, env.GetControlEnvironment(), controlclient.Options{
		Capacity: capacity,
		Report: func() cluster.NodeReport {
			return cluster.NodeReport{Stopping: ctx.Err() != nil, Detect: server.GetReport()}
		},
	})
	if err != nil {
		return err
	}
	defer control.Close()
	env.SetReady(true)
	<-ctx.Done()
	return nil
}
