package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// formerRecordNodeKind has a document for each record node that is leaving. No revocation waits for such a node, so its
// record must not count toward a restore's majority. The documents have access copies, because the backup can be older.
const formerRecordNodeKind = "former_record_node/1"

// updateFormerRecordNode follows an admin's change of a node's state.
func (c *controller) updateFormerRecordNode(node cluster.Node) {
	document := controlclient.Document{Kind: formerRecordNodeKind, Key: node.Name}
	if node.Role != cluster.RoleRecord || node.IsLeaving() == c.isFormerRecordNode(node.Name) {
		return
	} else if node.IsLeaving() {
		c.storeDocument(document)
	} else {
		c.removeDocument(getDocumentID(&document))
	}
	c.updateAccessCopy(&document)
}

func (c *controller) isFormerRecordNode(name string) bool {
	_, exists := c.documents[getDocumentID(&controlclient.Document{Kind: formerRecordNodeKind, Key: name})]
	return exists
}

// countMergedNodes omits the nodes that the backup or any record knows to be leaving.
func (c *controller) countMergedNodes() (count int) {
	for _, name := range c.header.Restore.MergedNodes {
		if !c.nodes[name].IsLeaving() && !c.isFormerRecordNode(name) {
			count++
		}
	}
	return count
}
