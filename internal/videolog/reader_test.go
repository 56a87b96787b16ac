package videolog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

func (c *testCluster) requireMissing(interval clock.Interval, expected ...videolog.MissingRange) {
	c.t.Helper()
	coverage, err := c.reader.ListRuns(c.t.Context(), cameraID, interval)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, coverage.Missing)
}

func (c *testCluster) requireReadError(epoch uint32, sequence uint64, expected error) {
	c.t.Helper()
	_, err := c.reader.ReadSegment(c.t.Context(), cameraID, epoch, sequence)
	require.ErrorIs(c.t, err, expected)
}

func TestReaderPagesAcrossEpochs(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1, 3)
		c.startCapture(videolog.SenderConfig{}).recordSeconds(4, 5)
		var starts []clock.Time
		for interval, hasMore := toInterval(1, 100), true; hasMore; {
			list, err := c.reader.ListSegments(t.Context(), cameraID, interval, 2)
			require.NoError(t, err)
			require.Len(t, list.Segments, 2)
			for _, info := range list.Segments {
				require.GreaterOrEqual(t, len(info.Machines), 2)
				starts, interval.Start = append(starts, info.Start), info.End
			}
			hasMore = list.Truncated
		}
		require.Equal(t, []clock.Time{toTime(1), toTime(3), toTime(4), toTime(5)}, starts)

		coverage, err := c.reader.ListRuns(t.Context(), cameraID, toInterval(2, 100))
		require.NoError(t, err)
		require.Equal(t, []segment.Run{
			{Epoch: 1, First: 3, Last: 3, Start: toTime(3), End: toTime(4)},
			{Epoch: 2, First: 1, Last: 2, Start: toTime(4), End: toTime(6)},
		}, coverage.Runs)
		require.True(t, coverage.Exact)
		require.Equal(t, toTime(6), coverage.AcknowledgedUntil)
		c.requireReadError(1, 4, videolog.ErrNotFound)
		c.requireReadError(3, 1, videolog.ErrNotFound)
	})
}

func TestReaderClassifiesMissingSegments(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1, 5, 6, 7, 8)
		for _, record := range c.records {
			record.ExpireSegments(toTime(2))
			record.DeleteSegments(func(header segment.Header) bool { return header.Start == toTime(7) })
		}
		// The camera was offline from 2 s to 5 s, which is neither expired nor lost.
		expired := videolog.MissingRange{Interval: toInterval(0, 2), Cause: cluster.CauseExpired}
		c.requireMissing(allTime, expired, videolog.MissingRange{Interval: toInterval(7, 8), Cause: cluster.CauseDataLost})
		c.requireMissing(toInterval(5, 7))
		c.requireReadError(1, 2, videolog.ErrExpired)
		c.requireReadError(1, 5, videolog.ErrDataLost)

		c.records[2].env.Close()
		c.requireMissing(allTime, expired, videolog.MissingRange{Interval: toInterval(7, 8), Cause: cluster.CauseUnavailable})
		c.requireReadError(1, 5, videolog.ErrUnavailable)
		_, _, err := c.reader.FindKeyframe(t.Context(), cameraID, toTime(7))
		require.ErrorIs(t, err, videolog.ErrUnavailable)
	})
}

func TestReaderUsesOtherCopyOfCorruptSegment(t *testing.T) {
	runCluster(t, 2, func(_ *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1)
		c.records[0].CorruptSegments()
		c.requireSeconds(0, 1)
		c.records[1].CorruptSegments()
		c.requireReadError(1, 1, videolog.ErrDataLost)
	})
}

func TestReaderAndWriterDoNotDependOnSilentNode(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		writer := capture.recordSeconds(0, 1)
		c.records[0].env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"gateway-4", capture.env.Config.Name}})
		appendSeconds(t, writer, 4, 5)
		c.requireSeconds(0, 1, 4, 5)

		// The timeout is below the 5 s for which an incomplete listing would wait.
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		coverage, err := c.reader.ListRuns(ctx, cameraID, toInterval(3, 5))
		require.NoError(t, err)
		require.Len(t, coverage.Runs, 1)
		require.Empty(t, coverage.Missing)
	})
}

