package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

func (h *harness) commitTo(replica *replica) {
	entries, err := h.store.takeEntries()
	require.NoError(h.t, err)
	require.NoError(h.t, replica.applyChanges(consensus.Changes{Entries: entries}))
}

func TestIncrementalUpdatesGiveTheNodesOfANewWatch(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		roles := []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleGateway, cluster.RoleControl}
		replica, random := newReplica(nil, &rpc.Revocations{}, nil), rand.New(rand.NewPCG(1, 2))
		var names []string
		for index := range 3*100 + 6 {
			role := roles[index%3]
			if index >= 3*100 {
				role = roles[3+index%2]
			}
			names = append(names, fmt.Sprint(role, index))
			h.store.storeNode(cluster.Node{Name: names[index], Role: role, Machine: fmt.Sprint(index / 3), State: cluster.NodeActive})
		}
		h.commitTo(replica)
		for _, name := range append(names[:3:3], names[300]) {
			replica.watchers[name] = []*watcher{newWatcher(name, h.store.nodes[name].Role, controlclient.WatchRequest{})}
		}
		var skippedCount int
		for range 300 {
			node := h.store.nodes[names[random.IntN(len(names))]]
			original := node
			node.DownSince, node.StateRevision = h.clock.Now(), random.Int64N(2)
			node.State = []cluster.NodeState{cluster.NodeActive, cluster.NodeDraining, cluster.NodeDecommissioning}[random.IntN(3)]
			for _, next := range []cluster.Node{node, original} {
				h.store.storeNode(next)
				h.commitTo(replica)
				for name, watchers := range replica.watchers {
					if replica.buildUpdate(t.Context(), watchers[0]) == nil {
						skippedCount++
					}
					fresh := newWatcher(name, watchers[0].role, controlclient.WatchRequest{})
					replica.buildUpdate(t.Context(), fresh)
					require.True(t, maps.Equal(fresh.sentNodes, watchers[0].sentNodes), "the view of %s after %+v", name, next)
				}
			}
		}
		require.Greater(t, skippedCount, 3*600/2, "most changes concern no view but the gateway's")
	})
}

func TestWatchSendsARequestedRevisionOnceTheReplicaHasIt(t *testing.T) {
	runHarness(t, 1, 0, 0, func(t *testing.T, h *harness) {
		replica, w := newReplica(nil, &rpc.Revocations{}, nil), newWatcher("detect-0", cluster.RoleDetect, controlclient.WatchRequest{})
		require.False(t, replica.requestRevision(w.name, 1))
		replica.watchers[w.name] = []*watcher{w}
		h.store.markChanged(headerKey)
		h.commitTo(replica)
		require.True(t, replica.buildUpdate(t.Context(), w).Snapshot)

		revision := h.store.markChanged(headerKey)
		require.True(t, replica.requestRevision(w.name, revision))
		<-w.wake
		require.Nil(t, replica.buildUpdate(t.Context(), w))
		h.commitTo(replica)
		require.Len(t, w.wake, 1)
		require.Equal(t, revision, replica.buildUpdate(t.Context(), w).Revision)
		require.Nil(t, replica.buildUpdate(t.Context(), w))
	})
}

