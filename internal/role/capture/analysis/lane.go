package analysis

import (
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
)

// Reasons for skipping a frame. A decoder can add its own.
const (
	skipOverload        = "overload"   // above the camera's fair share
	skipSuperseded      = "superseded" // the next sample arrived before a detector had credit
	skipDetectorTimeout = "detector_timeout"
	skipDetectorLost    = "detector_lost"
	skipDetectorError   = "detector_error"
	skipTooLarge        = "too_large"
	skipReconfigured    = "reconfigured"
)

// floorDueAfter is the time without a dispatch after which a camera is served before weighted shares.
// A shorter one would let cameras that are paced at the floor displace those of higher priority.
const floorDueAfter = time.Second / cluster.MinSamplingFPS

// mutedBackoff is how long muted lanes stop sampling after a detector was saturated.
const mutedBackoff = 10 * time.Second

// analysisFrame owns one reference to its data. The zero value is no frame.
type analysisFrame struct {
	time clock.Time
	data *bufferpool.Buffer
}

// Lane is one camera's analysis. Keep it open across reconnects.
type Lane struct {
	dispatcher    *Dispatcher
	decoder       atomic.Pointer[detector.Decoder] // nil for a method that takes compressed frames
	receivedCount atomic.Uint64
	muted         atomic.Bool
	isBackup      atomic.Bool // another node may raise the same alerts
	updateMutex   sync.Mutex  // serializes Update and Close

	// The dispatcher's mutex protects the rest.
	camera  cluster.Camera
	pool    *pool // nil before the first Update and after Close
	closed  bool
	sampler sampler
	tracker tracker
	// mailbox is the newest frame, sampled or not, so that a resend carries the newest picture.
	mailbox analysisFrame
	// mailboxReason accounts for the mailbox frame if it is replaced while no sample is due.
	mailboxReason string
	due           bool // the mailbox is to be analyzed
	queued        bool // in the pool's scheduler
	inFlight      *request
	emittedAt     time.Time
	resumedAt     time.Time // when the first frame after the last outage arrived
	dispatchedAt  time.Time

	analyzedCount  uint64
	skipCounts     map[string]uint64 // includes detection.NotSampled
	newestAnalyzed clock.Time
	lastResultID   uint64 // of the request that newestAnalyzed is from
	rate           rateWindow
	// detectorError is set from a failed frame until the next analyzed one.
	detectorError string
	failedLink    *link
	failedAt      time.Time
}

// Offer takes a substream frame. It never blocks and does not retain frame.Data.
func (l *Lane) Offer(frame media.Frame) { l.receiveFrame(frame, false, false) }

// OfferAsBackup is Offer for a node that only suspects the camera's writer of having failed. An alert
// that no other node has raised waits for claimDelay, so that both nodes agree on its ID.
func (l *Lane) OfferAsBackup(frame media.Frame) { l.receiveFrame(frame, true, false) }

// OfferMuted is Offer for a standby. The lane decodes, and analyzes while detectors have spare
// capacity, but holds its alerts until the next Offer. It therefore takes over with a current
// background model, and knows the onset, and so the alert ID, of each open intrusion.
func (l *Lane) OfferMuted(frame media.Frame) { l.receiveFrame(frame, true, true) }

func (l *Lane) receiveFrame(frame media.Frame, isBackup, muted bool) {
	l.isBackup.Store(isBackup)
	l.muted.Store(muted)
	l.receivedCount.Add(1)
	if decoder := l.getDecoder(); decoder != nil {
		decoder.Decode(frame)
	} else {
		laneSink{l}.Emit(frame.Time, frame.Data)
	}
}

// GetSamplingPhase returns the lane's detection.DecoderOptions.SamplingPhase.
func (l *Lane) GetSamplingPhase() time.Duration { return l.sampler.phase }

// Update applies a changed camera.
func (l *Lane) Update(camera cluster.Camera) {
	l.updateMutex.Lock()
	defer l.updateMutex.Unlock()
	if l.closed {
		return
	}
	d, previous, next := l.dispatcher, &l.camera.Spec, &camera.Spec
	restart := l.pool == nil || previous.Detector != next.Detector ||
		!reflect.DeepEqual(previous.Zones, next.Zones) || !reflect.DeepEqual(previous.Detection, next.Detection)
	if restart {
		l.stopAnalysis()
		l.startDecoder(camera)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	l.camera = camera
	if restart {
		l.tracker, l.lastResultID = newTracker(camera.Spec), d.lastRequestID
		l.pool = d.getPool(next.Detector)
		l.pool.laneCounts[camera.ID]++
		d.lanes[l] = struct{}{}
	}
	l.pool.configureFlow(camera)
}

// Close stops the lane.
func (l *Lane) Close() {
	l.updateMutex.Lock()
	defer l.updateMutex.Unlock()
	l.stopAnalysis()
	l.closed = true
}

func (l *Lane) getDecoder() detector.Decoder {
	if decoder := l.decoder.Load(); decoder != nil {
		return *decoder
	}
	return nil
}

func (l *Lane) startDecoder(camera cluster.Camera) {
	newDecoder := decoders[camera.Spec.Detector]
	if newDecoder == nil {
		l.decoder.Store(nil)
		return
	}
	l.decoder.Store(new(newDecoder(detector.DecoderOptions{
		Camera: camera, Logger: l.dispatcher.env.Logger.With("camera", camera.ID), Sink: laneSink{l},
		SamplingPhase: l.sampler.phase,
	})))
}

func (l *Lane) stopAnalysis() {
	if l.pool == nil {
		return
	}
	if decoder := l.getDecoder(); decoder != nil {
		decoder.Close()
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if l.inFlight != nil {
		l.finishRequest()
		l.countSkips(skipReconfigured, 1)
	}
	l.discardMailbox(skipReconfigured)
	l.pool.removeLane(l.camera.ID)
	l.pool, l.due, l.queued, l.detectorError = nil, false, false, ""
	delete(l.dispatcher.lanes, l)
}

// laneSink implements detector.Sink.
type laneSink struct{ lane *Lane }

func (s laneSink) Emit(captureTime clock.Time, data []byte) {
	if len(data) > detector.MaxFrameSize {
		s.Skip(skipTooLarge, 1)
		return
	}
	frame := analysisFrame{captureTime, bufferpool.Copy(data)}
	s.lane.dispatcher.mutex.Lock()
	defer s.lane.dispatcher.mutex.Unlock()
	s.lane.fillMailbox(frame, time.Now())
}

func (s laneSink) Skip(reason string, frameCount int) {
	s.lane.dispatcher.mutex.Lock()
	defer s.lane.dispatcher.mutex.Unlock()
	s.lane.countSkips(reason, frameCount)
}
