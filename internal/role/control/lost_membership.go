package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// Each acknowledged segment is on WriteCopyCount record nodes, which know its epoch, however small its nodeset. So a
// state that waits until fewer are missing has every epoch with video. It may not know those nodes by name.

// lostMembership counts the record nodes of a lost state, from a restore or recovery until control stops waiting.
type lostMembership struct {
	// NodeCount is Settings.RecordNodeCount at Revision, the latest of the backup and the merged snapshots.
	Revision  int64 `cbor:"Revision"`
	NodeCount int   `cbor:"NodeCount"`
	// ReturnedNodes have merged a snapshot of the lost state.
	ReturnedNodes []string `cbor:"ReturnedNodes,omitempty"`
}

// noteLostMembership takes the number of record nodes that the lost state had at revision. returnedName is the node
// whose snapshot has it, or empty for a backup.
func (g *recoveryGuard) noteLostMembership(revision int64, nodeCount int, returnedName string) {
	if !g.store.header.isRestoring() && !g.store.header.IsRecoveryUnmerged {
		return
	}
	g.store.markChanged(headerKey)
	lost := &g.store.header.LostMembership
	if revision > lost.Revision && nodeCount != 0 { // An earlier release stores no count.
		lost.Revision, lost.NodeCount = revision, nodeCount
	}
	if returnedName != "" && !slices.Contains(lost.ReturnedNodes, returnedName) {
		lost.ReturnedNodes = append(slices.Clip(lost.ReturnedNodes), returnedName)
	}
}

// countMissingRecordNodes returns how many record nodes of the lost state have not returned, run without a snapshot of it,
// or been declared dead since.
func (g *recoveryGuard) countMissingRecordNodes() int {
	lost := g.store.header.LostMembership
	missingCount := lost.NodeCount
	wasMember := func(name string) bool {
		node := g.store.nodes[name]
		return !node.IsLeaving() && !g.isFormerRecordNode(name) || node.IsLeaving() && node.GetStateRevision() > lost.Revision
	}
	for _, name := range lost.ReturnedNodes {
		if wasMember(name) {
			missingCount--
		}
	}
	for name, node := range g.store.nodes {
		if node.Role == cluster.RoleRecord && node.JoinedAt < getRevisionTime(lost.Revision+1) && wasMember(name) &&
			!slices.Contains(lost.ReturnedNodes, name) && (node.IsDeclaredDead() || g.hasCurrentSnapshot(name)) {
			missingCount--
		}
	}
	return max(missingCount, 0)
}

// countAbsentRecordNodes counts those that are down and not declared dead, or that only the lost state knew.
func (s *state) countAbsentRecordNodes() (count int) {
	unknownCount := s.header.LostMembership.NodeCount
	for _, node := range s.nodes {
		if node.Role == cluster.RoleRecord {
			unknownCount--
			if node.DownSince != 0 && !node.IsDeclaredDead() {
				count++
			}
		}
	}
	return count + max(unknownCount, 0)
}

// hasCurrentSnapshot reports whether a running record node has stored a snapshot of this leader. It has then merged its
// earlier one, or had none.
func (g *recoveryGuard) hasCurrentSnapshot(name string) bool {
	report := g.monitor.getHealth(name).report.Record
	return report != nil && report.StoredRevision >= g.store.header.Settings.LeaderRevision
}
