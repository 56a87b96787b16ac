package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// A node is replaced after majorStallTimeout if practically none of its cameras makes progress. The
	// timeout exceeds a segment, which is how far apart nodes notice a cluster-wide outage.
	majorStallTimeout = 1250 * time.Millisecond
	// lagThreshold is the recording lag above which a capture node counts as congested.
	lagThreshold = 2 * time.Second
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
	isMajor     bool // the stall affects at least 90% of the cameras
	hasTraffic  bool
	isRecovered bool // the link works although the node has no cameras
}

// link is a role on which capture nodes depend.
type link struct {
	role        cluster.Role
	warningCode string
	readReport  func(*cluster.NodeReport) linkReport
}

const recordLinkIndex = 0

var links = [...]link{
	recordLinkIndex: {cluster.RoleRecord, "storage_unavailable", readRecordLink},
	{cluster.RoleDetect, "detection_unavailable", readDetectLink},
}

func readRecordLink(report *cluster.NodeReport) linkReport {
	capture := report.Capture
	return linkReport{
		isStalled: capture.UnacknowledgedCount > 0, isMajor: 10*capture.UnacknowledgedCount >= 9*max(capture.StreamingCount,
			1),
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
	return linkReport{
		isStalled: laneCount > 0 && !isUsable, isMajor: true, hasTraffic: isUsable && laneCount > 0, isRecovered: isUsable,
	}
}

// linkHealth is the history of one link of one capture node.
type linkHealth struct {
	linkReport
	changedAt  time.Time // of isStalled or isMajor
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

func (h *nodeHealth) isCongested() bool {
	report := h.report.Capture
	return report != nil && (report.UnacknowledgedCount > 0 || report.MaxRecordingLag > lagThreshold || h.isLagging())
}

// mayBeLate is false when a recent heartbeat says that none of the node's video waits for storage.
func (h *nodeHealth) mayBeLate() bool {
	report := h.report.Capture
	return report == nil || report.LaggingCount+report.UnacknowledgedCount > 0 ||
		time.Since(h.heardAt) > 2*controlclient.GetHeartbeatInterval(cluster.RoleCapture)
}

// isLagging reports whether so many cameras wait for storage that the node itself is the bottleneck.
func (h *nodeHealth) isLagging() bool {
	report := h.report.Capture
	return report != nil && report.LaggingCount > 1 && 4*report.LaggingCount >= report.CameraCount
}

// hasSlackWithout reports whether few enough other capture machines are down or isolated to take machine
// out too. Otherwise each evacuation could overload the next node and cause another.
func (m *monitor) hasSlackWithout(machine string) bool {
	machines, impaired := map[string]bool{}, map[string]bool{machine: true}
	for name, health := range m.nodes {
		if health.role == cluster.RoleCapture && !m.inactiveNodes[name] {
			machines[health.machine] = true
			if health.isSuspected || health.isIsolated() || health.report.Stopping {
				impaired[health.machine] = true
			}
		}
	}
	return len(impaired) <= max(1, len(machines)/10)
}

// checkLink finds capture nodes whose link is stalled while that of others works. Without such a witness
// the other role is at fault, and a move would only separate cameras from their spools.
func (m *monitor) checkLink(now time.Time, captures []*nodeHealth, index int) {
	witnessCount := 0
	for _, health := range captures {
		state, report := &health.links[index], links[index].readReport(&health.report)
		if report.isStalled != state.isStalled || report.isMajor != state.isMajor || state.changedAt.IsZero() {
			state.changedAt = now
		}
		state.linkReport = report
		if state.isStalled || state.isIsolated || health.isCongested() || health.report.Capture.SpoolBytes > 0 {
			health.healthySince = now
		}
		switch {
		case health.isIsolated(), health.isCongested(), state.isStalled:
		case state.hasTraffic && now.Sub(state.changedAt) >= witnessPeriod:
			witnessCount++
		}
	}
	for _, health := range captures {
		state := &health.links[index]
		switch {
		case state.isIsolated:
			if elapsed := now.Sub(state.isolatedAt); !state.isStalled &&
				(elapsed >= maxQuarantine || elapsed >= state.quarantine && state.isRecovered) {
				state.isIsolated = false
				concurrency.SendSignal(m.changed)
			}
		case !state.isStalled, !state.isMajor, witnessCount == 0:
		case now.Sub(state.changedAt) >= majorStallTimeout && now.Sub(health.registeredAt) >= startupPeriod &&
			m.hasSlackWithout(health.machine):
			state.startQuarantine(now)
			m.logger.Warn("capture node is cut off from a role that others reach", "peer", health.registration.Name, "role",
				links[index].role)
			concurrency.SendSignal(m.changed)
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

// listPartitionedRecordNodes returns the record nodes that are up and that a capture node cannot reach.
func (c *controller) listPartitionedRecordNodes(health *nodeHealth) []string {
	if health.report.Capture == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(health.report.Capture.UnreachableRecordNodes), func(name string) bool {
		return c.nodes[name].DownSince != 0
	})
}
