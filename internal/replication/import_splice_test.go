package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/replication"
	"github.com/faircam/faircam/internal/segment"
)

func TestImportEndsAtASegmentThatStartsBeforeItsFirstFrame(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(replication.SenderConfig{})
		writer := capture.recordSeconds()
		require.NoError(t, writer.Append(t.Context(), buildFrames(0, 9, 0)))
		require.NoError(t, writer.Append(t.Context(), buildFrames(20, 39, 0)))
		require.NoError(t, writer.Flush(t.Context()))
		beforeStall, afterStall := buildFrames(10, 19, 0), buildFrames(20, 29, 20*time.Microsecond)
		afterStall.Start = beforeStall.End
		require.NoError(t, capture.Import(t.Context(), cameraID, []segment.Segment{beforeStall, afterStall}))

		list, err := c.reader.ListSegments(t.Context(), cameraID, allTime, 0)
		require.NoError(t, err)
		require.Len(t, list.Segments, 3)
		require.Equal(t, list.Segments[2].Start, list.Segments[1].End)
	})
}
