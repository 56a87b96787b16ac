package videolog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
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
