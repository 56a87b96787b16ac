package volume

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

const declaredSegmentSize = 50_000

// runWithBudgets has a disk of which cameras a, b and c reserve 90% for a retention of 100 s.
func runWithBudgets(t *testing.T, options Options, holds map[string][]clock.Interval, test func(*testing.T, *fixture)) {
	options.QuotaBytes = 20 << 20
	runWithStore(t, options, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 100 * time.Second, Holds: holds, BytesPerSecond: map[string]float64{
			"a": declaredSegmentSize, "b": declaredSegmentSize, "c": declaredSegmentSize,
			"d": declaredSegmentSize, "e": declaredSegmentSize,
		}})
		f.SetSpaceShort(true)
		test(t, f)
	})
}

// recordWithExcess records a and b at their declared rate, and c at factor times that.
func (f *fixture) recordWithExcess(first, last uint64, factor int) {
	for sequence := first; sequence <= last; sequence++ {
		f.recordRange(sequence, sequence, declaredSegmentSize, "a", "b")
		f.appendRange(sequence, sequence, factor*declaredSegmentSize, "c")
	}
}

func (f *fixture) requireStored(camera string, first, last uint64) {
	f.t.Helper()
	runs := f.listAllRuns(camera)
	require.NotEmpty(f.t, runs)
	require.LessOrEqual(f.t, runs[len(runs)-1].First, first, "camera %s has %v", camera, runs)
	require.GreaterOrEqual(f.t, runs[len(runs)-1].Last, last)
}

func TestCameraAboveItsBitrateCostsOtherCamerasNoVideo(t *testing.T) {
	for _, declaredCount := range []uint64{0, 120} {
		runWithBudgets(t, Options{}, map[string][]clock.Interval{"c": {getInterval(3, 4)}}, func(t *testing.T, f *fixture) {
			f.recordWithExcess(1, declaredCount, 1)
			f.recordWithExcess(declaredCount+1, 300, 2)
			for _, camera := range []string{"a", "b"} {
				require.Zero(t, f.GetEviction(camera))
				_, cause := f.GetLastDeletion(camera)
				require.Equal(t, cluster.CauseExpired, cause)
			}
			_, cause := f.GetLastDeletion("c")
			require.Equal(t, cluster.CauseDiskFull, cause)
			for _, store := range []*fixture{f, f.reopenAfterCrash()} {
				store.requireStored("a", 201, 300)
				store.requireStored("b", 201, 300)
				store.requireStored("c", 251, 300)
				store.verifySegments("a")
				require.Subset(t, store.verifySegments("c"), []uint64{3, 4}, "held")
			}
		})
	}
}

// busyDevice has time for one read of video a second beside its live writes.
type busyDevice struct{ vfs.FS }

type busyFile struct{ vfs.File }

func (d busyDevice) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := d.FS.Open(path, flags)
	if err == nil && strings.HasSuffix(path, volumeSuffix) {
		file = busyFile{file}
	}
	return file, err
}

func (f busyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Second)
	return f.File.ReadAt(buffer, offset)
}

func TestCameraAboveItsBitrateCostsOtherCamerasNoVideoOnABusyDisk(t *testing.T) {
	runWithBudgets(t, Options{FS: vfs.NewFaulty(busyDevice{vfs.NewMemory()})}, nil, func(t *testing.T, f *fixture) {
		f.recordWithExcess(1, 300, 2)
		knownbug.ExpectFailure(t, "within-contract-fills-disks", func(t knownbug.T) { require.Zero(t, f.GetEviction("a")) })
		require.NoError(t, f.Close())
		time.Sleep(time.Second) // A canceled read ends.
	})
}

