package volume

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

func makeHolds(camera string, first, last uint64) map[string][]clock.Interval {
	return map[string][]clock.Interval{camera: {getInterval(first, last)}}
}

// requireWatermark checks that a camera's video is one run that starts at its deletion watermark, and returns the
// number of segments in the run.
func (f *fixture) requireWatermark(camera string, last uint64, expectedCause cluster.GapCause) int {
	f.t.Helper()
	deleted, cause := f.GetLastDeletion(camera)
	require.Equal(f.t, expectedCause, cause)
	f.requireRuns(camera, makeRun(deleted.Last+1, last))
	return int(last - deleted.Last)
}

func TestVideoExpiresSoonAfterItsRetention(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 20 * time.Second})
		f.recordRange(1, 60, 1000, "a", "b")
		for _, current := range []*fixture{f, f.reopenAfterCrash()} {
			require.InDelta(t, 22, current.requireWatermark("a", 60, cluster.CauseExpired), 2)
		}
		require.Equal(t, f.listAllRuns("a")[0].Start, f.GetStatus()[0].OldestVideo)
		time.Sleep(25 * time.Second)
		synctest.Wait()
		require.Empty(t, f.listFiles(volumeSuffix), "an idle store expires its last volume too")
		require.Zero(t, f.GetStatus()[0].UsedBytes)
		require.Empty(t, f.streams)
		require.Empty(t, f.routes)
	})
}

func TestQuotaBoundsTheFilesAndNamesTheCause(t *testing.T) {
	const quota = 4 << 20
	for keptDuration, cause := range map[time.Duration]cluster.GapCause{
		30 * time.Second: cluster.CauseExpired, time.Hour: cluster.CauseDiskFull,
	} {
		runWithStore(t, Options{QuotaBytes: quota}, func(t *testing.T, f *fixture) {
			for sequence := uint64(1); sequence <= 800; sequence++ {
				f.SetPolicy(Policy{ExpiryTime: clock.FromStd(time.Now()).Add(-keptDuration)})
				f.recordRange(sequence, sequence, 32_000, "a")
				require.LessOrEqual(t, f.sumFileSizes(), int64(quota))
			}
			require.Greater(t, f.requireWatermark("a", 800, cause)*32_000, quota*85/100,
				"without a retention, expired video stays until its space is needed")
			require.Equal(t, cause == cluster.CauseDiskFull, f.GetStatus()[0].IsFull)
			require.Equal(t, cause == cluster.CauseDiskFull, f.GetRemovalCount() > 0)
			require.Less(t, f.disks[0].catalogFrameCount, 2*volumesPerQuota+catalogSlack+2)
		})
	}
}

// fillDisks records camera "a" from sequence 1 until an append is refused, and returns the last stored sequence.
func (f *fixture) fillDisks(size int) (last uint64) {
	for <-startAppend(f.Store, makeSegment("a", last+1, size)) == nil {
		last++
	}
	return last
}

func TestOnlyARepeatedLiveWriteEvicts(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 4 << 20}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{Retention: time.Hour})
		last := f.fillDisks(32_000)
		for sequence := range uint64(30) {
			require.ErrorIs(t, <-startAppend(f.Store, makeSegment("stored elsewhere", sequence+1, 32_000)), ErrDiskFull)
			f.AppendRepaired(makeSegment("repaired", 1, 32_000), func(err error) { require.ErrorIs(t, err, ErrDiskFull) })
			time.Sleep(time.Second)
		}
		require.Less(t, f.GetStatus()[0].AvailableBytes, int64(32_000))
		f.requireRuns("a", makeRun(1, last))

		var refusal segment.EvictionRequiredError
		require.ErrorAs(t, <-startAppend(f.Store, makeSegment("refused", 1, 32_000)), &refusal)
		require.NoError(t, f.appendWithRetries("a", last+1, 32_000))
		synctest.Wait()
		require.Greater(t, f.requireWatermark("a", last+1, cluster.CauseDiskFull), int(last)*9/10)
		require.NotZero(t, refusal.OldestEvictable)
		require.LessOrEqual(t, refusal.OldestEvictable, f.GetEviction("a").End)
	})
}

