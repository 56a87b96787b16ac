package volume

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const (
	feedCount        = 150
	feedSegmentBytes = 500_000
)

// zeroFS stores no volume contents, so that a test can write gigabytes. Volumes read as zeros.
type zeroFS struct{ vfs.FS }

type zeroFile struct{ vfs.File }

func (z zeroFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := z.FS.Open(path, flags)
	if err != nil || !strings.HasSuffix(path, volumeSuffix) {
		return file, err
	}
	return zeroFile{file}, nil
}

func (zeroFile) WriteBuffers(int64, ...[]byte) error { return nil }

func (zeroFile) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

// feedLoad appends one segment of zeros per second and feed, and measures the slowest commit.
type feedLoad struct {
	*fixture
	body         *bufferpool.Buffer
	checksum     uint32
	tasks        sync.WaitGroup
	mutex        sync.Mutex
	maxWait      time.Duration
	failureCount int
}

func newFeedLoad(t *testing.T, diskCount int, faults vfs.Faults, options Options) *feedLoad {
	faulty := vfs.NewFaulty(zeroFS{vfs.NewMemory()})
	faulty.SetFaults(faults)
	options.FS = faulty
	for index := range diskCount {
		options.Directories = append(options.Directories, fmt.Sprint("/disk", index))
	}
	body := bufferpool.Get(feedSegmentBytes)
	clear(body.Bytes)
	return &feedLoad{fixture: openFixture(t, nil, options), body: body, checksum: segment.ComputeChecksum(body.Bytes)}
}

func (l *feedLoad) makeSegment(camera string, sequence uint64) segment.Segment {
	interval := getInterval(sequence, sequence)
	l.body.Retain()
	return segment.Segment{Body: l.body, Header: segment.Header{
		Camera: camera, Epoch: testEpoch, Sequence: sequence, Start: interval.Start, End: interval.End,
		Size: feedSegmentBytes, CRC32C: l.checksum,
	}}
}

// record appends the sequences first to last of every feed, with the feeds spread over each second.
func (l *feedLoad) record(first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		for feed := range feedCount {
			time.Sleep(time.Second / feedCount)
			start := time.Now()
			l.tasks.Add(1)
			l.Append(l.makeSegment(fmt.Sprint(feed), sequence), func(err error) {
				defer l.tasks.Done()
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.maxWait = max(l.maxWait, time.Since(start))
				if err != nil {
					l.failureCount++
				}
			})
		}
	}
	l.tasks.Wait()
}

func TestSlowFsyncDoesNotCapTheWriteRate(t *testing.T) {
	for _, utilization := range []float64{0.1, 0.5, 0.75} {
		clocktest.Run(t, func(t *testing.T) {
			l := newFeedLoad(t, 1, vfs.Faults{
				SyncDelay: 400 * time.Millisecond, SeekTime: time.Microsecond,
				BytesPerSecond: feedCount * feedSegmentBytes / utilization,
			}, Options{})
			l.record(1, 40)
			t.Logf("utilization %v: slowest commit %v, %d refusals", utilization, l.maxWait, l.failureCount)
			require.Zero(t, l.failureCount)
			require.Less(t, time.Second+l.maxWait, 5*time.Second, "a segment's duration and its commit make up the lag")
		})
	}
}

