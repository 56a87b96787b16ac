package volume

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

var twoDisks = Options{Directories: []string{"/disk0", "/disk1"}}

func TestSyncErrorRetiresTheVolumeAndHidesItsBatch(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 3, 1000, "a")
		f.faulty.SetFaults(vfs.Faults{SyncError: true})
		require.ErrorIs(t, <-startAppend(f.Store, makeSegment("a", 4, 1000)), syscall.EIO)
		require.ErrorIs(t, <-startAppend(f.Store, makeSegment("a", 4, 1000)), ErrUnavailable)
		require.ErrorIs(t, f.GetStatus()[0].Failure, syscall.EIO)

		f.faulty.SetFaults(vfs.Faults{})
		time.Sleep(3 * time.Second)
		require.NoError(t, f.GetStatus()[0].Failure)
		f.appendRange(5, 5, 1000, "a")
		require.Len(t, f.listFiles(volumeSuffix), 2)
		f.requireRuns("a", makeRun(1, 3), makeRun(5, 5))
		f.reopenAfterCrash().requireRuns("a", makeRun(1, 3), makeRun(5, 5))
	})
}

func TestFaultyDiskIsAvoidedAndUsedAgainAfterRecovery(t *testing.T) {
	for _, faults := range []vfs.Faults{{Hang: true}, {SyncError: true}, {SyncDelay: 2 * time.Second}} {
		runWithStore(t, twoDisks, func(t *testing.T, f *fixture) {
			f.recordRange(1, 2, 1000, "a", "b", "c")
			time.Sleep(time.Second)
			faults.PathPrefix = f.routes[routeKey{camera: "a"}].disk.directory
			f.faulty.SetFaults(faults)
			inFlight := startAppend(f.Store, makeSegment("a", 3, 1000))
			synctest.Wait()
			start := time.Now()
			f.appendRange(3, 3, 1000, "b", "c")
			require.LessOrEqual(t, time.Since(start), slowCommitTime, "queued writes move to the other disk")
			start = time.Now()
			f.appendRange(4, 10, 1000, "a", "b", "c")
			require.LessOrEqual(t, time.Since(start), 8*DefaultCommitInterval)
			require.Equal(t, faults.SyncDelay == 0, <-inFlight != nil)

			time.Sleep(2 * time.Minute)
			if faults.SyncDelay == 0 {
				require.Equal(t, []segment.Run{makeRun(4, 10)}, f.GetInventory("a", testEpoch).Runs)
				require.Len(t, f.Losses(), 1)
			}
			f.faulty.SetFaults(vfs.Faults{})
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, f.GetInventory("a", testEpoch).Runs[0].First)
			before := f.GetStatus()
			for range 2 {
				time.Sleep(maxVolumeAge + time.Second)
				f.appendRange(1, 1, 100_000, fmt.Sprint(time.Now().Unix()))
			}
			for index, after := range f.GetStatus() {
				require.EqualValues(t, 1, after.WrittenSegments-before[index].WrittenSegments)
			}
		})
	}
}

// Control compares the commit times of the failure domains, so a stall of 5 s is reported and fails no write.
func TestStalledCommitIsReportedWhileItRuns(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		const stall = 5 * time.Second
		f.appendRange(1, 3, 1000, "a")
		f.faulty.SetFaults(vfs.Faults{Hang: true})
		inFlight := startAppend(f.Store, makeSegment("a", 4, 1000))
		time.Sleep(stall)
		require.GreaterOrEqual(t, f.GetStatus()[0].CommitLatency, stall-DefaultCommitInterval)
		f.faulty.SetFaults(vfs.Faults{})
		require.NoError(t, <-inFlight)
	})
}

func TestDiskThatHangsAtStartupJoinsLater(t *testing.T) {
	runWithStore(t, twoDisks, func(t *testing.T, f *fixture) {
		f.appendRange(1, 5, 1000, "a", "b")
		memory := f.memory.Crash(nil)
		options, faulty := twoDisks, vfs.NewFaulty(memory)
		options.FS = faulty
		faulty.SetFaults(vfs.Faults{Hang: true, PathPrefix: "/disk0"})
		start := time.Now()
		restarted := openFixture(t, memory, options)
		restarted.appendRange(6, 6, 1000, "a", "b")
		require.Less(t, time.Since(start), 5*time.Second)
		require.Error(t, restarted.GetStatus()[0].Failure)
		faulty.SetFaults(vfs.Faults{})
		synctest.Wait()
		restarted.requireRuns("a", makeRun(1, 6))
		restarted.requireRuns("b", makeRun(1, 6))
	})
}

