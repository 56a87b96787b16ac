package eventlog

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestListMatchesSortedModel(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 12)
	cameras := []string{"a", "a-1", "b"}
	var events []cluster.Event // in key order
	for index := range 180 {
		event := makeAlert(fmt.Sprintf("%03d", index), clock.Time(1+index/6))
		event.Camera = cameras[index%6/2]
		events = append(events, event)
		for _, store := range []*Store{c.stores[index/60], c.stores[3+index%2]} {
			require.NoError(t, store.writeRecords("partner", []record{{Event: event}}))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		options := ListOptions{
			Type: cluster.EventAlert, Cameras: rapid.SliceOfN(rapid.SampledFrom(cameras), 0, 3).Draw(t, "cameras"),
			Interval: clock.Interval{
				Start: clock.Time(rapid.IntRange(0, 31).Draw(t, "start")), End: clock.Time(rapid.IntRange(1, 32).Draw(t, "end")),
			},
			Descending: rapid.Bool().Draw(t, "descending"), Limit: rapid.IntRange(5, 70).Draw(t, "limit"),
		}
		var expected []string
		for _, event := range events {
			if options.Interval.Contains(event.Time) &&
				(len(options.Cameras) == 0 || slices.Contains(options.Cameras, event.Camera)) {
				expected = append(expected, event.ID)
			}
		}
		if options.Descending {
			slices.Reverse(expected)
		}
		require.Equal(t, expected, c.listIDs(t, options))
	})
}

func TestQueryToleratesOneMachineAndReportsTwo(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.storeAlerts(c.startPublisher("capture-0"), "alert", 3)
	for _, store := range c.stores {
		blockTraffic(store.env, "reader")
		require.Equal(t, expected, c.listIDs(t, ListOptions{Type: cluster.EventAlert}))
		_, err := c.query.Get(t.Context(), cluster.EventAlert, "alert")
		require.ErrorIs(t, err, ErrNotFound)
		blockTraffic(store.env)
	}
	stopStore(c.stores[0])
	stopStore(c.stores[1])
	_, err := c.query.List(t.Context(), ListOptions{Type: cluster.EventAlert})
	require.ErrorIs(t, err, ErrIncomplete)
	require.ErrorContains(t, err, "record-1")
}

func TestStoreAvoidsHungDisksAndNeedsTwoMachines(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	for _, name := range []string{"record-0", "record-1"} {
		c.startStore(name, StoreOptions{}, func(config *node.Config) { config.Machine = "shared" })
		c.startStore(name+"-hung", StoreOptions{BeforeSync: func() error { <-t.Context().Done(); return nil }})
	}
	publisher := c.startPublisher("capture-0")
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, publisher.Store(ctx, makeAlert("first", 1)), context.DeadlineExceeded)
	c.startStore("record-2", StoreOptions{})
	require.NoError(t, publisher.Store(t.Context(), makeAlert("second", 2)))
}

func TestAlertsAreListedWhileOneOfTwoRecordNodesIsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	stopStore(c.stores[1])
	var expected []string
	for index := range writerCount + 2 {
		expected = append(expected, fmt.Sprint(index))
		publisher.Publish(makeAlert(expected[index], clock.Time(1+index)))
		c.waitUntilListed(expected...)
	}
	require.Equal(t, len(expected), publisher.countPending())
	c.startStore("record-1", c.stores[1].options)
	c.waitUntil(func() bool { return publisher.countPending() == 0 })
}

func TestAcknowledgedEventSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c, fileSystem := newTestCluster(t, 0), vfs.NewCrashableMem()
	store := c.startStore("record-0", StoreOptions{Directory: "events", fileSystem: fileSystem})
	_, err := store.handleWrite(t.Context(), writeRequest{"record-1", []record{{Event: makeAlert("first", 1)}}})
	require.NoError(t, err)
	c.startStore("record-0", StoreOptions{Directory: "events", fileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})})
	c.waitUntilListed("first")
}

func TestSyncErrorRaisesAlarmAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))
	store := newTestCluster(t, 0).startStore("record-0", StoreOptions{Directory: "events", fileSystem: fileSystem})
	for _, fails := range []bool{true, false} {
		failing.Store(fails)
		require.Error(t, store.writeRecords("record-1", []record{{Event: makeAlert("first", 1)}}))
	}
	require.Contains(t, store.GetAlarm(), "restart the node")
}

