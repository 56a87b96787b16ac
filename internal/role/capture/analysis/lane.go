package analysis

import (
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/decode"
	"github.com/faircam/faircam/internal/detector/mosaic"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/media"
)

// Reasons for skipping a frame. A decoder adds its own.
const (
	skipOverload        = detector.SkipOverload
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

// analysisFrame owns one reference to its data. The zero value is no frame.
type analysisFrame struct {
	time         clock.Time
	data         *bufferpool.Buffer
	isPicture    bool      // data is an encoded detector.Picture, not a compressed frame
	isGuaranteed bool      // see detector.Sink
	emittedAt    time.Time // of a picture
	// mosaic has the crops of a picture that a model with a variable input size examines.
	mosaic *mosaic.Mosaic
	// isUnchanged is true if the zones look as in the settledCount pictures before.
	isUnchanged bool
}

func (f analysisFrame) retain() analysisFrame {
	f.data.Retain()
	return f
}

// Lane is one camera's analysis. Keep it open across reconnects. Every node that receives the camera runs
// one, and the lanes decide among themselves which of them publishes alerts.
type Lane struct {
	dispatcher    *Dispatcher
	stream        atomic.Pointer[decode.Stream] // nil for a method that takes compressed frames
	pictures      pictureSink
	index         *activity.Builder // or nil
	timeErrors    timeErrorHistory
	receivedCount atomic.Uint64
	receivedAt    atomic.Int64 // of the last frame, or when the lane was opened; see readMonotonicTime
	discardedAt   atomic.Int64 // of the last frame that was not offered
	hasKeyframe   atomic.Bool
	// These are the latest of the camera's streams, or nil. They give a snapshot its colors and shape.
	subParameters, mainParameters atomic.Pointer[media.Parameters]

	updateMutex sync.Mutex // serializes Update and Close

	// The dispatcher's mutex protects the rest.
	camera    cluster.Camera
	upright   cluster.CameraSpec // see makeUpright
	pool      *pool              // nil for a method that needs no detect node, and after Close
	closed    bool
	sampler   sampler
	tracker   *tracking.Tracker
	alerts    alertState
	outbox    []outgoingAlert
	isSending bool // one goroutine is responsible for the outbox
	// mailbox is the newest frame, sampled or not, so that a resend carries the newest picture.
	mailbox analysisFrame
	// mailboxReason accounts for the mailbox frame if it is replaced while no sample is due.
	mailboxReason string
	due           bool      // the mailbox is to be analyzed
	queued        bool      // in the pool's scheduler
	sampledAt     time.Time // when the latest sample arrived
	backlog       *backlog  // or nil
	inFlight      *request
	emittedAt     time.Time
	resumedAt     time.Time // when the first frame after the last outage arrived
	dispatchedAt  time.Time
	planner       *mosaic.Planner
	watchedCells  activity.Grid
	sceneCopy     sceneCopyState
	blindCause    cluster.BlindCause // as of the last picture

	analyzedCount  uint64
	skipCounts     map[string]uint64 // includes detector.NotSampled
	newestAnalyzed clock.Time
	lastResultID   uint64 // of the request that newestAnalyzed is from
	rate, shedRate rateWindow
	// detectorError is set from a failed frame until the next analyzed one.
	detectorError string
	// failedConnections have returned an error for this lane, the last of them at failedAt.
	failedConnections []*connection
	failedAt          time.Time
}

var processStart = time.Now()

// readMonotonicTime returns nanoseconds that fit in an atomic integer.
func readMonotonicTime() int64 { return int64(time.Since(processStart)) }

// Offer takes a substream frame. It never blocks, and retains frame.Buffer or copies frame.Data.
func (l *Lane) Offer(frame media.Frame) {
	l.hasKeyframe.CompareAndSwap(false, frame.Keyframe)
	l.subParameters.Store(frame.Parameters)
	l.receivedCount.Add(1)
	l.receivedAt.Store(readMonotonicTime())
	if stream := l.stream.Load(); stream != nil {
		stream.Decode(frame)
		return
	}
	if len(frame.Data) > detector.MaxFrameSize {
		l.pictures.Skip(skipTooLarge, 1)
		return
	}
	data := frame.RetainData().Buffer
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.fillMailbox(analysisFrame{time: frame.Time, data: data}, time.Now())
}

// SetMainParameters takes the parameters of the camera's main stream, or nil while they are unknown.
func (l *Lane) SetMainParameters(parameters *media.Parameters) { l.mainParameters.Store(parameters) }

// CountDiscardedFrame accounts for a substream frame that cannot be offered, because it or a reference of it is damaged.
func (l *Lane) CountDiscardedFrame() {
	l.receivedCount.Add(1)
	l.discardedAt.Store(readMonotonicTime())
	l.pictures.Skip(detector.SkipAwaitingKeyframe, 1)
}

// HasKeyframe reports whether analysis has had a frame to start from.
func (l *Lane) HasKeyframe() bool { return l.hasKeyframe.Load() }

// GetSamplingPhase returns the current phase of detector.StartsSlot.
func (l *Lane) GetSamplingPhase() time.Duration {
	if stream := l.stream.Load(); stream != nil {
		return stream.GetSamplingPhase()
	}
	return l.sampler.phase
}

// Update applies a changed camera. Call it for a change of the owner too.
func (l *Lane) Update(camera cluster.Camera) {
	l.updateMutex.Lock()
	defer l.updateMutex.Unlock()
	if l.closed {
		return
	}
	d, previous, next := l.dispatcher, &l.camera.Spec, &camera.Spec
	restarts := l.tracker == nil || previous.Detector != next.Detector ||
		!reflect.DeepEqual(previous.Zones, next.Zones) || !reflect.DeepEqual(previous.Detection, next.Detection)
	l.pictures.mutex.Lock()
	defer l.pictures.mutex.Unlock()
	upright := makeUpright(*next)
	l.pictures.configure(upright, restarts)
	l.configureStream(camera.ID, next)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if restarts {
		l.leavePool()
		l.tracker, l.lastResultID = tracking.NewTracker(tracking.MakeConfig(next)), d.lastRequestID
		l.planner, l.watchedCells = mosaic.NewPlanner(upright.Zones), makeWatchedCells(next)
		if next.Detector.UsesDetectNode() {
			l.pool = d.getPool(next.Detector)
			l.pool.laneCounts[camera.ID]++
		}
		d.lanes[l] = struct{}{}
	}
	if l.upright = upright; !isDecoded(next.Detector) {
		l.blindCause = ""
	}
	hasMoved := l.camera.Owner != camera.Owner || l.camera.LastMove != camera.LastMove
	if !reflect.DeepEqual(previous, next) { // It can accept another view.
		l.sceneCopy.copiedAt = time.Time{}
	}
	l.camera = camera
	if l.pool != nil {
		l.pool.configureFlow(camera)
	}
	if hasMoved {
		l.applyMove()
	}
}

// Close stops the lane.
func (l *Lane) Close() {
	l.updateMutex.Lock()
	defer l.updateMutex.Unlock()
	if stream := l.stream.Load(); stream != nil {
		stream.Close()
	}
	d := l.dispatcher
	lastScene, hasScene := l.pictures.exportScene()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !l.closed {
		l.leavePool()
		l.closeAlerts()
		l.index.Close()
		if hasScene {
			d.closedScenes[l.camera.ID] = retainedScene{lastScene, l.camera.LastMove, time.Now().Add(sceneRetention)}
		}
		l.closed = true
		delete(d.lanes, l)
	}
}

func isDecoded(method cluster.Detector) bool {
	return method == cluster.DetectorMotion || method == cluster.DetectorInference || method == cluster.DetectorNone
}

// makeUpright returns spec with its polygons in the upright picture. A lane detects and tracks in those coordinates, and
// converts only its alerts and their snapshots back.
func makeUpright(spec cluster.CameraSpec) cluster.CameraSpec {
	if !isDecoded(spec.Detector) {
		spec.Detection.Rotation = 0
	}
	rotation := spec.Detection.Rotation.Invert()
	spec.Zones, spec.Detection.IgnoreRegions = rotation.RotateZones(spec.Zones), rotation.RotateZones(spec.Detection.IgnoreRegions)
	return spec
}

// configureStream keeps an existing decoder, which would otherwise wait for a keyframe.
func (l *Lane) configureStream(cameraID string, spec *cluster.CameraSpec) {
	switch stream := l.stream.Load(); {
	case stream == nil && isDecoded(spec.Detector):
		l.stream.Store(l.dispatcher.decoding.Open(decode.Options{
			Camera: cameraID, Weight: spec.Priority.Weight(), SamplingPhase: l.sampler.phase, Sink: &l.pictures,
		}))
	case stream == nil:
	case isDecoded(spec.Detector):
		stream.SetWeight(spec.Priority.Weight())
	default:
		l.stream.Store(nil)
		l.dispatcher.group.Go(stream.Close) // It can wait for a call to Emit, which needs l.pictures.mutex.
	}
}

// leavePool runs under the dispatcher's mutex.
func (l *Lane) leavePool() {
	if l.pool == nil {
		return
	}
	if l.inFlight != nil {
		l.finishRequest()
		l.countSkips(skipReconfigured, 1)
	}
	l.discardMailbox(skipReconfigured)
	l.closeBacklog()
	l.pool.removeLane(l.camera.ID)
	l.pool, l.due, l.queued, l.detectorError = nil, false, false, ""
}
