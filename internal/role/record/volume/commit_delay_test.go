package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestOnlyALightlyLoadedNodeWithAFastDiskExceedsTheDefaultInterval(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		time.Sleep(tick.GetDelay(relaxedCommitPeriod))
		require.Equal(t, 4*tick.Interval, getCommitDelay(DefaultCommitInterval, time.Millisecond, true))
		require.Equal(t, 2*tick.Interval, getCommitDelay(DefaultCommitInterval, time.Millisecond, false))
		require.Equal(t, 2*tick.Interval, getCommitDelay(DefaultCommitInterval, 30*time.Millisecond, true))
		require.Equal(t, tick.Interval, getCommitDelay(30*time.Millisecond, time.Millisecond, true))
	})
}
