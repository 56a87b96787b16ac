package volume

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestSegmentsOfEverySizeSurviveRestartOnARealDisk(t *testing.T) {
	sizes := []int{0, 1, 4095, 4096, zeroCopyThreshold - 1, zeroCopyThreshold, 500_001, 1 << 20, 17, maxStoredBodySize}
	for _, isBuffered := range []bool{false, true} {
		options := Options{
			Directories: []string{t.TempDir()}, QuotaBytes: 200e6, FS: vfs.NewFaulty(vfs.OS{Buffered: isBuffered}),
		}
		f := openFixture(t, nil, options)
		var results []<-chan error
		for index, size := range sizes {
			results = append(results, startAppend(f.Store, makeSegment("a", uint64(index+1), size)))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		f.requireRuns("a", makeRun(1, uint64(len(sizes))))
		require.Positive(t, f.MeasureBandwidth(t.Context()))
		require.NoError(t, f.Close())
		require.ErrorIs(t, <-startAppend(f.Store, makeSegment("a", 99, 1)), ErrClosed)
		openFixture(t, nil, options).requireRuns("a", makeRun(1, uint64(len(sizes))))
	}
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	for message, options := range map[string]Options{
		"0 disk directories":   {},
		"quota of 40 bytes":    {Directories: []string{"/a"}, QuotaBytes: 40},
		`"/a/" is given twice`: {Directories: []string{"/a", "/a/"}},
	} {
		options.FS = vfs.NewMemory()
		_, err := Open(options)
		require.ErrorContains(t, err, message)
	}
}

func TestAppendRejectsABodyThatDiffersFromItsHeader(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		item := makeSegment("a", 1, 100)
		item.Body.Bytes[50] ^= 1
		require.ErrorIs(t, <-startAppend(f.Store, item), segment.ErrCorrupt)
		_, err := f.Read(t.Context(), "a", testEpoch, 1)
		require.ErrorIs(t, err, ErrNotFound)
	})
}

func TestStoredSegmentIsNotWrittenAgain(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 5, 100, "a")
		f.appendRange(3, 6, 100, "a")
		require.EqualValues(t, 6, f.GetStatus()[0].WrittenSegments)
		require.Equal(t, Inventory{[]segment.Run{makeRun(1, 6)}, nil, 5, 100}, f.GetInventory("a", testEpoch))
	})
}

func TestWritesWithinTheCommitIntervalShareOneSync(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		for camera := range 200 {
			startAppend(f.Store, makeSegment(fmt.Sprint(camera), 1, 100))
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(2 * DefaultCommitInterval)
		require.EqualValues(t, 200, f.GetStatus()[0].WrittenSegments)
		require.EqualValues(t, 1+math.Ceil(1/DefaultCommitInterval.Truncate(tick.Interval).Seconds()), f.GetStatus()[0].Commits)
	})
}

func TestQueriesNeitherWaitForASlowSyncNorShowItsSegments(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 3, 100, "a")
		f.faulty.SetFaults(vfs.Faults{SyncDelay: 2 * time.Second})
		result := startAppend(f.Store, makeSegment("a", 4, 100))
		time.Sleep(time.Second)
		start := time.Now()
		f.requireRuns("a", makeRun(1, 3))
		require.Zero(t, time.Since(start))
		require.True(t, f.GetStatus()[0].IsSlow)
		require.NoError(t, <-result)
		f.requireRuns("a", makeRun(1, 4))
	})
}

// selectRuns returns the runs that overlap interval and the nearest one on each side.
func selectRuns(runs []segment.Run, interval clock.Interval) (selected []segment.Run) {
	for index, run := range runs {
		isNearestBefore := run.End <= interval.Start && (index+1 == len(runs) || runs[index+1].End > interval.Start)
		isNearestAfter := run.Start >= interval.End && (index == 0 || runs[index-1].Start < interval.End)
		if isNearestBefore || isNearestAfter || run.Interval().Overlaps(interval) {
			selected = append(selected, run)
		}
	}
	return selected
}

func expandRuns(runs []segment.Run) (segments []segment.Run) {
	for _, run := range runs {
		for sequence := run.First; sequence <= run.Last; sequence++ {
			segments = append(segments, makeRun(sequence, sequence))
		}
	}
	return segments
}

func TestQueriesMatchAModelUnderHolesReorderingAndDuplicates(t *testing.T) {
	const sequenceCount = 3000
	for seed := range uint64(6) {
		runWithStore(t, Options{Directories: []string{"/disk0", "/disk1"}, QuotaBytes: 8 << 20},
			func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				var model []segment.Run
				for range 12 {
					base := 1 + random.Uint64N(sequenceCount)
					// Overlapping ranges that are in flight together are both written.
					for _, appendSegment := range []func(segment.Segment, func(error)){f.Append, f.AppendRepaired} {
						first := base + random.Uint64N(100)
						last := first + random.Uint64N(1<<random.IntN(9))
						for sequence := first; sequence <= last; sequence++ {
							appendSegment(makeSegment("a", sequence, 200), func(err error) { assert.NoError(t, err) })
						}
						model = append(model, makeRun(first, last))
					}
					time.Sleep(time.Second)
				}
				model = segment.MergeRuns(model)
				for _, current := range []*fixture{f, f.reopenAfterCrash()} {
					current.requireRuns("a", model...)
					compareQueries(t, current, expandRuns(model), clock.Interval{Start: clock.MaxTime, End: clock.MaxTime}, 0, 1)
					for range 100 {
						first := 1 + random.Uint64N(sequenceCount+400)
						interval := getInterval(first, first+random.Uint64N(1<<random.IntN(11)))
						interval.Start += clock.Time(random.IntN(2))
						compareQueries(t, current, expandRuns(model), interval, random.Uint64N(first+50), 1+random.IntN(300))
					}
				}
			})
	}
}

