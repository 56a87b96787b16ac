package gapindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestGapAtTheEdgeOfAHoldIsNotExpired(t *testing.T) {
	camera := cluster.Camera{Holds: []cluster.Hold{{Interval: clock.Interval{Start: 50, End: 90}}}}
	log := Log{Unreadable: []Gap{
		{Interval: clock.Interval{End: 60}, Cause: cluster.CauseExpired},
		{Interval: clock.Interval{Start: 80, End: 200}, Cause: cluster.CauseExpired},
	}}
	events := []Event{
		{Time: 10, Gap: &cluster.Gap{End: 15}}, {Time: 10, Gap: &cluster.Gap{}},
		{Time: 30, Gap: &cluster.Gap{}}, {Time: 40, Gap: &cluster.Gap{End: 60}}, {Time: 80, Gap: &cluster.Gap{}},
	}
	held := log.ListHeldExpiredIntervals(camera)
	require.Equal(t, []clock.Interval{{Start: 50, End: 60}, {Start: 80, End: 90}}, held)
	log.ExcludeAnnouncedGaps(held[0], events[:4])
	log.ExcludeAnnouncedGaps(held[1], events)
	require.Equal(t, []Gap{
		{Interval: clock.Interval{End: 30}, Cause: cluster.CauseExpired},
		{Interval: clock.Interval{Start: 90, End: 200}, Cause: cluster.CauseExpired},
	}, log.Unreadable)
}
