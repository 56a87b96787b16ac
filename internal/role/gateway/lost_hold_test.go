package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestHoldListsOnlyItsOwnLostVideo(t *testing.T) {
	camera := &cluster.Camera{Losses: []cluster.Loss{
		{Interval: clock.Interval{Start: 1, End: 10}}, {Interval: clock.Interval{Start: 15, End: 40}},
	}}
	hold := convertHold(camera, cluster.Hold{Interval: clock.Interval{Start: 10, End: 20}})
	require.Equal(t, []api.Interval{convertInterval(clock.Interval{Start: 15, End: 20})}, hold.Lost)
}
