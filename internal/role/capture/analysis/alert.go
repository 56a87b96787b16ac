package analysis

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const intrusionSaveInterval = time.Second

// unraisedAlert is an alert and the analysis frame for its snapshot.
type unraisedAlert struct {
	event     cluster.Event
	frameData []byte
}

// makeAlertID depends only on what two nodes that analyze the same frames agree on. Distinct
// intrusions begin at least clearDuration apart, so periods of that length tell them apart, and
// usually absorb a difference of one slot between the nodes.
func makeAlertID(cameraID string, zone int, firstSlot int64) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d/%s", zone, cameraID))
	return fmt.Sprintf("%010x-%x", firstSlot/int64(clearDuration/slotDuration), digest[:8])
}

// applyDetections runs under the dispatcher's mutex.
func (l *Lane) applyDetections(frame analysisFrame, detections []detector.Detection) {
	detections = slices.DeleteFunc(detections, func(detected detector.Detection) bool {
		return frame.time < l.camera.DisarmedUntil[detected.Zone]
	})
	confirmed, ended := l.tracker.observeFrame(frame.time, detections)
	for _, tracked := range confirmed {
		tracked.unraised = &unraisedAlert{event: l.makeAlert(tracked), frameData: slices.Clone(frame.data.Bytes)}
	}
	for _, tracked := range ended {
		l.saveIntrusion(tracked)
	}
	for _, tracked := range l.tracker.intrusions {
		if tracked.unraised != nil && !l.muted.Load() {
			l.raiseAlert(tracked)
		} else if tracked.lastSeen.Sub(tracked.savedAt) >= intrusionSaveInterval {
			l.saveIntrusion(tracked)
		}
	}
}

func (l *Lane) makeAlert(tracked *intrusion) cluster.Event {
	detected := tracked.detection
	return cluster.Event{
		Type: cluster.EventAlert, Camera: l.camera.ID, Time: tracked.lastSeen,
		ID: makeAlertID(l.camera.ID, detected.Zone, l.sampler.getSlot(tracked.firstSeen)),
		Alert: &cluster.Alert{
			Detector: l.camera.Spec.Detector, Zone: detected.Zone, Box: detected.Box, Confidence: detected.Confidence,
			Node: l.dispatcher.env.Config.Name,
		},
	}
}

// raiseAlert publishes in the background. If another node has alerted the same intrusion, it
// publishes that alert again, in case that node died before it was delivered.
func (l *Lane) raiseAlert(tracked *intrusion) {
	d, event, frameData := l.dispatcher, tracked.unraised.event, tracked.unraised.frameData
	lookup, decoder := l.planLookup(tracked), l.getDecoder()
	tracked.unraised, event.Alert.RaisedAt = nil, d.env.Clock.Now()
	d.group.Go(func() {
		event, isRepeat := d.agreeOnAlert(event, lookup)
		if isRepeat {
			d.publisher.Publish(event)
		} else {
			withSnapshot := event
			withSnapshot.Snapshot = d.encodeSnapshot(decoder, event.Time, frameData)
			event.Alert.HasSnapshot = len(withSnapshot.Snapshot) > 0
			d.publisher.Publish(withSnapshot)
			d.metrics.alerts.Inc()
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		tracked.alert = &event
		l.saveIntrusion(tracked)
	})
}

func (d *Dispatcher) encodeSnapshot(decoder detector.Decoder, captureTime clock.Time, frameData []byte) []byte {
	if decoder == nil {
		return nil
	}
	snapshot, err := decoder.EncodeSnapshot(captureTime, frameData)
	if err != nil {
		d.metrics.snapshotErrors.Inc()
		d.metrics.snapshotErrorLog.Do(func() { d.env.Logger.Warn("alert has no snapshot", "error", err) })
		return nil
	}
	return snapshot
}

// saveIntrusion logs the state for the camera's next analyzer. It runs under the dispatcher's mutex.
func (l *Lane) saveIntrusion(tracked *intrusion) {
	if tracked.alert == nil {
		return
	}
	tracked.savedAt = tracked.lastSeen
	d, state := l.dispatcher, cluster.Event{
		Type: cluster.EventIntrusion, Camera: tracked.alert.Camera, Time: tracked.lastSeen,
		ID:        fmt.Sprintf("%s/%d/%t", tracked.alert.ID, tracked.lastSeen, tracked.ended),
		Intrusion: &cluster.Intrusion{AlertEvent: *tracked.alert, Open: !tracked.ended},
	}
	d.group.Go(func() { d.intrusions.Save(d.getCamera(state.Camera), state) })
}

// getCamera returns the camera with its current epochs, which a lane's copy may lack.
func (d *Dispatcher) getCamera(id string) cluster.Camera {
	camera, _ := d.control.GetCamera(id)
	camera.ID = id
	return camera
}
