package control

import (
	"log/slog"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

const (
	// memberDownTimeout is how long a record node may be down before writers leave its nodesets. A
	// restart or a reboot is shorter, and costs no epoch.
	memberDownTimeout = time.Minute
	// These bound the epochs that one scan marks as outdated, because of a member and for balance.
	maxRenewals          = 200
	maxBalancingRenewals = 20
	// maxProposals bounds the nodesets that one scan computes for each of those purposes, and thereby the time for which a
	// step delays a failover. The order of a map's iteration gives the next scan other cameras.
	maxProposals = 500
)

// nodesetPolicy chooses the nodesets of new epochs, and marks the open epochs that would get a better one.
type nodesetPolicy struct {
	store   *stateStore
	monitor *monitor
	clock   *clock.Clock
	logger  *slog.Logger
	config  Config

	// oneDomainUntil is set by checkStalledDomain.
	oneDomainUntil time.Time
	avoided        avoidedNodes
}

// listUsableRecordNodes returns the writable record nodes, and the active ones that may be restarting.
func (p *nodesetPolicy) listUsableRecordNodes() map[string]*cluster.Node {
	usable := map[string]*cluster.Node{}
	for _, node := range p.store.getLayout().ListWritableNodes() {
		usable[node.Name] = new(node)
	}
	for _, node := range p.store.getLayout().ListNodes(cluster.RoleRecord) {
		if node.State == cluster.NodeActive && node.DownSince != 0 && p.clock.Now().Sub(node.DownSince) < memberDownTimeout {
			usable[node.Name] = new(node)
		}
	}
	return usable
}

// needsPlainEpoch reports whether the writer is blocked because the members that are up and have a working disk
// contain no write quorum, and would not be in a new epoch. That is the case when one of two failure domains fails.
func (p *nodesetPolicy) needsPlainEpoch(camera *cluster.Camera, epoch *cluster.Epoch) bool {
	listRunning := func(nodeset []string) []string {
		return slices.DeleteFunc(slices.Clone(nodeset), func(member string) bool {
			return p.store.nodes[member].DownSince != 0 || p.store.nodes[member].HasNoWorkingDisk()
		})
	}
	return epoch.Domains != nil && !epoch.HasWriteQuorum(listRunning(epoch.Nodeset)) &&
		len(listRunning(p.chooseNodeset(camera, epoch.Owner))) >= cluster.WriteCopyCount
}

// needsSpanningEpoch reports whether the epoch accepts two copies in one failure domain, although its writer
// can avoid that.
func (p *nodesetPolicy) needsSpanningEpoch(epoch *cluster.Epoch) bool {
	return p.store.getLayout().AllowsQuorumInOneDomain(epoch)
}

// nodesetRating counts the usable machines of a nodeset, those among its first two members, and their failure
// domains up to placement.SpreadDomainCount. spaceCount counts the domains with space on a running node,
// up to WriteCopyCount.
type nodesetRating struct{ memberCount, pairCount, domainCount, spaceCount int }

func rateNodeset(nodeset []string, usable map[string]*cluster.Node) (rating nodesetRating) {
	machines, domains := make([]string, 0, placement.MaxNodesetSize), make([]string, 0, placement.MaxNodesetSize)
	var domainWithSpace string
	for index, member := range nodeset {
		node, isUsable := usable[member]
		if !isUsable || slices.Contains(machines, node.Machine) {
			continue
		}
		machines = append(machines, node.Machine)
		if index < cluster.WriteCopyCount {
			rating.pairCount++
		}
		if node.DownSince == 0 && !node.Capacity.IsFull && node.GetFailureDomain() != domainWithSpace {
			domainWithSpace, rating.spaceCount = node.GetFailureDomain(), min(rating.spaceCount+1, cluster.WriteCopyCount)
		}
		if !slices.Contains(domains, node.GetFailureDomain()) {
			domains = append(domains, node.GetFailureDomain())
		}
	}
	rating.memberCount, rating.domainCount = len(machines), min(len(domains), placement.SpreadDomainCount)
	return rating
}

func (r nodesetRating) exceedsInAnyCount(other nodesetRating) bool {
	return r.memberCount > other.memberCount || r.pairCount > other.pairCount || r.domainCount > other.domainCount ||
		r.spaceCount > other.spaceCount
}

func (p *nodesetPolicy) hasBetterNodeset(camera *cluster.Camera, epoch *cluster.Epoch, usable map[string]*cluster.Node,
	best nodesetRating, remainingProposals *int) bool {
	current := rateNodeset(epoch.Nodeset, usable)
	if current.memberCount < len(epoch.Nodeset) && slices.ContainsFunc(epoch.Nodeset, func(member string) bool {
		return p.store.nodes[member].IsLeaving()
	}) {
		return true
	}
	if !best.exceedsInAnyCount(current) || *remainingProposals == 0 {
		return false
	}
	*remainingProposals--
	return rateNodeset(p.chooseNodeset(camera, epoch.Owner), usable).exceedsInAnyCount(current)
}

// areRecordNodesStable reports whether no record node has just started, or is about to return.
func (p *nodesetPolicy) areRecordNodesStable() bool {
	return !slices.ContainsFunc(p.store.getLayout().ListNodes(cluster.RoleRecord), func(node cluster.Node) bool {
		if node.DownSince != 0 {
			return p.clock.Now().Sub(node.DownSince) < memberDownTimeout
		}
		health := p.monitor.getHealth(node.Name)
		return !health.isStable()
	})
}

func (p *nodesetPolicy) rebalanceNodesets() {
	imbalance := p.store.load.GetRecordImbalance(p.store.getLayout().Topology)
	if len(imbalance) == 0 {
		return
	}
	reachesDeficit := map[string]bool{} // by writer
	for _, writer := range p.store.getLayout().ListNodes(cluster.RoleCapture) {
		reachesDeficit[writer.Name] = slices.ContainsFunc(p.store.getLayout().getRecordSubset(writer.Name),
			func(member placement.Member) bool { return imbalance[member.Node.Name] < 0 })
	}
	hasExcess := func(member string) bool { return imbalance[member] > 0 }
	markedCount, proposalCount := 0, 0
	for _, camera := range p.store.cameras {
		if markedCount == maxBalancingRenewals || proposalCount == maxProposals {
			return
		}
		epoch, _ := camera.GetLatestEpoch()
		if !reachesDeficit[epoch.Owner] && !slices.ContainsFunc(epoch.Nodeset, hasExcess) || !p.isSettled(camera) {
			continue
		}
		proposalCount++
		current := epoch.Nodeset
		proposed, parity := p.chooseMembers(camera, epoch.Owner, false)
		if epoch.Parity != nil && parity != nil { // The encoder keeps little of the video.
			current, proposed = []string{current[0], ""}, []string{proposed[0], ""}
		}
		if imbalance.ApplyIfReduced(&camera.Spec, current, proposed) {
			p.markOutdated(camera.ID, epoch.Number)
			markedCount++
		}
	}
}

func (p *nodesetPolicy) markOutdated(cameraID string, epochNumber uint32) {
	if camera, epoch, err := p.store.copyEpoch(cameraID, epochNumber); err == nil {
		epoch.Outdated = true
		p.store.storeCamera(camera)
		p.store.hasPendingWork = true
	}
}

// isSettled reports whether a camera may get a new epoch only for the sake of balance.
func (p *nodesetPolicy) isSettled(camera *cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	return planner.MayRebalance(camera) && p.clock.Now().Sub(epoch.OpenedAt) >= stablePeriod
}

func (p *nodesetPolicy) chooseNodeset(camera *cluster.Camera, writer string) []string {
	nodeset, _ := p.chooseMembers(camera, writer, false)
	return nodeset
}

// chooseMembers returns the Nodeset and the Parity of a new epoch.
func (p *nodesetPolicy) chooseMembers(camera *cluster.Camera, writer string, isImport bool) ([]string, *cluster.ParityGroup) {
	subset := p.omitFailingNodes(p.store.getLayout().getRecordSubset(writer))
	if !isImport && p.getParityWindow(camera) != 0 {
		if nodeset, parity := p.chooseCodedNodeset(placement.CodedRequest{
			Topology: p.store.getLayout().Topology, Camera: camera, Writer: writer, Subset: subset, Failing: p.monitor.listFailingRecordNodes(),
			ClusterRetention: p.store.header.Settings.Retention, NodesetSize: p.config.NodesetSize,
		}); parity != nil {
			return nodeset, parity
		}
	}
	return p.store.load.ChooseNodeset(camera, writer, p.preferOldestVideo(subset), p.config.NodesetSize), nil
}
