package capture

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/videolog"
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
	contract  rateContract
	gaps      gapTracker
	stop      context.CancelFunc

	wasSynchronizedAtStart bool

	camera            atomic.Pointer[cluster.Camera]
	specChanged       chan struct{}
	assignmentChanged chan struct{}
	// wasOwner is set once this node has been the owner, and wasStandby while its latest role is the standby.
	wasOwner, wasStandby atomic.Bool
	// standbySince is when the view first showed the current standby. successorSince is that time for the current
	// owner, or zero unless it was the standby before.
	standbySince, successorSince atomicTime

	// The state of the streams.
	credentials       atomic.Pointer[credentials] // for new sessions
	sourceStart       atomicTime                  // see heldSegment; it changes only after a former URL's last segment
	mainFeed, subFeed livefeed.Feed
	cameraClock       mediaclock.CameraClock
	mainClient        atomic.Pointer[rtsp.Client]
	lane              atomic.Pointer[analysis.Lane] // nil without a substream
	substreamError    atomic.Pointer[error]
	substreamStart    atomicTime // of the latest session
	subClient         atomic.Pointer[rtsp.Client]
	substreamYield    substreamYield
	mainStreamYield   substreamYield // of a standby's main stream, for the owner's substream
	ownerYield        substreamYield // of the owner's substream, for its own main stream
	isRefused         atomic.Bool    // see cluster.SessionReport
	hasReachedCamera  atomic.Bool    // the last refusal came over an established connection
	lastArrival       atomicTime     // of a main-stream frame
	frameInterval     atomic.Int64   // its usual distance from the next, in nanoseconds
	// hasHadBothStreams is set once the current substream session has run beside a main session. hasHadThirdSession is set
	// once a standby's current main session has run beside a substream session while the owner recorded. That session then
	// has not taken the one that the camera refuses.
	hasHadBothStreams, hasHadThirdSession atomic.Bool
	// substreamFirstArrival and mainSession identify those two sessions. A resumed substream session counts as a new one.
	substreamFirstArrival atomicTime
	mainSession           atomic.Pointer[rtspSession]
	// ownerLacksOnlyMain is true on a standby while the camera refuses the owner's main stream but not its substream.
	ownerLacksOnlyMain atomic.Bool
	// streamingSince is the capture time of the keyframe from which the video is contiguous, or zero during a gap.
	streamingSince   atomicTime
	lastBackpressure atomicTime
	backpressureGap  atomic.Pointer[cluster.Gap] // explains the latest backpressure
	// excessUntil is the end of the latest video that used the credit while the camera was over its rate.
	excessUntil atomicTime
	// lateSince and lateUntil bound the latest interval in which the main stream was late.
	lateSince, lateUntil atomicTime
	// lateArrival is the first time in that interval at which the stream was still late although frames had arrived.
	lateArrival   atomicTime
	isStorageLate atomic.Bool // as of the last tick at which this node was the owner

	// The state of this node's writer.
	writer              atomic.Pointer[videolog.Writer] // nil unless this node writes the log
	cancelWriter        atomic.Pointer[context.CancelFunc]
	isBacklogWritten    atomic.Bool // the writer waits, and the backlog has no segment for it
	takeoverStart       atomicTime  // zero unless this node is fencing its predecessor or writing
	lastAcknowledgement atomicTime
	acknowledgedUntil   atomicTime
	provisionalEnd      atomicTime // the ExtendableUntil of the seal that a writer continued
	contiguousSince     atomicTime // the log has no gap from here to acknowledgedUntil
	// recordingLag and timeError describe the last acknowledged segment, in nanoseconds.
	recordingLag, timeError atomic.Int64

	// What other nodes' writers have reported.
	writerProgress  atomic.Pointer[writerProgress]
	writerWatermark atomicTime // the highest AcknowledgedUntil
	passedUntil     atomicTime // a capture time that the log has certainly passed
	// writerSilentAt is the latest time at which a running writer had received no frame for silenceThreshold.
	writerSilentAt atomicTime
	// writerSilenceCause is that writer's cause for it.
	writerSilenceCause atomic.Pointer[cluster.GapCause]
	// writerRefusalCause is the cause of a writer's gap while the camera refuses that writer, or nil.
	writerRefusalCause atomic.Pointer[cluster.GapCause]
}

// startPipeline sends the pipeline to finished once it has stopped. held then has the video that was not
// acknowledged.
func startPipeline(shared *services, camera cluster.Camera, held *backlog, finished chan<- *pipeline) *pipeline {
	ctx, stop := context.WithCancel(context.Background())
	p := &pipeline{
		mainFeed: livefeed.Feed{MinRetainedGOP: minRetainedMainGOP}, wasSynchronizedAtStart: shared.env.Clock.IsSynchronized(),
		services: shared, id: camera.ID, startedAt: shared.env.Clock.Now(), backlog: held, stop: stop,
		specChanged: make(chan struct{}, 1), assignmentChanged: make(chan struct{}, 1),
	}
	p.segmenter = newSegmenter(camera.ID, shared.config.SegmentDuration, p.submitSegment)
	p.gaps.camera, p.gaps.publish, p.gaps.state.since = camera.ID, p.publishGap, p.startedAt
	if len(camera.Epochs) == 0 && len(camera.Removals) == 0 {
		p.gaps.state.since = camera.AdmittedAt
	}
	held.gaps.Store(&p.gaps)
	p.update(camera)
	go func() {
		p.run(ctx)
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
		p.runOwnership(ctx, writeContext, inputEnded)
		p.stop()
	})
	p.superviseStreams(ctx)
	p.mainFeed.Reset()
	p.subFeed.Reset()
	close(inputEnded)
	defer time.AfterFunc(flushTimeout, stopWriting).Stop()
	group.Wait()
	p.reviseFinalGaps(context.WithoutCancel(ctx))
	p.recordFinalBackpressure()
}

