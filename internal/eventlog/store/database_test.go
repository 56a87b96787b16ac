package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func writeEvents(target *store.Store, events ...cluster.Event) error {
	for report := target.GetReport(); !report.IsUsable && !report.HasFailed; report = target.GetReport() {
		time.Sleep(10 * time.Millisecond) // Open returns after a second, also on a slow machine.
	}
	return target.WriteRecords(0, makeRecords(events))
}

func makeRecords(events []cluster.Event) []eventlog.Record {
	records := make([]eventlog.Record, len(events))
	for index, event := range events {
		records[index] = eventlog.Record{Event: event, Source: "capture-0" + string(event.Type), Position: event.Time}
	}
	return records
}

func TestAcknowledgedEventSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c, fileSystem := eventlogtest.NewCluster(t, 0), vfs.NewCrashableMem()
	started := c.StartStore("record-0", store.Options{Directory: "events", FileSystem: fileSystem})
	require.NoError(t, writeEvents(started, eventlogtest.MakeAlert("first", 1)))
	c.StartStore("record-0", store.Options{Directory: "events", FileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})})
	c.WaitUntilListed("first")
}

func TestSyncErrorRaisesAlarmAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))
	c := eventlogtest.NewCluster(t, 0)
	started := c.StartStore("record-0", store.Options{Directory: "events", FileSystem: fileSystem})
	for _, fails := range []bool{true, false} {
		isFailing.Store(fails)
		require.Error(t, writeEvents(started, eventlogtest.MakeAlert("first", 1)))
	}
	require.Contains(t, started.GetAlarm(), "restart the node")
	require.True(t, started.GetReport().HasFailed)
}

// Pebble flushes its log when it opens, and repeats a failed flush without limit.
func TestFullDiskBlocksNeitherOpenNorClose(t *testing.T) {
	t.Parallel()
	for _, freesSpace := range []bool{false, true} {
		var isFull atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))
		c, options := eventlogtest.NewCluster(t, 0), store.Options{Directory: "events", FileSystem: fileSystem}
		require.NoError(t, writeEvents(c.StartStore("record-0", options), eventlogtest.MakeAlert("first", 1)))
		c.StopStore("record-0")
		isFull.Store(true)
		restarted := c.StartStore("record-0", options)
		c.WaitUntil(func() bool { return strings.Contains(restarted.GetAlarm(), "no space left") })
		if freesSpace {
			isFull.Store(false)
			c.WaitUntilListed("first")
			require.Empty(t, restarted.GetAlarm())
		}
		require.NoError(t, restarted.Close())
		isFull.Store(false)
	}
}

func TestDatabaseWithAMissingOrTruncatedFileIsCopiedAgain(t *testing.T) {
	t.Parallel()
	truncateFile := func(path string) error { return os.Truncate(path, 100) }
	for _, test := range []struct {
		pattern string
		damage  func(string) error
	}{{"*.sst", os.Remove}, {"*.sst", truncateFile}, {"MANIFEST-*", os.Remove}} {
		t.Run(test.pattern, func(t *testing.T) {
			t.Parallel()
			c := eventlogtest.NewCluster(t, 2)
			expected := c.StoreAlerts(c.StartPublisher("capture-0"), "alert", 1)
			c.StopStore("record-0")
			reopened := c.RestartStore("record-0") // flushes its log to a table
			c.WaitUntil(func() bool { return reopened.GetReport().IsUsable })
			c.StopStore("record-0")
			paths, _ := filepath.Glob(filepath.Join(c.Directories["record-0"], test.pattern))
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, test.damage(path))
			}
			c.RestartStore("record-0")
			c.BlockTraffic("reader", "record-1")
			c.WaitUntilListed(expected...)
		})
	}
}
