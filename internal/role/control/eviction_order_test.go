package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestEvictionOrderIncludesNodesOutsideTheNodesets(t *testing.T) {
	const nodeCount = 8
	runHarness(t, 1, nodeCount, 1, func(t *testing.T, h *harness) {
		h.registerRecordNodes(nodeCount, func(_ int, node *cluster.Node) { node.Capacity.IsFull = true })
		setOldestVideo := func(name string, end clock.Time) {
			h.running[name].Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{{End: end, Bytes: 1}}}
		}
		for index := range nodeCount {
			setOldestVideo(fmt.Sprint("record-", index), h.clock.Now()+clock.Time(index))
		}
		for index := range 2 * nodeCount {
			h.advanceTime(time.Minute)
			expected, _ := h.cameras["0"].GetLatestEpoch()
			h.advanceTime(time.Minute)
			epoch, _ := h.cameras["0"].GetLatestEpoch()
			require.Equal(t, expected.Number, epoch.Number, "only an eviction changes the nodeset")
			oldestName := fmt.Sprint("record-", index%nodeCount)
			require.Contains(t, epoch.Nodeset, oldestName)
			setOldestVideo(oldestName, h.clock.Now())
		}
	})
}
