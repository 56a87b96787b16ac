package videolog_test

import (
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// recordSegments starts a capture node that has written segments to the log.
func (c *testCluster) recordSegments(segments ...segment.Segment) *captureNode {
	capture := c.startCapture(videolog.SenderConfig{})
	writer := capture.recordSeconds()
	for _, source := range segments {
		require.NoError(c.t, writer.Append(c.t.Context(), source))
	}
	require.NoError(c.t, writer.Flush(c.t.Context()))
	return capture
}

func (c *testCluster) listLog() []videolog.SegmentInfo {
	list, err := c.reader.ListSegments(c.t.Context(), cameraID, allTime, 0)
	require.NoError(c.t, err)
	return list.Segments
}

func (c *testCluster) readFrames(log []videolog.SegmentInfo) (frames []media.Frame) {
	for _, info := range log {
		stored, err := c.reader.ReadListedSegment(c.t.Context(), info)
		require.NoError(c.t, err)
		parsed, err := segment.ParseFrames(stored.Body.Bytes)
		require.NoError(c.t, err)
		frames = append(frames, parsed...)
	}
	return frames
}

// countGaps fails the test if two segments of log overlap.
func (c *testCluster) countGaps(log []videolog.SegmentInfo) (gapCount int) {
	for index, info := range log[1:] {
		require.GreaterOrEqual(c.t, info.Start, log[index].End)
		if info.Start > log[index].End {
			gapCount++
		}
	}
	return gapCount
}
