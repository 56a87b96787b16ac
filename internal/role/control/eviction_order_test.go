package control

import (
	"cmp"
	"fmt"
	"slices"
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
		var names []string
		for index := range nodeCount {
			names = append(names, fmt.Sprint("record-", index))
			setOldestVideo(names[index], h.clock.Now()+clock.Time(index))
		}
		for index := range 2 * nodeCount {
			h.advanceTime(time.Minute)
			expected, _ := h.store.cameras["0"].GetLatestEpoch()
			h.advanceTime(time.Minute)
			epoch, _ := h.store.cameras["0"].GetLatestEpoch()
			require.Equal(t, expected.Number, epoch.Number, "only an eviction changes the nodeset")
			// The writer evicts on the two members with the oldest video, as protocol's simulation shows.
			compareAge := func(a, b string) int {
				return cmp.Compare(h.running[a].Report.Record.Usage[0].End, h.running[b].Report.Record.Usage[0].End)
			}
			evicting := slices.SortedFunc(slices.Values(epoch.Nodeset), compareAge)[:2]
			require.Equal(t, slices.SortedFunc(slices.Values(names), compareAge)[:2], evicting, "round %d", index)
			setOldestVideo(evicting[0], h.clock.Now())
			if index%2 == 0 {
				setOldestVideo(evicting[1], h.clock.Now()+1)
			}
		}
	})
}
