package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestLossAfterASealEndsOnlyWhereVideoIsStored(t *testing.T) {
	loss := cluster.Loss{Interval: clock.Interval{Start: 10, End: 50}, Cause: cluster.CauseDataLost, IsAfterSeal: true}
	for successorStart, expectedEnd := range map[clock.Time]clock.Time{40: 40, 60: 50} {
		camera := &cluster.Camera{AdmittedAt: 1, Losses: []cluster.Loss{loss}, Epochs: []cluster.Epoch{{Number: 2}}}
		remaining := removeFoundVideo(camera, map[uint32]*epochInventory{
			2: {runs: []segment.Run{{Epoch: 2, First: 1, Last: 9, Start: successorStart, End: 100}}},
		})
		require.Len(t, remaining, 1)
		require.Equal(t, clock.Interval{Start: 10, End: expectedEnd}, remaining[0].Interval)
	}
}

func TestLostTailRemainsInAHoleOfTheSuccessorsFirstRun(t *testing.T) {
	const openedAt = 40
	for name, test := range map[string]struct{ stored, expected []clock.Interval }{
		"trial":   {[]clock.Interval{{Start: 20, End: 30}, {Start: 41, End: 100}}, []clock.Interval{{Start: 10, End: 20}, {Start: 30, End: openedAt}}},
		"standby": {stored: []clock.Interval{{Start: 10, End: 100}}},
	} {
		camera := &cluster.Camera{
			AdmittedAt: 1, Epochs: []cluster.Epoch{{Number: 2, OpenedAt: openedAt, Nodeset: []string{"a", "b"}}},
			Losses: []cluster.Loss{{Interval: clock.Interval{Start: 10, End: 50}, Cause: cluster.CauseDataLost, IsAfterSeal: true}},
		}
		fetchInventories := func(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
			answer := controlclient.EpochInventory{Runs: []segment.Run{{Epoch: 2, First: 1, Last: 9, Start: test.stored[0].Start, End: 100}}}
			for _, stored := range test.stored {
				if part, found := intersectIntervals(stored, queries[0].LostTail); found {
					answer.StoredInLostTail = append(answer.StoredInLostTail, part)
				}
			}
			return []controlclient.EpochInventory{answer}, nil
		}
		for range 2 {
			audit := &inventoryAudit{
				getExpiry: useExpiry(auditedExpiry{}), cameras: []*cluster.Camera{camera}, nodes: map[string]cluster.Node{"a": {}, "b": {}}, fetch: fetchInventories,
				done: make(chan struct{}),
			}
			if audit.run(); len(audit.revised) > 0 {
				camera = &audit.revised[0]
			}
			var actual []clock.Interval
			for _, loss := range camera.Losses {
				actual = append(actual, loss.Interval)
			}
			require.Equal(t, test.expected, actual, name)
		}
	}
}
