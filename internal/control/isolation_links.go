package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A stalled node is replaced after majorStallTimeout if most of its cameras are affected, and otherwise
	// after minorStallTimeout. The shorter timeout exceeds a segment, which is how far apart nodes notice
	// a cluster-wide outage.
	majorStallTimeout = 1250 * time.Millisecond
	minorStallTimeout = 5 * time.Second
	// witnessPeriod is how long another node must have made progress to prove that the other role works.
	// It covers the different times at which nodes recover from a cluster-wide outage.
	witnessPeriod = 3 * time.Second
	// startupPeriod exempts a node that is still opening its epochs.
	startupPeriod = 10 * time.Second
	// A replaced node gets no cameras for a period that doubles each time within this range.
	minQuarantine = 5 * time.Second
	maxQuarantine = 5 * time.Minute
)

// linkReport is what a heartbeat says about a capture node's traffic to another role.
type linkReport struct {
	isStalled   bool
	isMajor     bool // the stall affects most cameras
	hasTraffic  bool
	isRecovered bool // the link works although the node has no cameras
}

// link is a role on which capture nodes depend.
type link struct {
	role        cluster.Role
	warningCode string
	readReport  func(*cluster.NodeReport) linkReport
}

var links = [...]link{
	{cluster.RoleRecord, "storage_unavailable", readRecordLink},
	{cluster.RoleDetect, "detection_unavailable", readDetectLink},
}

func readRecordLink(report *cluster.NodeReport) linkReport {
	capture := report.Capture
	return linkReport{
		isStalled: capture.UnacknowledgedCount > 0, isMajor: 2*capture.UnacknowledgedCount > capture.CameraCount,
		hasTraffic: capture.StreamingCount > 0, isRecovered: capture.SpoolBytes == 0,
	}
}

func readDetectLink(report *cluster.NodeReport) linkReport {
	if report.Analysis == nil {
		return linkReport{}
	}
	laneCount, isUsable := 0, report.Analysis.UsableDetectCount > 0
	for _, count := range report.Analysis.LaneCounts {
		laneCount += count
	}
	// Recording comes before analysis, so a node that cannot store video is no alternative.
	canStore := report.Capture.UnacknowledgedCount == 0
	return linkReport{isStalled: laneCount > 0 && !isUsable, isMajor: true, hasTraffic: isUsable && laneCount > 0 && canStore, isRecovered: isUsable}
}

// linkHealth is the history of one link of one capture node.
type linkHealth struct {
	linkReport
	changedAt  time.Time // of isStalled
	isIsolated bool
	isolatedAt time.Time
	quarantine time.Duration
}

func (h *nodeHealth) isIsolated() bool {
	for index := range h.links {
		if h.links[index].isIsolated {
			return true
		}
	}
	return false
}

// checkLink finds capture nodes whose link is stalled while that of others works. Without such a witness
// the other role is at fault, and a move would only separate cameras from their spools.
func (m *monitor) checkLink(now time.Time, captures []*nodeHealth, index int) {
	witnessCount, stalledCount := 0, 0
	for _, health := range captures {
		state, report := &health.links[index], links[index].readReport(&health.report)
		if report.isStalled != state.isStalled || state.changedAt.IsZero() {
			state.changedAt = now
		}
		state.linkReport = report
		if state.isStalled || state.isIsolated || health.report.Capture.SpoolBytes > 0 {
			health.healthySince = now
		}
		switch {
		case health.isIsolated():
		case state.isStalled:
			stalledCount++
		case state.hasTraffic && now.Sub(state.changedAt) >= witnessPeriod:
			witnessCount++
		}
	}
	for _, health := range captures {
		state := &health.links[index]
		timeout, hasWitnesses := minorStallTimeout, witnessCount >= max(stalledCount, 1)
		if state.isMajor {
			timeout, hasWitnesses = majorStallTimeout, witnessCount > 0
		}
		switch {
		case state.isIsolated:
			if elapsed := now.Sub(state.isolatedAt); !state.isStalled && (elapsed >= maxQuarantine || elapsed >= state.quarantine && state.isRecovered) {
				state.isIsolated = false
				sendSignal(m.changed)
			}
		case state.isStalled && hasWitnesses && now.Sub(state.changedAt) >= timeout && now.Sub(health.registeredAt) >= startupPeriod:
			state.startQuarantine(now)
			m.logger.Warn("capture node is cut off from a role that others reach", "peer", health.registration.Name, "role", links[index].role)
			sendSignal(m.changed)
		}
	}
}

func (h *linkHealth) startQuarantine(now time.Time) {
	if now.Sub(h.isolatedAt) > 4*h.quarantine+stablePeriod {
		h.quarantine = 0
	}
	h.isIsolated, h.isolatedAt = true, now
	h.quarantine = min(max(2*h.quarantine, minQuarantine), maxQuarantine)
}
