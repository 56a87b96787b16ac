package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

var allAlerts = eventlog.ListOptions{Type: cluster.EventAlert}

func markLost(c *eventlogtest.Cluster, name string) {
	c.UpdateNode(name, func(node *cluster.Node) { node.DownSince = 1 })
}

func TestAnyTwoMembersCanBeDown(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 8)
	members, source := c.WaitForGroup(5), c.StartPublisher("capture-0")
	var expected []string
	for first := range members {
		for second := range first {
			c.BlockTraffic("reader", members[first], members[second])
			c.BlockTraffic("capture-0", members[(first+1)%5], members[(second+1)%5])
			event := eventlogtest.MakeAlert(fmt.Sprint(first, second), clock.Time(1+len(expected)))
			require.NoError(t, source.Store(t.Context(), event))
			expected = append(expected, event.ID)
			require.Equal(t, expected, c.ListIDs(t, allAlerts))
			_, err := c.Client.GetAlert(t.Context(), "absent")
			require.ErrorIs(t, err, eventlog.ErrNotFound)
		}
	}
	c.BlockTraffic("reader")
	for _, name := range members[:3] {
		c.StopStore(name)
	}
	_, err := c.Client.List(t.Context(), allAlerts)
	require.ErrorIs(t, err, eventlog.ErrIncomplete)
	require.ErrorContains(t, err, members[0])
}

func TestTimedOutReadNamesTheSilentMembers(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 5)
	members := c.WaitForGroup(5)
	c.BlockTraffic("reader", members...)
	// A cancelled call can end before the client sees the cancellation, so the read is repeated to cover both orders.
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err := c.Client.List(ctx, allAlerts)
		cancel()
		require.ErrorIs(t, err, eventlog.ErrIncomplete)
		require.ErrorContains(t, err, "5 members of the event group are unavailable (record-0: ")
	}
}

func TestEventsSurviveTheReplacementOfEveryMember(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 10)
	members, source := c.WaitForGroup(5), c.StartPublisher("capture-0")
	expected := c.StoreAlerts(source, "first", 1500)
	for _, name := range members {
		c.StopStore(name)
		markLost(c, name)
		expected = append(expected, c.StoreAlerts(source, name, 3)...)
		require.Equal(t, expected, c.ListIDs(t, allAlerts))
		c.WaitForGroup(5, name)
	}
	require.Equal(t, expected, c.ListIDs(t, allAlerts))
}

// staleView is a view that no longer receives changes of the group.
type staleView struct {
	*eventlogtest.Cluster
	group cluster.EventGroup
}

func (v staleView) GetEventGroup() cluster.EventGroup { return v.group }

func TestClientWithOldGroupLearnsTheNewOne(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 7)
	members := c.WaitForGroup(5)
	writer := eventlog.NewClient(c.Envs["reader"].Client, staleView{c, c.GetEventGroup()})
	reader := eventlog.NewClient(c.Envs["reader"].Client, staleView{c, c.GetEventGroup()})
	defer writer.Close()
	defer reader.Close()
	for _, name := range members[:2] {
		c.UpdateNode(name, func(node *cluster.Node) { node.State = cluster.NodeDecommissioning })
	}
	c.WaitForGroup(5, members[:2]...)
	require.NoError(t, writer.Write(t.Context(), []eventlog.Record{{Event: eventlogtest.MakeAlert("late", 1)}}))
	page, err := reader.List(t.Context(), allAlerts)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	// Only the new members and one old member remain, so the write was not on a quorum of the old group alone.
	c.StopStore(members[2])
	c.StopStore(members[3])
	require.Equal(t, []string{"late"}, c.ListIDs(t, allAlerts))
}

