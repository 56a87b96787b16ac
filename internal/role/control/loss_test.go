package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/segment"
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
