package analysis

import (
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/blindness"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/motion"
	"github.com/faircam/faircam/internal/detector/tracking"
)

const (
	// The model sees resultsPerChange pictures after each change, and one every maxResultAge, because it can
	// miss a person in any one picture.
	resultsPerChange = 3
	maxResultAge     = 5 * time.Second
)

// pictureSink is the detector.Sink of a lane whose method needs decoded pictures.
type pictureSink struct {
	lane *Lane

	// mutex is taken before the dispatcher's.
	mutex          sync.Mutex
	spec           cluster.CameraSpec
	blindness      blindness.Monitor
	motion         motion.Analyzer
	changes        *inference.ChangeDetector
	unchangedCount int // pictures since the last change
	hasPicture     bool
}

// modelResult is the last result of a detect node.
type modelResult struct {
	captureTime clock.Time
	detections  []detector.Detection
	// changedAt is the last picture that differed in the zones. resultCount counts the results from it on.
	changedAt   clock.Time
	resultCount int
}

func (r *modelResult) addResult(captureTime clock.Time, detections []detector.Detection) {
	r.captureTime, r.detections = captureTime, detections
	if captureTime >= r.changedAt {
		r.resultCount++
	}
}

// isCurrent reports whether the result also describes the picture at captureTime.
func (r *modelResult) isCurrent(captureTime clock.Time) bool {
	return r.resultCount >= resultsPerChange && captureTime.Sub(r.captureTime).Abs() < maxResultAge
}

// configure runs under s.mutex. New zones accept the camera's current view, and any other change its direction.
func (s *pictureSink) configure(spec cluster.CameraSpec, restarts bool) {
	if !reflect.DeepEqual(s.spec.Zones, spec.Zones) {
		s.blindness.ForgetView()
	} else if !reflect.DeepEqual(s.spec, spec) {
		s.blindness.AcceptDirection()
	}
	if s.spec.Detector != spec.Detector {
		s.motion = motion.Analyzer{}
	}
	if restarts {
		s.changes = inference.NewChangeDetector(spec.Zones)
	}
	s.spec = spec
}

// Emit implements detector.Sink.
func (s *pictureSink) Emit(captureTime clock.Time, picture detector.Picture) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	blindCause := s.blindness.ObservePicture(captureTime, picture)
	var detections []detector.Detection
	var isChanged bool
	if s.spec.Detector == cluster.DetectorMotion {
		detections = s.motion.Analyze(picture, &s.spec, func(zone int) bool { return s.lane.isArmed(zone, captureTime) })
	} else {
		isChanged = s.changes.ObservePicture(picture)
	}
	if s.unchangedCount++; isChanged {
		s.unchangedCount = 0
	}
	frame := analysisFrame{
		time: captureTime, data: picture.Encode(picture.Size), isPicture: true, isUnchanged: s.unchangedCount >= resultsPerChange,
	}
	defer frame.data.Release()

	l := s.lane
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if l.closed || !isDecoded(s.spec.Detector) {
		l.countSkips(skipReconfigured, 1)
		return
	}
	l.blindCause, l.sceneCopy.isOutdated = blindCause, s.motion.IsCopyOutdated()
	if !s.hasPicture {
		s.hasPicture = true
		l.inheritScenes()
	}
	if isChanged {
		l.modelResult.changedAt, l.modelResult.resultCount = captureTime, 0
	}
	if l.pool != nil {
		if l.due || l.inFlight != nil || !l.modelResult.isCurrent(captureTime) || l.hasStayOutsideZones() {
			l.fillMailbox(frame.retain(), time.Now())
			return
		}
		// A late result of an earlier request must not follow this one.
		detections, l.lastResultID, l.sampler.previousFrame = l.modelResult.detections, l.dispatcher.lastRequestID,
			captureTime
		l.discardMailbox(l.mailboxReason)
		l.dispatcher.metrics.unchanged.Inc()
	}
	l.analyzedCount++
	if !l.isSending { // The snapshots then count toward the camera's share of decoding.
		l.isSending = true
		defer l.flushOutbox()
	}
	l.applyDetections(frame, detections)
}

// hasStayOutsideZones reports whether an object's departure would end its stay without changing a cell of the zones.
func (l *Lane) hasStayOutsideZones() bool {
	return slices.ContainsFunc(l.tracker.ListEnteredTracks(), func(track *tracking.Track) bool {
		return track.Detection.Zone == tracking.NoZone
	})
}

// Skip implements detector.Sink.
func (s *pictureSink) Skip(reason string, frameCount int) {
	s.lane.dispatcher.mutex.Lock()
	defer s.lane.dispatcher.mutex.Unlock()
	s.lane.countSkips(reason, frameCount)
}
