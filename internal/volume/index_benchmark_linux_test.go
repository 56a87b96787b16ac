package volume

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/measure"
	"github.com/faircam/faircam/internal/segment"
	"github.com/faircam/faircam/internal/vfs"
)

// BenchmarkGenerateIndex and then, in a new process, BenchmarkColdIndex measure a full record node.
var (
	indexDirectory = flag.String("index.directory", "", "directory of the generated index; 14 days take 6 GB")
	indexDays      = flag.Int("index.days", 14, "days of video in the generated index")
	indexIOPS      = flag.Int("index.iops", 0, "cap on disk operations per second, such as 120 for a hard disk")
)

const (
	secondsPerDay    = 86_400
	secondsPerVolume = maxVolumeSize / (referenceFeedCount * referenceSegmentBytes)
	// Each feed has a new epoch every day, and lacks one segment, hedged to another node, every hour.
	secondsPerHole = 3600
	sizeClassCount = 16
)

// generator produces entries whose bodies are holes in a sparse file, with the checksums of zeros.
type generator struct{ checksums map[uint32]uint32 }

func getGeneratedSize(feed, sizeClass int) uint32 {
	return uint32(getFeedSegmentBytes(feed) + (sizeClass-sizeClassCount/2)*4999)
}

func newGenerator() generator {
	g := generator{map[uint32]uint32{}}
	for index := range 2 * sizeClassCount {
		size := getGeneratedSize(index%2, index/2)
		g.checksums[size] = segment.ComputeChecksum(make([]byte, size))
	}
	return g
}

// getBoundary returns the start of a feed's segment, with up to 40 ms of jitter.
func getBoundary(feed, second int) clock.Time {
	return origin.Add(time.Duration(second)*time.Second + time.Duration(uint64(second*referenceFeedCount+feed)*0x9e3779b97f4a7c15%40e6))
}

func (g generator) makeEntry(feed, second int, offset int64) entry {
	size, sequence := getGeneratedSize(feed, rand.IntN(sizeClassCount)), uint64(second%secondsPerDay+1)
	header := segment.Header{
		Epoch: uint32(second/secondsPerDay + 1), Sequence: sequence, Watermark: sequence - 1, Encrypted: true,
		Start: getBoundary(feed, second), End: getBoundary(feed, second+1), Size: size - segment.CipherOverhead, CRC32C: rand.Uint32(),
	}
	header.FirstKeyframe = header.Start.Add(rand.N(900 * time.Millisecond))
	return entry{header, location{offset, size, g.checksums[size]}}
}

// writeVolume makes a sparse volume, and its index file with the store's own indexer.
func (g generator) writeVolume(firstSecond, endSecond int) error {
	s := &Store{options: Options{FS: vfs.OS{}}, streams: map[streamKey]*stream{}}
	v := &volume{disk: newDisk(s, *indexDirectory), id: uint64(firstSecond+1) << 32, state: volumeClosed}
	entries := make([]entry, referenceFeedCount)
	for feed := range entries {
		entries[feed].header.Camera = getFeedName(feed)
	}
	for second := firstSecond; second < endSecond; second++ {
		for feed := range entries {
			camera := entries[feed].header.Camera
			entries[feed] = g.makeEntry(feed, second, v.size)
			if entries[feed].header.Camera = camera; (second+23*feed)%secondsPerHole != secondsPerHole/2 {
				v.size += int64(entries[feed].size)
				s.addEntries(v, entries[feed:feed+1])
			}
		}
	}
	v.size = vfs.RoundUp(v.size)
	return errors.Join(os.WriteFile(v.getPath(volumeSuffix), nil, 0o600), v.disk.indexVolume(v))
}

func getIndexOptions(b *testing.B) Options {
	if *indexDirectory == "" {
		b.Skip("set -index.directory")
	}
	return Options{Directories: []string{*indexDirectory}, QuotaBytes: 100e12}
}

func BenchmarkGenerateIndex(b *testing.B) {
	options, g := getIndexOptions(b), newGenerator()
	require.NoError(b, os.Mkdir(*indexDirectory, 0o700))
	var workers errgroup.Group
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for second, end := 0, *indexDays*secondsPerDay; second < end; second += secondsPerVolume {
		workers.Go(func() error { return g.writeVolume(second, min(second+secondsPerVolume, end)) })
	}
	require.NoError(b, workers.Wait())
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

	for name, query := range map[string]func(*testing.B, *Store, int, int){"day": queryCameraDay, "play": startPlayback, "page": listSegmentPage} {
		var durations []time.Duration
		readCount.Store(0)
		for index := range 300 {
			if index%10 == 0 {
				measure.EvictDirectory(*indexDirectory)
			}
			store.blockCache.Purge()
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
	interval := clock.Interval{Start: getBoundary(feed, second), End: getBoundary(feed, second+secondsPerDay)}
	var covered time.Duration
	for epoch := range uint32(2) {
		runs, err := store.ListRuns(b.Context(), getFeedName(feed), uint32(second/secondsPerDay+1)+epoch, interval)
		require.NoError(b, err)
		for _, run := range runs {
			covered += max(min(run.End, interval.End).Sub(max(run.Start, interval.Start)), 0)
		}
	}
	require.InDelta(b, secondsPerDay-secondsPerDay/secondsPerHole, covered.Seconds(), 1)
}

func listHeadersFrom(b *testing.B, store *Store, feed, second, limit int) []segment.Header {
	second -= max(second%secondsPerDay+limit+2-secondsPerDay, 0) // It stays within one epoch.
	interval := clock.Interval{Start: getBoundary(feed, second), End: clock.MaxTime}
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
		for _, run := range store.GetInventory(getFeedName(index%referenceFeedCount), uint32(index/referenceFeedCount+1)).Runs {
			segmentCount += run.Last - run.First + 1
		}
	}
	b.ReportMetric(time.Since(start).Seconds()*1e3, unit)
	b.ReportMetric(float64(segmentCount), "segments")
}

func measureExpiry(b *testing.B, store *Store) {
	before, start := store.GetStatus()[0], time.Now()
	store.SetPolicy(Policy{Retention: getBoundary(0, *indexDays*secondsPerDay).Sub(before.OldestVideo) - time.Hour})
	store.disks[0].reclaimSpace(0)
	deletedCount := before.VolumeCount - store.GetStatus()[0].VolumeCount
	require.True(b, slices.Contains([]int{0, 1}, deletedCount-3600/secondsPerVolume), "deleted %d volumes", deletedCount)
	b.ReportMetric(time.Since(start).Seconds()*1e3/float64(deletedCount), "expiry-ms/volume")
}
