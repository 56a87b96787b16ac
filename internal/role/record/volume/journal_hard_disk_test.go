package volume

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// replaceJournal does the disk I/O of an encoder that is also a partner: it reads the journal, writes a row segment for every
// five, and drops the journal.
func (l *feedLoad) replaceJournal(journal Journal) (segmentCount int64) {
	entries, err := journal.ListEntries(l.t.Context())
	assert.NoError(l.t, err)
	// The columns of a long window drift apart in time, so the passes of the encoder read segments that are far from each other.
	rand.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
	var rows errgroup.Group
	rows.SetLimit(16)
	for pass := range slices.Chunk(entries, 10*(8<<20)/feedSegmentBytes) {
		sweep := Sweep{IsEncoding: true, Deadline: time.Now().Add(time.Hour), IsNeeded: isAlwaysNeeded}
		for _, entry := range pass {
			sweep.Ranges = append(sweep.Ranges, SequenceRange{entry.Camera, entry.Epoch, entry.Sequence, entry.Sequence + 1})
		}
		var readCount atomic.Int64
		sweep.Deliver = func(_ int, _ segment.Segment, err error) {
			assert.NoError(l.t, err)
			readCount.Add(1)
		}
		l.RunSweep(l.t.Context(), sweep)
		for index := range readCount.Load() / 5 {
			item := l.makeSegment(FormatRowName(0, fmt.Sprint(int64(journal.WindowEnd))), uint64(segmentCount/5+index+1))
			item.Start, item.End = journal.WindowEnd-1, journal.WindowEnd
			rows.Go(func() error {
				result := make(chan error, 1)
				l.AppendNewRow(item, func(err error) { result <- err })
				return <-result
			})
		}
		segmentCount += readCount.Load()
	}
	assert.NoError(l.t, rows.Wait())
	assert.NoError(l.t, journal.Drop(l.t.Context(), func(segment.Header) bool { return true }))
	return segmentCount
}

func TestEncoderKeepsUpOnHardDisksBesideRecordingAndPlayback(t *testing.T) {
	t.Parallel()
	runEncoderOnHardDisks(t, 16*time.Second, 56, 0)
}

// A journal that the encoder gives up keeps two copies, for which admission has no space.
func TestEncoderKeepsUpOnHardDisksBesideRebuild(t *testing.T) {
	t.Parallel()
	runEncoderOnHardDisks(t, 64*time.Second, 136, 32)
}

// startRebuild keeps readCount reads for other nodes' decodes in flight until deadline, and stores a shard for every ten.
func (l *feedLoad) startRebuild(tasks *sync.WaitGroup, readCount int, deadline time.Time) (readBytes *atomic.Int64) {
	readBytes = new(atomic.Int64)
	for reader := range readCount {
		tasks.Go(func() {
			for count := uint64(1); time.Now().Before(deadline); count++ {
				item, err := l.ReadForRepair(l.t.Context(), fmt.Sprint(1+2*rand.IntN(feedCount/2)), testEpoch, 1+rand.Uint64N(10))
				assert.NoError(l.t, err)
				item.Body.Release()
				if readBytes.Add(feedSegmentBytes); count%10 == 0 {
					tasks.Add(1)
					l.AppendShard(l.makeSegment(fmt.Sprint("rebuilt-", reader%6), count/10*uint64(readCount)+uint64(reader)), func(err error) {
						assert.NoError(l.t, err)
						tasks.Done()
					})
				}
			}
		})
	}
	return readBytes
}

func runEncoderOnHardDisks(t *testing.T, window time.Duration, seconds uint64, rebuildReadCount int) {
	const diskCount, playbackCount = 12, 25
	clocktest.Run(t, func(t *testing.T) {
		l := newFeedLoad(t, diskCount, hardDiskModel, Options{QuotaBytes: diskCount * 1e12})
		policy := Policy{Retention: 14 * 24 * time.Hour, JournalWindows: map[string]map[uint32]time.Duration{}}
		for feed := range feedCount / 2 {
			policy.JournalWindows[fmt.Sprint(2*feed)] = map[uint32]time.Duration{testEpoch: window}
		}
		l.SetPolicy(policy)
		l.record(1, 10)
		l.maxWait = 0 // New disks start with small volumes, which spread that history over several disks.
		l.mutex.Lock()
		for _, d := range l.disks {
			d.usedBytes += volumesPerUsedSpace * maxVolumeSize // A window's journal then fits in one volume, as on a disk in use.
		}
		l.mutex.Unlock()
		deadline := time.Now().Add(time.Duration(seconds-10) * time.Second)
		var tasks sync.WaitGroup
		slowestReads := make([]time.Duration, playbackCount)
		for index := range playbackCount {
			tasks.Go(func() {
				for time.Now().Before(deadline) && concurrency.Sleep(t.Context(), rand.N(2*time.Second)) {
					start := time.Now()
					item, err := l.Read(t.Context(), fmt.Sprint(1+2*rand.IntN(feedCount/2)), testEpoch, 1+rand.Uint64N(10))
					assert.NoError(t, err)
					item.Body.Release()
					slowestReads[index] = max(slowestReads[index], time.Since(start))
				}
			})
		}
		rebuildBytes := l.startRebuild(&tasks, rebuildReadCount, deadline)
		var codedCount int64
		var encodingTime time.Duration
		tasks.Go(func() {
			for time.Now().Before(deadline) && concurrency.Sleep(t.Context(), time.Second) {
				for _, journal := range l.ListJournals() {
					start := time.Now()
					codedCount += l.replaceJournal(journal)
					encodingTime += time.Since(start)
				}
			}
		})
		l.record(11, seconds)
		tasks.Wait()
		videoTime := time.Duration(codedCount) * time.Second / (feedCount / 2)
		t.Logf("%v of video took %v to encode; slowest commit %v, slowest playback read %v, rebuild %d MB/s", videoTime, encodingTime,
			l.maxWait, slices.Max(slowestReads), rebuildBytes.Load()/1e6/int64(seconds-10))
		require.GreaterOrEqual(t, videoTime, 2*window)
		require.Less(t, encodingTime, videoTime/2)
		require.Less(t, max(l.maxWait, slices.Max(slowestReads)), 500*time.Millisecond)
		require.Zero(t, l.failureCount)
	})
}
