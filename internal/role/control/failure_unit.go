package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// overdueHeartbeatFactor is the number of its heartbeat intervals after which a node of a failed unit is suspected.
const overdueHeartbeatFactor = 1.25

// failureUnit is a machine or a named failure domain. Exactly one field is set.
//
// Capture nodes send the most heartbeats, so they show the loss of a unit's power or network first. Its other nodes are
// then suspected as soon as their own heartbeats are overdue, so that the views change once and not for each role.
type failureUnit struct{ machine, domain string }

// findFailedUnits sets failedUnits to the units whose capture nodes are all dead. One dead node implicates only its
// machine, and one that died before this leader's election shows nothing. The mutex must be held.
func (m *monitor) findFailedUnits() {
	m.failedUnits = map[failureUnit]time.Time{}
	deadCounts, hasLiveNode := map[failureUnit]int{}, map[failureUnit]bool{}
	for _, health := range m.nodes {
		for _, unit := range health.listUnits() {
			switch {
			case health.role != cluster.RoleCapture:
			case !health.isSuspected:
				hasLiveNode[unit] = true
			case health.hasDied:
				deadCounts[unit]++
				if health.heardAt.Compare(m.failedUnits[unit]) >= 0 {
					m.failedUnits[unit] = health.heardAt
				}
			}
		}
	}
	for unit := range m.failedUnits {
		if hasLiveNode[unit] || unit.domain != "" && deadCounts[unit] < 2 {
			delete(m.failedUnits, unit)
		}
	}
}

func (h *nodeHealth) listUnits() []failureUnit {
	if h.domain == "" {
		return []failureUnit{{machine: h.machine}}
	}
	return []failureUnit{{machine: h.machine}, {domain: h.domain}}
}

// hasFailedWithUnit reports whether a node is in a failed unit, and has not been heard since the unit's capture nodes
// missed their first heartbeat. The mutex must be held.
func (m *monitor) hasFailedWithUnit(health *nodeHealth) bool {
	if len(m.failedUnits) == 0 {
		return false
	}
	for _, unit := range health.listUnits() {
		heardAt, hasFailed := m.failedUnits[unit]
		if hasFailed && !health.heardAt.After(heardAt.Add(controlclient.GetHeartbeatInterval(cluster.RoleCapture))) {
			return true
		}
	}
	return false
}

// isOverdueInFailedUnit counts the grace period after an election as silence, because the unit's failure is known.
func (m *monitor) isOverdueInFailedUnit(health *nodeHealth, now time.Time) bool {
	silence := min(now.Sub(health.heardAt), now.Sub(health.timeoutStart)+electionGracePeriod)
	return silence.Seconds() >= overdueHeartbeatFactor*controlclient.GetHeartbeatInterval(health.role).Seconds() &&
		m.hasFailedWithUnit(health)
}

// listFailingRecordNodes returns the record nodes of failed units whose heartbeats are not overdue yet.
func (m *monitor) listFailingRecordNodes() map[string]bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.failingRecordNodes
}

// updateFailingRecordNodes replaces failingRecordNodes, which its readers keep. The mutex must be held.
func (m *monitor) updateFailingRecordNodes() {
	m.failingRecordNodes = map[string]bool{}
	for name, health := range m.nodes {
		if health.role == cluster.RoleRecord && !health.isSuspected && m.hasFailedWithUnit(health) {
			m.failingRecordNodes[name] = true
		}
	}
}

// omitFailingNodes keeps a new epoch off the record nodes that have probably failed and are not down yet, if the others
// make a complete nodeset in several failure domains.
func (p *nodesetPolicy) omitFailingNodes(subset []placement.Member) []placement.Member {
	failing := p.monitor.listFailingRecordNodes()
	if len(failing) == 0 {
		return subset
	}
	others := slices.DeleteFunc(slices.Clone(subset), func(member placement.Member) bool { return failing[member.Node.Name] })
	machines, domains := map[string]bool{}, map[string]bool{}
	for _, member := range others {
		if member.Node.CanTakeWork() {
			machines[member.Node.Machine], domains[member.Node.GetFailureDomain()] = true, true
		}
	}
	if len(machines) < p.config.NodesetSize || len(domains) < cluster.WriteCopyCount {
		return subset
	}
	return others
}
