package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// camerasPerScanStep keeps the duration of a step independent of the size of the cluster.
const camerasPerScanStep = 1000

// nodesetScan asks writers for a new epoch where it would have a better nodeset, or would even out the load of the record
// nodes. The state can change between its steps. A node's change asks for another scan, so a mark that the outdated
// fields below omit is only late.
type nodesetScan struct {
	*nodesetPolicy
	unscannedIDs                                  []string
	usable                                        map[string]*cluster.Node
	best                                          nodesetRating
	isStable, canSpan                             bool
	markedCount, pendingCount, remainingProposals int
}

// listScanSteps returns the steps of one nodesetScan, in order.
func (p *nodesetPolicy) listScanSteps() []func() {
	scan := &nodesetScan{nodesetPolicy: p, remainingProposals: maxProposals}
	stepCount := 1 + len(p.store.cameras)/camerasPerScanStep
	return slices.Concat([]func(){scan.startScan}, slices.Repeat([]func(){scan.scanCameras}, stepCount), []func(){scan.balanceGroups, scan.balanceNodes})
}

// markOutdatedNodesets runs a whole nodesetScan.
func (p *nodesetPolicy) markOutdatedNodesets() {
	for _, step := range p.listScanSteps() {
		step()
	}
}

func (s *nodesetScan) startScan() {
	s.updateAvoidedNodes()
	s.unscannedIDs = slices.AppendSeq(make([]string, 0, len(s.store.cameras)), maps.Keys(s.store.cameras))
	s.usable = s.listUsableRecordNodes()
	for _, name := range s.findNodesWithOldestVideo() {
		s.usable[name] = new(*s.usable[name])
		s.usable[name].Capacity.IsFull = false
	}
	s.best = rateNodeset(slices.Collect(maps.Keys(s.usable)), s.usable)
	s.best.memberCount, s.best.pairCount = min(s.best.memberCount, s.config.NodesetSize), min(s.best.memberCount, cluster.WriteCopyCount)
	s.isStable = s.areRecordNodesStable()
	s.canSpan = s.isStable && !s.isOneDomainAllowed() && placement.CountDomains(s.store.getLayout().ListWritableNodes()) > 1
}

func (s *nodesetScan) scanCameras() {
	count, isOneDomainAllowed := min(len(s.unscannedIDs), camerasPerScanStep), s.isOneDomainAllowed()
	for _, id := range s.unscannedIDs[:count] {
		camera := s.store.cameras[id]
		if camera == nil || camera.RemovedAt != 0 {
			continue
		}
		switch epoch, exists := camera.GetLatestEpoch(); {
		case !exists || epoch.Seal != nil:
		case epoch.Outdated:
			s.pendingCount++
		case s.needsPlainEpoch(camera, &epoch), epoch.Domains != nil && isOneDomainAllowed,
			s.markedCount < maxRenewals && (s.hasBetterNodeset(camera, &epoch, s.usable, s.best, &s.remainingProposals) ||
				s.canSpan && s.needsSpanningEpoch(&epoch) || s.isStable && s.needsOtherCode(camera, &epoch, &s.remainingProposals)):
			s.markOutdated(camera.ID, epoch.Number)
			s.markedCount++
		}
	}
	s.unscannedIDs = s.unscannedIDs[count:]
}

func (s *nodesetScan) balanceGroups() {
	if s.markedCount == 0 && s.pendingCount == 0 && s.areRecordNodesStable() && s.rebalanceGroups() {
		s.markedCount++
	}
}

func (s *nodesetScan) balanceNodes() {
	if s.markedCount == 0 && s.pendingCount < maxRenewals && s.areRecordNodesStable() {
		s.rebalanceNodesets()
	}
}