func TestRecordingTakesUnderAFifthOfTwelveHardDisks(t *testing.T) {
	const (
		diskCount, playbackCount = 12, 25
		warmUpSeconds, seconds   = 30, 30
		repairBytesPerSecond     = 50e6
	)
	clocktest.Run(t, func(t *testing.T) {
		// With this period each disk is scrubbed at the 6 MB/s of 7.6 TB in 14 days, or faster.
		l := newFeedLoad(t, diskCount, vfs.Faults{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200e6},
			Options{ScrubPeriod: 30 * time.Second})
		l.record(1, warmUpSeconds)
		getBusyShare := func(operations ...vfs.Operation) (share float64) {
			for _, d := range l.disks {
				for _, operation := range operations {
					share += l.faulty.GetBusyTimes(d.directory)[operation].Seconds() / diskCount
				}
			}
			return share
		}
		recordingShare := getBusyShare(vfs.OperationWrite, vfs.OperationSync) / warmUpSeconds
		readTime := getBusyShare(vfs.OperationRead)

		var readers sync.WaitGroup
		var playedCount, repairedCount atomic.Int64
		deadline := time.Now().Add(seconds * time.Second)
		for range playbackCount {
			readers.Go(func() {
				for ticker := time.NewTicker(time.Second); time.Now().Before(deadline); <-ticker.C {
					item, err := l.Read(t.Context(), fmt.Sprint(rand.IntN(feedCount)), testEpoch, 1+rand.Uint64N(warmUpSeconds))
					assert.NoError(t, err)
					item.Body.Release()
					playedCount.Add(1)
				}
			})
		}
		readers.Go(func() {
			const interval = time.Second * feedSegmentBytes / repairBytesPerSecond
			for sequence := uint64(1); time.Now().Before(deadline) && concurrency.Sleep(t.Context(), interval); sequence++ {
				l.AppendRepaired(l.makeSegment("repaired", sequence), func(err error) {
					if err == nil {
						repairedCount.Add(1)
					}
				})
			}
		})
		l.record(warmUpSeconds+1, warmUpSeconds+seconds)
		readers.Wait()
		l.faulty.SetFaults(vfs.Faults{})
		time.Sleep(time.Second) // Queued reads end.

		var counters Counters
		for _, status := range l.GetStatus() {
			counters.ScrubbedBytes += status.ScrubbedBytes
			counters.Corruptions += status.Corruptions
		}
		repairRate := float64(repairedCount.Load()) * feedSegmentBytes / seconds
		t.Logf("recording %.1f%% of the disks' time, reads %.1f%%, slowest commit %v, repair %.0f MB/s, scrub %d MB/s",
			100*recordingShare, 100*(getBusyShare(vfs.OperationRead)-readTime)/seconds, l.maxWait, repairRate/1e6,
			counters.ScrubbedBytes/1e6/(warmUpSeconds+seconds))
		require.Less(t, recordingShare, 0.2)
		require.Less(t, l.maxWait, time.Second)
		require.Zero(t, l.failureCount+int(counters.Corruptions))
		require.GreaterOrEqual(t, playedCount.Load(), int64(playbackCount*seconds*95/100))
		require.Greater(t, repairRate, 0.9*repairBytesPerSecond)
		require.Greater(t, counters.ScrubbedBytes, int64(1e9))
	})
}

func TestBackloggedDiskIsSharedByDeclaredBitrate(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 128 << 20}, func(t *testing.T, f *fixture) {
		f.SetPolicy(Policy{Weights: map[string]int{"large": 6, "small": 2}})
		f.faulty.SetFaults(vfs.Faults{SyncDelay: 100 * time.Millisecond})
		for sequence := range uint64(100) {
			startAppend(f.Store, makeSegment("large", sequence+1, 200_000))
			startAppend(f.Store, makeSegment("small", sequence+1, 200_000))
		}
		time.Sleep(550 * time.Millisecond)
		require.InEpsilon(t, 3, float64(f.listAllRuns("large")[0].Last)/float64(f.listAllRuns("small")[0].Last), 0.25)
	})
}

func TestRetentionsAreSpreadOverTheHardDisks(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		l := newFeedLoad(t, 12, hardDiskModel, Options{})
		policy := Policy{Retention: 14 * 24 * time.Hour, CameraExpiries: map[string]CameraExpiry{}}
		for feed := range feedCount {
			policy.CameraExpiries[fmt.Sprint(feed)] = CameraExpiry{OwnRetention: time.Duration(feed%9) * 24 * time.Hour}
		}
		l.SetPolicy(policy)
		l.record(1, 20)
		l.maxWait = 0 // New disks start with small volumes.
		l.record(21, 40)
		t.Logf("slowest commit %v", l.maxWait)
		require.Less(t, l.maxWait, slowCommitTime)
		require.False(t, slices.ContainsFunc(l.GetStatus(), func(status DiskStatus) bool { return status.IsSaturated }))
	})
}
