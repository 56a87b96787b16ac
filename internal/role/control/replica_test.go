package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

func TestCameraIndexListsExactlyTheCamerasOfEachView(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	rapid.Check(t, func(t *rapid.T) {
		var index cameraIndex
		cameras := map[string]*cluster.Camera{}
		for filler := range 62 { // The drawn cameras span two words of a bit set.
			index.replaceCamera(nil, &cluster.Camera{ID: fmt.Sprint("filler-", filler)})
		}
		for range 20 {
			id := fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "id"))
			var next *cluster.Camera
			if owner := rapid.IntRange(-1, 3).Draw(t, "owner"); owner >= 0 {
				nodeset := rapid.SliceOfN(rapid.SampledFrom(names), 0, 2).Draw(t, "nodeset")
				next = &cluster.Camera{ID: id, Owner: names[owner], Epochs: []cluster.Epoch{{Nodeset: nodeset, Seal: &cluster.Seal{}}}}
			}
			index.replaceCamera(cameras[id], next)
			cameras[id] = next
		}
		for _, name := range names {
			require.ElementsMatch(t, slices.DeleteFunc(slices.Collect(maps.Values(cameras)), func(camera *cluster.Camera) bool {
				return camera == nil || !isInView(camera, name)
			}), index.listCameras(name))
		}
	})
}

// listEntries returns the content of etcd, apart from the receipts.
func (h *harness) listEntries() (entries []consensus.Entry) {
	keys := map[string]bool{headerKey: true}
	for name := range h.store.nodes {
		keys[nodePrefix+name] = true
	}
	for id, camera := range h.store.cameras {
		keys[cameraPrefix+id] = true
		for number := uint32(0); number < camera.PagedBefore; number += epochsPerPage {
			keys[getPageKey(id, number)] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		entry, err := h.store.encodeEntry(key)
		require.NoError(h.t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestReplicaGivesANewLeaderTheLoadOfItsCameras(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		for range epochsPerPage + 1 {
			camera, epoch, _ := h.store.copyEpoch("0", h.store.cameras["0"].LastEpoch)
			epoch.Outdated = true
			h.store.storeCamera(camera)
			h.advanceTime(tickInterval)
		}
		require.NotZero(t, h.store.cameras["0"].PagedBefore)
		r := newReplica(nil, &rpc.Revocations{}, nil)
		require.False(t, concurrency.IsClosed(r.loaded))
		for range 2 { // The first time is the start of the process.
			require.NoError(t, r.applyChanges(consensus.Changes{Entries: h.listEntries()}))
			require.True(t, concurrency.IsClosed(r.loaded))
			loaded := r.takeState()
			require.NotNil(t, loaded.plannerIndex)
			require.Nil(t, r.takeState().plannerIndex, "a leader that reloads the state has changed the index")
			r.restorePlannerIndex()
			require.Equal(t, h.store.cameras, loaded.cameras)
			require.Equal(t, newStateStore(h.store.clone(), h.clock).load, loaded.summedLoad)
			for _, camera := range loaded.cameras { // The replica's load must not follow the leader's.
				loaded.summedLoad.ReplaceCamera(camera, nil)
			}
			h.stopNodes(func(node cluster.Node) bool { return node.Machine == "machine-0" })
			h.advanceTime(2 * time.Second)
		}
	})
}
