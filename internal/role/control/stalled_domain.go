package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// stalledCommitTime is half of the limit on recording lag. The rest is for a segment's duration and a new epoch.
	stalledCommitTime = 2500 * time.Millisecond
	// healthyCommitTime bounds the commits of a domain that can take both copies.
	healthyCommitTime = 500 * time.Millisecond
)

// checkStalledDomain lets epochs accept two copies in one of two failure domains while every record node of the other
// has a stalled commit, long before those nodes declare their disks hung. A node cannot decide that alone, because a
// stall of all disks leaves nowhere better to write. The allowance lasts for memberDownTimeout, since a slow disk that
// writers avoid has no commit to report.
func (p *nodesetPolicy) checkStalledDomain() {
	if p.hasStalledDomain() {
		wasAllowed := p.isOneDomainAllowed()
		p.oneDomainUntil = time.Now().Add(memberDownTimeout)
		if !wasAllowed {
			p.logger.Warn("the disks of one of two failure domains are stalled; both copies may go to the other")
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
