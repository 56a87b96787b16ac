package control

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// A node is overloaded when its heartbeats take overloadDelay longer than the network needs, averaged
	// over delaySmoothing of them. Each counts for at most maxCountedDelay, so three are too few.
	overloadDelay   = 20 * time.Millisecond
	delaySmoothing  = 32
	maxCountedDelay = 200 * time.Millisecond
	// A heartbeat above staleHeartbeatDelay was held by a partition or a pause, and is not counted.
	staleHeartbeatDelay = 500 * time.Millisecond
)

func (h *nodeHealth) recordQueueingDelay(heartbeat *controlclient.Heartbeat, now clock.Time) {
	if delay := now.Sub(heartbeat.Time) - heartbeat.ClockErrorBound; delay <= staleHeartbeatDelay {
		h.queueingDelay += (min(max(delay, 0), maxCountedDelay) - h.queueingDelay) / delaySmoothing
	}
}

// isOverloaded reports whether most capture nodes are overloaded. One that is silent is then probably
// only slow, and its cameras would make the next node miss its heartbeats (journal/metro-local.md).
func (m *monitor) isOverloaded() bool {
	nodeCount, overloadedCount := 0, 0
	for _, health := range m.nodes {
		if health.role == cluster.RoleCapture && health.isAlive() {
			nodeCount++
			if health.queueingDelay > overloadDelay {
				overloadedCount++
			}
		}
	}
	return 2*overloadedCount > nodeCount
}
