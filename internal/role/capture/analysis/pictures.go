package analysis

import (
	"image"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/blindness"
	"github.com/faircam/faircam/internal/detector/change"
	"github.com/faircam/faircam/internal/detector/mosaic"
	"github.com/faircam/faircam/internal/detector/motion"
)

const (
	// A runner covers at most twice reachFactor times their height between two keyframes. So if they cross a zone in
	// that time, one keyframe shows them within that many heights of it, or within minReach pixels.
	reachFactor, minReach = 2, 64
	// quietDelay is the capture time after the last change within reach at which a lane needs only guaranteed samples.
	quietDelay = detector.GuaranteedInterval - detector.SlotDuration/2
	// settledCount pictures without a change need the model. The others have its result for those.
	settledCount = 3
	// maxRefreshDuration bounds a cycle of intra refresh.
	maxRefreshDuration = 10 * time.Second
)

// pictureSink is the detector.Sink of a lane whose method needs decoded pictures.
type pictureSink struct {
	lane *Lane

	// mutex is taken before the dispatcher's.
	mutex          sync.Mutex
	spec           cluster.CameraSpec // upright
	uprightData    []byte             // of a rotated camera's last picture
	blindness      blindness.Monitor
	changes        *change.Detector
	motion         motion.Analyzer
	background     mosaic.Background
	activeAt       clock.Time // the last picture with a change or an object within reach
	unchangedCount int        // pictures since the last change that needed the model
	hasPicture     bool
	firstPictureAt clock.Time
}

// configure runs under s.mutex. New zones accept the camera's current view, and any other change its direction.
func (s *pictureSink) configure(spec cluster.CameraSpec, restarts bool) {
	hasTurned := s.spec.Detection.Rotation != spec.Detection.Rotation
	if hasTurned || !reflect.DeepEqual(s.spec.Zones, spec.Zones) {
		s.blindness.ForgetView()
	} else if !reflect.DeepEqual(s.spec, spec) {
		s.blindness.AcceptDirection()
	}
	if hasTurned || s.spec.Detector != spec.Detector {
		s.motion, s.background = motion.Analyzer{}, mosaic.Background{}
	}
	if restarts {
		s.changes = change.NewDetector(spec.Detection.IgnoreRegions)
	}
	s.spec = spec
}

// isWithinReach runs under s.mutex.
func (s *pictureSink) isWithinReach(regions []image.Rectangle, size image.Point) bool {
	return slices.ContainsFunc(regions, func(region image.Rectangle) bool {
		return change.IsNearZones(region, max(reachFactor*region.Dy(), minReach), s.spec.Zones, size)
	})
}

// checkBlindness runs under s.mutex. The pictures of a first intra refresh cycle are incomplete, so they must not become
// the reference view.
func (s *pictureSink) checkBlindness(captureTime clock.Time, picture detector.Picture) cluster.BlindCause {
	if !s.hasPicture {
		s.firstPictureAt = captureTime
	}
	if refresh := s.spec.IntraRefresh; refresh != nil && *refresh && captureTime.Sub(s.firstPictureAt).Abs() < maxRefreshDuration {
		return ""
	}
	return s.blindness.ObservePicture(captureTime, picture)
}

// HasChanged implements detector.Sink.
func (s *pictureSink) HasChanged(picture detector.Picture) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	picture = picture.RotateInto(&s.uprightData, s.spec.Detection.Rotation.Invert())
	return s.isWithinReach(s.changes.ComparePicture(picture), picture.Size)
}

// Emit implements detector.Sink.
func (s *pictureSink) Emit(captureTime clock.Time, picture detector.Picture, isGuaranteed bool) detector.Demand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isGuaranteed {
		s.indexThumbnail(captureTime, picture)
	}
	picture = picture.RotateInto(&s.uprightData, s.spec.Detection.Rotation.Invert())
	isFirst := !s.changes.HasReference(picture.Size)
	blindCause, regions := s.checkBlindness(captureTime, picture), s.changes.ObservePicture(picture)
	s.indexPicture(captureTime, regions, picture.Size, isFirst, blindCause)
	background := s.background
	var detections []detector.Detection
	switch s.spec.Detector {
	case cluster.DetectorMotion:
		detections = s.motion.Analyze(picture, &s.spec, func(zone int) bool { return s.lane.isArmed(zone, captureTime) })
		for _, found := range detections { // motion counts the pictures for which an object rests.
			regions = append(regions, found.Box.ToPixels(picture.Size))
		}
	case cluster.DetectorInference:
		s.background.ObservePicture(captureTime, picture)
	}
	if s.isWithinReach(regions, picture.Size) {
		s.activeAt = captureTime
	}
	frame := analysisFrame{time: captureTime, data: picture.Encode(picture.Size), isPicture: true, isGuaranteed: isGuaranteed, emittedAt: time.Now()}
	defer frame.data.Release()

	l, now := s.lane, time.Now()
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if l.closed || !isDecoded(s.spec.Detector) {
		l.countSkips(skipReconfigured, 1)
		return detector.DemandAll
	}
	l.blindCause, l.sceneCopy.isOutdated = blindCause, s.motion.IsCopyOutdated()
	if !s.hasPicture {
		s.hasPicture = true
		l.inheritScenes()
	}
	if l.pool != nil {
		if s.unchangedCount++; l.planner.AddChanges(captureTime, picture.Size, regions) {
			s.unchangedCount = 0
		}
		if l.due || l.inFlight != nil || !l.planner.IsCurrent(captureTime) {
			frame.mosaic = l.planner.PlanMosaic(captureTime, background, now.Sub(l.pool.congestedAt) < congestionHoldTime)
			frame.isUnchanged = s.unchangedCount >= settledCount
			l.fillMailbox(frame.retain(), now)
			return s.getDemand(captureTime, now)
		}
		// A late result of an earlier request must not follow this one.
		detections, l.lastResultID = l.planner.GetDetections(), l.dispatcher.lastRequestID
		l.discardMailbox(l.mailboxReason)
		l.dispatcher.metrics.unchanged.Inc()
	}
	l.sampler.chargePicture(frame, l.getSamplingRate(now), l.getPictureCost(frame))
	l.analyzedCount++
	if !l.isSending { // The snapshots then count toward the camera's share of decoding.
		l.isSending = true
		defer l.flushOutbox()
	}
	l.applyDetections(frame, detections)
	return s.getDemand(captureTime, now)
}

// getDemand runs under s.mutex and the dispatcher's.
func (s *pictureSink) getDemand(captureTime clock.Time, now time.Time) detector.Demand {
	isActive, hasShare := captureTime.Sub(s.activeAt).Abs() < quietDelay, s.lane.hasSpareShare(now)
	switch {
	case s.spec.Detector == cluster.DetectorNone:
		return detector.DemandNone
	case isActive && hasShare:
		return detector.DemandAll
	case isActive:
		return detector.DemandDenied
	case hasShare:
		return detector.DemandOnChange
	default:
		return detector.DemandNone
	}
}

// Skip implements detector.Sink.
func (s *pictureSink) Skip(reason string, frameCount int) {
	s.lane.dispatcher.mutex.Lock()
	defer s.lane.dispatcher.mutex.Unlock()
	s.lane.countSkips(reason, frameCount)
}
