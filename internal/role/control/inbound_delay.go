package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// lateHeartbeatDelay is half of the time for which a node waits for a reply, so no usable link always has this delay.
	lateHeartbeatDelay = 200 * time.Millisecond
	// expiredHeartbeatDelay leaves too little of that time for the reply. A shorter delay makes no running node look dead.
	expiredHeartbeatDelay = 350 * time.Millisecond
	// minCongestionDuration is the shortest silence on which the planner acts.
	minCongestionDuration = 500 * time.Millisecond
	// maxRetransmissionWait is how long after the end of a congestion TCP may still delay a heartbeat.
	maxRetransmissionWait = 2 * time.Second
	// maxExcusedSilence bounds the time since a node's last heartbeat, so that it can fail during a congestion too.
	maxExcusedSilence = 10 * time.Second
)

// inboundLink is the link into the leader's machine or failure domain. It is congested while all heartbeats that cross
// it are late, and the expired ones have two or more origins. A dead node sends none, and one origin may itself be at
// fault, so neither makes the link congested.
type inboundLink struct {
	// getOrigin returns the machine or the failure domain of a node.
	getOrigin func(*cluster.Node) string
	// timelyAt is the arrival of the latest heartbeat that was not late. The other fields describe the later ones.
	timelyAt              time.Time
	lateOrigin            string
	hasSeveralLateOrigins bool
}

func newInboundLinks() []*inboundLink {
	return []*inboundLink{
		{getOrigin: func(node *cluster.Node) string { return node.Machine }, timelyAt: time.Now()},
		{getOrigin: (*cluster.Node).GetFailureDomain, timelyAt: time.Now()},
	}
}

// crossesLink reports whether the heartbeats of a node cross link. It is false until the node and the leader have registered.
func (m *monitor) crossesLink(health *nodeHealth, link *inboundLink) bool {
	leader := m.nodes[m.leaderName]
	return leader != nil && leader.registration != nil && health.registration != nil &&
		link.getOrigin(health.registration) != link.getOrigin(leader.registration)
}

// recordHeartbeatDelay ignores a delay that the clocks cannot measure, or that an election or a stall explains.
func (m *monitor) recordHeartbeatDelay(health *nodeHealth, heartbeat *controlclient.Heartbeat) {
	now := time.Now()
	delay := m.clock.Now().Sub(heartbeat.Time)
	isLate := heartbeat.Synchronized && m.timekeeping.isMeasured && delay > lateHeartbeatDelay &&
		!m.hasStalled(now) && now.After(m.getGracePeriodEnd())
	for _, link := range m.inboundLinks {
		switch {
		case !m.crossesLink(health, link):
		case !isLate:
			*link = inboundLink{getOrigin: link.getOrigin, timelyAt: now}
		case delay <= expiredHeartbeatDelay:
		case link.lateOrigin == "":
			link.lateOrigin = m.getLateOrigin(health.registration)
		case link.lateOrigin != m.getLateOrigin(health.registration):
			link.hasSeveralLateOrigins = true
		}
	}
}

// getLateOrigin returns the failure domain of node, whose machines share an uplink, or its machine in the leader's domain.
func (m *monitor) getLateOrigin(node *cluster.Node) string {
	if domain := node.GetFailureDomain(); domain != m.nodes[m.leaderName].registration.GetFailureDomain() {
		return domain
	}
	return node.Machine
}

// hasCaptureNodeBesideLeader reports whether a running capture node could take cameras without crossing link.
func (m *monitor) hasCaptureNodeBesideLeader(link *inboundLink) bool {
	for _, health := range m.nodes {
		if health.role == cluster.RoleCapture && health.registration != nil && !health.isSuspected && !m.crossesLink(health, link) {
			return true
		}
	}
	return false
}

// discountCongestion restarts the timeouts of the nodes behind a congested link. Their heartbeats time out, whereas those
// on the leader's side do not, so the planner would move every camera onto that link.
func (m *monitor) discountCongestion(now time.Time) {
	for _, link := range m.inboundLinks {
		duration := now.Sub(link.timelyAt)
		if !link.hasSeveralLateOrigins || duration < minCongestionDuration || !m.hasCaptureNodeBesideLeader(link) {
			continue
		}
		timeoutStart := now.Add(min(duration-minCongestionDuration, maxRetransmissionWait))
		for _, health := range m.nodes {
			if m.crossesLink(health, link) && now.Sub(health.reportedAt) < maxExcusedSilence &&
				timeoutStart.After(health.timeoutStart) {
				health.timeoutStart = timeoutStart
			}
		}
	}
}
