package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// declaredNeighborCount is the number of capture nodes whose views have another's drain or undrain.
	declaredNeighborCount = 32
	// maxListedNodeChanges is the number of changed nodes above which a watcher compares all nodes of its view.
	maxListedNodeChanges = 256
)

// nodeView is the nodes in the view of a watcher.
type nodeView struct {
	referencedNodes map[string]struct{} // by the cameras sent so far
	sentNodes       map[string]int64    // revisions by name
	sentSubset      controlclient.Subset
	sentTopology    *placement.Topology
	knownNodes      []string // controlclient.WatchRequest.ViewNodes, until the snapshot
}

// adoptKnownNodes makes the snapshot omit the unchanged nodes that the view has. With a long history, that is every record node.
func (w *watcher) adoptKnownNodes(snapshot *controlclient.ViewUpdate, topology *placement.Topology) {
	snapshot.KeepsNodes = w.knownRevision != 0 && len(w.knownNodes) > 0
	for index := 0; index < len(w.knownNodes) && snapshot.KeepsNodes; index++ {
		name := w.knownNodes[index]
		if node := topology.FindNode(name); node != nil && node.Revision <= w.knownRevision {
			w.sentNodes[name] = node.Revision
		} else {
			w.sentNodes[name] = -1
		}
	}
	w.knownNodes = nil
}

// addNodes adds what differs from the sent nodes. changedNames has the nodes that differ between topology and sentTopology,
// or nothing if the whole view must be compared. A change that does not concern the watcher costs only its subset.
func (w *watcher) addNodes(update *controlclient.ViewUpdate, topology *placement.Topology, changedNames []string) {
	subset := w.computeSubset(topology)
	if update.Snapshot || !slices.Equal(subset.RecordNodes, w.sentSubset.RecordNodes) ||
		!slices.Equal(subset.DetectNodes, w.sentSubset.DetectNodes) {
		update.Subset, w.sentSubset = &subset, subset
	} else if len(changedNames) > 0 && !slices.ContainsFunc(changedNames, func(name string) bool { return w.mayNeedNode(topology, name) }) {
		return
	}
	needed := w.listNeededNodes(topology)
	for name := range w.sentNodes {
		if needed[name] == nil {
			update.DeletedNodes = append(update.DeletedNodes, name)
			delete(w.sentNodes, name)
		}
	}
	for name, node := range needed {
		if w.sentNodes[name] != node.Revision {
			update.Nodes = append(update.Nodes, *node)
			w.sentNodes[name] = node.Revision
		}
	}
}

// mayNeedNode is true for each sent node, and for each of listNeededNodes that an unchanged subset does not have.
func (w *watcher) mayNeedNode(topology *placement.Topology, name string) bool {
	_, isSent := w.sentNodes[name]
	_, isReferenced := w.referencedNodes[name]
	node := topology.FindNode(name)
	if isSent || isReferenced || node == nil {
		return isSent || isReferenced
	}
	return w.role == cluster.RoleGateway || node.Role == cluster.RoleControl || node.Role == cluster.RoleGateway ||
		w.role == cluster.RoleCapture && (node.IsLeaving() || node.Role == cluster.RoleCapture &&
			slices.Contains(slices.Collect(topology.ListNeighbors(w.name, declaredNeighborCount)), node))
}

func (w *watcher) listNeededNodes(topology *placement.Topology) map[string]*cluster.Node {
	if w.role == cluster.RoleGateway {
		return topology.GetNodes()
	}
	needed := make(map[string]*cluster.Node, len(w.sentNodes))
	for _, name := range slices.AppendSeq(slices.Concat(w.sentSubset.RecordNodes, w.sentSubset.DetectNodes), maps.Keys(w.referencedNodes)) {
		if node := topology.FindNode(name); node != nil {
			needed[name] = node
		}
	}
	for _, role := range []cluster.Role{cluster.RoleControl, cluster.RoleGateway} {
		for index, nodes := 0, topology.ListNodes(role); index < len(nodes); index++ {
			needed[nodes[index].Name] = &nodes[index]
		}
	}
	if w.role == cluster.RoleCapture {
		// Its view returns these decommissions, drains and undrains to an outdated state, since the gateways can be lost with
		// the control machines. Active record and detect nodes are in the subsets.
		for _, node := range topology.ListLeavingNodes() {
			needed[node.Name] = node
		}
		for node := range topology.ListNeighbors(w.name, declaredNeighborCount) {
			if node.StateRevision > 0 {
				needed[node.Name] = node
			}
		}
	}
	return needed
}

func (w *watcher) computeSubset(topology *placement.Topology) (subset controlclient.Subset) {
	if w.role == cluster.RoleCapture || w.role == cluster.RoleRecord {
		for _, member := range topology.GetRecordSubset(w.name) {
			subset.RecordNodes = append(subset.RecordNodes, member.Node.Name)
		}
	}
	if w.role == cluster.RoleCapture {
		for _, member := range topology.GetDetectSubset(w.name) {
			subset.DetectNodes = append(subset.DetectNodes, member.Node.Name)
		}
	}
	return subset
}