// Writers and a reader run while members are restarted, wiped, replaced and cut off, two at a time.
func TestEveryCompleteListHasEveryStoredEvent(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, c := rand.New(rand.NewPCG(seed, 0)), eventlogtest.NewCluster(t, 7)
	source := c.StartPublisher("capture-0")
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var storedIDs []string
	checkCount := 0
	tasks.Go(func() {
		for index := 1; source.Store(ctx, eventlogtest.MakeAlert(fmt.Sprint(index), clock.Time(index))) == nil; index++ {
			storedIDs = append(storedIDs, fmt.Sprint(index))
			if page, err := c.Client.List(ctx, eventlog.ListOptions{Type: cluster.EventAlert, Limit: 10000}); err == nil {
				checkCount++
				if len(page.Events) != len(storedIDs) {
					t.Errorf("a complete list has %d of %d stored alerts", len(page.Events), len(storedIDs))
					return
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	for range 6 {
		members := c.WaitForGroup(5)
		order := random.Perm(5)
		victim, isolated := members[order[0]], members[order[1]]
		c.BlockTraffic("capture-0", isolated)
		c.StopStore(victim)
		switch random.IntN(3) {
		case 0:
			c.RestartStore(victim)
		case 1:
			c.StartStore(victim, store.Options{})
		default:
			markLost(c, victim)
			c.WaitForGroup(5, victim)
			c.RestartStore(victim)
		}
		c.WaitUntil(c.GetStore(victim).IsComplete)
	}
	c.BlockTraffic("capture-0")
	cancel()
	tasks.Wait()
	require.Positive(t, checkCount)
}

func TestRestartedMemberCopiesWhatItsDiskLacks(t *testing.T) {
	for _, disk := range []string{"empty", "rolled back", "corrupt"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := eventlogtest.NewCluster(t, 2)
			source, directory, backup := c.StartPublisher("capture-0"), c.Directories["record-0"], t.TempDir()+"/backup"
			expected := c.StoreAlerts(source, "early", 5)
			require.NoError(t, c.GetStore("record-0").GetPebble().Checkpoint(backup))
			expected = append(expected, c.StoreAlerts(source, "late", 900)...)
			switch disk {
			case "empty":
				directory = ""
			case "rolled back":
				directory = backup
			default:
				corruptTables(t, c)
			}
			c.StopStore("record-0")
			c.WaitUntil(c.StartStore("record-0", store.Options{Directory: directory}).IsComplete)
			c.StopStore("record-1")
			require.Equal(t, expected, c.ListIDs(t, allAlerts))
		})
	}
}

// corruptTables flips a bit in each table of record-0, and restarts it so that it reads them.
func corruptTables(t *testing.T, c *eventlogtest.Cluster) {
	require.NoError(t, c.GetStore("record-0").GetPebble().Flush())
	c.StopStore("record-0") // so that no compaction is writing a table
	paths, err := filepath.Glob(c.Directories["record-0"] + "/*.sst")
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[10] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	restarted := c.RestartStore("record-0")
	_, err = restarted.CountKeys()
	require.Error(t, err)
	require.NotEmpty(t, restarted.GetAlarm())
}

func TestWipedMemberCountsForNothingUntilItHasCopied(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	expected := c.StoreAlerts(c.StartPublisher("capture-0"), "alert", 1)
	c.StopStore("record-0")
	c.StopStore("record-1")
	c.StartStore("record-0", store.Options{})
	_, err := c.Client.List(t.Context(), allAlerts)
	require.ErrorIs(t, err, eventlog.ErrIncomplete)
	require.Never(t, func() bool {
		_, err := c.Client.List(t.Context(), allAlerts)
		return err == nil
	}, 500*time.Millisecond, 10*time.Millisecond)
	c.RestartStore("record-1")
	c.WaitUntil(c.GetStore("record-0").IsComplete)
	c.StopStore("record-1")
	require.Equal(t, expected, c.ListIDs(t, allAlerts))
}

func TestColdRestartWithTwoMembersDown(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 5)
	members, expected := c.WaitForGroup(5), c.StoreAlerts(c.StartPublisher("capture-0"), "alert", 900)
	for _, name := range members {
		c.StopStore(name)
	}
	for _, name := range members[:3] {
		c.RestartStore(name)
	}
	c.WaitUntilListed(expected...)
}

func TestControlRestoredFromBackupAdoptsTheMembersGroup(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 7)
	members, expected := c.WaitForGroup(5), c.StoreAlerts(c.StartPublisher("capture-0"), "alert", 5)
	c.Update(func(state *eventlogtest.State) { state.EventGroup = cluster.EventGroup{} })
	require.ElementsMatch(t, members, c.WaitForGroup(5))
	require.Equal(t, expected, c.ListIDs(t, allAlerts))
}

func TestAlertsAreListedWhileOneOfTwoMembersIsDown(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	source := c.StartPublisher("capture-0")
	c.StopStore("record-1")
	var expected []string
	for index := range 6 {
		expected = append(expected, fmt.Sprint(index))
		source.Publish(eventlogtest.MakeAlert(expected[index], clock.Time(1+index)))
		c.WaitUntilListed(expected...)
	}
	require.Less(t, source.GetStoredPosition(), source.GetPosition())
	c.RestartStore("record-1")
	c.WaitUntil(func() bool { return source.GetStoredPosition() == source.GetPosition() })
}

func TestHungDisksOfAMinorityDelayNoWrite(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 3)
	for _, name := range []string{"hung-0", "hung-1"} {
		c.StartStore(name, store.Options{BeforeSync: func() error { <-t.Context().Done(); return nil }})
	}
	c.WaitForGroup(5)
	source := c.StartPublisher("capture-0")
	for index := range 20 {
		require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert(fmt.Sprint(index), 1)))
	}
}

