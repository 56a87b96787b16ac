package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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
	roaming       bool
	exemptions    exemptions
	firstReceipts map[string]time.Duration // by alert ID
}

// receipts describes when the consumers of one shard first received an alert for an intrusion.
type receipts struct {
	_              struct{} `cbor:",toarray"`
	Camera         string
	IntrusionIndex int
	ShardIndex     int
	// Count consumers received it, the first at First.
	Count int
	First time.Duration
	// JudgedCount of them had a working gateway. 90% of those had it at Most, and all at Last.
	JudgedCount int
	Most, Last  time.Duration
	// FirstMissing describes the first consumer that did not receive it, or is empty.
	FirstMissing string
}

// evaluateConsumers checks each delivery, and reduces the deliveries to receipts.
func (e *evaluation) evaluateConsumers() {
	e.ConsumerCount = len(e.observations.Consumers)
	shardConsumers := map[int][]consumerEvaluation{}
	for _, consumer := range e.observations.Consumers {
		shardConsumers[consumer.ShardIndex] = append(shardConsumers[consumer.ShardIndex], e.evaluateDeliveries(consumer))
	}
	for key, alertIDs := range e.matchAlerts(func(Violation) {}) { // evaluateAlerts finds the same violations
		for shardIndex, consumers := range shardConsumers {
			e.Receipts = append(e.Receipts, e.summarizeReceipts(key, alertIDs, shardIndex, consumers))
		}
	}
	slices.SortFunc(e.Receipts, func(a, b receipts) int { // which also makes them compress well
		return cmp.Or(cmp.Compare(a.Camera, b.Camera), a.IntrusionIndex-b.IntrusionIndex, a.ShardIndex-b.ShardIndex)
	})
}

func (e *evaluation) summarizeReceipts(key intrusionKey, alertIDs []string, shardIndex int,
	consumers []consumerEvaluation) receipts {
	summary := receipts{Camera: key.camera, IntrusionIndex: key.index, ShardIndex: shardIndex}
	onset := e.cameras[key.camera].Intrusions[key.index].Start
	var judged []time.Duration
	for index, consumer := range consumers {
		receivedAt, found := consumer.findFirstReceipt(alertIDs)
		if !found {
			summary.FirstMissing = cmp.Or(summary.FirstMissing,
				fmt.Sprintf("consumer %d of shard %d with roaming=%t", index, shardIndex, consumer.roaming))
			continue
		}
		if summary.Count++; summary.Count == 1 || receivedAt < summary.First {
			summary.First = receivedAt
		}
		if !consumer.roaming && !consumer.exemptions.overlaps(scopeAnalysis, Interval{onset, receivedAt}) {
			judged = append(judged, receivedAt)
		}
	}
	if slices.Sort(judged); len(judged) > 0 {
		summary.JudgedCount, summary.Most, summary.Last = len(judged), GetQuantile(judged, 0.9), judged[len(judged)-1]
	}
	return summary
}

// evaluateAlerts needs the alerts and the receipts of all shares.
func (e *evaluation) evaluateAlerts() {
	alertIDs, received := e.matchAlerts(e.addViolation), map[intrusionKey][]receipts{}
	for _, summary := range e.Receipts {
		key := intrusionKey{summary.Camera, summary.IntrusionIndex}
		received[key] = append(received[key], summary)
	}
	for id := range e.StaleAlertIDs {
		e.addCount(measureStaleAlerts, e.observations.Alerts[id].CaptureTime)
	}
	for _, camera := range e.truth.Cameras {
		for index, intrusion := range camera.Intrusions {
			if key := (intrusionKey{camera.ID, index}); camera.Analyzed && e.run.Contains(intrusion.Start) {
				e.evaluateIntrusion(e.cameras[camera.ID], intrusion, alertIDs[key], received[key])
			}
		}
	}
}

// matchAlerts assigns each alert to the intrusion nearest to its capture time.
func (e *evaluation) matchAlerts(addViolation func(Violation)) map[intrusionKey][]string {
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
				addViolation(NewViolation(WrongTimestamp, camera.ID, alert.CaptureTime,
					"alert %s has a time error of %v, but its intrusion was visible in %s",
					id, alert.TimeError, formatInterval(intrusion)))
			}
		} else if e.run.Contains(alert.CaptureTime) {
			addViolation(NewViolation(FalseAlert, camera.ID, alert.CaptureTime,
				"no intrusion was visible at the capture time of alert %s", id))
		}
	}
	return alertIDs
}

// evaluateDeliveries checks the stale mark of each delivery, and notes the stale alerts.
func (e *evaluation) evaluateDeliveries(consumer ConsumerObservation) consumerEvaluation {
	result := consumerEvaluation{
		roaming: consumer.Roaming, exemptions: listConsumerExemptions(e.truth.Faults, consumer),
		firstReceipts: make(map[string]time.Duration, len(consumer.Deliveries)),
	}
	for _, delivery := range consumer.Deliveries {
		if _, found := result.firstReceipts[delivery.AlertID]; !found {
			result.firstReceipts[delivery.AlertID] = delivery.ReceivedAt
			if delivery.Stale {
				e.StaleAlertIDs[delivery.AlertID] = true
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
	received []receipts) {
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
	e.evaluateReceipts(camera, onset, alertIDs, received)
}

// evaluateReceipts requires every consumer to receive an intrusion, and records the latency of the
// slowest one that had a working gateway.
func (e *evaluation) evaluateReceipts(camera *cameraEvaluation, onset time.Duration, alertIDs []string,
	received []receipts) {
	total := receipts{First: math.MaxInt64}
	for _, summary := range received {
		total.Count, total.FirstMissing = total.Count+summary.Count, cmp.Or(total.FirstMissing, summary.FirstMissing)
		if summary.Count > 0 {
			total.First = min(total.First, summary.First)
		}
		if summary.JudgedCount > 0 {
			total.Most, total.Last = max(total.Most, summary.Most), max(total.Last, summary.Last)
			e.getShard(summary.ShardIndex).onsetToAlert.AddSample(camera.ID, onset, summary.Last-onset)
		}
	}
	if total.Count < e.ConsumerCount {
		e.addViolation(NewViolation(AlertNotDelivered, camera.ID, onset,
			"%d of %d consumers never received alert %s, such as %s", e.ConsumerCount-total.Count, e.ConsumerCount,
			alertIDs[0], cmp.Or(total.FirstMissing, "all of one shard")))
	}
	if total.Count == 0 {
		return
	}
	total.Most, total.Last = max(total.Most, total.First), max(total.Last, total.First)
	latency, alert := total.Last-onset, e.observations.Alerts[alertIDs[0]]
	e.onsetToAlert.addSample(camera.ID, onset, latency)
	camera.addIfAlwaysHealthy(e.alwaysHealthy.onsetToAlert, onset, latency)
	e.sampleToAlert.addSample(camera.ID, onset, total.First-alert.CaptureTime)
	e.measureAlertPhases(camera, onset, alert, total)
	if latency > AlertLatencyLimit {
		e.addViolation(NewViolation(LateAlert, camera.ID, onset, "alert %s arrived %v after the onset, and the limit is %v",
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
