//go:build linux

package audit

import (
	"slices"
	"strings"
	"time"
)

const (
	alertLatencyLimit = 3 * time.Second
	staleAge          = 10 * time.Second
	// deliveryTolerance is the time allowed between a gateway's write of an event and its receipt.
	deliveryTolerance = eventSilenceTimeout
	clockTolerance    = 100 * time.Millisecond
)

func (a *audit) checkAlerts(gateway client, cameraID string, intrusions []interval) error {
	stored, err := listItems[alert](gateway, "alerts?limit=5&camera="+cameraID)
	if err != nil {
		return err
	}
	for _, kept := range stored {
		if a.window.contains(kept.CaptureTime) && !slices.ContainsFunc(intrusions, kept.matchesIntrusion) {
			a.addFinding("alert-without-intrusion", kept.CaptureTime, "%s %s", cameraID, kept)
		}
	}
	deliveredAt := map[string]time.Time{}
	var eventsByConsumer [][]observation[alert]
	for _, events := range a.alertEvents {
		events = filterByCamera(events, cameraID)
		eventsByConsumer = append(eventsByConsumer, events)
		for _, event := range events {
			storableAt := a.getStorableTime(event)
			if first, ok := deliveredAt[event.value.ID]; !ok || storableAt.Before(first) {
				deliveredAt[event.value.ID] = storableAt
			}
			a.checkStaleFlag(event.value, event.gateway, interval{
				event.call.End.Add(-min(deliveryTolerance, event.call.End.Sub(event.call.Start))), event.call.End,
			})
			a.checkAlertUnchanged(event.value, stored)
			if !slices.ContainsFunc(stored, func(kept alert) bool {
				return kept.ID == event.value.ID
			}) && !a.isBeforeClusterKill(event.call.End) {
				a.addFinding("alert-not-stored", event.call.End, "%s delivered %s %s", event.gateway, cameraID, event.value.ID)
			}
		}
	}
	for _, intrusion := range intrusions {
		if a.window.contains(intrusion.Start) {
			a.checkIntrusion(cameraID, intrusion, stored, eventsByConsumer)
		}
	}
	a.checkAlertLists(cameraID, stored, deliveredAt)
	return nil
}

// getStorableTime returns the time of a delivery, or the time at which the links healed for one inside a rack that
// was cut off from the event group's majority.
func (a *audit) getStorableTime(event observation[alert]) time.Time {
	if fault := a.getLatestFault(event.call.End); fault.name == "partition/rack" && event.call.End.Before(fault.undoneAt) &&
		strings.Contains(fault.target, event.gateway) {
		return fault.undoneAt
	}
	return event.call.End
}

// isBeforeClusterKill reports whether every node was killed before an alert delivered at that time had to be stored.
func (a *audit) isBeforeClusterKill(at time.Time) bool {
	return slices.ContainsFunc(a.faults, func(fault faultRecord) bool {
		return fault.name == "kill/cluster" && fault.Start.Sub(at).Abs() < time.Second
	})
}

func (raised alert) matchesIntrusion(intrusion interval) bool {
	return intrusion.addMargin(captureTimeTolerance).contains(raised.CaptureTime)
}

// checkStaleFlag checks an alert whose age the gateway computed at some time in delivery.
func (a *audit) checkStaleFlag(delivered alert, gateway string, delivery interval) {
	delivery = delivery.addMargin(clockTolerance)
	staleAt := delivered.CaptureTime.Add(staleAge - time.Duration(delivered.TimeErrorMillis)*time.Millisecond)
	if delivered.Stale && delivery.End.Before(staleAt) || !delivered.Stale && delivery.Start.After(staleAt) {
		a.addFinding("alert-wrong-stale-flag", delivery.End, "%s: %s from %s has stale=%t", gateway, delivered.ID,
			formatTime(delivered.CaptureTime), delivered.Stale)
	}
}

func (a *audit) checkIntrusion(cameraID string, intrusion interval, stored []alert,
	eventsByConsumer [][]observation[alert]) {
	a.addCount("intrusions", 1)
	priority := a.simulator.specs[cameraID]["priority"]
	alerts := slices.DeleteFunc(slices.Clone(stored), func(kept alert) bool { return !kept.matchesIntrusion(intrusion) })
	isHealthy := !a.isLossPermitted(cameraID, intrusion) && !a.hasFault(intrusion, func(fault faultRecord) bool {
		return fault.stopsAnalysis
	})
	if len(alerts) == 0 && isHealthy {
		a.addFinding("intrusion-missed", intrusion.End, "%s (%s) %s", cameraID, priority, intrusion)
	}
	if len(alerts) > 1 {
		a.checkSecondAlerts(cameraID, intrusion, alerts)
	}
	for consumerIndex, events := range eventsByConsumer {
		for _, kept := range alerts {
			if !slices.ContainsFunc(events, func(event observation[alert]) bool {
				// A gateway of 62b128f delivers only one of the linked alerts.
				return event.value.ID == kept.ID ||
					slices.Contains(kept.listLinkedIDs(), event.value.ID) && a.hasNodeOfRelease("gateway", kept.CaptureTime)
			}) {
				a.addFinding("alert-not-delivered", kept.CaptureTime, "consumer %d never received %s of %s", consumerIndex, kept.ID,
					cameraID)
			}
		}
		first := slices.IndexFunc(events, func(event observation[alert]) bool {
			return event.value.matchesIntrusion(intrusion)
		})
		if isIntermittent := consumerIndex == len(a.gateways); first < 0 || !isHealthy || isIntermittent {
			continue
		}
		if event := events[first]; event.call.End.Sub(intrusion.Start) > alertLatencyLimit {
			a.addFinding("late/alert", event.call.End, "%s (%s) reached consumer %d on %s after %s", cameraID, priority,
				consumerIndex, event.gateway, event.call.End.Sub(intrusion.Start))
		}
	}
}

// checkAlertLists allows for the storage of an alert to follow its delivery by alertLatencyLimit.
func (a *audit) checkAlertLists(cameraID string, stored []alert, deliveredAt map[string]time.Time) {
	for _, list := range filterByCamera(a.alertLists, cameraID) {
		a.addCount("alert_lists", 1)
		listedIDs := map[string]bool{}
		for _, listed := range list.value {
			a.checkStaleFlag(listed, list.gateway, list.call)
			a.checkAlertUnchanged(listed, stored)
			if listedIDs[listed.ID] || listed.Camera != cameraID || !list.query.contains(listed.CaptureTime) {
				a.addFinding("alert-list-wrong-item", list.call.End, "%s %s %s has %+v", list.gateway, cameraID, list.query, listed)
			}
			listedIDs[listed.ID] = true
		}
		for _, kept := range stored {
			at, isDelivered := deliveredAt[kept.ID]
			margin := time.Duration(0)
			if kept.CaptureTime.Before(a.upgradeEnd) {
				margin = clockTolerance // Two analyzers of the release can store one ID with different capture times.
			}
			isInQuery := list.query.contains(kept.CaptureTime.Add(-margin)) && list.query.contains(kept.CaptureTime.Add(margin))
			if isDelivered && isInQuery && !listedIDs[kept.ID] && list.call.Start.Sub(at) > alertLatencyLimit {
				a.addFinding("list-omits-alert", list.call.End, "%s %s, called %s, lacks %s, delivered at %s", list.gateway,
					cameraID, list.call, kept.ID, formatTime(at))
			}
		}
	}
}