func TestHungDisksOfAMajorityPreventAWrite(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	var isHung atomic.Bool
	for _, name := range []string{"hung-0", "hung-1", "hung-2"} {
		c.StartStore(name, store.Options{BeforeSync: func() error {
			if isHung.Load() {
				<-t.Context().Done()
			}
			return nil
		}})
	}
	c.WaitForGroup(5)
	source := c.StartPublisher("capture-0")
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("first", 1)))
	isHung.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, source.Store(ctx, eventlogtest.MakeAlert("second", 2)), context.DeadlineExceeded)
}

func TestDecommissionedNodesHandOverEventsAndSnapshots(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	expected, original := c.StoreAlerts(c.StartPublisher("capture-0"), "alert", 20), c.WaitForGroup(2)
	c.StartStore("record-2", store.Options{})
	c.StartStore("record-3", store.Options{})
	for _, name := range original {
		c.WaitUntil(func() bool {
			counts, _ := c.GetStore(name).CountKeys()
			return counts["b"] == len(expected)
		})
		c.UpdateNode(name, func(node *cluster.Node) { node.State = cluster.NodeDecommissioning })
		c.WaitUntil(c.GetStore(name).IsEvacuated)
		c.StopStore(name)
		c.UpdateNode(name, func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	}
	require.Equal(t, expected, c.ListIDs(t, allAlerts))
	for id := range slices.Values(expected) {
		alert, err := c.Client.GetAlert(t.Context(), id)
		require.NoError(t, err)
		snapshot, err := c.Client.ReadSnapshot(t.Context(), &alert, true)
		require.NoError(t, err)
		require.Equal(t, id, string(snapshot))
	}
}

func TestCaptureNodeCannotWriteOrReadAuditEntries(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	client := eventlog.NewClient(c.AddNode(t, "capture-0", cluster.RoleCapture).Client, c)
	defer client.Close()
	err := client.Write(t.Context(), []eventlog.Record{{Event: cluster.Event{Type: cluster.EventAudit, ID: "a", Time: 1}}})
	require.ErrorContains(t, err, "PermissionDenied")
	_, err = client.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAudit})
	require.ErrorContains(t, err, "PermissionDenied")
}
