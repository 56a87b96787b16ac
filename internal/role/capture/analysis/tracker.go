package analysis

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	defaultMotionDwell = 300 * time.Millisecond
	// clearDuration is how long a zone must be seen empty to end an intrusion. Before the dwell time
	// has passed, dwellResetDuration is enough.
	clearDuration      = 2 * time.Second
	dwellResetDuration = slotDuration * 3 / 2
	// maxUnobservedDuration is the longest interval without analysis, such as a failover, across which
	// two detections are one intrusion. After a longer one, a repeated alert is safer than none.
	maxUnobservedDuration = 5500 * time.Millisecond
	// interruptionThreshold is the interval without analysis after which another node may have
	// analyzed the camera.
	interruptionThreshold = 1500 * time.Millisecond
)

// intrusion is the continuous presence of objects in one zone.
type intrusion struct {
	detection           detector.Detection // the latest
	firstSeen, lastSeen clock.Time
	hasOnset            bool // the previous frame was analyzed too
	confirmed           bool // it has lasted the dwell time
	ended               bool
	alert               *cluster.Event // nil until the alert is published
	// unraised is the alert from confirmation until it is raised, which a muted lane postpones.
	unraised *unraisedAlert
	savedAt  clock.Time // lastSeen as of the last write to the intrusion log
}

// tracker turns one camera's detections into intrusions. It uses capture times only.
type tracker struct {
	dwell time.Duration
	// observedSince and observedUntil bound the current run of analyzed frames.
	observedSince, observedUntil clock.Time
	intrusions                   []*intrusion // at most one per zone
}

func newTracker(spec cluster.CameraSpec) tracker {
	if spec.Detection.DwellMillis == 0 && spec.Detector == cluster.DetectorMotion {
		return tracker{dwell: defaultMotionDwell}
	}
	return tracker{dwell: time.Duration(spec.Detection.DwellMillis) * time.Millisecond}
}

// observeFrame returns the intrusions that the frame confirms, and the confirmed ones that it ends.
func (t *tracker) observeFrame(captureTime clock.Time, detections []detector.Detection) (confirmed,
	ended []*intrusion) {
	if captureTime.Sub(t.observedUntil).Abs() > interruptionThreshold {
		t.observedSince = captureTime
	}
	t.observedUntil = captureTime
	t.intrusions = slices.DeleteFunc(t.intrusions, func(tracked *intrusion) bool {
		tracked.ended = tracked.hasEnded(captureTime, detections)
		if tracked.ended && tracked.confirmed {
			ended = append(ended, tracked)
		}
		return tracked.ended
	})
	for _, detected := range detections {
		tracked := t.getIntrusion(detected.Zone, captureTime)
		if tracked.lastSeen != captureTime || detected.Confidence > tracked.detection.Confidence {
			tracked.detection, tracked.lastSeen = detected, captureTime
		}
		if !tracked.confirmed && captureTime.Sub(tracked.firstSeen) >= t.dwell {
			tracked.confirmed, confirmed = true, append(confirmed, tracked)
		}
	}
	return confirmed, ended
}

func (t *tracker) getIntrusion(zone int, captureTime clock.Time) *intrusion {
	for _, tracked := range t.intrusions {
		if tracked.detection.Zone == zone {
			return tracked
		}
	}
	t.intrusions = append(t.intrusions, &intrusion{firstSeen: captureTime, hasOnset: captureTime != t.observedSince})
	return t.intrusions[len(t.intrusions)-1]
}

func (i *intrusion) hasEnded(captureTime clock.Time, detections []detector.Detection) bool {
	absence := captureTime.Sub(i.lastSeen).Abs()
	switch {
	case slices.ContainsFunc(detections, func(detected detector.Detection) bool {
		return detected.Zone == i.detection.Zone
	}):
		return absence > maxUnobservedDuration
	case i.confirmed:
		return absence >= clearDuration
	default:
		return absence >= dwellResetDuration
	}
}
