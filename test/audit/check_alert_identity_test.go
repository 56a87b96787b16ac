//go:build linux

package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

const ownerPollInterval = 250 * time.Millisecond

func (raised alert) String() string {
	return fmt.Sprintf("{%s at %s, onset %s, linked to %v, %s}", raised.ID, formatTime(raised.CaptureTime),
		formatTime(raised.OnsetTime), raised.listLinkedIDs(), raised.State)
}

func (a *audit) trackOwners(ctx context.Context, gateway client) {
	for sleepContext(ctx, ownerPollInterval) {
		a.recordOwners(gateway)
	}
}

func (a *audit) recordOwners(gateway client) {
	sentAt := time.Now()
	cameras, _ := listItems[camera](gateway, "cameras?limit=1000") // Another gateway reports the owners meanwhile.
	for _, listed := range cameras {
		appendLocked(&a.history, &a.assignments, observation[camera]{
			cameraID: listed.ID, call: interval{sentAt, time.Now()}, value: listed,
		})
	}
}

// listAssignments returns what the gateways reported about a camera's nodes during an interval.
func (a *audit) listAssignments(cameraID string, during interval) (assignments []camera) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	during = during.addMargin(2 * ownerPollInterval)
	for _, observed := range a.assignments {
		if observed.cameraID == cameraID && observed.call.overlaps(during) {
			assignments = append(assignments, observed.value)
		}
	}
	return assignments
}

func (f faultRecord) hasFailedNode(name string) bool {
	return slices.ContainsFunc(f.failedNodes, func(failed *node) bool { return failed.Name == name })
}

// hasFailedOwner reports whether one of the fault's failed nodes owned the camera at any time of the fault.
func (a *audit) hasFailedOwner(fault faultRecord, cameraID string) bool {
	return slices.ContainsFunc(a.listAssignments(cameraID, fault.interval), func(assigned camera) bool {
		return fault.hasFailedNode(assigned.Owner)
	})
}

// hasPartitionedStandby reports whether a partition cut off the camera's standby during an interval.
func (a *audit) hasPartitionedStandby(cameraID string, during interval) bool {
	return a.hasFault(during, func(fault faultRecord) bool {
		return strings.HasPrefix(fault.name, "partition") &&
			slices.ContainsFunc(a.listAssignments(cameraID, fault.interval), func(assigned camera) bool {
				return fault.hasFailedNode(assigned.Standby)
			})
	})
}

// isUpgradedBefore reports whether a rolling upgrade had replaced the named node before the given time.
func (a *audit) isUpgradedBefore(name string, at time.Time) bool {
	return slices.ContainsFunc(a.faults, func(fault faultRecord) bool {
		return strings.HasPrefix(fault.name, "upgrade/") && fault.target == name && !fault.End.After(at)
	})
}

// hasNodeOfRelease reports whether a node of role still ran the release at the given time.
func (a *audit) hasNodeOfRelease(role string, at time.Time) bool {
	return at.Before(a.upgradeEnd) && slices.ContainsFunc(a.getNodes(role), func(member *node) bool {
		return !a.isUpgradedBefore(member.Name, at)
	})
}

// checkSecondAlerts accepts several IDs for one intrusion only if they are linked, and only around a failure of the
// camera's owner. A standby that is cut off must assume such a failure.
func (a *audit) checkSecondAlerts(cameraID string, intrusion interval, alerts []alert) {
	isLinked := true
	for index, later := range alerts[1:] {
		isLinked = isLinked && slices.ContainsFunc(alerts[:index+1], func(earlier alert) bool {
			return slices.Contains(earlier.listLinkedIDs(), later.ID) && slices.Contains(later.listLinkedIDs(), earlier.ID)
		})
	}
	if slices.ContainsFunc(alerts, func(raised alert) bool { return len(raised.SameAs) == 0 }) {
		a.addCount("second_alerts_without_same_as", 1)
	}
	var kind string
	switch {
	case !isLinked:
		kind = "alert-not-linked"
	case a.hasPartitionedStandby(cameraID, intrusion):
	case !a.hasFault(intrusion, func(fault faultRecord) bool { return a.hasFailedOwner(fault, cameraID) }):
		kind = "alert-duplicated"
	case a.simulator.isCritical(cameraID) && len(alerts[1].SameAs) == 0 &&
		!a.hasFault(intrusion, func(fault faultRecord) bool { return !fault.isCrash || fault.stopsService }):
		kind = "late/alert-linked-by-position" // A standby that keeps up sees the onset too.
	}
	if kind == "" {
		a.addCount("second_alerts", 1)
		return
	}
	a.addFinding(kind, intrusion.End, "%s (%s) %s has %v", cameraID, a.simulator.specs[cameraID]["priority"], intrusion,
		alerts)
}

// checkAlertUnchanged compares an alert that a client saw with the stored one. Those of the release can change.
func (a *audit) checkAlertUnchanged(seen alert, stored []alert) {
	index := slices.IndexFunc(stored, func(kept alert) bool { return kept.ID == seen.ID })
	if index >= 0 && seen.CaptureTime.After(a.upgradeEnd) &&
		(!stored[index].CaptureTime.Equal(seen.CaptureTime) || !stored[index].OnsetTime.Equal(seen.OnsetTime)) {
		a.addFinding("alert-changed", seen.CaptureTime, "%s is finally %s", seen, stored[index])
	}
}
