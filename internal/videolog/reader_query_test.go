package videolog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/videolog"
)

// countListedNodes returns how many record nodes get a request for a listing that must have exactly seconds.
func (c *testCluster) countListedNodes(seconds ...int) (count int) {
	time.Sleep(time.Second) // for the requests that an earlier listing did not wait for
	for _, record := range c.records {
		record.listCount.Store(0)
	}
	c.requireSeconds(seconds...)
	time.Sleep(time.Second)
	for _, record := range c.records {
		count += int(min(record.listCount.Load(), 1))
	}
	return count
}

func TestListingAsksOtherMembersOnlyIfTheHoldersDoNotSuffice(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		writer := capture.recordSeconds(0, 1)
		require.Equal(t, 4, c.countListedNodes(0, 1))
		appendSeconds(t, writer, 2)
		require.Equal(t, 2, c.countListedNodes(0, 1, 2))

		for _, holder := range c.records[:2] { // They still answer the reader.
			holder.env.Partition.SetRules(rpc.PartitionRules{BlockFrom: []string{capture.env.Config.Name}})
		}
		appendSeconds(t, writer, 3)
		require.Equal(t, 4, c.countListedNodes(0, 1, 2, 3))
	})
}

func TestSilentHolderDelaysAListingOnlyBriefly(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		writer := capture.recordSeconds(0, 1)
		c.requireSeconds(0, 1)
		c.records[0].env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"gateway-4", capture.env.Config.Name}})
		appendSeconds(t, writer, 2)
		for _, limit := range []time.Duration{100 * time.Millisecond, 10 * time.Millisecond} {
			start := time.Now()
			list, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(2, 100), 0)
			require.NoError(t, err)
			require.Len(t, list.Segments, 1)
			require.Empty(t, list.Missing)
			require.Less(t, time.Since(start), limit)
		}
	})
}
