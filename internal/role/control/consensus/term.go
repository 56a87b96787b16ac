package consensus

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// etcd learns that its member no longer leads in the loop that writes the log, so a leader whose disk hangs would answer
// heartbeats forever, and no node would look for its successor. Each leader therefore also announces its term outside
// Raft, to a handler that does no I/O.

const announceTermMethod rpc.Method[leaderTerm, rpc.Empty] = "consensus.v1/AnnounceTerm"

// leaderTerm is a Raft term in which a leader was elected. Terms are comparable only within a generation.
type leaderTerm struct {
	Generation int64  `cbor:"Generation"`
	Term       uint64 `cbor:"Term"`
}

// announceTerm sends the term of member to those of addresses that have not confirmed it.
func (m *Manager) announceTerm(ctx context.Context, member *Member, addresses []string) {
	current := leaderTerm{Generation: member.generation, Term: member.server.Term()}
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		confirmed, _ := m.confirmedTerms.Load(address)
		return confirmed == current || m.isOwnAddress(address)
	})
	callPeers(ctx, addresses, queryTimeout, func(ctx context.Context, address string) {
		if _, err := announceTermMethod.Call(ctx, m.env.Client, address, current); err == nil {
			m.confirmedTerms.Store(address, current)
		}
	})
}

func (m *Manager) observeTerm(_ context.Context, announced leaderTerm) (rpc.Empty, error) {
	if member := m.member.Load(); member != nil && member.generation == announced.Generation {
		for known := uint64(0); known < announced.Term && !member.announcedTerm.CompareAndSwap(known, announced.Term); {
			known = member.announcedTerm.Load()
		}
	}
	return rpc.Empty{}, nil
}