func TestFollowersServeOnlyTheRecordAndDetectNodesOfALargeCluster(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		replica := newReplica(nil, &rpc.Revocations{}, nil)
		listAddresses := func(role cluster.Role) map[string]bool {
			h.commitTo(replica)
			addresses := map[string]bool{}
			for index := range 20 {
				heartbeat := &controlclient.Heartbeat{Name: fmt.Sprint(role, index), CallerRole: role}
				addresses[replica.published.Load().chooseWatchAddress(heartbeat, h.monitor)] = true
			}
			return addresses
		}
		for index := range 5 {
			name := fmt.Sprint("control-", index)
			h.store.storeNode(cluster.Node{Name: name, Address: name, Role: cluster.RoleControl, State: cluster.NodeActive})
		}
		require.Equal(t, map[string]bool{"": true}, listAddresses(cluster.RoleRecord))
		for index := range largeClusterNodeCount {
			h.store.storeNode(cluster.Node{Name: fmt.Sprint(index), Role: cluster.RoleDetect})
		}
		h.monitor.stalledVoters.Store([]string{"control-3"})
		h.store.storeNode(cluster.Node{Name: "control-4", Role: cluster.RoleControl, State: cluster.NodeActive, DownSince: 1})
		require.Equal(t, map[string]bool{"control-1": true, "control-2": true}, listAddresses(cluster.RoleRecord))
		require.Equal(t, map[string]bool{"": true}, listAddresses(cluster.RoleCapture))
		for index := range maxLeaderGatewayCount + 1 {
			require.Equal(t, map[string]bool{"": true}, listAddresses(cluster.RoleGateway))
			h.store.storeNode(cluster.Node{Name: fmt.Sprint("gateway-", index), Role: cluster.RoleGateway})
		}
		require.Equal(t, map[string]bool{"control-1": true, "control-2": true}, listAddresses(cluster.RoleGateway))
	})
}

func TestResumedWatchOfARecordNodeListsTheSameView(t *testing.T) {
	runHarness(t, 2, 40, 30, func(t *testing.T, h *harness) {
		index := cameraIndex{}
		for _, camera := range h.store.cameras {
			index.replaceCamera(nil, camera)
		}
		name, topology := h.store.cameras["0"].Epochs[0].Nodeset[0], h.store.getLayout().Topology
		first := newWatcher(name, cluster.RoleRecord, controlclient.WatchRequest{}).buildUpdate(&h.store.state, topology, index)
		request := controlclient.WatchRequest{Revision: first.Revision, LeaderRevision: first.Settings.LeaderRevision}
		var unchangedIDs []string
		for _, camera := range first.Cameras {
			request.ReferencedNodes = slices.AppendSeq(request.ReferencedNodes, camera.ListReferencedNodes())
			if camera.ID != "0" {
				unchangedIDs = append(unchangedIDs, camera.ID)
			}
		}
		unheld := h.store.cameras["0"]
		require.Nil(t, h.holdLastMinute("0", "hold", ""))
		index.replaceCamera(unheld, h.store.cameras["0"])
		resumed := newWatcher(name, cluster.RoleRecord, request).buildUpdate(&h.store.state, topology, index)
		require.NotEmpty(t, unchangedIDs)
		require.ElementsMatch(t, unchangedIDs, resumed.UnchangedCameras)
		require.Len(t, resumed.Cameras[0].Holds, 1)
		require.ElementsMatch(t, first.Nodes, resumed.Nodes)
	})
}

func TestResumedWatchSendsOnlyTheChangesOfKnownNodes(t *testing.T) {
	runHarness(t, 2, 5, 1, func(t *testing.T, h *harness) {
		request := controlclient.WatchRequest{
			Revision: h.store.header.Revision, LeaderRevision: h.store.header.Settings.LeaderRevision,
			ViewNodes: []string{"capture-0", "record-0", "record-1", "record-2", "record-3", "deleted"},
		}
		h.store.storeNode(h.store.nodes["record-1"])
		changed := h.store.nodes["record-0"]
		changed.Address = "changed"
		h.store.storeNode(changed)
		listSentNames := func(update *controlclient.ViewUpdate) (names []string) {
			for _, node := range update.Nodes {
				names = append(names, node.Name)
			}
			return names
		}
		resumed := newWatcher("capture-0", cluster.RoleCapture, request).buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{})
		require.True(t, resumed.KeepsNodes)
		require.ElementsMatch(t, []string{"record-0", "record-1", "record-4"}, listSentNames(resumed))
		require.Equal(t, []string{"deleted"}, resumed.DeletedNodes)

		request.LeaderRevision++ // The state does not continue the view's history.
		whole := newWatcher("capture-0", cluster.RoleCapture, request).buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{})
		require.False(t, whole.KeepsNodes)
		require.Len(t, whole.Nodes, 6)
	})
}
