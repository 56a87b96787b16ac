package volume

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

var hardDiskModel = vfs.Faults{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200e6}

func isAlwaysNeeded(int) bool { return true }

// sweepFeeds reads the first seconds of count feeds for at most duration, and returns the bytes per second.
func (l *feedLoad) sweepFeeds(count int, seconds uint64, duration time.Duration, deliver func(segment.Segment)) float64 {
	sweep, start := Sweep{Deadline: time.Now().Add(duration), IsNeeded: isAlwaysNeeded}, time.Now()
	for index := range count {
		sweep.Ranges = append(sweep.Ranges, SequenceRange{fmt.Sprint(index * feedCount / count), testEpoch, 1, seconds + 1})
	}
	var readBytes atomic.Int64
	sweep.Deliver = func(_ int, item segment.Segment, err error) {
		assert.NoError(l.t, err)
		readBytes.Add(int64(len(item.Body.Bytes)))
		deliver(item)
	}
	l.RunSweep(l.t.Context(), sweep)
	return float64(readBytes.Load()) / time.Since(start).Seconds()
}

func TestSweepOfOneHardDiskReadsSequentially(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		l := newFeedLoad(t, 1, hardDiskModel, Options{})
		l.record(1, 8)
		all, half := l.sweepFeeds(feedCount, 8, time.Minute, func(segment.Segment) {}),
			l.sweepFeeds(feedCount/2, 8, time.Minute, func(segment.Segment) {})
		t.Logf("every feed %.0f MB/s, every second feed %.0f MB/s", all/1e6, half/1e6)
		require.Greater(t, all, 0.7*hardDiskModel.BytesPerSecond)
		require.Greater(t, half, 0.35*hardDiskModel.BytesPerSecond)
	})
}

// The node is a source and a destination at once, as each survivor is after the loss of a machine.
func TestRepairUsesEveryHardDiskBesideRecordingAndPlayback(t *testing.T) {
	const diskCount, playbackCount, lostFeedCount, historySeconds, seconds = 12, 25, 15, 150, 2
	clocktest.Run(t, func(t *testing.T) {
		l := newFeedLoad(t, diskCount, hardDiskModel, Options{QuotaBytes: diskCount * 4e9})
		l.record(1, historySeconds)
		var tasks sync.WaitGroup
		var playbackMutex sync.Mutex
		var slowestRead time.Duration
		for range playbackCount {
			tasks.Go(func() {
				for range seconds {
					concurrency.Sleep(t.Context(), rand.N(time.Second))
					start := time.Now()
					item, err := l.Read(t.Context(), fmt.Sprint(rand.IntN(feedCount)), testEpoch, 1+rand.Uint64N(historySeconds))
					assert.NoError(t, err)
					item.Body.Release()
					playbackMutex.Lock()
					slowestRead = max(slowestRead, time.Since(start))
					playbackMutex.Unlock()
				}
			})
		}
		tasks.Go(func() { l.record(historySeconds+1, historySeconds+seconds) })
		window := semaphore.NewWeighted((32 << 20) / feedSegmentBytes)
		rate := l.sweepFeeds(lostFeedCount, historySeconds, seconds*time.Second, func(item segment.Segment) {
			assert.NoError(t, window.Acquire(t.Context(), 1))
			tasks.Add(1)
			l.AppendRepaired(l.makeSegment("repaired"+item.Camera, item.Sequence), func(err error) {
				assert.NoError(t, err)
				window.Release(1)
				tasks.Done()
			})
		})
		tasks.Wait()
		t.Logf("repair %.0f MB/s each way, slowest commit %v, slowest playback read %v", rate/1e6, l.maxWait, slowestRead)
		require.Greater(t, rate, 150e6)
		require.Less(t, max(l.maxWait, slowestRead), 500*time.Millisecond)
		require.Zero(t, l.failureCount)
	})
}

func TestSweepDeliversEachSelectedSegmentOnceAndReportsACorruptOne(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 8 << 20, Directories: []string{"/disk0", "/disk1"}}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 100, 10_000, "a", "b", "c")
		f.corruptSegment("a", 50)
		var mutex sync.Mutex
		counts, failedIndexes := map[string]int{}, []int{}
		f.RunSweep(t.Context(), Sweep{
			Ranges:   []SequenceRange{{"b", testEpoch, 90, 120}, {"a", testEpoch, 10, 60}, {"c", testEpoch, 1, 101}},
			Deadline: time.Now().Add(time.Minute), IsNeeded: func(index int) bool { return index != 2 },
			Deliver: func(index int, item segment.Segment, err error) {
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					assert.ErrorIs(t, err, segment.ErrCorrupt)
					failedIndexes = append(failedIndexes, index)
					return
				}
				assert.Equal(t, makeSegment(item.Camera, item.Sequence, 10_000).Body.Bytes, item.Body.Bytes)
				counts[item.Camera]++
			},
		})
		require.Equal(t, map[string]int{"a": 49, "b": 11}, counts)
		require.Equal(t, []int{1}, failedIndexes)
		f.requireRuns("a", makeRun(1, 49), makeRun(51, 100))
	})
}

func TestInterleavedCopiesOfOneEpochFormLongExtents(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		for offset := range uint64(50) {
			for _, first := range []uint64{1, 101, 201} {
				result := make(chan error, 1)
				f.AppendRepaired(makeSegment("a", first+offset, 100), func(err error) { result <- err })
				require.NoError(t, <-result)
			}
		}
		f.requireRuns("a", makeRun(1, 50), makeRun(101, 150), makeRun(201, 250))
		require.Len(t, f.streams[streamKey{"a", testEpoch}].extents, 3)
	})
}
