package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// getParityWindow returns the cluster.ParityGroup.Window that a new epoch of camera should have, or zero.
func (p *nodesetPolicy) getParityWindow(camera *cluster.Camera) time.Duration {
	settings := &p.store.header.Settings
	if !settings.HasClusterVersion(cluster.FormatVersion3) {
		return 0
	}
	return p.store.load.GetParityWindow(p.store.getLayout().Topology, camera, settings.Retention)
}

// needsOtherCode reports whether a new epoch would start or stop coding, would have another window or column count, or would
// leave a group that its writer avoids.
func (p *nodesetPolicy) needsOtherCode(camera *cluster.Camera, epoch *cluster.Epoch, remainingProposals *int) bool {
	window, current := p.getParityWindow(camera), epoch.Parity
	switch {
	case current != nil && (current.Window != window || current.ColumnCount != p.store.getLayout().GetCode().ColumnCount):
		return true
	case window == 0, current != nil && !p.avoided.hasExcludedRowHolder(epoch.Owner, current), *remainingProposals == 0:
		return false
	}
	*remainingProposals--
	_, proposed := p.chooseMembers(camera, epoch.Owner, false)
	return proposed != nil && (current == nil || !p.avoided.hasExcludedRowHolder(epoch.Owner, proposed))
}

// rebalanceGroups renews epochs so that the parity groups have the right number and similar sizes. It reports whether it has
// marked any.
func (p *nodesetPolicy) rebalanceGroups() bool {
	imbalance := p.store.load.GetGroupImbalance(p.store.getLayout().Topology, p.store.header.Settings.Retention)
	if imbalance.IsEmpty() {
		return false
	}
	markedCount, proposalCount := 0, 0
	for _, camera := range p.store.cameras {
		if markedCount == maxBalancingRenewals || proposalCount == maxProposals {
			break
		}
		epoch, _ := camera.GetLatestEpoch()
		if !imbalance.HasExcess(camera, epoch.Parity) || epoch.Seal != nil || !p.isSettled(camera) {
			continue
		}
		proposalCount++
		if _, proposed := p.chooseMembers(camera, epoch.Owner, false); imbalance.ApplyIfReduced(camera, epoch.Parity, proposed) {
			p.markOutdated(camera.ID, epoch.Number)
			markedCount++
		}
	}
	return markedCount > 0
}