func TestCorruptSegmentIsNeverReturnedAndCanBeReplaced(t *testing.T) {
	for _, sequence := range []uint64{1, 3, 38, 40} { // in an indexed and in the open volume
		runWithStore(t, Options{QuotaBytes: 2 << 20}, func(t *testing.T, f *fixture) {
			f.recordRange(1, 40, 1000, "a")
			f.corruptSegment("a", sequence)
			_, err := f.Read(t.Context(), "a", testEpoch, sequence)
			require.ErrorIs(t, err, segment.ErrCorrupt)
			require.Len(t, f.verifySegments("a"), 39)
			f.appendRange(sequence, 41, 1000, "a")
			f.requireRuns("a", makeRun(1, 41))
			f.reopenAfterCrash().requireRuns("a", makeRun(1, 41))
		})
	}
}

func TestScrubberFindsEveryCorruptSegment(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 2 << 20, ScrubPeriod: time.Hour}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 40, 1000, "a")
		for _, sequence := range []uint64{4, 6, 20} {
			f.corruptSegment("a", sequence)
		}
		time.Sleep(30 * time.Second)
		require.Equal(t, []segment.Run{makeRun(1, 3), makeRun(5, 5), makeRun(7, 19), makeRun(21, 40)},
			f.GetInventory("a", testEpoch).Runs)
		require.EqualValues(t, 3, f.GetStatus()[0].Corruptions)
		require.Len(t, f.Losses(), 1)
	})
}

func TestReadErrorKeepsTheSegmentsButDiscountsThem(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 3, 1000, "a")
		f.faulty.SetFaults(vfs.Faults{ReadError: true})
		for sequence := range uint64(3) {
			require.Equal(t, []segment.Run{makeRun(sequence+1, 3)}, f.GetInventory("a", testEpoch).Runs)
			_, err := f.Read(t.Context(), "a", testEpoch, sequence+1)
			require.ErrorIs(t, err, syscall.EIO)
		}
		require.Empty(t, f.GetInventory("a", testEpoch).Runs)
		f.faulty.SetFaults(vfs.Faults{})
		f.requireRuns("a", makeRun(1, 3))
		require.Equal(t, []segment.Run{makeRun(1, 3)}, f.GetInventory("a", testEpoch).Runs)
	})
}

func TestIndexIsRebuiltFromTheVolumes(t *testing.T) {
	damages := map[string]func(f *fixture, path string) error{
		"removed":   func(f *fixture, path string) error { return f.memory.Remove(path) },
		"corrupt":   func(f *fixture, path string) error { return flipBit(f.memory, path, 60) },
		"truncated": func(f *fixture, path string) error { return vfs.ReplaceFile(f.memory, path) },
	}
	for name, damage := range damages {
		for _, suffixes := range [][]string{{catalogName}, {indexSuffix}, {catalogName, indexSuffix}} {
			t.Run(fmt.Sprint(name, suffixes), func(t *testing.T) {
				runWithStore(t, Options{QuotaBytes: 2 << 20}, func(t *testing.T, f *fixture) {
					f.appendRange(1, 40, 3000, "a", "b")
					require.NoError(t, f.Close())
					for _, suffix := range suffixes {
						require.NotEmpty(t, f.listFiles(suffix))
						for _, path := range f.listFiles(suffix) {
							require.NoError(t, damage(f, path))
						}
					}
					restarted := f.openOn(f.memory)
					restarted.requireRuns("a", makeRun(1, 40))
					restarted.requireRuns("b", makeRun(1, 40))
				})
			})
		}
	}
}