func (p *pipeline) update(camera cluster.Camera) {
	p.trackStandby(cmp.Or(p.camera.Load(), &cluster.Camera{}), &camera)
	p.camera.Store(&camera)
	if p.isOwner() || p.isStandby() {
		p.wasOwner.CompareAndSwap(false, p.isOwner())
		p.wasStandby.Store(!p.isOwner())
	}
	bytesPerSecond := camera.Spec.BitrateMbps * 1e6 / 8
	p.contract.setRate(bytesPerSecond)
	p.backlog.creditLimit.Store(int64(computeBurstBytes(bytesPerSecond)))
	concurrency.SendSignal(p.specChanged)
	concurrency.SendSignal(p.assignmentChanged)
}

func (p *pipeline) trackStandby(previous, next *cluster.Camera) {
	switch next.Owner {
	case "", previous.Owner:
	case previous.Standby:
		p.successorSince.store(p.standbySince.load())
	default:
		p.successorSince.store(0)
	}
	if next.Standby != previous.Standby {
		p.standbySince.store(p.env.Clock.Now())
	}
}

func (p *pipeline) isOwner() bool   { return p.camera.Load().Owner == p.env.Config.Name }
func (p *pipeline) isStandby() bool { return p.camera.Load().Standby == p.env.Config.Name }

func (p *pipeline) isCandidate() bool { return p.camera.Load().Candidate == p.env.Config.Name }

func (p *pipeline) isAssigned() bool { return isAssignedTo(p.camera.Load(), p.env.Config.Name) }

func isAssignedTo(camera *cluster.Camera, name string) bool {
	return camera.Owner == name || camera.Standby == name || camera.Candidate == name
}

// isResponsible is true for both the old writer and its successor during a handover. A node that has begun its
// takeover stays responsible when the camera moves on, so that the next owner waits for its video.
func (p *pipeline) isResponsible() bool { return p.takeoverStart.load() != 0 || p.isOwner() }

// findPredecessor returns the other node that may still be writing the camera's log.
func (p *pipeline) findPredecessor() (name string, found bool) {
	return p.camera.Load().FindPredecessor(p.env.Config.Name)
}

func (p *pipeline) submitSegment(held *heldSegment) {
	p.counters.ingestBytes.Add(uint64(held.Size))
	held.isOverRate, held.finishedAt = !p.contract.chargeSegment(held.Header), p.env.Clock.Now()
	// A fenced owner's view can still show it as the owner.
	held.isAfterFence = p.takeoverStart.load() == 0 && p.acknowledgedUntil.load() != 0 && !p.isStandby()
	held.isRing = p.isAssigned() && p.takeoverStart.load() == 0 && !held.isAfterFence
	held.isUnsynchronized = !p.wasSynchronizedAtStart && !p.hasClusterTimes() && held.clockStepCount == 0
	held.sourceStart = p.sourceStart.load()
	p.backlog.push(held)
	p.encoder.submitSegment(held.Header, p.camera.Load().Spec.BitrateMbps*1e6/8, func() time.Duration {
		defer p.backlog.markEncoded(held)
		p.gate.waitIfOverdue()
		body := p.backlog.retainBody(held)
		defer body.Release()
		// A slot never waits for the spool. A node that has lost the camera, perhaps for lack of CPU, stores only the
		// part of its video that the successor lacks.
		if body == nil || !p.isAssigned() {
			held.isEncodingDeferred.Store(true)
			return 0
		}
		return p.encoder.encodeBody(body.Bytes)
	})
}

func (p *pipeline) publishGap(event cluster.Event) bool {
	if _, hasPredecessor := p.findPredecessor(); p.writer.Load() == nil && (hasPredecessor || !p.isOwner()) {
		return false
	}
	if event.Gap.End == 0 {
		p.counters.gaps.WithLabelValues(string(event.Gap.Cause)).Inc()
		p.counters.gapLogLimiter.Do(func() {
			p.env.Logger.Warn("camera is not recorded", "camera", p.id, "cause", event.Gap.Cause, "error", event.Gap.Message)
		})
	} else if event.Time != 0 {
		p.counters.gapSeconds.WithLabelValues(p.id, string(event.Gap.Cause)).Add(max(event.Gap.End.Sub(event.Time).Seconds(),
			0))
	}
	p.publisher.Publish(event)
	return true
}
