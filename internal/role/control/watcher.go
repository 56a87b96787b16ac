package control

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// watcher computes the updates of one node's view.
type watcher struct {
	name            string
	role            cluster.Role
	knownRevision   int64 // of the node's view when the watch began; zero if it is from another history
	knownLeader     int64 // the view's Settings.LeaderRevision
	knownGeneration int64 // the view's Settings.Generation
	// knowsReferencedNodes means that the request has named those of the cameras in the view.
	knowsReferencedNodes bool
	wake                 chan struct{}
	// requiredRevision is from controlclient.SyncWatchMethod.
	requiredRevision atomic.Int64

	// The replica changes these under its write lock, and takeChanges under the read lock.
	changedKeys  map[string]struct{}
	changedNodes []string // has no meaning above maxListedNodeChanges
	hasSnapshot  bool

	// Only the watch's goroutine uses these.
	nodeView
	sentEpochs   map[string][]cluster.Epoch // by camera; nil if each update has whole cameras
	sentHolds    map[string][]cluster.Hold  // by camera
	sentSettings cluster.Settings
	sentRevision int64
}

func newWatcher(name string, role cluster.Role, request controlclient.WatchRequest) *watcher {
	w := &watcher{
		name: name, role: role, knownRevision: request.Revision, knownLeader: request.LeaderRevision,
		knownGeneration: request.ViewGeneration, wake: make(chan struct{}, 1), changedKeys: map[string]struct{}{},
		nodeView:  nodeView{referencedNodes: map[string]struct{}{name: {}}, sentNodes: map[string]int64{}, knownNodes: request.ViewNodes},
		sentHolds: map[string][]cluster.Hold{},
	}
	// A record node gets only its own few epochs of each camera.
	if role != cluster.RoleRecord {
		w.sentEpochs = map[string][]cluster.Epoch{}
	} else if w.knowsReferencedNodes = len(request.ReferencedNodes) > 0; w.knowsReferencedNodes {
		for _, referenced := range request.ReferencedNodes {
			w.referencedNodes[referenced] = struct{}{}
		}
	}
	return w
}

// viewChanges refers to the immutable objects from which an update is built.
type viewChanges struct {
	// update has all but the cameras and the nodes. It is nil if there is none.
	update         *controlclient.ViewUpdate
	cameras        []*cluster.Camera
	hasChangedKeys bool
	changedNodes   []string
}

// takeChanges is the part of an update that reads the state. It copies only references, because it holds the lock for which
// the next commit waits.
func (w *watcher) takeChanges(current *state, index cameraIndex) (changes viewChanges) {
	if _, isKnown := current.header.findLeaderEnd(w.knownLeader); !isKnown && w.knownLeader != 0 && !w.hasSnapshot &&
		w.knownGeneration < current.header.Settings.Generation && w.knownRevision != 0 &&
		w.knownRevision < current.header.Restore.LostBefore {
		return viewChanges{update: &controlclient.ViewUpdate{NeedsRecovery: true}}
	}
	if current.header.Revision < max(w.knownRevision, 1) {
		return changes // This replica is behind the node's view.
	}
	for _, skipped := range current.header.Skipped {
		if skipped.After < w.knownRevision && w.knownRevision < skipped.Before {
			return viewChanges{update: &controlclient.ViewUpdate{NeedsRecovery: true, LostAfter: skipped.After}}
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
	update.Settings.MinCredentialVersion = int64(current.header.getMinCredentialVersion())
	if w.role == cluster.RoleGateway {
		update.Settings.EpochsLostSince = current.getEpochsLostSince()
		update.Settings.AreSnapshotsMerging = current.areSnapshotsMerging()
	}
	changes = viewChanges{update: update, hasChangedKeys: len(w.changedKeys) > 0}
	if len(w.changedNodes) <= maxListedNodeChanges {
		changes.changedNodes = w.changedNodes
	}
	if update.Snapshot {
		w.takeAllObjects(&changes, current, index)
	} else {
		w.takeChangedObjects(&changes, current)
	}
	if w.hasSnapshot, w.changedNodes = true, nil; changes.hasChangedKeys {
		w.changedKeys = map[string]struct{}{}
	}
	return changes
}

// completeUpdate returns the next update, or nil if there is none. topology is that of the state of changes.
func (w *watcher) completeUpdate(changes viewChanges, topology *placement.Topology) *controlclient.ViewUpdate {
	update, referencedCount := changes.update, len(w.referencedNodes)
	if update == nil || update.NeedsRecovery {
		return update
	}
	for _, camera := range changes.cameras {
		if update.Snapshot && camera.Revision <= w.knownRevision && w.knowsReferencedNodes {
			// It is in the view, as the index shows. Projecting each epoch for each record node would take half a minute.
			update.UnchangedCameras = append(update.UnchangedCameras, camera.ID)
		} else if visible := projectCamera(camera, w.name, w.role); visible != nil {
			w.addCamera(update, visible)
		} else if !update.Snapshot {
			update.DeletedCameras = append(update.DeletedCameras, camera.ID)
		}
	}
	for _, id := range update.DeletedCameras {
		delete(w.sentEpochs, id)
		delete(w.sentHolds, id)
	}
	if update.Snapshot {
		w.adoptKnownNodes(update, topology)
	}
	if referencedCount != len(w.referencedNodes) {
		w.addNodes(update, topology, nil)
	} else if topology != w.sentTopology {
		w.addNodes(update, topology, changes.changedNodes)
	}
	w.sentTopology = topology
	if required := w.requiredRevision.Load(); !update.Snapshot && !changes.hasChangedKeys && update.Settings == w.sentSettings &&
		update.Subset == nil && len(update.Nodes)+len(update.DeletedNodes) == 0 && (required <= w.sentRevision || required > update.Revision) {
		return nil
	}
	w.sentSettings, w.sentRevision = update.Settings, update.Revision
	return update
}

func (w *watcher) takeAllObjects(changes *viewChanges, current *state, index cameraIndex) {
	for _, document := range current.documents {
		if w.role == cluster.RoleGateway || controlclient.IsInEveryView(document.Kind) ||
			w.role == cluster.RoleRecord && document.Kind == controlclient.AccessCopyKind ||
			w.role == cluster.RoleCapture && document.Kind == controlclient.SiteTimeZoneKind {
			changes.update.Documents = append(changes.update.Documents, document)
		}
	}
	if w.role == cluster.RoleGateway {
		changes.cameras = slices.Collect(maps.Values(current.cameras))
		return
	}
	changes.cameras = index.listCameras(w.name)
}

func (w *watcher) takeChangedObjects(changes *viewChanges, current *state) {
	update := changes.update
	for key := range w.changedKeys {
		switch prefix, id := splitKey(key); prefix {
		case cameraPrefix:
			if camera := current.cameras[id]; camera != nil {
				changes.cameras = append(changes.cameras, camera)
			} else {
				update.DeletedCameras = append(update.DeletedCameras, id)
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
		for name := range camera.ListReferencedNodes() {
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
