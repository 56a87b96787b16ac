package detect

import (
	"context"
	"runtime"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
)

// yieldToRecording applies --detect-nice to the workers that are not reserved, and returns the context for companions.
func yieldToRecording(ctx context.Context, env *node.Env, config *Config) context.Context {
	if !env.Config.IsHosted {
		// With every processor busy in a batch, Go polls the network only every 10 ms.
		env.Governor.AddProcessors(max(config.Workers+2-env.Governor.GetLimit(), 0))
		if err := lowerSessionPriority(config.DetectNice); err != nil {
			env.Logger.Warn("detection keeps its normal CPU priority", "detect_nice", config.DetectNice, "error", err)
		}
	} else if env.Config.CostScale > 0 {
		env.Governor.AddProcessors(config.Workers)
	}
	if env.Config.CostScale > 0 { // Calibrated work stands in for a companion.
		config.Synthetic = startLowPriorityDetector(ctx, config.Synthetic, config.Workers, config.DetectNice)
	}
	return companion.WithNice(ctx, config.DetectNice)
}

// lowPriorityDetector runs a batch on one of its own threads, unless a reserved worker is idle.
type lowPriorityDetector struct {
	detector.Detector
	tasks         chan func()
	reservedSlots chan struct{}
}

// startLowPriorityDetector's threads end with ctx, which must outlast every call.
func startLowPriorityDetector(ctx context.Context, inner detector.Detector, workerCount, nice int) detector.Detector {
	reservedCount := detector.CountReservedWorkers(workerCount)
	d := lowPriorityDetector{inner, make(chan func()), make(chan struct{}, reservedCount)}
	context.AfterFunc(ctx, func() { close(d.tasks) })
	for range workerCount - reservedCount {
		go func() {
			runtime.LockOSThread() // It stays locked, so that no other goroutine inherits the priority.
			lowerThreadPriority(nice)
			for task := range d.tasks {
				task()
			}
		}()
	}
	return d
}

func (d lowPriorityDetector) Detect(ctx context.Context, inputs []detector.Input) []detector.Result {
	select {
	case d.reservedSlots <- struct{}{}:
		defer func() { <-d.reservedSlots }()
		return d.Detector.Detect(ctx, inputs)
	default:
	}
	results := make(chan []detector.Result, 1)
	d.tasks <- func() { results <- d.Detector.Detect(ctx, inputs) }
	return <-results
}