func compareQueries(t *testing.T, f *fixture, model []segment.Run, interval clock.Interval, firstSequence uint64,
	limit int) {
	runs, err := f.ListRuns(t.Context(), "a", testEpoch, interval, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, selectRuns(model, interval), selectRuns(expandRuns(runs), interval), "interval %v", interval)

	headers, err := f.ListHeaders(t.Context(), "a", testEpoch, firstSequence, interval, limit)
	require.NoError(t, err)
	expected := slices.DeleteFunc(slices.Clone(model), func(run segment.Run) bool {
		return run.First < firstSequence || !run.Interval().Overlaps(interval)
	})
	require.Len(t, headers, min(limit, len(expected)))
	for index, header := range headers {
		require.Equal(t, expected[index], header.Run())
	}
}

func TestBurstingCameraDelaysAnotherByAtMostTwoBatches(t *testing.T) {
	const syncDelay, burstCount, segmentSize = 100 * time.Millisecond, 45, 1 << 20
	// Unless the burst yields, the first batch starts at a preemption, which can follow any of its appends.
	for _, burstYields := range []bool{false, true} {
		waits := map[fairqueue.Policy]time.Duration{}
		for _, policy := range []fairqueue.Policy{fairqueue.DRR, fairqueue.FIFO} {
			runWithStore(t, Options{Scheduler: policy, QuotaBytes: 64 << 20}, func(t *testing.T, f *fixture) {
				f.faulty.SetFaults(vfs.Faults{SyncDelay: syncDelay})
				var results []<-chan error
				for sequence := range uint64(burstCount) {
					results = append(results, startAppend(f.Store, makeSegment("bursting", sequence+1, segmentSize)))
					if burstYields {
						synctest.Wait()
					}
				}
				start := time.Now()
				f.appendRange(1, 1, 100_000, "healthy")
				waits[policy] = time.Since(start)
				if policy == fairqueue.DRR {
					accepted := slices.DeleteFunc(results, func(result <-chan error) bool { return errors.Is(<-result, ErrQueueFull) })
					require.LessOrEqual(t, len(accepted), maxCameraQueuedBytes/segmentSize+2, "the camera's credit and one batch")
				}
			})
		}
		const batchTime = syncDelay // Each of these batches creates a volume, whose directory sync must add no time.
		require.LessOrEqual(t, waits[fairqueue.DRR], 2*batchTime)
		require.Greater(t, waits[fairqueue.FIFO], 15*batchTime, "the bursting camera's credit is 16 batches")
	}
}

// startReaders reads one segment for 20 s from many goroutines, and returns a function that waits for
// them and gives the number of reads.
func startReaders(t *testing.T, f *fixture, camera string, class ioClass, readerCount int) (wait func() int) {
	var readers sync.WaitGroup
	counts, stopped := make(chan int, readerCount), make(chan struct{})
	for range readerCount {
		readers.Go(func() {
			for count := 0; ; count++ {
				item, err := f.findAndRead(t.Context(), streamKey{camera, testEpoch}, 1, class)
				assert.NoError(t, err)
				item.Body.Release()
				select {
				case <-stopped:
					counts <- count
					return
				default:
				}
			}
		})
	}
	time.AfterFunc(20*time.Second, func() { close(stopped) })
	return func() (total int) {
		readers.Wait()
		for range readerCount {
			total += <-counts
		}
		return total
	}
}

func TestLiveWritesPlaybackAndRepairKeepTheirSharesOfAHardDisk(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 1, 1000, "popular", "rare", "repaired")
		f.faulty.SetFaults(vfs.Faults{IOPS: 150})
		waitPopular := startReaders(t, f, "popular", classPlayback, 200)
		waitRare := startReaders(t, f, "rare", classPlayback, 8)
		waitRepair := startReaders(t, f, "repaired", classRepair, 8)
		var maxWait time.Duration
		for sequence, end := uint64(1), time.Now().Add(20*time.Second); time.Now().Before(end); sequence++ {
			start := time.Now()
			f.appendRange(sequence, sequence, 1000, "live")
			maxWait = max(maxWait, time.Since(start))
		}
		popularCount, rareCount, repairCount := waitPopular(), waitRare(), waitRepair()
		t.Logf("live wait %v, reads: popular %d, rare %d, repair %d", maxWait, popularCount, rareCount, repairCount)
		require.Less(t, maxWait, behindCommitTime)
		require.InEpsilon(t, popularCount, rareCount, 0.1)
		require.InDelta(t, 0.25, float64(repairCount)/float64(popularCount+rareCount+repairCount), 0.06)
		synctest.Wait()
	})
}
