package capture

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// flushTimeout bounds the wait of a stopping pipeline for its last acknowledgements.
const flushTimeout = 3 * time.Second

// atomicTime is a clock.Time that is safe for concurrent use.
type atomicTime struct{ value atomic.Int64 }

func (t *atomicTime) load() clock.Time       { return clock.Time(t.value.Load()) }
func (t *atomicTime) store(value clock.Time) { t.value.Store(int64(value)) }

// pipeline is everything that one node runs for one camera.
type pipeline struct {
	*services
	id        string
	startedAt clock.Time
	segmenter *segmenter
	backlog   *backlog
	overlap   *backlog // for importOverlap, or nil; belongs to the goroutine of runTenures
	contract  rateContract
	gaps      gapTracker
	stop      context.CancelFunc

	camera            atomic.Pointer[cluster.Camera]
	specChanged       chan struct{}
	assignmentChanged chan struct{}
	writer            atomic.Pointer[videolog.Writer] // nil unless this node writes the log
	lane              atomic.Pointer[analysis.Lane]   // nil without a substream
	cancelTenure      atomic.Pointer[context.CancelFunc]
	substreamError    atomic.Pointer[error]
	// isOwnerFailing is set on a standby whose owner does not analyze the camera.
	isOwnerFailing atomic.Bool
	// wasStandby is set once this node has been the standby. A later standby has no older video.
	wasStandby atomic.Bool
	// hasUnconfirmedTimes is set once a main-stream frame may be older than its capture time.
	hasUnconfirmedTimes atomic.Bool

	lastArrival         atomicTime // of a main-stream frame
	ownerWatermark      atomicTime // the AcknowledgedUntil that a standby last saw
	tenureEnd           atomicTime // when this node last stopped writing
	lastAcknowledgement atomicTime
	lastBackpressure    atomicTime
	streamingSince      atomicTime // capture time of the first frame after the last gap; zero during a gap
	acknowledgedUntil   atomicTime
	contiguousSince     atomicTime   // the log has no gap from here to acknowledgedUntil
	recordingLag        atomic.Int64 // of the last acknowledged segment, in nanoseconds
	wasLastFrameUsed    bool         // by the segmenter; belongs to the main stream's goroutine
}

// startPipeline sends the pipeline to finished once it has stopped. Its backlog then holds the video
// that was not acknowledged.
func startPipeline(shared *services, camera cluster.Camera, finished chan<- *pipeline) *pipeline {
	ctx, stop := context.WithCancel(context.Background())
	p := &pipeline{
		services: shared, id: camera.ID, startedAt: shared.env.Clock.Now(), backlog: newBacklog(camera.ID, shared.spool),
		stop:        stop,
		specChanged: make(chan struct{}, 1), assignmentChanged: make(chan struct{}, 1),
	}
	p.segmenter = newSegmenter(camera.ID, shared.config.SegmentDuration, p.submitSegment)
	phase, releasePhase := shared.phases.allocatePhase(p.segmenter.phase, p.segmenter.duration, camera.Spec.BitrateMbps)
	p.segmenter.phase = phase
	p.gaps.camera, p.gaps.publish, p.gaps.state.since = camera.ID, p.publishGap, p.startedAt
	if len(camera.Epochs) == 0 && len(camera.Removals) == 0 {
		p.gaps.state.since = camera.AdmittedAt
	}
	p.update(camera)
	go func() {
		p.run(ctx)
		releasePhase()
		finished <- p
	}()
	return p
}

func (p *pipeline) run(ctx context.Context) {
	writeContext, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriting()
	inputEnded := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		p.runTenures(ctx, writeContext, inputEnded)
		p.stop()
	})
	p.superviseStreams(ctx)
	close(inputEnded)
	defer time.AfterFunc(flushTimeout, stopWriting).Stop()
	group.Wait()
}

func (p *pipeline) update(camera cluster.Camera) {
	p.camera.Store(&camera)
	p.wasStandby.CompareAndSwap(false, p.isStandby())
	bytesPerSecond := camera.Spec.BitrateMbps * 1e6 / 8
	p.contract.setRate(bytesPerSecond)
	p.backlog.memoryLimit.Store(int64(computeBurstBytes(bytesPerSecond)))
	concurrency.SendSignal(p.specChanged)
	concurrency.SendSignal(p.assignmentChanged)
}

func (p *pipeline) isOwner() bool   { return p.camera.Load().Owner == p.env.Config.Name }
func (p *pipeline) isStandby() bool { return p.camera.Load().Standby == p.env.Config.Name }

func (p *pipeline) isAssigned() bool { return isAssignedTo(p.camera.Load(), p.env.Config.Name) }

func isAssignedTo(camera *cluster.Camera, name string) bool {
	return camera.Owner == name || camera.Standby == name || camera.Candidate == name
}

// isResponsible is true for both the old writer and its successor during a handover.
func (p *pipeline) isResponsible() bool { return p.writer.Load() != nil || p.isOwner() }

// findPredecessor returns the other node that may still be writing the camera's log.
func (p *pipeline) findPredecessor() (name string, found bool) {
	return p.camera.Load().FindPredecessor(p.env.Config.Name)
}

func (p *pipeline) submitSegment(s segment.Segment) {
	p.counters.ingestBytes.Add(uint64(s.Size))
	isWithinContract := p.contract.chargeSegment(s.Header)
	entry := p.backlog.push(s)
	p.encoder.submitSegment(s, p.camera.Load().Spec.BitrateMbps*1e6/8, func() {
		p.backlog.markEncoded(entry, isWithinContract)
	})
}

func (p *pipeline) publishGap(event cluster.Event) bool {
	if _, hasPredecessor := p.findPredecessor(); p.writer.Load() == nil && (hasPredecessor || !p.isOwner()) {
		return false
	}
	if event.Gap.End == 0 {
		gapCount := p.counters.gaps.Add(1)
		p.counters.gapLogLimiter.Do(func() {
			p.env.Logger.Warn("camera is not recorded", "camera", p.id, "cause", event.Gap.Cause, "error", event.Gap.Message,
				"gap_count", gapCount)
		})
	}
	p.publisher.Publish(event)
	return true
}
