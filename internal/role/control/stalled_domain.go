package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// stalledCommitTime is half of the limit on recording lag. The rest is for a segment's duration and a new epoch.
	stalledCommitTime = 2500 * time.Millisecond
	// healthyCommitTime bounds the commits of a domain that can take both copies.
	healthyCommitTime = 500 * time.Millisecond
	// recentHeartbeatAge is less than the time in which the lag rises to stalledCommitTime, so that a record node which has
	// stopped is not taken for one behind a cut.
	recentHeartbeatAge = 500 * time.Millisecond
)

// checkStalledDomain lets epochs accept two copies in one of two failure domains while every record node of the other
// has a stalled commit, long before those nodes declare their disks hung. A node cannot decide that alone, because a
// stall of all disks leaves nowhere better to write. The allowance lasts for memberDownTimeout, since a slow disk that
// writers avoid has no commit to report. A cut between the two domains has the same effect.
func (p *nodesetPolicy) checkStalledDomain() {
	if p.hasStalledDomain() || p.hasCutBetweenDomains() {
		wasAllowed := p.isOneDomainAllowed()
		p.oneDomainUntil = time.Now().Add(memberDownTimeout)
		if !wasAllowed {
			p.logger.Warn("one of two failure domains is stalled or unreachable for writers; both copies may go to the other")
			p.markOutdatedNodesets()
		}
	}
}

func (p *nodesetPolicy) isOneDomainAllowed() bool { return time.Now().Before(p.oneDomainUntil) }

func (p *nodesetPolicy) hasStalledDomain() bool {
	nodesByDomain := map[string][]cluster.Node{}
	for _, node := range p.store.getLayout().ListWritableNodes() {
		domain := node.GetFailureDomain()
		if nodesByDomain[domain] = append(nodesByDomain[domain], node); len(nodesByDomain) > cluster.WriteCopyCount {
			return false
		}
	}
	var isStalled, hasHealthyQuorum bool
	for _, nodes := range nodesByDomain {
		shortest, longest, machines := stalledCommitTime, time.Duration(0), map[string]bool{}
		for _, node := range nodes {
			report := p.monitor.getHealth(node.Name).report.Record
			if report == nil {
				return false
			}
			shortest, longest, machines[node.Machine] = min(shortest, report.SyncLatency), max(longest, report.SyncLatency), true
		}
		isStalled = isStalled || shortest >= stalledCommitTime
		hasHealthyQuorum = hasHealthyQuorum || longest < healthyCommitTime && len(machines) >= cluster.WriteCopyCount
	}
	return isStalled && hasHealthyQuorum
}

// hasCutBetweenDomains reports whether a capture node reaches two record machines of its own domain and none of the only
// other one, although those send heartbeats. A leader hears both sides of such a cut through a witness.
func (p *nodesetPolicy) hasCutBetweenDomains() bool {
	layout := p.store.getLayout()
	if layout.CountWritableDomains() != cluster.WriteCopyCount {
		return false
	}
	return slices.ContainsFunc(layout.ListNodes(cluster.RoleCapture), func(writer cluster.Node) bool {
		health := p.monitor.getHealth(writer.Name)
		report := health.report.Capture
		if !health.isAlive() || report == nil || len(report.UnreachableRecordNodes) == 0 ||
			report.MaxRecordingLag < stalledCommitTime && !p.isOneDomainAllowed() {
			return false
		}
		localMachines, isRemoteRunning := map[string]bool{}, false
		for _, member := range layout.getRecordSubset(writer.Name) {
			isLocal := member.Node.GetFailureDomain() == writer.GetFailureDomain()
			switch isReachable := !slices.Contains(report.UnreachableRecordNodes, member.Node.Name); {
			case !member.Node.CanTakeWork():
			case isReachable && !isLocal:
				return false
			case isReachable:
				localMachines[member.Node.Machine] = true
			case !isLocal:
				isRemoteRunning = isRemoteRunning || time.Since(p.monitor.getHealth(member.Node.Name).heardAt) < recentHeartbeatAge
			}
		}
		return isRemoteRunning && len(localMachines) >= cluster.WriteCopyCount
	})
}