func TestOldVideoInAnOpenRepairVolumeIsEvictedInItsTurn(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 4 << 20}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{Retention: time.Hour})
		f.AppendRepaired(makeSegment("repaired", 1, 32_000), func(err error) { require.NoError(t, err) })
		last := f.fillDisks(32_000)
		f.requireRuns("repaired", makeRun(1, 1))
		for sequence := last + 1; sequence <= last+last/10; sequence++ {
			require.NoError(t, f.appendWithRetries("a", sequence, 32_000))
			time.Sleep(maintenanceInterval)
		}
		require.Empty(t, f.listAllRuns("repaired"))
	})
}

func TestAddedDiskDeletesNothing(t *testing.T) {
	const quota = 32 << 20
	runWithStore(t, Options{QuotaBytes: quota}, func(t *testing.T, f *fixture) {
		policy := Policy{Retention: 800 * time.Second}
		f.followPolicy(policy)
		f.recordRange(1, 900, 28_000, "a")
		require.NoError(t, f.Close())
		require.Greater(t, f.GetStatus()[0].UsedBytes, int64(quota*7/10))

		f.options.Directories = []string{testDirectory, "/added"}
		f = f.reopenAfterCrash()
		f.followPolicy(policy)
		for sequence := uint64(901); sequence <= 2500; sequence++ {
			f.recordRange(sequence, sequence, 28_000, "a")
			require.LessOrEqual(t, f.listAllRuns("a")[0].First, sequence-799)
			require.LessOrEqual(t, f.GetStatus()[0].UsedBytes+f.GetStatus()[1].UsedBytes, int64(quota))
		}
		require.EqualValues(t, quota/2, f.GetStatus()[0].LimitBytes, "the shares have become equal")
	})
}

func TestExpiryTimeCoversOnlyVolumesClosedBeforeItWasReceived(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		policy := Policy{Retention: 8 * time.Second, ExpiryTime: origin.Add(time.Hour), Record: Record{7, []byte("state")}}
		f.SetPolicy(policy)
		f.recordRange(1, 10, 1000, "a")
		require.EqualValues(t, 7, f.GetStoredRevision())
		restarted := f.reopenAfterCrash()
		require.Equal(t, policy.Record, restarted.GetRecoveredRecord())
		restarted.RestorePolicy(policy)
		time.Sleep(time.Minute)
		f.requireRuns("a", makeRun(1, 10))
		restarted.requireRuns("a", makeRun(1, 10))

		restarted.SetPolicy(policy)
		synctest.Wait()
		restarted.requireRuns("a")
	})
}

func TestNothingIsDeletedBeforeThePolicyIsKnown(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 10, 100_000, "a")
		require.ErrorIs(t, f.appendWithRetries("a", 11, 100_000), ErrDiskFull)
		f.requireRuns("a", makeRun(1, 10))
	})
}

func TestHeldVideoOutlivesRetentionUntilItIsReleased(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		policy := Policy{Retention: 20 * time.Second, Holds: makeHolds("a", 8, 14)}
		f.followPolicy(policy)
		f.recordRange(1, 30, 70_000, "a", "b")
		time.Sleep(time.Minute)
		restarted := f.reopenAfterCrash()
		restarted.followPolicy(policy)
		time.Sleep(time.Minute)
		for _, current := range []*fixture{f, restarted} {
			current.requireRuns("a", makeRun(4, 14)) // Sequence 4 has the preceding keyframe.
			current.requireRuns("b")
			require.InEpsilon(t, 11*70_000, current.GetStatus()[0].HeldBytes, 0.1)
			require.Zero(t, current.GetStatus()[0].OldestVideo)
		}
		require.EqualValues(t, 71, f.GetStatus()[0].WrittenSegments, "each held segment is copied once")
		require.Zero(t, restarted.GetStatus()[0].WrittenSegments)
		f.followPolicy(Policy{Retention: 20 * time.Second})
		synctest.Wait()
		require.Empty(t, f.listFiles(volumeSuffix))
	})
}