func TestRestartedNodeRestoresItsCopies(t *testing.T) {
	for _, disk := range []string{"empty", "old", "corrupt"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 2)
			publisher, directory, backup := c.startPublisher("capture-0"), c.stores[0].options.Directory, t.TempDir()+"/backup"
			expected := c.storeAlerts(publisher, "early", 5)
			require.NoError(t, c.stores[0].database.pebble.Checkpoint(backup))
			expected = append(expected, c.storeAlerts(publisher, "late", 900)...)
			switch disk {
			case "empty":
				directory = ""
			case "old":
				directory = backup
			default:
				corruptTables(t, c)
			}
			stopStore(c.stores[0])
			c.waitUntilRestored(c.startStore("record-0", StoreOptions{Directory: directory}))
			stopStore(c.stores[1])
			require.Equal(t, expected, c.listIDs(t, ListOptions{Type: cluster.EventAlert}))
			snapshot, err := c.query.GetSnapshot(t.Context(), "late-7")
			require.NoError(t, err)
			require.Equal(t, "late-7", string(snapshot))
		})
	}
}

// corruptTables flips a bit in each table of the first store and reads them.
func corruptTables(t *testing.T, c *testCluster) {
	store := c.stores[0]
	require.NoError(t, store.database.pebble.Flush())
	stopStore(store) // so that no compaction is writing a table
	paths, err := filepath.Glob(store.options.Directory + "/*.sst")
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[10] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	store = c.startStore("record-0", store.options)
	c.stores[0] = store
	_, err = store.findRecord(getRequest{Type: cluster.EventAlert, ID: "early-0", WithSnapshot: true})
	require.Error(t, err)
	require.NotEmpty(t, store.GetAlarm())
}

func TestAllNodesFinishRestoringAfterColdRestart(t *testing.T) {
	c := newTestCluster(t, 2)
	expected := c.storeAlerts(c.startPublisher("capture-0"), "alert", 900)
	var envs []*node.Env
	for _, store := range c.stores {
		stopStore(store)
		envs = append(envs, c.AddNode(t, store.env.Config.Name, cluster.RoleRecord))
	}
	blockTraffic(envs[0], "record-1") // so that both start restoring at the same time
	for index, env := range envs {
		store, err := OpenStore(env, c, c.stores[index].options)
		require.NoError(t, err)
		defer stopStore(store)
		c.stores[index] = store
	}
	blockTraffic(envs[0])
	for _, store := range c.stores {
		c.waitUntilRestored(store)
	}
	c.waitUntilListed(expected...)
}

func TestHedgingSendsEachCopyOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	var syncCount atomic.Int64
	c.startStore("record-1", StoreOptions{BeforeSync: func() error {
		syncCount.Add(1)
		time.Sleep(3 * hedgeInterval)
		return nil
	}})
	c.storeAlerts(c.startPublisher("capture-0"), "alert", 1)
	require.EqualValues(t, 1, syncCount.Load())
}

func TestInventoryEndsWhileWritesContinue(t *testing.T) {
	t.Parallel()
	store := newTestCluster(t, 1).stores[0]
	var request inventoryRequest
	for _, expectedCount := range []int{1, 0} {
		require.NoError(t, store.writeRecords("record-1", []record{{Event: makeAlert("first", 1)}}))
		response, _, err := store.readInventory("record-1", request)
		require.NoError(t, err)
		require.Len(t, response.Records, expectedCount)
		request.AfterKey, request.Written.End = response.LastKey, response.End
	}
}

func TestEmptyNodeDoesNotCountUntilRestored(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	c.storeAlerts(c.startPublisher("capture-0"), "alert", 1)
	stopStore(c.stores[0])
	stopStore(c.stores[1])
	c.startStore("record-0", StoreOptions{})
	require.Never(t, func() bool {
		_, err := c.query.List(t.Context(), ListOptions{Type: cluster.EventAlert})
		return err == nil
	}, 500*time.Millisecond, testPollInterval)
}

