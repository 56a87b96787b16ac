package videolog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

func TestWriterAcknowledgesInOrderWithTwoMachines(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		var sequences []uint64
		var machineCounts []int
		writer, err := c.startCapture(videolog.SenderConfig{}).TakeOver(t.Context(), cameraID, videolog.TakeoverOptions{
			OnAcknowledge: func(header segment.Header, machines []string) {
				sequences, machineCounts = append(sequences, header.Sequence), append(machineCounts, len(machines))
			},
		})
		require.NoError(t, err)
		appendSeconds(t, writer, 0, 1, 2, 5)
		require.Equal(t, []uint64{1, 2, 3, 4}, sequences)
		require.Equal(t, []int{2, 2, 2, 2}, machineCounts)
		require.Equal(t, toTime(6), writer.GetStatus().AcknowledgedUntil)
		require.ErrorContains(t, writer.Append(t.Context(), buildSecond(cameraID, 4, 10)), "must be non-empty and follow")
		c.requireSeconds(0, 1, 2, 5)
	})
}

func TestWriterBlocksWithOneRecordNode(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(0)
		c.records[1].env.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		second := 1
		for writer.Append(ctx, buildSecond(cameraID, second, 10)) == nil {
			second++
		}
		c.requireSeconds(0)
		_, err := c.reader.ReadSegment(t.Context(), cameraID, 1, 2)
		require.ErrorIs(t, err, videolog.ErrNotFound)
		require.Len(t, writer.Close(), 8)
	})
}

func TestChangedSegmentIsNeverAcknowledged(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds()
		changed := buildSecond(cameraID, 0, 100)
		changed.Body.Bytes[50] ^= 1
		require.NoError(t, writer.Append(t.Context(), changed))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, writer.Flush(ctx), context.DeadlineExceeded)
		require.Zero(t, c.records[0].CountSegments())
	})
}

func TestTakeoverFencesRunningOwner(t *testing.T) {
	for _, config := range []videolog.SenderConfig{{}, {StorePlaintext: true}} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			previous := c.startCapture(config)
			previousWriter := previous.recordSeconds(0, 1)
			require.Equal(t, toTime(2), c.startCapture(config).recordSeconds(4, 5).PreviousEnd())

			leftover := []segment.Segment{buildSecond(cameraID, 2, 40_000)}
			if previousWriter.Append(t.Context(), leftover[0]) == nil {
				require.ErrorIs(t, previousWriter.Flush(t.Context()), videolog.ErrFenced)
				leftover = previousWriter.Close()
			}
			<-previousWriter.Fenced()
			c.requireSeconds(0, 1, 4, 5)

			require.NoError(t, previous.Import(t.Context(), cameraID, leftover))
			c.requireSeconds(0, 1, 2, 4, 5)
			stored, err := c.records[0].Read(t.Context(), cameraID, 1, 1)
			require.NoError(t, err)
			require.Equal(t, !config.StorePlaintext, stored.Encrypted)
		})
	}
}

func TestTakeoverAfterMachineWithBothRolesFails(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		previous := c.startCapture(videolog.SenderConfig{})
		previous.recordSeconds(0, 1, 2)
		previous.crash()
		c.records[0].env.Close()
		c.startCapture(videolog.SenderConfig{}).recordSeconds(3)
		c.requireSeconds(0, 1, 2, 3)
		_, err := c.records[2].Read(t.Context(), cameraID, 1, 3)
		require.NoError(t, err, "the tail has a second copy")
	})
}

func TestClosedWriterSealsItsEpoch(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		require.Empty(t, capture.recordSeconds(0, 1).Close())
		capture.crash()
		c.requireSeconds(0, 1)
	})
}

func TestTakeoverIsRefusedForAnotherOwner(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		_, err := c.startCapture(videolog.SenderConfig{}).TakeOver(t.Context(), "other", videolog.TakeoverOptions{})
		require.ErrorIs(t, err, controlclient.ErrNotOwner)
	})
}
