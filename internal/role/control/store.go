package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// maxSkippedRanges bounds header.Skipped.
const maxSkippedRanges = 32

// stateStore is the leader's copy of the state, its open transaction, and the indexes that follow from the state. Every
// change of a camera, node or document goes through it. A change of the header needs a call of markChanged.
type stateStore struct {
	state
	clock *clock.Clock
	// onCameraStored and onNodeStored are called inside the transaction, before the object replaces the stored one.
	onCameraStored func(*cluster.Camera)
	onNodeStored   func(previous, next cluster.Node)

	changedKeys map[string]struct{} // since the last commit
	changeCount int                 // calls of markChanged
	// hasPendingWork asks for a scan at the next maintenance, as after a node's change or a scan that stopped at its limit.
	hasPendingWork bool

	load      *placement.Load
	holdIndex holdIndex
	layout    *layout // nil after a node changed
	// ownerSealedCameras has the IDs of the cameras with an epoch for which isSealedOnlyByOwner is true.
	ownerSealedCameras map[string]struct{}
	partners           partnerIndex
	latestJoinTime     clock.Time
	documentBytes      int // of the values
}

func newStateStore(loaded state, clusterClock *clock.Clock) *stateStore {
	s := &stateStore{
		state: loaded, clock: clusterClock, changedKeys: map[string]struct{}{}, load: cmp.Or(loaded.summedLoad, placement.NewLoad()),
		ownerSealedCameras: map[string]struct{}{},
		holdIndex:          holdIndex{pendingHoldCameras: map[string]bool{}, lossCameras: map[string]bool{}},
	}
	for _, node := range s.nodes {
		s.latestJoinTime = max(s.latestJoinTime, node.JoinedAt)
	}
	for _, document := range s.documents {
		s.documentBytes += len(document.Value)
	}
	s.summedLoad = nil
	for _, camera := range s.cameras {
		if loaded.summedLoad == nil {
			s.load.ReplaceCamera(nil, camera)
		}
		if len(camera.Holds)+len(camera.Losses) > 0 {
			s.indexHolds(&cluster.Camera{}, camera)
		}
		s.indexEpochs(camera)
	}
	return s
}

// startLeaderRange opens a new leader's first transaction, and returns the revision before it, or zero in a new state.
func (s *stateStore) startLeaderRange() (lastRevision int64) {
	lastRevision = s.header.Revision
	skipped := s.header.Skipped[max(0, len(s.header.Skipped)-maxSkippedRanges+1):]
	s.header.Skipped = append(slices.Clone(skipped), revisionRange{
		After: lastRevision, Before: s.markChanged(headerKey), Generation: s.header.Settings.Generation,
	})
	return lastRevision
}

// markChanged adds key to the open transaction and returns the transaction's revision.
func (s *stateStore) markChanged(key string) int64 {
	if len(s.changedKeys) == 0 {
		s.header.Revision = max(s.header.Revision+1, int64(s.clock.Now())/int64(time.Microsecond))
		s.changedKeys[headerKey] = struct{}{}
	}
	s.changedKeys[key] = struct{}{}
	s.changeCount++
	return s.header.Revision
}

