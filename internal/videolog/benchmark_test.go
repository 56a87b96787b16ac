package videolog_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

// BenchmarkReadSegment includes both ends of the connection. Run it with -cpu 1 for bytes per core.
func BenchmarkReadSegment(b *testing.B) {
	const size = 500_000
	c := startCluster(b, 4)
	writer := c.startCapture(videolog.SenderConfig{}).recordSeconds()
	require.NoError(b, writer.Append(b.Context(), buildSecond(cameraID, 0, size)))
	require.NoError(b, writer.Flush(b.Context()))
	b.SetBytes(size)
	b.ReportAllocs()
	for b.Loop() {
		stored, err := c.reader.ReadSegment(b.Context(), cameraID, 1, 1)
		require.NoError(b, err)
		stored.Body.Release()
	}
}

// BenchmarkTakeOver measures the takeover of 300 cameras from a failed machine that also held a copy
// of every tail, up to the first acknowledgement. It excludes etcd and the disks.
func BenchmarkTakeOver(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c := startCluster(b, 5)
		for index := range 299 {
			id := fmt.Sprint("camera-", index)
			c.cameras[id] = cluster.Camera{ID: id}
		}
		previous, successor := c.startCapture(videolog.SenderConfig{}), c.startCapture(videolog.SenderConfig{})
		previous.recordAllCameras(0, 500_000)
		previous.crash()
		c.records[0].env.Close()
		b.StartTimer()
		successor.recordAllCameras(1, 10)
	}
}

func (n *captureNode) recordAllCameras(second, size int) {
	var group errgroup.Group
	for _, camera := range n.ListCameras() {
		group.Go(func() error {
			writer, err := n.TakeOver(n.t.Context(), camera.ID, videolog.TakeoverOptions{})
			if err == nil {
				err = writer.Append(n.t.Context(), buildSecond(camera.ID, second, size))
			}
			if err == nil {
				err = writer.Flush(n.t.Context())
			}
			return err
		})
	}
	require.NoError(n.t, group.Wait())
}

// BenchmarkAcknowledgeSegment includes the writer and in-memory replicas. Run it with -cpu 1 for the CPU cost.
func BenchmarkAcknowledgeSegment(b *testing.B) {
	writer := startCluster(b, 4).startCapture(videolog.SenderConfig{}).recordSeconds()
	payload := make([]byte, 500_000)
	for second := 0; b.Loop(); second++ {
		require.NoError(b,
			writer.Append(b.Context(), videologtest.BuildSegment(cameraID, toInterval(second, second+1), payload)))
		require.NoError(b, writer.Flush(b.Context()))
	}
}

// BenchmarkSmallSegmentBesideLargeOnes measures the acknowledgement of 25 kB while four other cameras send 4 MB
// segments as fast as they can.
func BenchmarkSmallSegmentBesideLargeOnes(b *testing.B) {
	c := startCluster(b, 4)
	capture := c.startCapture(videolog.SenderConfig{})
	writer := capture.recordSeconds()
	ctx, cancel := context.WithCancel(b.Context())
	var others errgroup.Group
	for index := range 4 {
		id := fmt.Sprint("large-", index)
		c.mutex.Lock()
		c.cameras[id] = cluster.Camera{ID: id}
		c.mutex.Unlock()
		other, err := capture.TakeOver(ctx, id, videolog.TakeoverOptions{})
		require.NoError(b, err)
		others.Go(func() (err error) {
			payload := make([]byte, 4e6)
			for second := 0; err == nil; second++ {
				err = other.Append(ctx, videologtest.BuildSegment(id, toInterval(second, second+1), payload))
				for _, record := range c.records {
					record.DeleteSegments(func(segment.Header) bool { return true })
				}
			}
			return err
		})
	}
	var durations []time.Duration
	for second := 0; b.Loop(); second++ {
		start := time.Now()
		require.NoError(b, writer.Append(ctx, buildSecond(cameraID, second, 25_000)))
		require.NoError(b, writer.Flush(ctx))
		durations = append(durations, time.Since(start))
	}
	cancel()
	require.ErrorIs(b, others.Wait(), context.Canceled)
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}