func TestExcessStaysWhileSpaceIsSpare(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		f.recordRange(1, 150, 2*declaredSegmentSize, "c")
		require.Zero(t, f.GetEviction("c"), "the disk has space")
	})
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		f.SetSpaceShort(false)
		f.recordWithExcess(1, 85, 2)
		for sequence := uint64(86); sequence < 100 && f.GetStatus()[0].AvailableBytes > 400_000; sequence++ {
			f.recordWithExcess(sequence, sequence, 2)
		}
		time.Sleep(2 * maintenanceInterval)
		require.Zero(t, f.GetEviction("c"), "other nodes have space")
	})
}

func (f *fixture) getAvailableShare() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.disks[0].getAvailableShare()
}

func TestPowerLossDuringTheEvictionOfExcessKeepsOtherVideo(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		f.SetSpaceShort(false)
		last := uint64(88)
		f.recordWithExcess(1, last, 2)
		for f.getAvailableShare() >= excessEvictionShare { // The preallocated space depends on how appends were batched.
			last++
			f.recordWithExcess(last, last, 2)
		}
		var images []*vfs.Memory
		random := rand.New(rand.NewPCG(1, 2))
		f.faulty.SetFaults(vfs.Faults{SyncDelay: 10 * time.Millisecond})
		f.SetSpaceShort(true)
		for range 300 {
			time.Sleep(5 * time.Millisecond)
			if len(f.listFiles(volumeSuffix)) != len(f.listFiles(indexSuffix))+1 { // Only the live volume has no index.
				images = append(images, f.memory.Crash(random))
			}
		}
		require.NotZero(t, f.GetEviction("c"))
		require.NotEmpty(t, images)
		for _, image := range append(images, f.memory.Crash(random)) {
			store := f.openOn(image)
			store.requireRuns("a", makeRun(1, last))
			store.requireRuns("b", makeRun(1, last))
			store.requireStored("c", 60, last)
			require.NoError(t, store.Close())
		}
	})
}

// fillWithExcess records until the disk evicts excess of camera c. recordOthers appends the other video of a sequence.
func (f *fixture) fillWithExcess(last uint64, recordOthers func(sequence uint64)) {
	for sequence := uint64(1); sequence <= last; sequence++ {
		f.recordRange(sequence, sequence, 5*declaredSegmentSize/2, "c")
		recordOthers(sequence)
	}
	require.NotZero(f.t, f.GetEviction("c"))
}

func TestBusyPeriodOfACameraWithinItsBudgetIsNotExcess(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(_ *testing.T, f *fixture) {
		f.fillWithExcess(99, func(sequence uint64) {
			f.appendRange(sequence, sequence, declaredSegmentSize, "b")
			if sequence <= 50 { // Other nodes have the quiet half of the retention.
				f.appendRange(sequence, sequence, 7*declaredSegmentSize/4, "a")
			}
		})
		f.requireRuns("a", makeRun(1, 50))
	})
}

func TestVideoBeforeABitrateWasLoweredIsNotExcess(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(_ *testing.T, f *fixture) {
		f.fillWithExcess(99, func(sequence uint64) {
			f.appendRange(sequence, sequence, declaredSegmentSize, "b")
			size := declaredSegmentSize
			if sequence > 70 {
				size /= 3
			}
			f.appendRange(sequence, sequence, size, "a")
			if sequence == 70 {
				f.followPolicy(Policy{Retention: 100 * time.Second, BytesPerSecond: map[string]float64{
					"a": declaredSegmentSize / 3, "b": declaredSegmentSize, "c": declaredSegmentSize,
				}})
			}
		})
		f.requireRuns("a", makeRun(1, 99))
	})
}

// openPeer returns the store of another record node, whose video f counts.
func (f *fixture) openPeer() *fixture {
	peer := f.openOn(vfs.NewMemory())
	peer.followPolicy(*f.followedPolicy.Load())
	f.goroutines.Go(func() {
		f.FollowPeerUsage(f.ctx, func(cameras []string) []map[string][]UsageRun {
			return []map[string][]UsageRun{peer.ListUsageRuns(cameras), nil} // A third node does not answer.
		})
	})
	return peer
}

