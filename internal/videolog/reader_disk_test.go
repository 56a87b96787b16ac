package videolog_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	scannedCount = 150
	seekTime     = 10 * time.Millisecond
)

// runWithStoredLog runs test on a virtual clock, with a log of which both record nodes hold every segment.
func runWithStoredLog(t *testing.T, test func(*testing.T, *testCluster)) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		writer := capture.recordSeconds()
		for second := range scannedCount {
			appendSeconds(t, writer, second)
		}
		test(t, c)
	})
}

func (c *testCluster) listAllSegments() []videolog.SegmentInfo {
	list, err := c.reader.ListSegments(c.t.Context(), cameraID, allTime, 0)
	require.NoError(c.t, err)
	require.Len(c.t, list.Segments, scannedCount)
	return list.Segments
}

// scanSegments checks the bytes of each readable segment, and returns the errors by sequence.
func (c *testCluster) scanSegments(reader *videolog.Reader, segments []videolog.SegmentInfo) map[uint64]error {
	scanner, failures := reader.NewScanner(), map[uint64]error{}
	defer scanner.Close()
	for index, info := range segments {
		if stored, err := scanner.ReadNext(c.t.Context(), segments[index:]); err != nil {
			failures[info.Sequence] = err
		} else {
			require.Equal(c.t, buildSecond(cameraID, index, 40_000).Body.Bytes, stored.Body.Bytes)
		}
	}
	return failures
}

func TestScannerReadsEachSegmentOnceAndOneAtATime(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		c.records[0].DeleteSegments(func(header segment.Header) bool {
			return header.Sequence == 20 || header.Sequence > 100
		})
		c.records[1].DeleteSegments(func(header segment.Header) bool { return header.Sequence != 20 && header.Sequence < 50 })
		for _, record := range c.records {
			record.beforeRead = func(uint64) { time.Sleep(seekTime) }
		}
		segments, start := c.listAllSegments(), time.Now()
		require.Empty(t, c.scanSegments(c.reader, segments))
		require.Equal(t, scannedCount*seekTime, time.Since(start))
	})
}

func TestScannerLeavesAHungDisk(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		var hasHung atomic.Bool
		for _, record := range c.records {
			record.beforeRead = func(sequence uint64) {
				if sequence == 30 && !hasHung.Swap(true) {
					<-t.Context().Done()
				}
			}
		}
		segments, start := c.listAllSegments(), time.Now()
		require.Empty(t, c.scanSegments(c.reader, segments))
		require.Equal(t, 500*time.Millisecond, time.Since(start))
	})
}

func TestScannerHandlesChangesSinceTheListing(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		segments := c.listAllSegments()
		for index := range segments {
			segments[index].Nodes = []string{"record-0"}
		}
		c.records[0].CorruptSegments()
		for _, record := range c.records {
			record.ExpireSegments(toTime(1))
			record.DeleteSegments(func(header segment.Header) bool { return header.Sequence == 40 })
		}
		failures := c.scanSegments(c.reader, segments)
		require.Len(t, failures, 2)
		require.ErrorIs(t, failures[1], videolog.ErrExpired)
		require.ErrorIs(t, failures[40], videolog.ErrDataLost)
	})
}

func TestScannerOfAControlNodeGetsNoVideo(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		require.Len(t, c.scanSegments(c.startReader(cluster.RoleControl), c.listAllSegments()[:videolog.MinScanLength]),
			videolog.MinScanLength)
	})
}

func TestBusyDiskGetsFewHedgedReads(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		const readerCount, readsPerReader = 400, 10
		var diskReadCount atomic.Int64
		for _, record := range c.records {
			disk := make(chan struct{}, 1)
			record.beforeRead = func(uint64) {
				disk <- struct{}{}
				time.Sleep(seekTime / 2)
				diskReadCount.Add(1)
				<-disk
			}
		}
		info := c.listAllSegments()[0]
		var readers errgroup.Group
		for range readerCount {
			readers.Go(func() (err error) {
				for index := 0; index < readsPerReader && err == nil; index++ {
					_, err = c.reader.ReadListedSegment(t.Context(), info)
				}
				return err
			})
		}
		require.NoError(t, readers.Wait())
		time.Sleep(time.Minute) // The disks finish the abandoned reads.
		require.Less(t, diskReadCount.Load(), int64(readerCount*readsPerReader*5/4))
	})
}

// TestHedgedReadsReuseTheBuffersOfLateAnswers is not parallel, because it measures the process's buffer pool.
func TestHedgedReadsReuseTheBuffersOfLateAnswers(t *testing.T) {
	runWithStoredLog(t, func(t *testing.T, c *testCluster) {
		var diskReadCount atomic.Int64
		for _, record := range c.records {
			record.beforeRead = func(uint64) {
				diskReadCount.Add(1)
				time.Sleep(15 * seekTime)
			}
		}
		segments, initialBytes := c.listAllSegments(), bufferpool.GetUsedBytes()
		for _, info := range segments {
			stored, err := c.reader.ReadListedSegment(t.Context(), info)
			require.NoError(t, err)
			stored.Body.Release()
		}
		require.EqualValues(t, 2*scannedCount, diskReadCount.Load())
		require.Less(t, bufferpool.GetUsedBytes()-initialBytes, int64(segments[0].Size)*scannedCount/10)
		time.Sleep(time.Minute) // The disks finish the abandoned reads.
	})
}