// takeEntries ends the open transaction and returns its writes.
func (s *stateStore) takeEntries() ([]consensus.Entry, error) {
	entries := make([]consensus.Entry, 0, len(s.changedKeys))
	for _, key := range slices.Sorted(maps.Keys(s.changedKeys)) {
		entry, err := s.encodeEntry(key)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	s.changedKeys = map[string]struct{}{}
	return entries, nil
}

// storeCamera stores a camera. The caller must have cloned any slice or map that it changed.
func (s *stateStore) storeCamera(camera cluster.Camera) *cluster.Camera {
	camera.DeclaredRevision = camera.GetDeclaredRevision()
	camera.Revision = s.markChanged(cameraPrefix + camera.ID)
	if hasListedChange(s.cameras[camera.ID], &camera) {
		s.header.ListedRevision = camera.Revision
	}
	requestSourceSeal(&camera, s.cameras[camera.ID])
	s.load.ReplaceCamera(s.cameras[camera.ID], &camera)
	s.onCameraStored(&camera)
	s.updatePages(s.cameras[camera.ID], &camera)
	s.replaceHolds(s.cameras[camera.ID], &camera)
	s.indexEpochs(&camera)
	s.partners.replaceCamera(camera.ID, s.cameras[camera.ID], &camera)
	s.cameras[camera.ID] = &camera
	s.deleteAddedFields(camera.ID)
	return &camera
}

func (s *stateStore) indexEpochs(camera *cluster.Camera) {
	for index := range camera.Epochs {
		if isSealedOnlyByOwner(camera, &camera.Epochs[index]) {
			s.ownerSealedCameras[camera.ID] = struct{}{}
			return
		}
	}
	delete(s.ownerSealedCameras, camera.ID)
}

// hasListedChange reports whether gateways list camera differently from stored, which may be nil, apart from live state.
func hasListedChange(stored, camera *cluster.Camera) bool {
	return stored == nil || stored.DeclaredRevision != camera.DeclaredRevision || !slices.Equal(stored.Losses, camera.Losses) ||
		!slices.EqualFunc(stored.Holds, camera.Holds, func(a, b cluster.Hold) bool {
			return a.ID == b.ID && a.IsPending == b.IsPending
		})
}

func (s *stateStore) deleteCamera(id string) {
	s.header.ListedRevision = s.markChanged(cameraPrefix + id)
	s.load.ReplaceCamera(s.cameras[id], nil)
	s.updatePages(s.cameras[id], nil)
	s.partners.replaceCamera(id, s.cameras[id], nil)
	delete(s.cameras, id)
	delete(s.ownerSealedCameras, id)
	s.deleteAddedFields(id)
}

func (s *stateStore) storeNode(node cluster.Node) {
	node.StateRevision = node.GetStateRevision()
	node.Revision = s.markChanged(nodePrefix + node.Name)
	s.onNodeStored(s.nodes[node.Name], node)
	s.header.Settings.RecordNodeCount += countRecordNodes(slices.Values([]cluster.Node{node})) -
		countRecordNodes(slices.Values([]cluster.Node{s.nodes[node.Name]}))
	s.nodes[node.Name], s.latestJoinTime = node, max(s.latestJoinTime, node.JoinedAt)
	s.layout, s.hasPendingWork = nil, true
	if node.State != cluster.NodeDecommissioning {
		delete(s.partners.counts, node.Name)
	}
}

// copyCamera returns a shallow copy of a stored camera for storeCamera.
func (s *stateStore) copyCamera(id string) (cluster.Camera, *controlclient.Error) {
	if camera := s.cameras[id]; camera != nil {
		return *camera, nil
	}
	return cluster.Camera{}, controlclient.ErrNotFound.WithMessage("camera %q does not exist", id)
}

// copyEpoch returns a copy of a camera and a pointer to one of its epochs, which the caller may change.
func (s *stateStore) copyEpoch(cameraID string, number uint32) (cluster.Camera, *cluster.Epoch, *controlclient.Error) {
	camera, err := s.copyCamera(cameraID)
	if err != nil {
		return camera, nil, err
	}
	index := slices.IndexFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Number == number })
	if index < 0 {
		return camera, nil, controlclient.ErrNotFound.WithMessage("camera %q has no epoch %d", cameraID, number)
	}
	camera.Epochs = slices.Clone(camera.Epochs)
	return camera, &camera.Epochs[index], nil
}

func (s *stateStore) storeDocument(document controlclient.Document) {
	id := getDocumentID(&document)
	document.Revision = s.markChanged(documentPrefix + id)
	s.documentBytes += len(document.Value) - len(s.documents[id].Value)
	s.documents[id] = document
}

func (s *stateStore) removeDocument(id string) {
	if _, exists := s.documents[id]; exists {
		s.markChanged(documentPrefix + id)
		s.documentBytes -= len(s.documents[id].Value)
		delete(s.documents, id)
	}
}

// listNodes returns all nodes sorted by name.
func (s *stateStore) listNodes() []cluster.Node {
	nodes := make([]cluster.Node, 0, len(s.nodes))
	for _, name := range slices.Sorted(maps.Keys(s.nodes)) {
		nodes = append(nodes, s.nodes[name])
	}
	return nodes
}

func (s *stateStore) deleteNode(name string) {
	s.markChanged(nodePrefix + name)
	delete(s.nodes, name)
	s.layout = nil
}

// listCameraPage returns the existing cameras of as many ids as fit into one message.
func (s *stateStore) listCameraPage(ids []string) (cameras []*cluster.Camera, omittedCount int) {
	size, mayOmit := 0, s.header.Settings.HasClusterVersion(cluster.FormatVersion3)
	for index, id := range ids {
		if size > controlclient.MaxPageBytes && mayOmit {
			return cameras, len(ids) - index
		} else if camera := s.cameras[id]; camera != nil {
			cameras, size = append(cameras, camera), size+controlclient.EstimateCameraBytes(camera)
		}
	}
	return cameras, 0
}
