package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// staleTolerance allows for the transit time and clock error between a gateway and a consumer.
const staleTolerance = 500 * time.Millisecond

// intrusionKey identifies CameraTruth.Intrusions[index] of a camera.
type intrusionKey struct {
	camera string
	index  int
}

// consumerEvaluation indexes one consumer's deliveries.
type consumerEvaluation struct {
	shard         *shardEvaluation
	roaming       bool
	exemptions    exemptions
	firstReceipts map[string]time.Duration // by alert ID
}

func (e *evaluation) evaluateAlerts() {
	alertIDs := e.matchAlerts()
	consumers := make([]consumerEvaluation, len(e.observations.Consumers))
	staleIDs := map[string]bool{}
	for index, consumer := range e.observations.Consumers {
		consumers[index] = e.evaluateDeliveries(consumer, staleIDs)
	}
	for id := range staleIDs {
		e.addCount(measureStaleAlerts, e.observations.Alerts[id].CaptureTime)
	}
	for _, camera := range e.truth.Cameras {
		for index, intrusion := range camera.Intrusions {
			if camera.Analyzed && e.run.Contains(intrusion.Start) {
				e.evaluateIntrusion(e.cameras[camera.ID], intrusion, alertIDs[intrusionKey{camera.ID, index}], consumers)
			}
		}
	}
}

// matchAlerts assigns each alert to the intrusion nearest to its capture time.
func (e *evaluation) matchAlerts() map[intrusionKey][]string {
	alertIDs := map[intrusionKey][]string{}
	for _, id := range slices.Sorted(maps.Keys(e.observations.Alerts)) {
		alert := e.observations.Alerts[id]
		camera := e.cameras[alert.Camera]
		if camera == nil {
			continue
		}
		bestIndex, bestDistance := -1, maxTimestampError
		bounds := Interval{alert.CaptureTime - alert.TimeError - clockTolerance, alert.CaptureTime + camera.getMaxEarliness()}
		// As for a segment, only the stated error limits it then. Intrusions after the run are unknown.
		if e.run.Contains(alert.CaptureTime) && camera.hasUnobservableDelay(bounds) {
			bestDistance = max(bestDistance, alert.TimeError+clockTolerance)
		}
		for index, intrusion := range camera.Intrusions {
			if distance := max(intrusion.Start-alert.CaptureTime, alert.CaptureTime-intrusion.End); distance < bestDistance {
				bestIndex, bestDistance = index, distance
			}
		}
		if key := (intrusionKey{camera.ID, bestIndex}); bestIndex >= 0 {
			alertIDs[key] = append(alertIDs[key], id)
			if intrusion := camera.Intrusions[bestIndex]; alert.TimeError != 0 && !bounds.Overlaps(intrusion) {
				e.addViolation(NewViolation(WrongTimestamp, camera.ID, alert.CaptureTime,
					"alert %s has a time error of %v, but its intrusion was visible in %s",
					id, alert.TimeError, formatInterval(intrusion)))
			}
		} else if e.run.Contains(alert.CaptureTime) {
			e.addViolation(NewViolation(FalseAlert, camera.ID, alert.CaptureTime,
				"no intrusion was visible at the capture time of alert %s", id))
		}
	}
	return alertIDs
}

// evaluateDeliveries checks the stale mark of each delivery, and adds the stale alerts to staleIDs.
func (e *evaluation) evaluateDeliveries(consumer ConsumerObservation, staleIDs map[string]bool) consumerEvaluation {
	result := consumerEvaluation{
		roaming: consumer.Roaming, exemptions: listConsumerExemptions(e.truth.Faults, consumer),
		shard:         e.getShard(consumer.ShardIndex),
		firstReceipts: make(map[string]time.Duration, len(consumer.Deliveries)),
	}
	for _, delivery := range consumer.Deliveries {
		if _, found := result.firstReceipts[delivery.AlertID]; !found {
			result.firstReceipts[delivery.AlertID] = delivery.ReceivedAt
			if delivery.Stale {
				staleIDs[delivery.AlertID] = true
			}
		}
		alert := e.observations.Alerts[delivery.AlertID]
		age := delivery.ReceivedAt - alert.CaptureTime + alert.TimeError // The frame can be that old.
		// A gateway that is paused after it marked an alert delivers an outdated mark.
		isUnmarked := !delivery.Stale && age > api.StaleAge+staleTolerance &&
			!result.exemptions.covers(scopeContent, delivery.ReceivedAt)
		if isUnmarked || delivery.Stale && age < api.StaleAge-staleTolerance {
			e.addViolation(NewViolation(WrongStaleMark, alert.Camera, delivery.ReceivedAt,
				"alert %s was delivered at age %v with stale=%t",
				delivery.AlertID, age.Round(time.Millisecond), delivery.Stale))
		}
	}
	return result
}

