package control

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestAuditOfOneNodeAsksOnlyAboutItsEpochsUntilItSuspectsALoss(t *testing.T) {
	for lostEpoch, expectedCounts := range map[uint32]map[uint32]int{0: {2: 2, 4: 2}, 2: {1: 2, 2: 4, 3: 2, 4: 4}} {
		camera := &cluster.Camera{}
		for index, nodeset := range [][]string{{"a", "b"}, {"b", "changed"}, {"a", "b"}, {"a", "b"}} {
			seal := &cluster.Seal{LastSequence: 1, Start: clock.Time(10 * (index + 1)), End: clock.Time(10 * (index + 2))}
			camera.Epochs = append(camera.Epochs, cluster.Epoch{Number: uint32(index + 1), Nodeset: nodeset, Seal: seal})
		}
		camera.Epochs[3].Seal = nil
		var mutex sync.Mutex
		queryCounts := map[uint32]int{}
		audit := &inventoryAudit{
			cameras: []*cluster.Camera{camera}, nodes: map[string]cluster.Node{"a": {}, "b": {}, "changed": {}}, startTime: 100,
			done: make(chan struct{}), getExpiry: useExpiry(auditedExpiry{}), dueNodes: map[string]clock.Time{"changed": 0},
			fetch: func(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
				mutex.Lock()
				defer mutex.Unlock()
				answers := make([]controlclient.EpochInventory, len(queries))
				for index, query := range queries {
					if queryCounts[query.Epoch]++; query.Epoch != lostEpoch {
						start := clock.Time(10 * query.Epoch)
						answers[index].Runs = []segment.Run{{Epoch: query.Epoch, First: 1, Last: 1, Start: start, End: start + 10}}
					}
				}
				return answers, nil
			},
		}
		audit.selectCameras()
		audit.run()
		require.Equal(t, expectedCounts, queryCounts)
		if lostEpoch == 0 {
			require.Empty(t, audit.revised)
		} else {
			require.Equal(t, clock.Interval{Start: 20, End: 30}, audit.revised[0].Losses[0].Interval)
		}
	}
}

func TestNewLeaderAsksAboutAnOldEpochOnce(t *testing.T) {
	runHarness(t, 2, 3, 1, func(t *testing.T, h *harness) {
		for _, heartbeat := range h.running {
			if heartbeat.Registration.Role == cluster.RoleRecord {
				heartbeat.Report.Record = &cluster.RecordReport{}
			}
		}
		oldEpoch, _ := h.store.cameras["0"].GetLatestEpoch()
		delete(h.running, oldEpoch.Owner)
		h.advanceTime(time.Minute)
		h.electLeader(h.store.clone())
		var mutex sync.Mutex
		queryCounts := map[bool]int{} // by whether the epoch is the old one
		h.auditor.fetchInventories = func(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, query := range queries {
				queryCounts[query.Epoch == oldEpoch.Number]++
			}
			return slices.Repeat([]controlclient.EpochInventory{{ExpiredSequence: math.MaxUint64}}, len(queries)), nil
		}
		h.advanceTime(time.Minute)
		require.Equal(t, map[bool]int{true: 3, false: 6}, queryCounts)
	})
}
