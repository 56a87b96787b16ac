package volume

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// BenchmarkGenerateIndex and then, in a new process, BenchmarkColdIndex measure a full record node.
var (
	indexDirectory = flag.String("index.directory", "", "directory of the generated index; 14 days take 6 GB")
	indexDays      = flag.Int("index.days", 14, "days of video in the generated index")
	indexIOPS      = flag.Int("index.iops", 0, "cap on disk operations per second, such as 120 for a hard disk")
)

func getIndexOptions(b *testing.B) Options {
	if *indexDirectory == "" {
		b.Skip("set -index.directory")
	}
	return Options{Directories: []string{*indexDirectory}, QuotaBytes: 100e12}
}

func BenchmarkGenerateIndex(b *testing.B) {
	options := getIndexOptions(b)
	require.NoError(b, newGenerator(*indexDirectory, origin).writeVolumes())
	measure.EvictDirectory(*indexDirectory)
	start := time.Now()
	store, err := Open(options)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds(), "open-without-catalog-s")
	require.NoError(b, store.Close())
}

// sparseFS reports the free space that a disk holding the sparse volumes would have.
type sparseFS struct{ vfs.OS }

func (sparseFS) GetSpace(string) (vfs.Space, error) { return vfs.Space{AvailableBytes: 100e12}, nil }

// BenchmarkColdIndex changes the index, because it ends by expiring the first hour.
func BenchmarkColdIndex(b *testing.B) {
	options, faulty := getIndexOptions(b), vfs.NewFaulty(sparseFS{})
	faulty.SetFaults(vfs.Faults{IOPS: *indexIOPS})
	var readCount atomic.Int64
	faulty.Hook = func(_ string, operation vfs.Operation) error {
		if operation == vfs.OperationRead {
			readCount.Add(1)
		}
		return nil
	}
	options.FS = faulty
	measure.EvictDirectory(*indexDirectory)
	start := time.Now()
	store, err := Open(options)
	require.NoError(b, err)
	defer store.Close()
	first := makeSegment(fmt.Sprint("new-", rand.Uint32()), uint64(*indexDays*secondsPerDay), referenceSegmentBytes)
	require.NoError(b, <-startAppend(store, first))
	b.ReportMetric(time.Since(start).Seconds(), "first-write-s")

	for name, query := range map[string]func(*testing.B, *Store, int, int){
		"day": queryCameraDay, "play": startPlayback, "page": listSegmentPage,
	} {
		var durations []time.Duration
		readCount.Store(0)
		for index := range 300 {
			if index%10 == 0 {
				measure.EvictDirectory(*indexDirectory)
			}
			store.mutex.Lock()
			store.blockCache.Purge()
			store.mutex.Unlock()
			start = time.Now()
			query(b, store, rand.IntN(referenceFeedCount), secondsPerDay+rand.IntN((*indexDays-2)*secondsPerDay))
			durations = append(durations, time.Since(start))
		}
		reportPercentiles(b, name, durations)
		b.ReportMetric(float64(readCount.Load())/float64(len(durations)), name+"-reads")
	}
	measureInventory(b, store, "first-inventory-ms")
	measureInventory(b, store, "next-inventory-ms")
	readCount.Store(0)
	measureExpiry(b, store)
	b.ReportMetric(float64(readCount.Load()), "expiry-reads")
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-rss-MiB")
}

func queryCameraDay(b *testing.B, store *Store, feed, second int) {
	interval := clock.Interval{
		Start: getBoundary(origin, feed, second), End: getBoundary(origin, feed, second+secondsPerDay),
	}
	var covered time.Duration
	for epoch := range uint32(2) {
		runs, err := store.ListRuns(b.Context(), getFeedName(feed), uint32(second/secondsPerDay+1)+epoch, interval,
			math.MaxInt)
		require.NoError(b, err)
		for _, run := range runs {
			covered += max(min(run.End, interval.End).Sub(max(run.Start, interval.Start)), 0)
		}
	}
	require.InDelta(b, secondsPerDay-secondsPerDay/secondsPerHole, covered.Seconds(), 1)
}

func listHeadersFrom(b *testing.B, store *Store, feed, second, limit int) []segment.Header {
	second -= max(second%secondsPerDay+limit+2-secondsPerDay, 0) // It stays within one epoch.
	interval := clock.Interval{Start: getBoundary(origin, feed, second), End: clock.MaxTime}
	headers, err := store.ListHeaders(b.Context(), getFeedName(feed), uint32(second/secondsPerDay+1), 0, interval, limit)
	require.NoError(b, err)
	require.Len(b, headers, limit)
	require.Less(b, headers[0].Start.Sub(interval.Start).Abs(), 2*time.Second)
	return headers
}

func listSegmentPage(b *testing.B, store *Store, feed, second int) {
	listHeadersFrom(b, store, feed, second, 1000)
}

// startPlayback lists 30 s of headers and reads the first segment.
func startPlayback(b *testing.B, store *Store, feed, second int) {
	header := listHeadersFrom(b, store, feed, second, 30)[0]
	item, err := store.Read(b.Context(), header.Camera, header.Epoch, header.Sequence)
	require.NoError(b, err)
	item.Body.Release()
}

func measureInventory(b *testing.B, store *Store, unit string) {
	start := time.Now()
	var segmentCount uint64
	for index := range referenceFeedCount * *indexDays {
		for _, run := range store.GetInventory(getFeedName(index%referenceFeedCount),
			uint32(index/referenceFeedCount+1)).Runs {
			segmentCount += run.Last - run.First + 1
		}
	}
	b.ReportMetric(time.Since(start).Seconds()*1e3, unit)
	b.ReportMetric(float64(segmentCount), "segments")
}

func measureExpiry(b *testing.B, store *Store) {
	before, start := store.GetStatus()[0], time.Now()
	store.SetPolicy(Policy{
		Retention: 24 * time.Hour, ExpiryTime: before.OldestVideo.Add(time.Hour),
	})
	store.disks[0].reclaimSpace(0, false)
	deletedCount := before.VolumeCount - store.GetStatus()[0].VolumeCount
	require.True(b, slices.Contains([]int{0, 1}, deletedCount-3600/secondsPerVolume), "deleted %d volumes", deletedCount)
	b.ReportMetric(time.Since(start).Seconds()*1e3/float64(deletedCount), "expiry-ms/volume")
}