func (e *evaluation) evaluateIntrusion(camera *cameraEvaluation, intrusion Interval, alertIDs []string,
	consumers []consumerEvaluation) {
	onset := intrusion.Start
	if len(alertIDs) > 1 {
		e.addCount(measureDuplicateAlerts, onset)
		if kind := e.classifySeveralAlerts(camera, intrusion, alertIDs); kind != "" {
			e.addViolation(NewViolation(kind, camera.ID, onset, "intrusion %s on a %s camera raised alerts %v",
				formatInterval(intrusion), camera.Priority, alertIDs))
		}
	}
	// The lane must stay healthy for as long as the lowest sampling rate needs to see the intrusion.
	if camera.exemptions.overlaps(scopeAnalysis, Interval{onset, onset + time.Second}) {
		return
	}
	e.addCount(measureIntrusions, onset)
	if len(alertIDs) == 0 {
		e.addCount(measureMissedIntrusions, onset)
		e.addViolation(NewViolation(MissedIntrusion, camera.ID, onset, "intrusion %s on a %s camera raised no alert",
			formatInterval(intrusion), camera.Priority))
		return
	}
	for _, id := range alertIDs {
		if !e.observations.Alerts[id].Stored {
			e.addViolation(NewViolation(AlertNotStored, camera.ID, onset, "GET /alerts never returned alert %s", id))
		}
	}
	e.evaluateReceipts(camera.ID, onset, alertIDs, consumers)
}

// evaluateReceipts requires every consumer to receive an intrusion, and records the latency of the
// slowest one that had a working gateway.
func (e *evaluation) evaluateReceipts(camera string, onset time.Duration, alertIDs []string,
	consumers []consumerEvaluation) {
	var all, judged []time.Duration
	var missedIndexes []int
	for index, consumer := range consumers {
		receivedAt, found := consumer.findFirstReceipt(alertIDs)
		if !found {
			missedIndexes = append(missedIndexes, index)
			continue
		}
		all = append(all, receivedAt-onset)
		if !consumer.roaming && !consumer.exemptions.overlaps(scopeAnalysis, Interval{onset, receivedAt}) {
			judged = append(judged, receivedAt-onset)
			consumer.shard.onsetToAlert.AddSample(camera, onset, receivedAt-onset)
		}
	}
	if len(missedIndexes) > 0 {
		e.addViolation(NewViolation(AlertNotDelivered, camera, onset,
			"%d of %d consumers never received alert %s; the first has index %d and roaming=%t",
			len(missedIndexes), len(consumers), alertIDs[0], missedIndexes[0], consumers[missedIndexes[0]].roaming))
	}
	if len(all) == 0 {
		return
	}
	latency := slices.Max(append(judged, slices.Min(all)))
	e.onsetToAlert.addSample(camera, onset, latency)
	e.cameras[camera].addIfAlwaysHealthy(&e.alwaysHealthy.onsetToAlert, onset, latency)
	e.sampleToAlert.addSample(camera, onset, onset+slices.Min(all)-e.observations.Alerts[alertIDs[0]].CaptureTime)
	if latency > AlertLatencyLimit {
		e.addViolation(NewViolation(LateAlert, camera, onset, "alert %s arrived %v after the onset, and the limit is %v",
			alertIDs[0], latency.Round(time.Millisecond), AlertLatencyLimit))
	}
}

func (c consumerEvaluation) findFirstReceipt(alertIDs []string) (first time.Duration, found bool) {
	for _, id := range alertIDs {
		if receivedAt, isReceived := c.firstReceipts[id]; isReceived && (!found || receivedAt < first) {
			first, found = receivedAt, true
		}
	}
	return first, found
}