func TestNodeWithHistoryWaitsForASilentPeerUntilItIsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	c.waitUntil(func() bool { return c.stores[0].loadReconciledTime() != 0 })
	stopStore(c.stores[0])
	stopStore(c.stores[1])
	deadline := time.Now().Add(restoreStallTimeout)
	store := c.startStore("record-0", c.stores[0].options)
	require.Never(t, func() bool {
		return !store.restoring.Load() && time.Now().Before(deadline)
	}, 500*time.Millisecond, testPollInterval)
	c.UpdateNode("record-1", func(peer *cluster.Node) { peer.DownSince = 1 })
	c.waitUntilRestored(store)
}

func TestEventsOfLeavingNodeGetTwoCopies(t *testing.T) {
	t.Parallel()
	for _, state := range []cluster.NodeState{cluster.NodeDecommissioning, cluster.NodeRemoved} {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 2)
			expected := c.storeAlerts(c.startPublisher("capture-0"), "alert", 20)
			c.stores = append(c.stores, c.startStore("record-2", StoreOptions{}))
			c.waitUntilRestored(c.stores[2])
			c.UpdateNode("record-0", func(node *cluster.Node) { node.State = state })
			if state == cluster.NodeDecommissioning {
				c.waitUntil(c.stores[0].IsEvacuated)
			}
			stopStore(c.stores[0])
			for _, id := range expected {
				c.waitUntil(func() bool { return c.countCopies(id) == 2 })
			}
		})
	}
}

func TestExpiryKeepsHeldAlertsAuditEntriesAndCurrentGapCause(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	store, now := c.stores[0], c.stores[0].env.Clock.Now().Add(100*day)
	c.Update(func(state *eventlogtest.State) {
		state.Settings.Retention = time.Minute
		state.Cameras = []cluster.Camera{
			{
				ID: "camera-0", Holds: []cluster.Hold{
					{Interval: clock.Interval{Start: now.Add(-61 * day), End: now.Add(-59 * day)}},
				},
			},
		}
	})
	expected := map[cluster.EventType][]string{
		cluster.EventAlert:     {"60", "14"},
		cluster.EventGap:       {"70", "60", "40", "14"},
		cluster.EventAudit:     {"80", "70", "60", "50", "40", "14"},
		cluster.EventIntrusion: nil,
	}
	for eventType := range expected {
		for _, ageDays := range []int{500, 80, 70, 60, 50, 40, 14} {
			event := cluster.Event{
				Type: eventType, Camera: "camera-0", ID: fmt.Sprint(ageDays), Time: now.Add(-time.Duration(ageDays) * day),
			}
			require.NoError(t, store.writeRecords("record-1", []record{
				{Event: event, Source: string(eventType), Position: event.Time},
			}))
		}
	}
	require.NoError(t, store.expireAll(t.Context(), now))
	for eventType, ids := range expected {
		require.Equal(t, ids, c.listIDs(t, ListOptions{Type: eventType}), eventType)
	}
	keyCounts := map[byte]int{}
	require.NoError(t, store.database.scanRange(databaseKey{0}, databaseKey{255}, false, func(key, _ []byte) error {
		keyCounts[key[0]]++
		return nil
	}))
	delete(keyCounts, metadataTable)
	require.Equal(t, map[byte]int{timeTable: 12, cameraTable: 12, idTable: 12, partnerTable: 12, sourceTable: 2,
		stateTable: 2 * 4}, keyCounts)
}

func TestOldestSnapshotsAreDeletedAboveTheLimit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	store := c.startStore("record-0", StoreOptions{MaxSnapshotBytes: 500_000})
	c.waitUntilRestored(store)
	for index := range 10 {
		event := makeAlert(fmt.Sprint(index), clock.Time(1+index))
		event.Snapshot = make([]byte, 100_000)
		_, _ = rand.Read(event.Snapshot)
		require.NoError(t, store.writeRecords("record-1", []record{{Event: event}}))
	}
	require.NoError(t, store.database.pebble.Flush())
	require.NoError(t, store.trimSnapshots(t.Context()))
	require.NoError(t, store.trimSnapshots(t.Context()))
	_, err := c.query.GetSnapshot(t.Context(), "5")
	require.ErrorIs(t, err, ErrNotFound)
	_, err = c.query.GetSnapshot(t.Context(), "6")
	require.NoError(t, err)
	require.Len(t, c.listIDs(t, ListOptions{Type: cluster.EventAlert}), 10)
}
