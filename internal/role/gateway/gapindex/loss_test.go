package gapindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestLossKeepsItsCauseAfterTheExpiryTimeHasPassedIt(t *testing.T) {
	require.Equal(t, []Gap{
		{Interval: newInterval(0, 10), Cause: cluster.CauseExpired},
		{Interval: newInterval(10, 20), Cause: cluster.CauseDataLost},
		{Interval: newInterval(20, 30), Cause: cluster.CauseExpired},
		{Interval: newInterval(30, 40), Cause: cluster.CauseUnavailable},
	}, ApplyLosses([]Gap{
		{Interval: newInterval(0, 30), Cause: cluster.CauseDiskFull},
		{Interval: newInterval(30, 40), Cause: cluster.CauseUnavailable},
	}, []cluster.Loss{{Interval: newInterval(10, 20), Cause: cluster.CauseDataLost}}, toTime(50)))
}
