package volume

import (
	"fmt"
	"maps"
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
	ranges := map[string]SequenceRange{}
	for _, entry := range entries {
		known, found := ranges[entry.Camera]
		if !found {
			known = SequenceRange{entry.Camera, entry.Epoch, entry.Sequence, 0}
		}
		known.First, known.End = min(known.First, entry.Sequence), max(known.End, entry.Sequence+1)
		ranges[entry.Camera] = known
	}
	var readCount atomic.Int64
	l.RunSweep(l.t.Context(), Sweep{
		Ranges: slices.Collect(maps.Values(ranges)), Deadline: time.Now().Add(time.Hour), IsNeeded: isAlwaysNeeded,
		Deliver: func(_ int, _ segment.Segment, err error) {
			assert.NoError(l.t, err)
			readCount.Add(1)
		},
	})
	var rows errgroup.Group
	rows.SetLimit(16)
	for index := range uint64(readCount.Load() / 5) {
		rows.Go(func() error {
			result := make(chan error, 1)
			item := l.makeSegment(FormatRowName(0, fmt.Sprint(int64(journal.WindowEnd))), index+1)
			item.Start, item.End = journal.WindowEnd-1, journal.WindowEnd
			l.AppendNewRow(item, func(err error) { result <- err })
			return <-result
		})
	}
	assert.NoError(l.t, rows.Wait())
	assert.NoError(l.t, journal.Drop(l.t.Context(), func(segment.Header) bool { return true }))
	return readCount.Load()
}

func TestEncoderKeepsUpOnHardDisksBesideRecordingAndPlayback(t *testing.T) {
	const diskCount, playbackCount, window, seconds = 12, 25, 16 * time.Second, 56
	clocktest.Run(t, func(t *testing.T) {
		l := newFeedLoad(t, diskCount, hardDiskModel, Options{QuotaBytes: diskCount * 4e9})
		policy := Policy{Retention: 14 * 24 * time.Hour, JournalWindows: map[string]map[uint32]time.Duration{}}
		for feed := range feedCount / 2 {
			policy.JournalWindows[fmt.Sprint(2*feed)] = map[uint32]time.Duration{testEpoch: window}
		}
		l.SetPolicy(policy)
		l.record(1, 10)
		l.maxWait = 0 // New disks start with small volumes.
		deadline := time.Now().Add((seconds - 10) * time.Second)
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
		t.Logf("%v of video took %v to encode; slowest commit %v, slowest playback read %v", videoTime, encodingTime, l.maxWait,
			slices.Max(slowestReads))
		require.GreaterOrEqual(t, videoTime, 2*window)
		require.Less(t, encodingTime, videoTime/2)
		require.Less(t, max(l.maxWait, slices.Max(slowestReads)), 500*time.Millisecond)
		require.Zero(t, l.failureCount)
	})
}
