package analysis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// The methods of Lane in this file run under the dispatcher's mutex.

// maxHeldCount bounds a lane's held alerts, each of which retains a picture.
const maxHeldCount = 64

// alert is the entry of one tracked object. Its event never changes once it is published.
type alert struct {
	event cluster.Event
	track *tracking.Track
	// isEarly is true if the object may have entered before this lane started to see the camera.
	isEarly bool
	// isFromPeer is true if event is another lane's alert for this lane's track.
	isFromPeer bool
	// frame and heldAt are set until the alert is published.
	frame  analysisFrame
	heldAt time.Time
	// position is the publisher's position of the event, or zero while its snapshot is encoded.
	position clock.Time
}

// applyDetections takes the result of the newest analyzed frame.
func (l *Lane) applyDetections(frame analysisFrame, detections []detector.Detection) {
	l.newestAnalyzed = frame.time
	spec := &l.camera.Spec
	isArmed := func(zone int) bool {
		return zone >= 0 && frame.time >= l.camera.DisarmedUntil[zone] && (!spec.HasSchedule() ||
			spec.GetZoneSettings(zone).IsScheduled(frame.time.Std(), l.dispatcher.control.GetSiteLocation(spec.Site)))
	}
	var sightings []tracking.Sighting
	if frame.isPicture {
		sightings = tracking.LocateObjects(spec, detections, isArmed)
	} else {
		sightings = tracking.MergeZones(detections, isArmed)
	}
	for _, track := range l.tracker.ObserveFrame(frame.time, sightings) {
		l.alerts.held = append(l.alerts.held, &alert{
			event: l.makeAlertEvent(track), track: track, frame: frame.retain(), heldAt: time.Now(),
			isEarly: track.ObservedBeforeEntry < tracking.InterruptionThreshold,
		})
	}
	if l.alerts.isPublishing || len(l.alerts.held) > maxHeldCount {
		l.publishHeldAlerts()
	}
}

func (l *Lane) makeAlertEvent(track *tracking.Track) cluster.Event {
	found := track.Detection
	details := &cluster.Alert{
		Detector: l.camera.Spec.Detector, Zone: found.Zone, ZoneName: l.camera.Spec.GetZoneSettings(found.Zone).Name,
		Box: found.Box, Confidence: found.Confidence, Object: found.Object, Class: found.Class,
		Node: l.dispatcher.config.NodeName, AnalyzerStart: l.alerts.openedAt, OnsetBox: track.EntryBox,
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

// publishHeldAlerts publishes in the background, without waiting for any other node.
func (l *Lane) publishHeldAlerts() {
	d := l.dispatcher
	for _, next := range l.alerts.held {
		next.event.Alert.RaisedAt, next.event.Alert.HasSnapshot = d.config.Clock.Now(), next.frame.isPicture
		l.alerts.linkToPeerAlert(next)
		event, frame := next.event, next.frame
		event.Alert, next.frame = new(*event.Alert), analysisFrame{}
		l.alerts.published = append(l.alerts.published, next)
		d.group.Go(func() {
			if frame.isPicture {
				picture, _ := detector.ParsePicture(frame.data.Bytes) // Picture.Encode has made it.
				event.Snapshot = picture.EncodeJPEG()
			}
			frame.data.Release()
			d.publisher.Publish(event)
			d.metrics.alerts.Inc()
			position := d.publisher.GetPosition()
			d.mutex.Lock()
			defer d.mutex.Unlock()
			next.position = position
		})
	}
	l.alerts.held = nil
	l.forgetPublishedAlerts()
}

// dropHeldAlerts removes the held alerts for which isCovered is true.
func (l *Lane) dropHeldAlerts(isCovered func(*alert) bool) {
	l.alerts.held = slices.DeleteFunc(l.alerts.held, func(held *alert) bool {
		covered := isCovered(held)
		if covered {
			held.frame.data.Release()
		}
		return covered
	})
}

func (a *alert) isStored(storedPosition clock.Time) bool {
	return a.isFromPeer || a.position != 0 && a.position <= storedPosition
}

// forgetPublishedAlerts removes the stored alerts whose object no other lane can still report.
func (l *Lane) forgetPublishedAlerts() {
	if len(l.alerts.published) == 0 {
		return
	}
	storedPosition := l.dispatcher.publisher.GetStoredPosition()
	l.alerts.published = slices.DeleteFunc(l.alerts.published, func(published *alert) bool {
		return published.isStored(storedPosition) && l.newestAnalyzed.Sub(published.track.LastSeen).Abs() > handoverTimeout
	})
	// The oldest unstored alert holds back the watermark, and the newest ones are reported.
	if excess := len(l.alerts.published) - maxHeldCount; excess > 0 {
		oldest := slices.IndexFunc(l.alerts.published, func(a *alert) bool { return !a.isStored(storedPosition) })
		if 0 <= oldest && oldest < excess {
			l.alerts.published[excess] = l.alerts.published[oldest]
		}
		l.alerts.published = slices.Delete(l.alerts.published, 0, excess)
	}
}