func TestHoldPlacedDuringADeletionIsHonored(t *testing.T) {
	runWithStore(t, Options{}, func(_ *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 20 * time.Second})
		f.recordRange(1, 3, 1000, "a")
		placeHold := sync.OnceFunc(func() {
			f.followPolicy(Policy{Retention: 20 * time.Second, Holds: makeHolds("a", 2, 2)})
		})
		f.faulty.Hook = func(path string, _ vfs.Operation) error {
			if strings.Contains(path, watermarksName) {
				placeHold()
			}
			return nil
		}
		f.faulty.SetFaults(vfs.Faults{})                      // Its mutex publishes the hook.
		time.Sleep(time.Minute + cluster.MaxKeyframeDistance) // The only GOP may continue on another node.
		f.requireRuns("a", makeRun(1, 2))
	})
}

func TestDiskFullOfHeldVideoRefusesWrites(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{Holds: makeHolds("a", 1, 100)})
		f.recordRange(1, 10, 100_000, "a")
		require.ErrorIs(t, f.appendWithRetries("a", 11, 100_000), ErrDiskFull)
		require.True(t, f.GetStatus()[0].IsFull)
		f.requireRuns("a", makeRun(1, 10))
	})
}

func TestFullFileSystemDeletesTheOldestUnheldVideoAndKeepsRecording(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 16 << 20}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: time.Hour, Holds: makeHolds("held", 1, 20)})
		f.recordRange(1, 100, 40_000, "a", "held")
		f.faulty.SetFaults(vfs.Faults{Full: true})
		f.recordRange(101, 300, 40_000, "a", "held")
		require.Greater(t, f.requireWatermark("a", 300, cluster.CauseDiskFull), 60)
		require.Equal(t, makeRun(1, 20), f.listAllRuns("held")[0])
		require.True(t, f.GetStatus()[0].IsFull)

		f.faulty.SetFaults(vfs.Faults{})
		f.recordRange(301, 370, 40_000, "a", "held")
		require.Greater(t, f.requireWatermark("a", 370, cluster.CauseDiskFull), 125)
		require.False(t, f.GetStatus()[0].IsFull)
	})
}

func TestFileSystemThatFillsFarBelowTheQuotaKeepsMostVideo(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 100e9}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: time.Hour})
		f.recordRange(1, 100, 400_000, "a")
		f.faulty.SetFaults(vfs.Faults{Full: true})
		for sequence := uint64(101); sequence <= 220; sequence++ {
			f.recordRange(sequence, sequence, 400_000, "a")
			require.Less(t, f.listAllRuns("a")[0].First, sequence-70)
		}
		f.requireWatermark("a", 220, cluster.CauseDiskFull)
	})
}

// The import lies after sequence 1, so its eviction becomes the camera's last deletion.
func TestEvictionOfAnImportKeepsTheEvictedSequenceOfItsWriter(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 4 << 20}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{Retention: time.Hour, UnexpiredEpochs: map[string][]uint32{"b": {testEpoch, testEpoch + 1}}})
		imported := makeSegment("b", 2, 32_000)
		imported.Epoch, imported.Sequence = testEpoch+1, 1
		f.appendRange(1, 1, 32_000, "b")
		require.NoError(t, <-startAppend(f.Store, imported))
		require.Zero(t, f.GetDeletedSequence("b", testEpoch))
		f.recordRange(1, 200, 32_000, "a")
		for _, store := range []*fixture{f, f.reopenAfterCrash()} {
			deleted, cause := store.GetLastDeletion("b")
			require.Equal(t, cluster.CauseDiskFull, cause)
			require.Equal(t, imported.Epoch, deleted.Epoch)
			require.EqualValues(t, 1, store.GetDeletedSequence("b", testEpoch))
		}
	})
}
