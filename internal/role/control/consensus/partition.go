package consensus

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// ApplyPartition extends the injected partition fault to raft traffic. etcd can only cut a link in both
// directions, so a one-way rule does that. It must not be called concurrently.
func (m *Member) ApplyPartition() {
	if m.env.Partition != nil {
		m.applyRules(m.env.Partition.Rules())
	}
}

// applyRules pairs each CutPeer with one MendPeer. On a member that joined a running cluster they stop
// and start goroutines, so a repeated call, or stopping while cut, panics or hangs.
func (m *Member) applyRules(rules rpc.PartitionRules) {
	blocked := slices.Concat(rules.BlockFrom, rules.BlockTo)
	for id, name := range m.cutPeers {
		if !slices.Contains(blocked, name) {
			m.server.MendPeer(id)
			delete(m.cutPeers, id)
		}
	}
	for _, peer := range m.server.Cluster().Members() {
		if _, isCut := m.cutPeers[peer.ID]; !isCut && slices.Contains(blocked, peer.Name) {
			m.server.CutPeer(peer.ID)
			m.cutPeers[peer.ID] = peer.Name
		}
	}
}
