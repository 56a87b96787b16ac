// Package decode is the shared stage that decodes the substreams of a capture node. Up to one companion
// process per core holds the decoders, and serves its cameras by DRR on measured time, in two tiers.
//
// The guaranteed tier has one sample of each camera a second: its keyframe, if the group of pictures is that short.
// The spare tier has the other samples, and runs only while the sink demands them and the guaranteed tier is empty.
// A camera above its share of it loses the rest of each group, so overload lowers the sampling rate of the most
// expensive streams first. An idle stream decodes only keyframes, and catches up when one of them shows a change.
//
// A stream keeps its frames since the last keyframe, so it can continue on another worker at any time. A
// stream that crashes a worker twice gets an ffmpeg process of its own, as every stream does on a machine
// without the companion or libavcodec.
package decode

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// quantum is the decoding time that a camera of weight 1 gets per round, and the expected duration of the
	// longest request of more than one frame.
	quantum = 10 * time.Millisecond
	// maxWait is the time for which frames wait for a worker before they are shed or moved.
	maxWait = 2 * detector.SlotDuration
	// maxGuaranteedWait is the time after which a keyframe replaces a guaranteed sample that still waits. Only more
	// cameras than admission allows, or a hung worker, cause that.
	maxGuaranteedWait = detector.GuaranteedInterval * 3 / 2
	// Loads are in cores, with every frame decoded. Streams share a worker up to targetLoad, because each process costs memory,
	// and leave one above maxLoad.
	targetLoad = 0.5
	maxLoad    = 0.7
)

// Config configures a Stage.
type Config struct {
	WorkerCount int
	Policy      fairqueue.Policy
	Logger      *slog.Logger
}

// Stage decodes any number of streams. It starts a process only when a stream needs one.
type Stage struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	// mutex protects the fields below and those of every worker and stream.
	mutex         sync.Mutex
	workers       []*worker
	lastDecoderID uint64
	isUnavailable bool // the companion cannot run on this machine
}

// NewStage returns an idle stage.
func NewStage(config Config) *Stage {
	// A second worker takes the streams of one that hangs.
	config.WorkerCount = max(config.WorkerCount, 2)
	ctx, cancel := context.WithCancel(context.Background())
	return &Stage{config: config, ctx: ctx, cancel: cancel}
}

// Close stops the workers. Close the streams first.
func (s *Stage) Close() {
	s.cancel()
	s.group.Wait()
}

// chooseWorker returns the worker for a stream with the given load: the first with room for it, or else
// a new one, or else the least loaded. It returns nil if every worker is stalled.
func (s *Stage) chooseWorker(load float64, now time.Time) (best *worker) {
	for _, candidate := range s.workers {
		switch {
		case candidate.isStalled(now):
		case len(candidate.streams) == 0 || candidate.computeLoad()+load <= targetLoad:
			return candidate
		case best == nil || candidate.computeLoad() < best.computeLoad():
			best = candidate
		}
	}
	// One stream can hang two workers, so one more may start when all are stalled.
	if len(s.workers) < s.config.WorkerCount || best == nil && len(s.workers) == s.config.WorkerCount {
		best = newWorker(s)
		s.workers = append(s.workers, best)
		s.group.Go(best.run)
	}
	return best
}

// markUnavailable moves every stream to a process of its own.
func (s *Stage) markUnavailable(cause error) {
	if !s.isUnavailable {
		s.config.Logger.Warn("each camera is decoded by an ffmpeg process, which needs ten times the memory", "error", cause)
	}
	s.isUnavailable = true
	for _, worker := range s.workers {
		for _, stream := range slices.Clone(worker.streams) {
			stream.isolate()
		}
	}
}