func TestReaderListsAcknowledgedSegmentsWithoutOwnerOrSeal(t *testing.T) {
	for recordCount := 2; recordCount <= 4; recordCount++ {
		runCluster(t, recordCount, func(t *testing.T, c *testCluster) {
			owner := c.startCapture(videolog.SenderConfig{})
			appendSeconds(t, owner.recordSeconds(0, 1), 2)
			owner.crash()
			c.records[0].env.Close()
			c.requireSeconds(0, 1, 2)
		})
	}
}

func TestReaderReportsUncertainTailUntilSeal(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		previous := c.startCapture(videolog.SenderConfig{})
		appendSeconds(t, previous.recordSeconds(0, 1), 2)
		previous.crash()
		for _, record := range c.records[2:] {
			record.env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"gateway-4"}})
		}
		c.requireMissing(toInterval(0, 3))
		uncertain := videolog.MissingRange{Interval: toInterval(3, 9), Cause: cluster.CauseUnavailable}
		c.requireMissing(toInterval(0, 9), uncertain)
		list, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 9), 0)
		require.NoError(t, err)
		require.Equal(t, []videolog.MissingRange{uncertain}, list.Missing)

		// The timeout is below the 5 s for which a page that reaches the tail waits.
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		list, err = c.reader.ListSegments(ctx, cameraID, allTime, 2)
		require.NoError(t, err)
		require.Empty(t, list.Missing)

		lists := make(chan videolog.SegmentList)
		go func() {
			list, _ := c.reader.ListSegments(t.Context(), cameraID, allTime, 0)
			lists <- list
		}()
		c.startCapture(videolog.SenderConfig{}).recordSeconds()
		list = <-lists
		require.Len(t, list.Segments, 3)
		require.Empty(t, list.Missing)
	})
}

// buildFrames returns the frames first to last of a 25 fps camera, as a session with skew times them.
func buildFrames(first, last int, skew time.Duration) segment.Segment {
	getTime := func(index int) clock.Time { return toTime(0).Add(time.Duration(index)*40*time.Millisecond + skew) }
	var builder segment.Builder
	for index := first; index <= last; index++ {
		builder.AddFrame(media.Frame{
			Time: getTime(index), Keyframe: index%250 == 0, Parameters: &media.Parameters{},
			Data: media.AppendNALUnit(nil, []byte{byte(index)}),
		})
	}
	return builder.Finish(cameraID, clock.Interval{Start: getTime(first), End: getTime(last + 1)})
}

func TestFindKeyframe(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds()
		for second := range 16 { // keyframes at 0 s and 10 s
			if second != 13 {
				require.NoError(t, writer.Append(t.Context(), buildFrames(25*second, 25*second+24, 0)))
			}
		}
		require.NoError(t, writer.Flush(t.Context()))
		for second, expected := range map[int]clock.Time{
			0: toTime(0), 9: toTime(0), 10: toTime(10), 12: toTime(10), 13: 0, 15: 0, 30: 0,
		} {
			info, found, err := c.reader.FindKeyframe(t.Context(), cameraID, toTime(second))
			require.NoError(t, err)
			require.Equal(t, expected != 0, found, "second %d", second)
			require.Equal(t, expected, info.FirstKeyframe, "second %d", second)
		}
	})
}

func TestDetectNodeCannotReadVideo(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0)
		_, err := c.startReader(cluster.RoleDetect).ReadSegment(t.Context(), cameraID, 1, 1)
		require.ErrorIs(t, err, videolog.ErrUnavailable)
	})
}

func TestReadOfAnnouncedSegmentNeedsNoWatermark(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		owner := c.startCapture(videolog.SenderConfig{DisableHedging: true, DisableGraylisting: true})
		owner.recordSeconds(0)
		list, err := c.startReader(cluster.RoleGateway).ListSegments(t.Context(), cameraID, allTime, 0)
		require.NoError(t, err)
		announced := list.Segments[0]
		owner.crash()
		for _, record := range c.records {
			if record.env.Config.Name != announced.Nodes[0] {
				record.env.Close()
			}
		}
		c.reader.RecordAcknowledgement(announced.Header)
		c.requireReadError(announced.Epoch, announced.Sequence, nil)
	})
}
