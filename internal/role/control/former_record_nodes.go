package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// formerRecordNodeKind has a document for each record node that is leaving. No revocation waits for such a node, so its
// snapshot must not count toward a restore's majority. The documents have access copies, because the backup can be older.
const formerRecordNodeKind = "former_record_node/1"

// updateFormerRecordNode follows an admin's change of a node's state.
func (g *recoveryGuard) updateFormerRecordNode(node cluster.Node) {
	document := controlclient.Document{Kind: formerRecordNodeKind, Key: node.Name}
	if node.Role != cluster.RoleRecord || node.IsLeaving() == g.isFormerRecordNode(node.Name) {
		return
	} else if node.IsLeaving() {
		g.store.storeDocument(document)
	} else {
		g.store.removeDocument(getDocumentID(&document))
	}
	g.access.updateAccessCopy(&document)
}

func (g *recoveryGuard) isFormerRecordNode(name string) bool {
	_, exists := g.store.documents[getDocumentID(&controlclient.Document{Kind: formerRecordNodeKind, Key: name})]
	return exists
}

// countMergedNodes omits the nodes that the backup or any snapshot knows to be leaving.
func (g *recoveryGuard) countMergedNodes() (count int) {
	for _, name := range g.store.header.Restore.MergedNodes {
		if !g.store.nodes[name].IsLeaving() && !g.isFormerRecordNode(name) {
			count++
		}
	}
	return count
}