func TestExcessThatIsSpreadOverNodesCostsOtherCamerasNoVideo(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		peer := f.openPeer()
		for sequence := uint64(1); sequence <= 99; sequence++ {
			f.recordRange(sequence, sequence, declaredSegmentSize, "a")
			// Each of these cameras sends twice its rate, and the peer has the other half of its video.
			first, second := f, peer
			if sequence > 50 {
				first, second = peer, f
			}
			first.appendRange(sequence, sequence, 2*declaredSegmentSize, "b", "d")
			second.appendRange(sequence, sequence, 2*declaredSegmentSize, "c", "e")
		}
		require.Zero(t, f.GetEviction("a"))
		require.NotZero(t, f.GetEviction("b"))
	})
}

func TestCopiesOnAPeerAreNotCountedTwice(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(_ *testing.T, f *fixture) {
		peer := f.openPeer()
		f.fillWithExcess(99, func(sequence uint64) {
			f.appendRange(sequence, sequence, declaredSegmentSize, "b")
			peer.appendRange(sequence, sequence, declaredSegmentSize, "b")
			if sequence <= 50 {
				f.appendRange(sequence, sequence, 7*declaredSegmentSize/4, "a")
				peer.appendRange(sequence, sequence, 7*declaredSegmentSize/4, "a")
			} else {
				peer.appendRange(sequence, sequence, declaredSegmentSize/5, "a")
			}
		})
		f.requireRuns("a", makeRun(1, 50))
		f.requireRuns("b", makeRun(1, 99))
	})
}

func TestUsageQueriesOfAllPeersShareOneScan(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		cameras := []string{"a", "b"}
		f.appendRange(1, 1, declaredSegmentSize, cameras...)
		first := f.ListUsageRuns(cameras)
		for index := range 99 {
			camera := cameras[index%len(cameras)]
			usage := f.ListUsageRuns([]string{camera})
			require.Len(t, usage, 1)
			require.Same(t, &first[camera][0], &usage[camera][0], "query %d has scanned the extents again", index)
		}
		f.appendRange(2, 2, declaredSegmentSize, "a")
		time.Sleep(2 * maintenanceInterval)
		require.Equal(t, getInterval(2, 2).End, f.ListUsageRuns(cameras)["a"][0].Interval.End)
	})
}

// setRatePolicy applies one policy in which cameras a, b and c have the same bitrate, and only a was ever changed.
func (f *fixture) setRatePolicy(changedAt clock.Time) {
	start := getInterval(1, 1).Start.Add(-time.Hour)
	f.SetPolicy(Policy{
		Retention: 100 * time.Second, ExpiryTime: start,
		BytesPerSecond:     map[string]float64{"a": declaredSegmentSize, "b": declaredSegmentSize, "c": declaredSegmentSize},
		RateUnchangedSince: map[string]clock.Time{"a": max(start, changedAt), "b": start, "c": start},
	})
}

func (f *fixture) listCamerasWithExcess() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.findExcess().ends))
}

func TestVideoOfARateThatWasRaisedAndLoweredUnseenIsNotExcess(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
			f.setRatePolicy(0)
			f.recordRange(1, 60, 3*declaredSegmentSize, "a", "c") // The node is cut off. Only a has declared this rate.
			if isRestarted {
				f = f.reopenAfterCrash()
			}
			f.setRatePolicy(getInterval(60, 60).End)
			require.Equal(t, []string{"c"}, f.listCamerasWithExcess())
		})
	}
}

func TestDelayedPolicyProvesNoRateAfterItsCommit(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.setRatePolicy(0)
		delayed := *f.policy
		delayed.Record.Revision = time.Now().UnixMicro()
		f.recordRange(1, 60, 3*declaredSegmentSize, "a")
		f.SetPolicy(delayed)
		require.Empty(t, f.listCamerasWithExcess())
	})
}
