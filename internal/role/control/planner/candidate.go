package planner

import (
	"cmp"

	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// A node runs this many trials per setup slot. The budgets are separate, so that cameras that are offline cannot
	// delay an evacuation.
	evacuationTrialsPerSlot = 10
	singleTrialsPerSlot     = 3
	// balanceTolerance is the relative difference in utilization that counts as balanced.
	balanceTolerance = 0.1
)

// rank orders the nodes that could take a camera. A search uses the best rank that has the capacity.
type rank int

const (
	rankHealthy rank = iota
	// rankUnproven is a node that has recently lost a trial or its heartbeats, keeps restarting, is being refilled,
	// or would exceed the utilization that admission reserves.
	rankUnproven
	// rankImpaired is a node that is failing or overloaded, or has recently been evacuated.
	rankImpaired
	rankDraining
	rankUnusable
)

func (s *State) computeRank(n *node) rank {
	now := s.now
	switch {
	case !n.isAlive() || n.report.Stopping:
		return rankUnusable
	case n.isLeaving:
		return rankDraining
	case s.overdueDomain != "" && n.domain == s.overdueDomain: // Its heartbeat may only have been the last of its rack.
		return rankImpaired
	case s.isNodeOverloaded(n):
		return rankImpaired
	// A takeover must fence all but one member of a nodeset, so one unreachable record node is no obstacle.
	case n.isFailing || n.lacksDetector || n.brokenLinkCount > 1 || s.hasRecentlyLostCameras(n):
		return rankImpaired
	// A single restart, as in a rolling upgrade, says nothing against the new process.
	case n.isLimited || n.backoff.isRepeated(now) || n.backoff.isActive(now) && n.report.Uptime > n.backoff.delay:
		return rankUnproven
	default:
		return rankHealthy
	}
}

// search has the parameters of a choice of a node.
type search struct {
	maxRank rank
	// isPlanned chooses by utilization and site. Otherwise the choice spreads the session setups, whose queue would
	// lengthen the gap.
	isPlanned bool
	// isAdmission ignores stolen CPU time. That varies, and rebalancing would later fill each share that was left free for it.
	isAdmission bool
	// hasBudget reports whether a node can start another trial. It is nil for no limit.
	hasBudget func(*State, *node) bool
}

var (
	admissionSearch  = search{maxRank: rankDraining, isPlanned: true, isAdmission: true}
	failoverSearch   = search{maxRank: rankDraining}
	standbySearch    = search{maxRank: rankImpaired}
	drainSearch      = search{maxRank: rankImpaired, isPlanned: true, hasBudget: (*State).hasDrainBudget}
	evacuationSearch = search{maxRank: rankUnproven, hasBudget: (*State).hasEvacuationBudget}
	// silenceSearch has no budget, because video is lost until a session is open, whereas a queued setup only delays it.
	// It serves one failure domain at a time, so silence that the leader's network causes cannot double every session.
	silenceSearch    = search{maxRank: rankImpaired}
	lateCameraSearch = search{maxRank: rankUnproven, hasBudget: (*State).hasSingleBudget}
	reliefSearch     = search{maxRank: rankHealthy, isPlanned: true, hasBudget: (*State).canRefill}
)

func (s *State) hasDrainBudget(n *node) bool {
	return n.evacuationTrialCount < evacuationTrialsPerSlot*max(n.Capacity.SetupSlotCount, 1)
}

func (s *State) hasEvacuationBudget(n *node) bool {
	return n.maxWait <= s.waitLimit && s.hasDrainBudget(n) && n.hasCPUForTrial()
}

// hasCPUForTrial allows a node that is short of CPU one trial at a time, which shows whether it has room for one camera.
func (n *node) hasCPUForTrial() bool { return !n.isShort() || n.reserved.CameraCount == 0 }

func (s *State) hasSingleBudget(n *node) bool {
	return n.maxWait <= s.waitLimit/2 && n.singleTrialCount < singleTrialsPerSlot*max(n.Capacity.SetupSlotCount, 1) &&
		n.hasCPUForTrial()
}

