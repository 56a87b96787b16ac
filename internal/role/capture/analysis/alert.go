package analysis

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// The methods of Lane in this file run under the dispatcher's mutex.

const (
	// maxAlertCount bounds a lane's held alerts and its known ones. Each can retain a picture.
	maxAlertCount = 64
	// alertRetention is how long after its object's stay an alert is reported, and a closed lane's report is served.
	alertRetention = 5 * time.Second
)

// alert is the entry of one object. Its event never changes once any lane has published it.
type alert struct {
	event cluster.Event
	stay  tracking.Stay
	// track is this lane's track of the object during the stay, or nil. trackedUntil is that track's last sighting.
	track        *tracking.Track
	trackedUntil clock.Time
	frame        analysisFrame // for the snapshot, until the event is sent or stored
	waited       time.Duration // running time
	// isSent is true once this lane has published the event. position is then the publisher's position of it, or
	// zero while its snapshot is encoded.
	isSent, isStored bool
	position         clock.Time
}

func (a *alert) releaseFrame() {
	a.frame.data.Release()
	a.frame = analysisFrame{}
}

// isArmed runs under the dispatcher's mutex or l.pictures.mutex. Update holds both.
func (l *Lane) isArmed(zone int, captureTime clock.Time) bool {
	spec := &l.camera.Spec
	return zone >= 0 && captureTime >= l.camera.DisarmedUntil[zone] && (!spec.HasSchedule() ||
		spec.GetZoneSettings(zone).IsScheduled(captureTime.Std(), l.dispatcher.control.GetSiteLocation(spec.Site)))
}

// applyDetections takes the result of the newest analyzed frame.
func (l *Lane) applyDetections(frame analysisFrame, detections []detector.Detection) {
	observedSince := l.tracker.GetObservedInterval().Start
	entered := l.tracker.ObserveFrame(frame.time, l.locateObjects(frame, detections))
	if l.tracker.GetObservedInterval().Start != observedSince {
		l.alerts.interruptedAt = l.newestAnalyzed
	}
	l.newestAnalyzed = frame.time
	l.indexDetections(frame, detections)
	l.extendStays()
	for _, track := range entered {
		held := l.makeAlert(l.tracker, track)
		held.event, held.frame = l.makeAlertEvent(track), frame.retain()
		l.alerts.held = append(l.alerts.held, held)
	}
	if l.backlog != nil {
		l.addAnalyzedSample(frame, detections)
	}
	l.decideAlerts()
}

func (l *Lane) locateObjects(frame analysisFrame, detections []detector.Detection) []tracking.Sighting {
	isArmed := func(zone int) bool { return l.isArmed(zone, frame.time) }
	if frame.isPicture {
		return tracking.LocateObjects(&l.upright, detections, isArmed)
	}
	return tracking.MergeZones(detections, isArmed)
}

// makeAlert leaves the event empty.
func (l *Lane) makeAlert(tracker *tracking.Tracker, track *tracking.Track) *alert {
	stay := tracker.GetStay(track)
	stay.TimeError = l.timeErrors.getTimeError(stay.First.Time)
	return &alert{stay: stay, track: track, trackedUntil: stay.Last.Time}
}

func (l *Lane) extendStays() {
	for _, next := range slices.Concat(l.alerts.held, l.alerts.known) {
		if next.track != nil {
			next.track = l.tracker.FindContinuation(next.track)
		}
		if next.track != nil {
			stay := l.tracker.GetStay(next.track)
			next.stay.Extend(stay)
			next.trackedUntil = stay.Last.Time
		}
	}
}

func (l *Lane) makeAlertEvent(track *tracking.Track) cluster.Event {
	found, rotation := track.Detection, l.upright.Detection.Rotation
	details := &cluster.Alert{
		Detector: l.camera.Spec.Detector, Zone: found.Zone, ZoneName: l.camera.Spec.GetZoneSettings(found.Zone).Name,
		Box: rotation.RotateBox(found.Box), Rotation: rotation, Confidence: found.Confidence, Object: found.Object, Class: found.Class,
		Node: l.dispatcher.config.NodeName, AnalyzerStart: l.alerts.openedAt, OnsetBox: rotation.RotateBox(track.EntryBox),
		TimeError: l.timeErrors.getTimeError(track.LastSeen),
	}
	if track.ObservedBeforeEntry > 0 {
		details.Onset, details.OnsetUncertainty = track.EnteredAt, track.SkippedBeforeEntry
	} else {
		details.IsAdditional = !track.IsFirstInZones
	}
	return cluster.Event{
		Type: cluster.EventAlert, Camera: l.camera.ID, Time: track.LastSeen, Alert: details,
		ID: fmt.Sprintf("%010x-%016x", track.LastSeen.Std().Unix(), rand.Uint64()),
	}
}

