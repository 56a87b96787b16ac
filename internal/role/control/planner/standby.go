package planner

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// maintainStandbys gives each critical camera a working standby.
func (s *State) maintainStandbys() {
	s.criticalCameras = slices.DeleteFunc(s.criticalCameras, func(c *camera) bool {
		c.isListedAsCritical = c.isCritical
		return !c.isCritical
	})
	for _, c := range s.criticalCameras {
		s.assignStandby(c)
		if c.standby != nil && c.trial == nil && c.owner.isAlive() {
			s.replaceImpairedStandby(c)
		}
	}
}

// testReceivingStandbys starts a trial at each standby that receives a camera whose owner has no session, as
// when the camera allows only one. The trial opens no session, so no budget, backoff or other trial delays it.
func (s *State) testReceivingStandbys() {
	for _, c := range s.criticalCameras {
		if c.standby == nil || c.trial != nil && c.trial.node == c.standby || !c.owner.isAlive() {
			continue
		}
		owned, standing := c.owner.sessions[c], c.standby.sessions[c]
		if isReceiveLate(owned) && !owned.IsConnected && !owned.IsBackpressured && standing.IsConnected &&
			standing.ReceiveDelay < cluster.MaxTimelyDelay && c.standby.isAlive() && !c.standby.isFailing &&
			(!c.standby.isLeaving || !c.owner.isLeaving) {
			s.startTrial(c, &trial{node: c.standby, purpose: purposeLateCamera})
		}
	}
}

// assignStandby replaces a standby that protects against nothing, which needs no trial.
func (s *State) assignStandby(c *camera) {
	var standby *node
	switch {
	case !c.isCritical || c.owner == s.unassigned:
	case c.standby != nil && !c.standby.isDead && c.standby.Machine != c.owner.Machine || c.owner.isDead:
		return
	case c.trial != nil && c.trial.replacesStandby && s.areIndependent(c.trial.node, c.owner):
		standby = c.trial.node
	default:
		standby = s.chooseStandby(c, standbySearch)
	}
	if standby != c.standby {
		s.setTrial(c, nil)
		s.setStandby(c, standby)
	}
}

// replaceImpairedStandby keeps a standby that is leaving, late or in the owner's failure domain until
// another has video.
func (s *State) replaceImpairedStandby(c *camera) {
	session := c.standby.sessions[c]
	isLate := isReceiveLate(session) && !isReceiveLate(c.owner.sessions[c]) && c.site.lateBitrate == 0
	isSlow := s.hasRecentlyLostCameras(c.standby)
	switch {
	case c.standby.isLeaving:
		// A leaving owner may have only this node to move to, and during a cluster-wide shutdown nothing should change.
		if candidate := s.chooseStandby(c, standbySearch); candidate == nil && !c.owner.isLeaving && c.hasSoleWriter {
			s.setStandby(c, nil)
		} else if candidate != nil && s.hasDrainBudget(candidate) {
			s.startTrial(c, &trial{node: candidate, purpose: purposeEvacuation, replacesStandby: true})
		}
	case c.backoff.isActive(s.now) || session.IsRefused && c.refusalBackoff.isActive(s.now) || c.owner.needsEvacuation():
	case isLate || isSlow || !s.areIndependent(c.standby, c.owner):
		if candidate := s.chooseStandby(c, lateCameraSearch); candidate != nil {
			s.startTrial(c, &trial{node: candidate, replacesStandby: true})
		}
	}
}

// areIndependent reports whether a and b are in different failure domains, or on different machines if only one
// domain is usable.
func (s *State) areIndependent(a, b *node) bool {
	return a.Machine != b.Machine && (a.domain != b.domain || !s.hasSpareDomain)
}

// chooseStandby returns a new standby for c, or nil. The standbys of one owner are spread, because they all take over
// at once, among the nodes that have the capacity.
func (s *State) chooseStandby(c *camera, parameters search) (best *node) {
	var bestLoad, bestSaturation float64
	for _, n := range s.nodes {
		if n.rank > parameters.maxRank || n == c.standby || !s.areIndependent(n, c.owner) ||
			parameters.hasBudget != nil && !parameters.hasBudget(s, n) {
			continue
		}
		load := (float64(c.owner.standbyCounts[n]+n.standbyCount+1) + n.stealPenalty*float64(len(n.cameras)+n.standbyCount)) /
			n.getWeight()
		if best != nil && n.rank >= best.rank && bestSaturation == placement.MaxCaptureShare && load >= bestLoad {
			continue // No saturation could make it better.
		}
		saturation := max(n.computeTotalSaturation(c, c.demand.GetStandbyDemand()), placement.MaxCaptureShare)
		if best == nil || cmp.Or(cmp.Compare(n.rank, best.rank), cmp.Compare(saturation, bestSaturation),
			cmp.Compare(load, bestLoad)) < 0 {
			best, bestLoad, bestSaturation = n, load, saturation
		}
	}
	return best
}
