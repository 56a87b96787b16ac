package videolog_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

// storeLossyEpoch adds a sealed epoch of count segments, each followed by a gap. No node holds all of them.
func (c *testCluster) storeLossyEpoch(firstSecond, count int) {
	epoch := cluster.Epoch{
		Seal: &cluster.Seal{LastSequence: uint64(count), Start: toTime(firstSecond), End: toTime(firstSecond + 2*count - 1)},
	}
	for _, record := range c.records {
		epoch.Nodeset = append(epoch.Nodeset, record.env.Config.Name)
	}
	c.cameras[cameraID], epoch = videologtest.AppendEpoch(c.cameras[cameraID], epoch)
	for index := range count {
		start := firstSecond + 2*index
		header := segment.Header{
			Camera: cameraID, Epoch: epoch.Number, Sequence: uint64(index + 1), Start: toTime(start), End: toTime(start + 1),
		}
		holder := c.records[min(index%50, 1)]
		holder.Insert(segment.Segment{Header: header, Body: bufferpool.Copy([]byte{0})})
	}
}

func TestEpochWithMoreRunsThanOneReplyIsListed(t *testing.T) {
	const count = 210_000
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.storeLossyEpoch(0, count)
		c.storeLossyEpoch(2*count, 10)
		coverage, err := c.reader.ListRuns(t.Context(), cameraID, allTime)
		require.NoError(t, err)
		require.Empty(t, coverage.Missing)
		require.Equal(t, count+10, len(coverage.Runs))
		for index, run := range coverage.Runs {
			if run.Interval() != toInterval(2*index, 2*index+1) {
				t.Fatalf("run %d is %+v", index, run)
			}
		}

		first, err := c.reader.ListFirstRuns(t.Context(), cameraID, toInterval(101, 3*count), 300)
		require.NoError(t, err)
		require.Equal(t, coverage.Runs[51:351], first.Runs)
		require.True(t, first.IsTruncated)
		require.Equal(t, toTime(101), first.PreviousEnd)

		list, err := c.reader.ListSegments(t.Context(), cameraID, allTime, 120)
		require.NoError(t, err)
		require.Empty(t, list.Missing)
		require.True(t, list.Truncated)
		require.EqualValues(t, 120, list.Segments[119].Sequence)
	})
}

func TestUnavailableRangeHasTheErrorOfAMemberThatAnswered(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.storeLossyEpoch(0, 2)
		c.records[1].listError = errors.New("injected index error")
		coverage, err := c.reader.ListRuns(t.Context(), cameraID, toInterval(0, 3))
		require.NoError(t, err)
		require.Equal(t, []videolog.MissingRange{{
			Interval: toInterval(1, 3), Cause: cluster.CauseUnavailable,
			Message: "node record-1 answered with an error: injected index error",
		}}, coverage.Missing)
	})
}
