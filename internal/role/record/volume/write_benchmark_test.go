package volume

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	referenceFeedCount    = 150
	referenceSegmentBytes = 500_000
)

// getFeedSegmentBytes gives uneven feeds with the reference mean: every tenth is four times the rest.
func getFeedSegmentBytes(feed int) int {
	if feed%10 == 0 {
		return referenceSegmentBytes * 40 / 13
	}
	return referenceSegmentBytes * 10 / 13
}

func getFeedName(feed int) string { return fmt.Sprintf("station-%03d-platform-%d", feed/4, feed%4) }

func reportPercentiles(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, name+"-p99-ms")
}

// BenchmarkReferenceLoad writes one record node's load, 150 feeds and 75 MB/s, to a real disk in real
// time with retention running. One iteration is one second: use -benchtime 10x.
func BenchmarkReferenceLoad(b *testing.B) {
	for _, interval := range []time.Duration{1, 10, 25, 50, 100, 200} {
		b.Run(fmt.Sprintf("direct/%dms", interval), func(b *testing.B) {
			runReferenceLoad(b, Options{CommitInterval: interval * time.Millisecond})
		})
	}
	b.Run("buffered/50ms", func(b *testing.B) { runReferenceLoad(b, Options{FS: vfs.OS{Buffered: true}}) })
}

func runReferenceLoad(b *testing.B, options Options) {
	options.Directories, options.QuotaBytes = []string{b.TempDir()}, 4e9
	store, err := Open(options)
	require.NoError(b, err)
	defer store.Close()
	(&fixture{Store: store}).followPolicy(Policy{Retention: 8 * time.Second})
	feeds, phases := make([]segment.Segment, referenceFeedCount), make([]time.Duration, referenceFeedCount)
	for feed := range feeds {
		feeds[feed], phases[feed] = makeSegment(getFeedName(feed), uint64(feed+1), getFeedSegmentBytes(feed)),
			rand.N(time.Second)
	}
	slices.Sort(phases)

	var pending sync.WaitGroup
	var latencies []time.Duration // Only the disk's writer appends to it.
	var sequence uint64
	start, startCPU := time.Now(), measure.GetOwnCPUTime()
	for b.Loop() {
		sequence++
		for feed, item := range feeds {
			time.Sleep(time.Until(start.Add(time.Duration(sequence-1)*time.Second + phases[feed])))
			interval, appendedAt := getInterval(sequence, sequence), time.Now()
			item.Sequence, item.Start, item.End, item.Body = sequence, interval.Start, interval.End, item.Body.Retain()
			pending.Add(1)
			store.Append(item, func(err error) {
				defer pending.Done()
				if err != nil {
					b.Error(err)
					return
				}
				latencies = append(latencies, time.Since(appendedAt))
			})
		}
	}
	pending.Wait()
	status := store.GetStatus()[0]
	b.ReportMetric((measure.GetOwnCPUTime()-startCPU).Seconds()*1e3/(float64(status.WrittenBytes)/1e9), "cpu-ms/GB")
	b.ReportMetric(float64(status.Commits)/float64(sequence), "commits/s")
	reportPercentiles(b, "latency", latencies)
	for _, expected := range feeds {
		actual, err := store.Read(b.Context(), expected.Camera, testEpoch, sequence)
		require.NoError(b, err)
		require.Equal(b, expected.CRC32C, segment.ComputeChecksum(actual.Body.Bytes))
	}
}
