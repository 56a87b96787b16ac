package consensus

import (
	"context"
	"time"
)

// applyTimeout is as long as a hung log keeps a leader: a logProbeInterval and an election.
const applyTimeout = 3 * logProbeInterval

// applyWatchdog notices a leader that commits entries and applies none, as when only etcd's database file hangs. Raft
// would keep it, since its log and heartbeats work.
type applyWatchdog struct {
	appliedIndex uint64
	// progressAt is when the member last applied an entry or had none to apply, and observedAt the time of the last call.
	progressAt, observedAt time.Time
}

// observeIndexes reports whether the member has been stalled for applyTimeout, throughout which it was observed.
func (w *applyWatchdog) observeIndexes(appliedIndex, committedIndex uint64, now time.Time) (isStalled bool) {
	if appliedIndex != w.appliedIndex || appliedIndex >= committedIndex || now.Sub(w.observedAt) >= applyTimeout {
		w.appliedIndex, w.progressAt = appliedIndex, now
	}
	w.observedAt = now
	return now.Sub(w.progressAt) >= applyTimeout
}

// transferIfStalled gives a stalled leader's role to a voter that has applied more. A delay that all share moves nothing.
func (m *Manager) transferIfStalled(ctx context.Context, member *Member, controlAddresses []string) {
	appliedIndex := member.server.AppliedIndex()
	if !member.IsLeader() || !m.watchdog.observeIndexes(appliedIndex, member.server.CommittedIndex(), time.Now()) {
		return
	}
	states, _ := m.queryPeers(ctx, controlAddresses, queryTimeout)
	best := peerState{AppliedIndex: appliedIndex}
	for _, state := range states {
		if state.IsVoting && state.AppliedIndex > best.AppliedIndex {
			best = state
		}
	}
	for _, peer := range member.server.Cluster().Members() {
		if peer.Name == best.Name && best.IsVoting {
			m.env.Logger.Warn("this node does not apply the control log, so another takes over: check the disk of --data-dir",
				"peer", best.Name)
			attempt, cancel := context.WithTimeout(ctx, leaderTransferTimeout)
			_ = member.server.MoveLeader(attempt, member.server.Lead(), uint64(peer.ID)) // The next call repeats it.
			cancel()
		}
	}
}
