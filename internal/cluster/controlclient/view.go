package controlclient

import (
	"maps"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/cluster"
)

type documentKey struct{ kind, key string }

// view is a node's copy of the part of the control state that it needs.
type view struct {
	mutex    sync.RWMutex
	revision int64
	watched  bool // a control node has sent the whole view since the process started
	settings cluster.Settings
	subset   Subset
	cameras  map[string]*cluster.Camera
	// packer is nil except on a gateway, where cameras and unsavedUpdates have its results.
	packer    *cluster.EpochPacker
	nodes     map[string]cluster.Node
	documents map[documentKey]Document
	// otherNodes have left the view or came with a reply. They are not updated, but let a caller that
	// still holds a camera resolve its nodesets.
	otherNodes    map[string]cluster.Node
	subscriptions map[*Subscription]struct{}
	updated       chan struct{} // closed and replaced by each update
	// unsavedUpdates follows the persisted view while keepsUpdates is true.
	unsavedUpdates []*ViewUpdate
	keepsUpdates   bool
}

func newView() *view {
	return &view{
		cameras:       map[string]*cluster.Camera{},
		nodes:         map[string]cluster.Node{},
		documents:     map[documentKey]Document{},
		otherNodes:    map[string]cluster.Node{},
		subscriptions: map[*Subscription]struct{}{},
		updated:       make(chan struct{}),
	}
}

// getRevision returns the revision and a channel that the next update closes.
func (v *view) getRevision() (int64, <-chan struct{}) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.revision, v.updated
}

func (v *view) isWatched() bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.watched
}

// applyUpdate applies a complete update atomically.
func (v *view) applyUpdate(update *ViewUpdate, fromWatch bool) {
	v.packCameras(update.Cameras)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update.Settings.ClusterVersion = max(update.Settings.ClusterVersion, v.settings.ClusterVersion)
	changes := Changes{
		CameraIDs: v.applyCameras(update),
		Nodes:     v.applyNodes(update),
		Documents: v.applyDocuments(update),
		Settings:  v.settings != update.Settings,
	}
	v.revision, v.settings, v.watched = update.Revision, update.Settings, fromWatch
	v.keepUpdate(update)
	close(v.updated)
	v.updated = make(chan struct{})
	for subscription := range v.subscriptions {
		subscription.addChanges(changes)
	}
}

// packCameras replaces the elements of cameras.
func (v *view) packCameras(cameras []*cluster.Camera) {
	for index := 0; index < len(cameras) && v.packer != nil; index++ {
		cameras[index] = v.packer.PackCamera(cameras[index])
	}
}

func (v *view) applyCameras(update *ViewUpdate) (changedIDs []string) {
	changedIDs = slices.Clone(update.DeletedCameras)
	if update.Snapshot {
		omitted := maps.Clone(v.cameras)
		for _, id := range update.UnchangedCameras {
			delete(omitted, id)
		}
		changedIDs = slices.AppendSeq(changedIDs, maps.Keys(omitted))
	}
	for _, id := range changedIDs {
		delete(v.cameras, id)
	}
	for _, camera := range update.Cameras {
		v.cameras[camera.ID] = camera
		changedIDs = append(changedIDs, camera.ID)
	}
	return changedIDs
}

func (v *view) applyNodes(update *ViewUpdate) (changed bool) {
	deletedNames := update.DeletedNodes
	if update.Snapshot && !update.KeepsNodes {
		deletedNames = slices.Collect(maps.Keys(v.nodes))
	}
	for _, name := range deletedNames {
		if node, ok := v.nodes[name]; ok {
			v.otherNodes[name] = node
			delete(v.nodes, name)
		}
	}
	for _, node := range update.Nodes {
		v.nodes[node.Name] = node
	}
	if update.Subset != nil {
		v.subset = *update.Subset
	}
	return len(deletedNames) > 0 || len(update.Nodes) > 0 || update.Subset != nil
}

func (v *view) applyDocuments(update *ViewUpdate) (changed bool) {
	if update.Snapshot {
		clear(v.documents)
	}
	for _, document := range update.DeletedDocuments {
		delete(v.documents, documentKey{document.Kind, document.Key})
	}
	for _, document := range update.Documents {
		v.documents[documentKey{document.Kind, document.Key}] = document
	}
	return update.Snapshot || len(update.Documents) > 0 || len(update.DeletedDocuments) > 0
}

// listNodeNames returns WatchRequest.ViewNodes.
func (v *view) listNodeNames() []string {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if !v.settings.HasClusterVersion(cluster.FormatVersion3) {
		return nil
	}
	return slices.Collect(maps.Keys(v.nodes))
}

func (v *view) addOtherNodes(nodes []cluster.Node) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, node := range nodes {
		v.otherNodes[node.Name] = node
	}
}

// buildSnapshot returns the whole view as one update. Its cameras may need cluster.Camera.Expand.
func (v *view) buildSnapshot() *ViewUpdate {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.buildSnapshotLocked()
}

func (v *view) buildSnapshotLocked() *ViewUpdate {
	subset := v.subset
	return &ViewUpdate{
		Snapshot: true, Revision: v.revision, Settings: v.settings, Subset: &subset,
		Cameras:   slices.Collect(maps.Values(v.cameras)),
		Nodes:     slices.Collect(maps.Values(v.nodes)),
		Documents: slices.Collect(maps.Values(v.documents)),
	}
}
