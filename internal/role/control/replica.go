package control

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// replica is the committed state as the local etcd member has applied it, and the watches it serves.
type replica struct {
	member      *consensus.Member
	revocations *rpc.Revocations
	stopped     <-chan struct{}
	// loaded is closed once the replica has the member's stored state.
	loaded chan struct{}
	// minCredentialVersion is header.getMinCredentialVersion. Heartbeats read it, and must not wait for mutex.
	minCredentialVersion atomic.Int64
	// recordSnapshotSlots keeps half of updateSlots from the whole snapshots of record nodes, each of which may read most
	// epochs, so that they do not delay a capture failover.
	recordSnapshotSlots chan struct{}
	// updateSlots keeps half of the cores for raft and the heartbeats. The change of one node wakes every watcher.
	updateSlots chan struct{}

	// published is replaced under mutex. Heartbeats and relays read it, and must not wait for a large transaction.
	published atomic.Pointer[publishedState]

	mutex        sync.RWMutex
	state        state
	etcdRevision int64
	updated      chan struct{} // closed and replaced by each change
	cameraIndex  cameraIndex
	// load follows the cameras, so that an election does not have to sum them all.
	load *placement.Load
	// plannerIndex follows them for the same reason. It is nil while a leader on this node has it.
	plannerIndex *planner.State

	// watchersMutex is separate, so that a new watch does not wait for the snapshots of the others.
	watchersMutex sync.Mutex
	watchers      map[string][]*watcher // by node name
}

// publishedState is an immutable copy of the header's fields and the nodes.
type publishedState struct {
	revision int64
	settings cluster.Settings
	nodes    map[string]cluster.Node
	topology *placement.Topology
}

func newReplica(member *consensus.Member, revocations *rpc.Revocations, stopped <-chan struct{}) *replica {
	r := &replica{
		member: member, revocations: revocations, stopped: stopped, state: newState(),
		updated: make(chan struct{}), loaded: make(chan struct{}), load: placement.NewLoad(), watchers: map[string][]*watcher{},
		updateSlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 2)), plannerIndex: planner.NewState(),
	}
	r.recordSnapshotSlots = make(chan struct{}, cap(r.updateSlots)/2)
	r.published.Store(&publishedState{topology: placement.NewTopology(nil)})
	return r
}

func (r *replica) getNode(name string) cluster.Node { return r.published.Load().nodes[name] }

