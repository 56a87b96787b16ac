package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// watcher computes the updates of one node's view. The replica changes it under its write lock, and the
// watch's own goroutine under the read lock.
type watcher struct {
	name            string
	role            cluster.Role
	knownRevision   int64 // of the node's view when the watch began; zero if it is from another history
	knownLeader     int64 // the view's Settings.LeaderRevision
	knownGeneration int64 // the view's Settings.Generation
	wake            chan struct{}
	changedKeys     map[string]struct{}

	hasSnapshot     bool
	referencedNodes map[string]struct{}        // by the cameras sent so far
	sentNodes       map[string]int64           // revisions by name
	sentEpochs      map[string][]cluster.Epoch // by camera; nil if each update has whole cameras
	sentHolds       map[string][]cluster.Hold  // by camera
	sentSubset      controlclient.Subset
	sentSettings    cluster.Settings
	sentTopology    *placement.Topology
}

func newWatcher(name string, role cluster.Role, request controlclient.WatchRequest) *watcher {
	w := &watcher{
		name: name, role: role, knownRevision: request.Revision, knownLeader: request.LeaderRevision,
		knownGeneration: request.ViewGeneration, wake: make(chan struct{}, 1),
		changedKeys: map[string]struct{}{}, referencedNodes: map[string]struct{}{name: {}}, sentNodes: map[string]int64{},
		sentHolds: map[string][]cluster.Hold{},
	}
	// A record node gets only its own few epochs of each camera.
	if role != cluster.RoleRecord {
		w.sentEpochs = map[string][]cluster.Epoch{}
	}
	return w
}

// buildUpdate returns the next update, or nil if there is none.
func (w *watcher) buildUpdate(current *state, topology *placement.Topology,
	index cameraIndex) *controlclient.ViewUpdate {
	if _, isKnown := current.header.findLeaderEnd(w.knownLeader); !isKnown && w.knownLeader != 0 && !w.hasSnapshot &&
		w.knownGeneration < current.header.Settings.Generation && w.knownRevision != 0 &&
		w.knownRevision < current.header.Restore.LostBefore {
		return &controlclient.ViewUpdate{NeedsRecovery: true}
	}
	if current.header.Revision < max(w.knownRevision, 1) {
		return nil // This replica is behind the node's view.
	}
	for _, skipped := range current.header.Skipped {
		if skipped.After < w.knownRevision && w.knownRevision < skipped.Before {
			return &controlclient.ViewUpdate{NeedsRecovery: true, LostAfter: skipped.After}
		}
	}
	// A superseded leader may have continued, so a later revision alone does not show that the view has a change.
	if lastRevision, _ := current.header.findLeaderEnd(w.knownLeader); w.knownRevision > lastRevision {
		w.knownRevision = 0
	}
	update := &controlclient.ViewUpdate{
		Snapshot: !w.hasSnapshot, Revision: current.header.Revision,
		Settings: projectSettings(current.header.Settings, w.role),
	}
	update.Settings.MinGeneration = int64(current.header.getMinGeneration())
	if w.role == cluster.RoleGateway {
		update.Settings.EpochsLostSince = current.getEpochsLostSince()
		update.Settings.AreRecordsMerging = current.areRecordsMerging()
	}
	referencedCount := len(w.referencedNodes)
	if update.Snapshot {
		w.addAllObjects(update, current, index)
	} else {
		w.addChangedObjects(update, current)
	}
	if topology != w.sentTopology || referencedCount != len(w.referencedNodes) {
		w.addNodes(update, current, topology)
	}
	isEmpty := w.hasSnapshot && update.Settings == w.sentSettings && update.Subset == nil &&
		len(w.changedKeys)+len(update.Nodes)+len(update.DeletedNodes) == 0
	w.hasSnapshot, w.sentSettings, w.sentTopology, w.changedKeys = true, update.Settings, topology, map[string]struct{}{}
	if isEmpty {
		return nil
	}
	return update
}

func (w *watcher) addAllObjects(update *controlclient.ViewUpdate, current *state, index cameraIndex) {
	ids := maps.Keys(index[w.name])
	if w.role == cluster.RoleGateway {
		ids = maps.Keys(current.cameras)
	}
	for _, document := range current.documents {
		if w.role == cluster.RoleGateway || controlclient.IsInEveryView(document.Kind) ||
			w.role == cluster.RoleRecord && document.Kind == controlclient.AccessCopyKind ||
			w.role == cluster.RoleCapture && document.Kind == controlclient.SiteTimeZoneKind {
			update.Documents = append(update.Documents, document)
		}
	}
	for id := range ids {
		if visible := projectCamera(current.cameras[id], w.name, w.role); visible != nil {
			w.addCamera(update, visible)
		}
	}
}

