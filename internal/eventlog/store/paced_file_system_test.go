package store

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Pebble reports a failed flush under its mutex, so a read that follows the report waits for the callback to return.
func TestFailingFlushDelaysItsRetryAndNoRead(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	var attemptCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			attemptCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	events := &database{directory: "events", logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, events.open(fileSystem))
	require.NoError(t, events.commit(func(batch *transaction) error {
		batch.setValue(databaseKey("key"), []byte("value"))
		return nil
	}))
	isFull.Store(true)
	startTime := time.Now()
	_, err := events.pebble.AsyncFlush()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return events.lastDiskError.Load() != nil }, time.Minute, time.Millisecond)

	const readCount = 20
	for range readCount {
		require.NoError(t, events.read(func(*reader) error { return nil }))
		time.Sleep(time.Millisecond)
	}
	require.Less(t, attemptCount.Load(), int64(readCount/2), "the reads have waited for the attempts")
	require.LessOrEqual(t, attemptCount.Load(), int64(time.Since(startTime)/diskRetryInterval)+1)
	isFull.Store(false)
	require.NoError(t, events.close())
}