// matchKnownAlerts gives each known alert to at most one of this lane's objects, the most similar pairs first. A held
// alert of such an object is never published. An object can match before its dwell time has confirmed it.
func (l *Lane) matchKnownAlerts() {
	state := &l.alerts
	if len(state.known) == 0 {
		return
	}
	objects := slices.Clone(state.held)
	for _, track := range l.tracker.ListEnteredTracks() {
		hasTrack := func(other *alert) bool { return other.track == track }
		if !slices.ContainsFunc(state.held, hasTrack) && !slices.ContainsFunc(state.known, hasTrack) {
			objects = append(objects, l.makeAlert(l.tracker, track))
		}
	}
	type pair struct {
		known, object *alert
		cost          float64
	}
	var pairs []pair
	for _, known := range state.known {
		for _, object := range objects {
			if known.track != nil && known.track == object.track {
				pairs = append(pairs, pair{known, object, -1})
			} else if known.track == nil && known.trackedUntil < object.stay.First.Time {
				if cost, isSameObject := tracking.CompareStays(known.stay, object.stay); isSameObject {
					pairs = append(pairs, pair{known, object, cost})
				}
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.cost, b.cost) })
	isMatched := map[*alert]bool{}
	for _, next := range pairs {
		known, object := next.known, next.object
		if isMatched[known] || isMatched[object] {
			continue
		}
		isMatched[known], isMatched[object] = true, true
		known.track, known.trackedUntil = object.track, object.trackedUntil
		known.waited = max(known.waited, object.waited)
		known.stay.Extend(object.stay)
		if !known.isSent && known.frame.data == nil {
			known.frame, object.frame = object.frame, analysisFrame{}
		}
		object.releaseFrame()
	}
	state.held = slices.DeleteFunc(state.held, func(held *alert) bool { return isMatched[held] })
}

// raiseAlert publishes a held alert, which the caller removes from the held ones.
func (l *Lane) raiseAlert(held *alert) {
	held.event.Alert.RaisedAt, held.event.Alert.HasSnapshot = l.dispatcher.config.Clock.Now(), held.frame.isPicture
	held.event.Alert.PossiblySameAs = l.findInterruptedAlert(held)
	l.alerts.known = append(l.alerts.known, held)
	l.index.AddEntry(held.event.Time, activity.MakeGrid(held.event.Alert.Box))
	l.dispatcher.metrics.alerts.Inc()
	l.sendAlert(held)
}

// isExpired reports whether no object of this lane, or of one that keeps up with it, can still match stay. The
// lane's next frame follows its newest one or, after an outage, is current or begins a burst of the frames in between.
func (l *Lane) isExpired(stay tracking.Stay) bool {
	age, analyzedUntil := l.dispatcher.config.Clock.Now().Sub(stay.Last.Time).Abs(), l.newestAnalyzed
	if l.backlog != nil {
		analyzedUntil = min(analyzedUntil, l.backlog.startTime)
	}
	return l.newestAnalyzed != 0 && l.newestAnalyzed.Sub(stay.Last.Time).Abs() > alertRetention && age > alertRetention &&
		(analyzedUntil.Sub(stay.Last.Time) > alertRetention || age > maxBacklogAge)
}

// pruneKnownAlerts notes which alerts are stored, and removes the expired ones.
func (l *Lane) pruneKnownAlerts() {
	state := &l.alerts
	slices.SortStableFunc(state.known, func(a, b *alert) int { return cmp.Compare(a.stay.Last.Time, b.stay.Last.Time) })
	excess := len(state.known) - maxAlertCount
	state.known = slices.DeleteFunc(state.known, func(known *alert) bool {
		known.isStored = known.isStored ||
			known.position != 0 && known.position <= l.dispatcher.publisher.GetStoredPosition()
		isRemoved := excess > 0 || (known.isStored || known.isSent) && known.track == nil && l.isExpired(known.stay)
		if excess--; isRemoved || known.isStored {
			known.releaseFrame()
		}
		if isRemoved {
			state.recordOpenStay(known.event.ID, known.stay)
		}
		return isRemoved
	})
}
