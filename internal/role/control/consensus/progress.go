package consensus

import "slices"

// logProgress finds the voters that answer calls but no longer apply the log, as with a hung disk or a blocked peer port.
type logProgress struct {
	// These are from the previous call of observeStates.
	leaderIndex    uint64
	appliedIndexes map[string]uint64 // by node name
	stalledVoters  []string
}

// observeStates takes the leader's applied index and the other nodes' states, once per fullQueryInterval. A voter is
// stalled if it was behind at the previous call and has applied nothing since.
func (p *logProgress) observeStates(leaderIndex uint64, states map[string]peerState) {
	next := logProgress{leaderIndex: leaderIndex, appliedIndexes: map[string]uint64{}}
	for _, state := range states {
		if !state.IsVoting {
			continue
		}
		next.appliedIndexes[state.Name] = state.AppliedIndex
		if state.AppliedIndex == p.appliedIndexes[state.Name] && state.AppliedIndex < p.leaderIndex {
			next.stalledVoters = append(next.stalledVoters, state.Name)
		}
	}
	slices.Sort(next.stalledVoters)
	*p = next
}
