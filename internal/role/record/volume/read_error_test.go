package volume

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// reopenWithHook closes the store, and opens it again on a file system whose operations hook can fail.
func (f *fixture) reopenWithHook(hook func(path string, operation vfs.Operation) error) *fixture {
	require.NoError(f.t, f.Close())
	faulty := vfs.NewFaulty(f.memory)
	faulty.Hook = hook
	return openFixture(f.t, f.memory, Options{FS: faulty, ScrubPeriod: f.options.ScrubPeriod})
}

func failReadsOf(suffixes ...string) func(string, vfs.Operation) error {
	return func(path string, operation vfs.Operation) error {
		for _, suffix := range suffixes {
			if operation == vfs.OperationRead && strings.HasSuffix(path, suffix) {
				return syscall.EIO
			}
		}
		return nil
	}
}

func TestUnreadableIndexIsRebuiltFromItsVolume(t *testing.T) {
	runWithStore(t, Options{}, func(_ *testing.T, f *fixture) {
		f.appendRange(1, 10, 1000, "a")
		f.reopenWithHook(failReadsOf(indexSuffix)).requireRuns("a", makeRun(1, 10))
	})
}

func TestScrubberDiscountsAnExtentWhoseIndexCannotBeRebuilt(t *testing.T) {
	runWithStore(t, Options{ScrubPeriod: time.Minute}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 10, 1000, "a")
		f = f.reopenWithHook(failReadsOf(indexSuffix, volumeSuffix))
		time.Sleep(time.Minute)
		require.Empty(t, f.GetInventory("a", testEpoch).Runs)
		require.NotZero(t, f.GetStatus()[0].Corruptions)
	})
}

func TestReadErrorDiscountsOnlyItsSegmentAndOverloadNone(t *testing.T) {
	for failure, expected := range map[error][]segment.Run{
		syscall.EIO: {makeRun(1, 3), makeRun(5, 10)}, syscall.EMFILE: {makeRun(1, 10)},
	} {
		runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
			f.appendRange(1, 10, 1000, "a")
			var isFailing atomic.Bool
			f = f.reopenWithHook(func(path string, _ vfs.Operation) error {
				if isFailing.Load() && strings.HasSuffix(path, volumeSuffix) {
					return failure
				}
				return nil
			})
			isFailing.Store(true)
			_, err := f.Read(t.Context(), "a", testEpoch, 4)
			require.ErrorIs(t, err, failure)
			require.Equal(t, expected, f.GetInventory("a", testEpoch).Runs)
			isFailing.Store(false)
			f.requireRuns("a", makeRun(1, 10))
			require.Equal(t, []segment.Run{makeRun(1, 10)}, f.GetInventory("a", testEpoch).Runs)
		})
	}
}

func TestHeldVideoIsScrubbedWhileTheDiskRecordsFasterThanItScrubs(t *testing.T) {
	const scrubPeriod, segmentSize = 8 * time.Second, 2 * minScrubBytesPerSecond
	runWithStore(t, Options{ScrubPeriod: scrubPeriod, QuotaBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: scrubPeriod / 2, Holds: map[string][]clock.Interval{"a": {getInterval(1, 1)}}})
		f.recordRange(1, 15, segmentSize, "a")
		f.corruptSegment("a", 1)
		f.recordRange(16, 30, segmentSize, "a")
		require.NotZero(t, f.GetStatus()[0].Corruptions)
	})
}

func TestUnindexedVolumeIsRecoveredFromAReadOnlyFileSystem(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 10, 1000, "a")
		memory := f.memory.Crash(nil)
		faulty := vfs.NewFaulty(readOnlyFS{memory})
		faulty.Hook = func(path string, operation vfs.Operation) error {
			if operation == vfs.OperationSync && strings.HasSuffix(path, volumeSuffix) {
				return syscall.EROFS
			}
			return nil
		}
		openFixture(t, memory, Options{FS: faulty}).requireRuns("a", makeRun(1, 10))
	})
}

type readOnlyFS struct{ vfs.FS }

func (r readOnlyFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	if flags&(vfs.Write|vfs.Create) != 0 {
		return nil, syscall.EROFS
	}
	return r.FS.Open(path, flags)
}

func TestDiskThatPassesOnlyTheProbeStaysFailed(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f = f.reopenWithHook(func(path string, operation vfs.Operation) error {
			if operation == vfs.OperationWrite && strings.HasSuffix(path, volumeSuffix) {
				return syscall.EFBIG
			}
			return nil
		})
		recoveryCount := 0
		for range 300 {
			if time.Sleep(time.Second); f.GetStatus()[0].Failure == nil {
				recoveryCount++
				require.Error(t, <-startAppend(f.Store, makeSegment("a", 1, 1000)))
			}
		}
		require.Less(t, recoveryCount, 10)
	})
}

func TestDiskIsOutOfSpaceWhileEvictionMakesNoRoom(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{})
		f.faulty.SetFaults(vfs.Faults{Full: true})
		require.ErrorIs(t, f.appendWithRetries("a", 1, 1000), ErrDiskFull)
		time.Sleep(time.Minute)
		require.True(t, f.GetStatus()[0].IsOutOfSpace)
		f.faulty.SetFaults(vfs.Faults{})
		time.Sleep(2 * maintenanceInterval)
		require.False(t, f.GetStatus()[0].IsOutOfSpace)
	})
}