// listControlAddresses returns the addresses of the control nodes that are removed, or of those that are not.
func (r *replica) listControlAddresses(areRemoved bool) (addresses []string) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, node := range r.state.nodes {
		if node.Role != cluster.RoleControl || (node.State == cluster.NodeRemoved) != areRemoved {
			continue
		}
		if _, isMember := r.member.ListMembers()[node.Name]; isMember || areRemoved ||
			!r.state.header.Settings.MayBeTrialRestore {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// waitForRevision returns once the replica has applied etcdRevision.
func (r *replica) waitForRevision(ctx context.Context, etcdRevision int64) error {
	for {
		r.mutex.RLock()
		isApplied, updated := r.etcdRevision >= etcdRevision, r.updated
		r.mutex.RUnlock()
		if isApplied {
			return nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeState returns a copy of the state for a leader, which calls restorePlannerIndex when it stops.
func (r *replica) takeState() state {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied := r.state.clone()
	copied.summedLoad, copied.plannerIndex, r.plannerIndex = r.load.Clone(), r.plannerIndex, nil
	return copied
}

func (r *replica) restorePlannerIndex() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.plannerIndex == nil {
		r.plannerIndex = newPlannerIndex(r.state.cameras)
	}
}

// shareCameras replaces the leader's cameras of ids with the replica's copies of the same revision, so that the leader
// holds one copy of the epochs and not two. It deletes the IDs that need no further call, and never waits for the replica.
// All of the leader's changes must be committed.
func (r *replica) shareCameras(cameras map[string]*cluster.Camera, ids map[string]struct{}) {
	if !r.mutex.TryRLock() {
		return
	}
	defer r.mutex.RUnlock()
	for id := range ids {
		if camera, applied := cameras[id], r.state.cameras[id]; camera == nil {
			delete(ids, id)
		} else if applied != nil && applied.Revision == camera.Revision {
			cameras[id] = applied
			delete(ids, id)
		}
	}
}

// applyChanges stores committed entries and wakes the watchers that they concern.
func (r *replica) applyChanges(changes consensus.Changes) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	published := *r.published.Load()
	var broadcastKeys, accessCopyKeys, siteKeys, changedNodes []string
	previousCameras := map[string]*cluster.Camera{} // One camera can have many entries.
	isFirst := !concurrency.IsClosed(r.loaded)
	var deferredEntries []consensus.Entry
	for _, entry := range changes.Entries {
		key := getCameraKeyOfHold(getCameraKeyOfPage(entry.Key))
		prefix, id := splitKey(key)
		if _, isListed := previousCameras[id]; prefix == cameraPrefix && !isListed {
			previousCameras[id] = r.state.cameras[id]
		}
		if prefix == cameraPrefix && isFirst {
			deferredEntries = append(deferredEntries, entry)
		} else if err := r.state.applyEntry(entry); err != nil {
			return err
		}
		// A control node does not wait for its own view, so it serves no revoked node after a restart.
		if prefix == documentPrefix && controlclient.IsInEveryView(r.state.documents[id].Kind) {
			controlclient.ApplyRevocation(r.revocations, r.state.documents[id])
			broadcastKeys = append(broadcastKeys, entry.Key)
		}
		if prefix == documentPrefix && parseDocumentID(id).Kind == controlclient.SiteTimeZoneKind {
			siteKeys = append(siteKeys, entry.Key)
		}
		if prefix == documentPrefix && parseDocumentID(id).Kind == controlclient.AccessCopyKind {
			accessCopyKeys = append(accessCopyKeys, key)
		}
		if prefix == nodePrefix {
			changedNodes = append(changedNodes, id)
		}
	}
	if err := r.state.loadCameras(deferredEntries); err != nil {
		return err
	} else if isFirst {
		defer close(r.loaded)
	}
	if r.state.header.Revision != 0 {
		r.minCredentialVersion.Store(int64(r.state.header.getMinCredentialVersion()))
	}
	if len(changedNodes) > 0 {
		published.nodes = maps.Clone(r.state.nodes)
		published.topology = placement.NewTopology(published.nodes)
	}
	previousRevision, wakesAll := published.revision, len(changedNodes) > 0 || published.settings != r.state.header.Settings
	published.revision, published.settings = r.state.header.Revision, r.state.header.Settings
	r.published.Store(&published)
	r.watchersMutex.Lock()
	defer r.watchersMutex.Unlock()
	for id, previous := range previousCameras {
		r.cameraIndex.replaceCamera(previous, r.state.cameras[id])
		r.load.ReplaceCamera(previous, r.state.cameras[id])
		if r.plannerIndex != nil {
			r.plannerIndex.FollowCamera(id, r.state.cameras[id])
		}
		if len(r.watchers) == 0 {
			continue
		}
		for _, name := range listAffectedNodes(previous, r.state.cameras[id]) {
			for _, watcher := range r.watchers[name] {
				watcher.changedKeys[cameraPrefix+id] = struct{}{}
			}
		}
	}
	for _, watchers := range r.watchers {
		for _, watcher := range watchers {
			if watcher.role == cluster.RoleGateway {
				for _, entry := range changes.Entries {
					watcher.changedKeys[getCameraKeyOfPage(entry.Key)] = struct{}{}
				}
			}
			if watcher.role == cluster.RoleCapture {
				for _, key := range siteKeys {
					watcher.changedKeys[key] = struct{}{}
				}
			}
			if watcher.role == cluster.RoleRecord {
				for _, key := range accessCopyKeys {
					watcher.changedKeys[key] = struct{}{}
				}
			}
			for _, key := range broadcastKeys {
				watcher.changedKeys[key] = struct{}{}
			}
			listedCount := min(len(changedNodes), maxListedNodeChanges+1-len(watcher.changedNodes))
			watcher.changedNodes = append(watcher.changedNodes, changedNodes[:listedCount]...)
			if len(watcher.changedKeys) > 0 || !watcher.hasSnapshot || wakesAll || watcher.requiredRevision.Load() > previousRevision {
				concurrency.SendSignal(watcher.wake)
			}
		}
	}
	r.etcdRevision = max(r.etcdRevision, changes.Revision)
	close(r.updated)
	r.updated = make(chan struct{})
	return nil
}

// serveWatch sends a snapshot of the watcher's view and then its changes. A slow receiver gets fewer,
// larger updates, and holds at most one key for each object.
func (r *replica) serveWatch(ctx context.Context, w *watcher, send func(controlclient.ViewUpdate) error) error {
	r.watchersMutex.Lock()
	r.watchers[w.name] = append(r.watchers[w.name], w)
	r.watchersMutex.Unlock()
	defer func() {
		r.watchersMutex.Lock()
		defer r.watchersMutex.Unlock()
		r.watchers[w.name] = slices.DeleteFunc(r.watchers[w.name], func(other *watcher) bool { return other == w })
	}()
	for {
		if update := r.buildUpdate(ctx, w); update != nil {
			if err := sendUpdate(update, send); err != nil || update.NeedsRecovery {
				return err
			}
		}
		select {
		case <-w.wake:
		case <-r.stopped:
			return controlclient.ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *replica) buildUpdate(ctx context.Context, w *watcher) *controlclient.ViewUpdate {
	if !w.hasSnapshot && w.role == cluster.RoleRecord && !w.knowsReferencedNodes {
		r.recordSnapshotSlots <- struct{}{}
		defer func() { <-r.recordSnapshotSlots }()
	}
	r.updateSlots <- struct{}{}
	defer func() { <-r.updateSlots }()
	if ctx.Err() != nil {
		return nil
	}
	r.mutex.RLock()
	changes, topology := w.takeChanges(&r.state, r.cameraIndex), r.published.Load().topology
	r.mutex.RUnlock()
	return w.completeUpdate(changes, topology)
}

// requestRevision implements controlclient.SyncWatchMethod, and reports whether the node has a watch.
func (r *replica) requestRevision(name string, revision int64) (hasWatch bool) {
	r.watchersMutex.Lock()
	defer r.watchersMutex.Unlock()
	for _, w := range r.watchers[name] {
		if revision > w.requiredRevision.Load() {
			w.requiredRevision.Store(revision)
			concurrency.SendSignal(w.wake)
		}
	}
	return len(r.watchers[name]) > 0
}

// sendUpdate sends ahead the cameras and documents that do not fit into one message.
func sendUpdate(update *controlclient.ViewUpdate, send func(controlclient.ViewUpdate) error) error {
	for {
		page := controlclient.ViewUpdate{More: true}
		if count := controlclient.CountFirstPage(update.Cameras, controlclient.EstimateCameraBytes); count < len(update.Cameras) {
			page.Cameras, update.Cameras = update.Cameras[:count], update.Cameras[count:]
		} else if count := controlclient.CountFirstPage(update.Documents, controlclient.EstimateDocumentBytes); count < len(update.Documents) &&
			update.Settings.HasClusterVersion(cluster.FormatVersion3) {
			page.Documents, update.Documents = update.Documents[:count], update.Documents[count:]
		} else {
			return send(*update)
		}
		if err := send(page); err != nil {
			return err
		}
	}
}
