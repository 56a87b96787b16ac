package volume

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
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
		require.Zero(t, f.GetEviction("a"))
		require.Zero(t, f.GetStatus()[0].ReadBytes, "no volume is rewritten")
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

func TestExcessThatIsSpreadOverNodesCostsOtherCamerasNoVideo(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		for sequence := uint64(1); sequence <= 99; sequence++ {
			f.recordRange(sequence, sequence, declaredSegmentSize, "a")
			// Each of these cameras sends twice its rate, and another node has the other half of its video.
			cameras := []string{"b", "d"}
			if sequence > 50 {
				cameras = []string{"c", "e"}
			}
			f.appendRange(sequence, sequence, 2*declaredSegmentSize, cameras...)
		}
		require.Zero(t, f.GetEviction("a"))
		require.NotZero(t, f.GetEviction("b"))
	})
}

// One node sees the same of cameras a and b. Only control knows that the other half of b's video is busy too.
func TestBusyPeriodWithinTheBudgetIsKeptBesideExcessThatIsSpreadOverNodes(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		for sequence := uint64(1); sequence <= 99; sequence++ {
			if sequence == 3 {
				policy := *f.followedPolicy.Load()
				policy.OverBudgetCameras = map[string]bool{"b": true, "d": true, "e": true}
				f.followPolicy(policy)
			}
			f.recordRange(sequence, sequence, declaredSegmentSize, "c")
			if sequence <= 50 {
				f.appendRange(sequence, sequence, 7*declaredSegmentSize/4, "a")
				f.appendRange(sequence, sequence, 2*declaredSegmentSize, "b")
			} else {
				f.appendRange(sequence, sequence, 2*declaredSegmentSize, "d", "e")
			}
		}
		require.NotEmpty(t, f.listSequencesInTier("a", tierBurst))
		require.NotZero(t, f.GetEviction("b"))
		f.requireRuns("a", makeRun(1, 50))
		require.Zero(t, f.GetEviction("c"))
	})
}

func TestCameraFarAboveItsBudgetLeavesAnotherOneItsBudget(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(_ *testing.T, f *fixture) {
		for sequence := uint64(1); sequence <= 300; sequence++ {
			f.recordRange(sequence, sequence, declaredSegmentSize, "a")
			f.appendRange(sequence, sequence, 5*declaredSegmentSize/4, "b")
			f.appendRange(sequence, sequence, 3*declaredSegmentSize, "c")
		}
		f.requireStored("b", 226, 300)
		f.requireStored("c", 271, 300)
	})
}

func TestWriteThatNeedsSpaceEvictsExcessWithoutControl(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		f.SetSpaceShort(false)
		f.recordWithExcess(1, 300, 4)
		require.Zero(t, f.GetEviction("a"))
		require.NotZero(t, f.GetEviction("c"))
		f.requireStored("a", 205, 300)
	})
}

func TestRestartKeepsTheTierOfEachVolume(t *testing.T) {
	runWithBudgets(t, Options{}, nil, func(t *testing.T, f *fixture) {
		f.recordWithExcess(1, 70, 2)
		listTiers := func(store *fixture) map[uint64]budgetTier {
			tiers := map[uint64]budgetTier{}
			for _, v := range store.disks[0].listVolumes() {
				tiers[v.id] = v.tier
			}
			return tiers
		}
		require.NoError(t, f.Close())
		expected := listTiers(f)
		require.Subset(t, slices.Collect(maps.Values(expected)), []budgetTier{tierReserved, tierBurst, tierExcess})
		require.Equal(t, expected, listTiers(f.reopenAfterCrash()))
		require.NoError(t, f.memory.Remove(filepath.Join(testDirectory, catalogName)))
		require.Equal(t, expected, listTiers(f.openOn(f.memory)))
	})
}

// The tiers are judged by sums over each window of a retention, which the account does not compute.
func TestTiersBoundTheVideoOfEveryWindow(t *testing.T) {
	const retention, allowance = 640, 20 // in segments of one second
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		account, peak := budgetAccount{periods: map[clock.Time]budgetUsage{}}, 0.5+3*random.Float64()
		var offered, reserved, charged [3*retention + 1]float64 // prefix sums, in seconds of the bitrate
		var rate, highestOffered float64
		for sequence := 1; sequence < len(offered); sequence++ {
			if random.IntN(40) == 0 {
				rate = peak * random.Float64()
			}
			interval := getInterval(uint64(sequence), uint64(sequence))
			tier := account.chargeSegment(segment.Header{Start: interval.Start, End: interval.End, FirstKeyframe: interval.Start},
				time.Duration(rate*float64(time.Second)), budgetConditions{retention: retention * time.Second, now: interval.End, isSpaceShort: true})
			offered[sequence], reserved[sequence], charged[sequence] = offered[sequence-1]+rate, reserved[sequence-1], charged[sequence-1]
			if tier == tierReserved {
				reserved[sequence] += rate
			}
			if tier != tierExcess {
				charged[sequence] += rate
			}
			start := max(sequence-retention, 0)
			highestOffered = max(highestOffered, offered[sequence]-offered[start])
			require.False(t, tier == tierExcess && highestOffered <= retention, "seed %d: within the budget", seed)
			require.False(t, tier != tierReserved && peak <= 1, "seed %d: within the bitrate", seed)
			// The account omits the period that the window's start divides.
			require.LessOrEqual(t, charged[sequence]-charged[start], retention+allowance+allowance*peak, "seed %d", seed)
			if start == 0 {
				require.LessOrEqual(t, reserved[sequence], float64(sequence+allowance), "seed %d", seed)
			}
		}
	}
}