func TestMissingVolumeLeavesTheIndexWithoutADeletionWatermark(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 2 << 20}, func(t *testing.T, f *fixture) {
		f.recordRange(1, 20, 1000, "a")
		require.NoError(t, f.memory.Remove(f.listFiles(volumeSuffix)[0]))
		_, err := f.Read(t.Context(), "a", testEpoch, 1)
		require.ErrorIs(t, err, ErrNotFound)
		f.requireRuns("a", makeRun(17, 20))
		deleted, _ := f.GetLastDeletion("a")
		require.Zero(t, deleted)
	})
}

func TestRecoveryTellsATornTailFromCorruption(t *testing.T) {
	for name, test := range map[string]struct {
		offset          int64
		expected        []segment.Run
		corruptionCount int64
	}{
		"last header":   {4*vfs.BlockSize + 20, []segment.Run{makeRun(1, 4)}, 0},
		"last body":     {4*vfs.BlockSize + 500, []segment.Run{makeRun(1, 4)}, 0},
		"middle header": {2*vfs.BlockSize + 20, []segment.Run{makeRun(1, 2), makeRun(4, 5)}, 1},
	} {
		runWithStore(t, Options{QuotaBytes: 64 << 20}, func(t *testing.T, f *fixture) {
			f.appendRange(1, 5, 1000, "a") // one block per batch
			require.NoError(t, flipBit(f.memory, f.listFiles(volumeSuffix)[0], test.offset))
			restarted := f.reopenAfterCrash()
			restarted.requireRuns("a", test.expected...)
			require.Equal(t, test.corruptionCount, restarted.GetStatus()[0].Corruptions, name)
		})
	}
}

func TestCheckpointBoundsTheReadsOfRecovery(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.recordRange(1, 2*checkpointBatchCount+10, 90_000, "a")
		memory := f.memory.Crash(nil)
		faulty := vfs.NewFaulty(memory)
		var readCount atomic.Int64
		faulty.Hook = func(path string, operation vfs.Operation) error {
			if operation == vfs.OperationRead && strings.HasSuffix(path, volumeSuffix) {
				readCount.Add(1)
			}
			return nil
		}
		restarted := openFixture(t, memory, Options{FS: faulty})
		require.Less(t, readCount.Load(), int64(15+preallocationStep/searchChunkSize))
		restarted.requireRuns("a", makeRun(1, 2*checkpointBatchCount+10))
	})
}

func TestDeletionStopsWhenItFreesNoSpace(t *testing.T) {
	memory := vfs.NewMemory()
	clocktest.Run(t, func(t *testing.T) {
		var isFull atomic.Bool
		faulty := vfs.NewFaulty(memory)
		faulty.Hook = func(_ string, operation vfs.Operation) error {
			if operation == vfs.OperationWrite && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		}
		f := openFixture(t, memory, Options{QuotaBytes: 8 << 20, FS: faulty})
		f.followPolicy(Policy{Retention: time.Hour})
		f.recordRange(1, 100, 60_000, "a")
		isFull.Store(true)
		for range 100 {
			require.ErrorIs(t, f.appendWithRetries("a", 101, 60_000), ErrDiskFull)
			time.Sleep(time.Second)
		}
		require.Greater(t, len(f.verifySegments("a")), 80)
	})
}

func TestReadsOfAHungDiskEndWithTheirContext(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 1, 1000, "a")
		f.faulty.SetFaults(vfs.Faults{Hang: true})
		for range 2 * ioSlotCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := f.Read(ctx, "a", testEpoch, 1)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Zero(t, f.GetStatus()[0].Corruptions)
		f.faulty.SetFaults(vfs.Faults{})
		f.requireRuns("a", makeRun(1, 1))
	})
}

func TestUnreadableVolumeIsKeptAndDoesNotPreventStartup(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 2 << 20}, func(t *testing.T, f *fixture) {
		f.recordRange(1, 20, 1000, "a")
		memory := f.memory.Crash(nil)
		unreadablePath, faulty := f.listFiles(volumeSuffix)[1], vfs.NewFaulty(memory)
		faulty.SetFaults(vfs.Faults{ReadError: true, PathPrefix: unreadablePath})
		restarted := openFixture(t, memory, Options{FS: faulty})
		restarted.requireRuns("a", makeRun(1, 16))
		require.NoError(t, restarted.Close())
		f.openOn(memory).requireRuns("a", makeRun(1, 20))
	})
}
