package consensus

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockDatabase holds the lock of a batch commit of etcd's database, until unblock is called or the test ends.
func blockDatabase(t *testing.T, member *Member) (unblock func()) {
	lock := member.server.Backend().ReadTx().(sync.Locker)
	lock.Lock()
	unblock = sync.OnceFunc(lock.Unlock)
	t.Cleanup(unblock)
	return unblock
}

// blockLogAppends differs from blockLogWrites in that heartbeats continue until there is a record to write, as on a
// real disk.
func blockLogAppends(t *testing.T, member *Member) {
	storage := reflect.ValueOf(member.server).Elem().FieldByName("r").FieldByName("storage").Elem().Elem()
	encoder := storage.FieldByName("w").Elem().FieldByName("encoder").Elem()
	mutex := (*sync.Mutex)(encoder.FieldByName("mu").Addr().UnsafePointer())
	mutex.Lock()
	t.Cleanup(mutex.Unlock)
}

func TestLeaderWhoseReadWaitsForAHungDiskIsDeposed(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*testing.T, *Member){
		"Commit":         func(t *testing.T, m *Member) { _, _ = m.Commit(t.Context(), guardKey, 0, nil) },
		"GetModRevision": func(t *testing.T, m *Member) { _, _ = m.GetModRevision(t.Context(), guardKey) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startNodes(t, 3)
			sortLeaderFirst(t, nodes)
			hung, first, second := nodes[0].waitUntilVoting(t), nodes[1].waitUntilVoting(t), nodes[2].waitUntilVoting(t)
			// A write of the cluster's start would depose the leader without a probe.
			require.Eventually(t, func() bool { return hung.server.ClusterVersion() != nil }, time.Minute, pollInterval)
			nodes[0].putKey(t, "before the hang")
			nodes[0].waitUntilVoting(t)
			var reader sync.WaitGroup
			t.Cleanup(reader.Wait)
			blockDatabase(t, hung)
			blockLogAppends(t, hung)
			reader.Go(func() { read(t, hung) })
			require.Eventually(t, func() bool {
				return first.IsLeader() || second.IsLeader()
			}, 45*time.Second, pollInterval, "another member leads before etcd's first compaction writes to the log")
			nodes[1].putKey(t, "during the hang")
		})
	}
}

func TestLeaderWhoseDatabaseAloneHangsHandsOver(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	sortLeaderFirst(t, nodes)
	hung, first, second := nodes[0].waitUntilVoting(t), nodes[1].waitUntilVoting(t), nodes[2].waitUntilVoting(t)
	// The write of the cluster's first version holds the lock of its member list, without which etcd transfers nothing.
	require.Eventually(t, func() bool { return hung.server.ClusterVersion() != nil }, time.Minute, pollInterval)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	blockDatabase(t, hung)
	writer.Go(func() { _, _ = hung.Commit(t.Context(), guardKey, 0, []Entry{{"key", []byte("1")}}) })
	require.Eventually(t, func() bool { return first.IsLeader() || second.IsLeader() }, 45*time.Second, pollInterval)
	nodes[1].putKey(t, "during the hang")
}

func TestOnlyAnObservedWaitForCommittedEntriesIsAStall(t *testing.T) {
	for name, test := range map[string]struct {
		appliedStep, backlog uint64
		interval             time.Duration
		isStalled            bool
	}{
		"idle": {0, 0, time.Second, false}, "busy": {1, 5, time.Second, false},
		"paused": {0, 1, applyTimeout, false}, "hung": {0, 1, time.Second, true},
	} {
		watchdog, start, isStalled := applyWatchdog{}, time.Now(), false
		for step := range uint64(10) {
			index := 1 + step*test.appliedStep
			isStalled = watchdog.observeIndexes(index, index+test.backlog, start.Add(time.Duration(step)*test.interval))
		}
		require.Equal(t, test.isStalled, isStalled, name)
	}
}

func TestLogProbeChangesNoRevision(t *testing.T) {
	t.Parallel()
	member := startNodes(t, 1)[0].waitUntilVoting(t)
	revision, err := member.Commit(t.Context(), guardKey, 0, []Entry{{guardKey, []byte("1")}})
	require.NoError(t, err)
	index := member.server.CommittedIndex()
	unblock, result := blockDatabase(t, member), make(chan error, 1)
	go func() {
		_, err := member.Commit(t.Context(), guardKey, revision, nil)
		result <- err
	}()
	require.Eventually(t, func() bool { return member.server.CommittedIndex() > index }, time.Minute, pollInterval)
	unblock()
	require.NoError(t, <-result)
	next, err := member.Commit(t.Context(), guardKey, revision, []Entry{{guardKey, []byte("2")}})
	require.NoError(t, err)
	require.Equal(t, revision+1, next)
}