func (w *watcher) addChangedObjects(update *controlclient.ViewUpdate, current *state) {
	for key := range w.changedKeys {
		switch prefix, id := splitKey(key); prefix {
		case cameraPrefix:
			if camera := projectCamera(current.cameras[id], w.name, w.role); camera != nil {
				w.addCamera(update, camera)
			} else {
				update.DeletedCameras = append(update.DeletedCameras, id)
				delete(w.sentEpochs, id)
				delete(w.sentHolds, id)
			}
		case documentPrefix:
			if document, exists := current.documents[id]; exists {
				update.Documents = append(update.Documents, document)
			} else {
				update.DeletedDocuments = append(update.DeletedDocuments, parseDocumentID(id))
			}
		}
	}
}

func (w *watcher) addCamera(update *controlclient.ViewUpdate, camera *cluster.Camera) {
	if camera.Revision <= w.knownRevision {
		update.UnchangedCameras = append(update.UnchangedCameras, camera.ID)
	} else {
		update.Cameras = append(update.Cameras, w.omitSentHolds(update, w.omitSentEpochs(update, camera)))
	}
	if w.sentEpochs != nil {
		w.sentEpochs[camera.ID] = camera.Epochs
	}
	if w.role != cluster.RoleGateway {
		for name := range listCameraNodes(camera) {
			w.referencedNodes[name] = struct{}{}
		}
	}
}

// omitSentEpochs returns camera without the leading epochs that the node already has.
func (w *watcher) omitSentEpochs(update *controlclient.ViewUpdate, camera *cluster.Camera) *cluster.Camera {
	count := cluster.CountEqualEpochs(w.sentEpochs[camera.ID], camera.Epochs)
	if count == 0 {
		return camera
	}
	if update.RetainedEpochCounts == nil {
		update.RetainedEpochCounts = map[string]int{}
	}
	delta := *camera
	delta.Epochs, update.RetainedEpochCounts[camera.ID] = camera.Epochs[count:], count
	return &delta
}

// omitSentHolds returns camera without the leading holds that this watch has already sent. Those from an earlier watch
// do not count, because the order of holds differs between replicas.
func (w *watcher) omitSentHolds(update *controlclient.ViewUpdate, camera *cluster.Camera) *cluster.Camera {
	count := countEqualHolds(w.sentHolds[camera.ID], camera.Holds)
	delete(w.sentHolds, camera.ID)
	if len(camera.Holds) > 0 {
		w.sentHolds[camera.ID] = camera.Holds
	}
	if count == 0 {
		return camera
	}
	if update.RetainedHoldCounts == nil {
		update.RetainedHoldCounts = map[string]int{}
	}
	delta := *camera
	delta.Holds, update.RetainedHoldCounts[camera.ID] = camera.Holds[count:], count
	return &delta
}

func (w *watcher) addNodes(update *controlclient.ViewUpdate, current *state, topology *placement.Topology) {
	subset := w.computeSubset(topology)
	if update.Snapshot || !slices.Equal(subset.RecordNodes, w.sentSubset.RecordNodes) ||
		!slices.Equal(subset.DetectNodes, w.sentSubset.DetectNodes) {
		update.Subset, w.sentSubset = &subset, subset
	}
	needed := current.nodes
	if w.role != cluster.RoleGateway {
		needed = map[string]cluster.Node{}
		for _, name := range slices.AppendSeq(slices.Concat(subset.RecordNodes, subset.DetectNodes),
			maps.Keys(w.referencedNodes)) {
			if node, exists := current.nodes[name]; exists {
				needed[name] = node
			}
		}
		for _, node := range slices.Concat(topology.ListNodes(cluster.RoleControl), topology.ListNodes(cluster.RoleGateway)) {
			needed[node.Name] = node
		}
	}
	if w.role == cluster.RoleCapture {
		// Its view returns these decommissions, drains and undrains to an outdated state, since the gateways can be lost with
		// the control machines. Active record and detect nodes are in the subsets.
		for name, node := range current.nodes {
			if node.IsLeaving() || node.Role == cluster.RoleCapture && node.StateRevision > 0 {
				needed[name] = node
			}
		}
	}
	for name := range w.sentNodes {
		if _, isNeeded := needed[name]; !isNeeded {
			update.DeletedNodes = append(update.DeletedNodes, name)
			delete(w.sentNodes, name)
		}
	}
	for name, node := range needed {
		if w.sentNodes[name] != node.Revision {
			update.Nodes = append(update.Nodes, node)
			w.sentNodes[name] = node.Revision
		}
	}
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
