package planner

import "time"

// ComputeSharedDelay returns by how much the recent heartbeat gaps of the median node would extend the time after which a
// node is dead. Such gaps show a late leader or network, which delays the nodes of the other roles too.
func (s *State) ComputeSharedDelay() time.Duration {
	return deathFactor * (s.computeLimitFromGaps(0.5) - minSilenceLimit)
}

// computeLimitFromGaps returns the silence limit for a quantile of the nodes' longest recent heartbeat gaps.
func (s *State) computeLimitFromGaps(quantile float64) time.Duration {
	var gaps []time.Duration
	for _, n := range s.nodes {
		if !n.isDead && n.domain != s.overdueDomain {
			gaps = append(gaps, n.gaps.get())
		}
	}
	return min(max(time.Duration(gapMargin*float64(computeQuantile(gaps, quantile))), minSilenceLimit), maxSilenceLimit)
}
