package control

import (
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// missedHeartbeatLimit is the number of heartbeat intervals after which a node is suspected.
	missedHeartbeatLimit = 4
	// electionGracePeriod lets nodes find a new leader, or one that was stalled, before timeouts start.
	electionGracePeriod = 400 * time.Millisecond
	// coldStartGracePeriod replaces it for a leader that has just started, as other nodes may be doing.
	coldStartGracePeriod = 4 * time.Second
	// stallThreshold is the time between two checks that means the leader itself was not running.
	stallThreshold = 500 * time.Millisecond
)

func (h *nodeHealth) getSilence(now time.Time) time.Duration {
	return min(now.Sub(h.heardAt), now.Sub(h.timeoutStart))
}

func (m *monitor) getGracePeriodEnd() time.Time { return m.resumedAt.Add(electionGracePeriod) }

// hasStalled reports whether the leader has stalled since its last check.
func (m *monitor) hasStalled(now time.Time) bool { return now.Sub(m.checkedAt) > stallThreshold }

// discountStall excludes the time since the last check from all timeouts. The first stall of a node's
// silence restarts its timeout. Later ones only suspend it, or a leader that stalls often would never
// suspect a dead node.
func (m *monitor) discountStall(now time.Time) {
	for _, health := range m.nodes {
		if health.hasRestartedTimeout {
			health.timeoutStart = health.timeoutStart.Add(now.Sub(m.checkedAt))
		} else {
			health.timeoutStart, health.hasRestartedTimeout = now.Add(electionGracePeriod), true
		}
	}
	m.resumedAt = now
	m.timekeeping.postponeChoice(m.checkedAt, now)
}

func (m *monitor) setSharedDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sharedDelay = delay
}

// suspectSilentNodes leaves capture nodes to the planner, which compares their silence with that of their peers.
func (m *monitor) suspectSilentNodes(now time.Time) {
	if now.Before(m.getGracePeriodEnd()) {
		return
	}
	for _, health := range m.nodes {
		if health.role == cluster.RoleCapture || health.isSuspected {
			continue
		}
		timeout := missedHeartbeatLimit*controlclient.GetHeartbeatInterval(health.role) + m.sharedDelay
		if health.getSilence(now) >= timeout || m.isOverdueInFailedUnit(health, now) {
			health.isSuspected = true
			concurrency.SendSignal(m.changed)
		}
	}
	m.updateFailingRecordNodes()
}
