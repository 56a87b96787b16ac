package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestPrunedIntervalsExcludeHeldEpochs(t *testing.T) {
	camera := Camera{
		ExpiredBefore: 100, // as the first release stored it
		Holds: []Hold{
			{Interval: clock.Interval{Start: 25, End: 55}}, {Interval: clock.Interval{Start: 125, End: 126}},
		},
		Epochs: []Epoch{{Seal: &Seal{Start: 20, End: 30}}, {Seal: &Seal{Start: 50, End: 60}}},
	}
	require.Equal(t, []clock.Interval{{End: 20}, {Start: 60, End: 100}}, camera.ListPrunedIntervals())
	for _, interval := range []clock.Interval{{Start: 105, End: 110}, {}, {Start: 140, End: 150}} {
		camera.RecordPruning(interval)
	}
	require.Equal(t, []clock.Interval{{End: 20}, {Start: 60, End: 110}, {Start: 140, End: 150}},
		camera.ListPrunedIntervals())
	camera.Holds = nil
	camera.RecordPruning(clock.Interval{Start: 20, End: 30})
	require.Equal(t, []clock.Interval{{End: 150}}, camera.ListPrunedIntervals())
}