// getRankFor returns the rank of n as the next owner of c.
func (n *node) getRankFor(c *camera) rank {
	if n == c.owner || n.rank == rankUnusable {
		return rankUnusable
	}
	switch saturation, _ := placement.GetSaturation(&n.Node, n.demand.Add(n.reserved, 1).Add(c.demand, 1)); {
	case saturation > 1:
		return rankUnusable
	case n.computeTotalSaturation(c, c.demand) > placement.MaxCaptureShare || n == c.failedCandidate:
		return max(n.rank, rankUnproven)
	default:
		return n.rank
	}
}

// computeTotalSaturation includes the standbys on n, with added in the place of that of c.
func (n *node) computeTotalSaturation(c *camera, added placement.Demand) float64 {
	total := n.demand.Add(n.reserved, 1).Add(n.standbyDemand, 1).Add(added, 1)
	if n == c.standby {
		total = total.Add(c.demand.GetStandbyDemand(), -1)
	}
	saturation, _ := placement.GetSaturation(&n.Node, total)
	return saturation
}

// chooseNode returns the next owner of c, or nil if the nodes of the best rank have no capacity or no budget. getRankFor is
// dear and never below node.rank, so it is computed only for a node that could win.
func (s *State) chooseNode(c *camera, parameters search) (best *node) {
	isExcluded := func(n *node) bool { return c.standby != nil && parameters.isPlanned && !s.areIndependent(n, c.standby) }
	hasBudget := func(n *node) bool { return parameters.hasBudget == nil || parameters.hasBudget(s, n) }
	bestRank := parameters.maxRank
	for _, n := range s.nodes {
		if n.rank > bestRank || n.rank == bestRank && best != nil && !parameters.prefers(n, best) || isExcluded(n) {
			continue
		}
		nodeRank := n.getRankFor(c)
		if !parameters.isPlanned && parameters.hasBudget == nil && n.estimateSetupTime() > evacuationTrialsPerSlot {
			nodeRank = max(nodeRank, rankUnproven) // Without a budget, the only healthy node would queue every session setup.
		}
		if nodeRank < bestRank {
			best, bestRank = nil, nodeRank
		}
		if nodeRank == bestRank && hasBudget(n) && (best == nil || parameters.prefers(n, best)) {
			best = n
		}
	}
	if best == nil || !parameters.isPlanned {
		return best
	}
	return s.chooseBalanced(best, c.site, parameters, func(n *node) bool {
		return n.rank <= bestRank && !isExcluded(n) && n.getRankFor(c) == bestRank && hasBudget(n)
	})
}

// prefers reports whether a is better than b, which has the same rank.
func (p search) prefers(a, b *node) bool {
	if !p.isPlanned && a.estimateSetupTime() != b.estimateSetupTime() {
		return a.estimateSetupTime() < b.estimateSetupTime()
	}
	return p.getLoad(a) < p.getLoad(b)
}

func (p search) getLoad(n *node) float64 {
	if p.isAdmission {
		return n.utilization
	}
	return n.scaleLoad(n.utilization)
}

// estimateSetupTime returns when the node would finish one more session setup, in setups of the median node's slot.
// The time that a slow machine loses on its own cameras comes first, so it gets more only once its peers are as loaded.
func (n *node) estimateSetupTime() float64 {
	setupCount := float64(n.evacuationTrialCount + n.singleTrialCount + 1)
	return (max(setupCount*n.slowdown, n.scaleLoad(setupCount)) + n.stealPenalty*float64(len(n.cameras))) /
		float64(max(n.Capacity.SetupSlotCount, 1))
}

// chooseBalanced returns, among the eligible nodes whose utilization is close to that of best, the one with the fewest
// cameras of site, so that the nodes share the reconnect storm of one switch.
func (s *State) chooseBalanced(best *node, site *site, parameters search, isEligible func(*node) bool) *node {
	limit, bestLoad := parameters.getLoad(best)*(1+balanceTolerance/2), site.getLoad(best)
	for _, n := range s.nodes {
		if bestLoad == 0 {
			break
		} else if parameters.getLoad(n) > limit {
			continue
		}
		if load := site.getLoad(n); (load < bestLoad || load == bestLoad && n.utilization < best.utilization) && isEligible(n) {
			best, bestLoad = n, load
		}
	}
	return best
}

func (s *site) getLoad(n *node) float64 { return float64(s.cameraCounts[n]) / n.getWeight() }

func (n *node) getWeight() float64 { return cmp.Or(n.Capacity.Cores, 1) }
