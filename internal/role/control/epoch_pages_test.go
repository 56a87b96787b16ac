package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

// entryStore holds what etcd would, and the state that a follower builds from each transaction.
type entryStore struct {
	values   map[string][]byte
	follower state
}

// commit returns the bytes written, and requires that both a follower and a starting node have the leader's cameras.
func (s *entryStore) commit(t *testing.T, h *harness) (byteCount int) {
	entries, err := h.store.takeEntries()
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, s.follower.applyEntry(entry))
		s.values[entry.Key], byteCount = entry.Value, byteCount+len(entry.Value)
	}
	maps.DeleteFunc(s.values, func(_ string, value []byte) bool { return len(value) == 0 })
	loaded := newState()
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		require.NoError(t, loaded.applyEntry(consensus.Entry{Key: key, Value: s.values[key]}))
	}
	for _, cameras := range []map[string]*cluster.Camera{s.follower.cameras, loaded.cameras} {
		require.Len(t, cameras, len(h.store.cameras))
		for id, camera := range h.store.cameras {
			require.True(t, slices.EqualFunc(camera.Epochs, cameras[id].Epochs, func(a, b cluster.Epoch) bool {
				return assert.ObjectsAreEqual(a, b)
			}))
		}
	}
	return byteCount
}

func appendEpoch(camera cluster.Camera) cluster.Camera {
	camera.LastEpoch++
	camera.Epochs = append(slices.Clone(camera.Epochs), cluster.Epoch{
		Number: camera.LastEpoch, Owner: "capture-0", Nodeset: []string{"record-0", "record-1"}, Seal: &cluster.Seal{End: 1},
	})
	return camera
}

func TestPagedEpochsSurviveEveryKindOfChange(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		store, random := entryStore{map[string][]byte{}, newState()}, rand.New(rand.NewPCG(1, 2))
		const id = "hall/1"
		for range 1000 {
			camera, _ := h.store.copyCamera(id)
			camera.ID, camera.Epochs = id, slices.Clone(camera.Epochs)
			switch choice, index := random.IntN(200), random.IntN(len(camera.Epochs)+1); {
			case choice < 160 || index == len(camera.Epochs):
				camera = appendEpoch(camera)
			case choice < 180:
				camera.Epochs[index].Seal = &cluster.Seal{End: clock.Time(random.Int64())}
			case choice < 188:
				camera.Epochs = slices.Delete(camera.Epochs, index, min(index+random.IntN(40), len(camera.Epochs)))
			case choice < 192:
				camera.LastEpoch += recoveryEpochGap
			case choice < 199: // The camera is stored without a change.
			default:
				h.store.deleteCamera(id)
				store.commit(t, h)
				require.False(t, slices.ContainsFunc(slices.Collect(maps.Keys(store.values)), func(key string) bool {
					return getCameraKeyOfPage(key) == cameraPrefix+id
				}))
				continue
			}
			h.store.storeCamera(camera)
			if random.IntN(2) == 0 {
				store.commit(t, h)
			}
		}
	})
}

func TestChangeOfOwnerCostsTheSameWithALongHistory(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		store, camera := entryStore{map[string][]byte{}, newState()}, cluster.Camera{ID: "a"}
		gateway := newWatcher("gateway", cluster.RoleGateway, controlclient.WatchRequest{})
		var maxByteCounts [10]int
		for index := range len(maxByteCounts) * epochsPerPage {
			camera = *h.store.storeCamera(appendEpoch(camera))
			maxByteCounts[index/epochsPerPage] = max(maxByteCounts[index/epochsPerPage], store.commit(t, h))
			gateway.changedKeys[cameraPrefix+"a"] = struct{}{}
			update := gateway.buildUpdate(&store.follower, h.store.getLayout().Topology, cameraIndex{})
			require.Equal(t, camera.Epochs[index:], update.Cameras[0].Epochs, fmt.Sprint("epoch ", index))
			require.Equal(t, index, update.RetainedEpochCounts["a"])
		}
		assert.InEpsilon(t, maxByteCounts[1], maxByteCounts[9], 0.1)
	})
}
