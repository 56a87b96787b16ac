package planner

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/role/control/placement"
)

// maxRebalanceTrials bounds the rate of changes to the control state when a whole rack returns.
const maxRebalanceTrials = 32

// projection is the load of a node once the running rebalancing trials have won. Other trials often lose, and would
// show an imbalance that does not exist.
type projection struct {
	*node
	projectedDemand      placement.Demand
	projectedUtilization float64
}

func (p *projection) computeUtilization(c *camera, sign int64) float64 {
	return placement.GetUtilization(&p.Node, p.projectedDemand.Add(c.demand, sign))
}

func (p *projection) computeSaturation(c *camera, sign int64) float64 {
	saturation, _ := placement.GetSaturation(&p.Node, p.projectedDemand.Add(c.demand, sign))
	return saturation
}

// improvesBalance reports whether c should move from source to p. The measured cost of decoding starts no move, but
// prevents one that would use the reserve of a node whose cameras are expensive.
func (p *projection) improvesBalance(c *camera, source *projection) bool {
	return p.scaleLoad(p.computeUtilization(c, 1)) <= source.computeUtilization(c, -1) &&
		p.computeSaturation(c, 1) <= max(placement.MaxCaptureShare, source.computeSaturation(c, -1))
}

func (p *projection) addCamera(c *camera, sign int64) {
	if p != nil {
		p.projectedUtilization = p.computeUtilization(c, sign)
		p.projectedDemand = p.projectedDemand.Add(c.demand, sign)
	}
}

func compareProjections(a, b *projection) int {
	return cmp.Compare(a.projectedUtilization, b.projectedUtilization)
}

// rebalanceNodes starts trials from the most to the least utilized nodes. A node that has been evacuated gets one
// camera at a time, so that it shows its limit with the fewest late cameras.
func (s *State) rebalanceNodes() {
	if s.now.Sub(s.rebalancedAt) < minTrialDuration || len(s.failedOverCameras) > 0 {
		return
	}
	s.rebalancedAt = s.now
	var ascending []*projection
	projections, trialCount := map[*node]*projection{}, 0
	for _, n := range s.nodes {
		if !n.isDead && !n.needsEvacuation() && !n.report.ReceivedAt.IsZero() {
			projections[n] = &projection{n, n.demand, placement.GetUtilization(&n.Node, n.demand)}
			ascending = append(ascending, projections[n])
		}
	}
	projectTrial := func(c *camera) {
		projections[c.owner].addCamera(c, -1)
		projections[c.trial.node].addCamera(c, 1)
		trialCount++
	}
	for _, c := range s.trialCameras {
		if c.trial != nil && c.trial.purpose == purposeRebalance {
			projectTrial(c)
		}
	}
	slices.SortStableFunc(ascending, compareProjections)
	for _, target := range slices.Clone(ascending) {
		for trialCount < maxRebalanceTrials && s.canRefill(target.node) {
			chosen, isBalanced := s.chooseRefill(target, ascending)
			if chosen == nil {
				target.isLimited = target.isLimited && !isBalanced
				break
			}
			s.startTrial(chosen, &trial{node: target.node, purpose: purposeRebalance})
			projectTrial(chosen)
			slices.SortStableFunc(ascending, compareProjections)
		}
	}
}

func (s *State) canRefill(n *node) bool {
	return n.rank <= rankUnproven && !n.lacksSpareCPU && !n.backoff.isActive(s.now) && n.lateShare == 0 && !n.holdsVideo &&
		s.hasSingleBudget(n) && (!n.isLimited || n.reserved.CameraCount == 0)
}

// chooseRefill returns the camera whose move to target spreads its site best, from the most utilized node that has
// one. isBalanced is true if no camera's move would improve the balance.
func (s *State) chooseRefill(target *projection, ascending []*projection) (best *camera, isBalanced bool) {
	isBalanced = true
	for _, source := range slices.Backward(ascending) {
		if best != nil || source.projectedUtilization <= target.scaleLoad(target.projectedUtilization)*(1+balanceTolerance) {
			break
		}
		var bestGain float64
		for _, c := range source.cameras {
			if !target.improvesBalance(c, source) {
				continue
			}
			isBalanced = false
			if !s.canRebalance(c, target.node) {
				continue
			}
			gain := c.site.getLoad(source.node) - c.site.getLoad(target.node)
			if best == nil || cmp.Or(cmp.Compare(gain, bestGain), best.movedAt.Compare(c.movedAt),
				cmp.Compare(best.id, c.id)) > 0 {
				best, bestGain = c, gain
			}
		}
	}
	return best, isBalanced
}

func (s *State) canRebalance(c *camera, target *node) bool {
	keepsStandby := c.standby == nil || c.standby == target || s.areIndependent(c.standby, target)
	return s.isMovable(c) && target.getRankFor(c) <= rankUnproven && keepsStandby
}

// isMovable reports whether c may move although it is not late.
func (s *State) isMovable(c *camera) bool {
	// A successor would not wait for this backlog, so the move would add an import to a storage outage.
	hasBacklog := c.owner.sessions[c].StorageWait > trialTimeout
	return c.mayRebalance && c.trial == nil && !c.isAtFault && !c.backoff.isActive(s.now) && c.site.lateBitrate == 0 &&
		!hasBacklog
}
