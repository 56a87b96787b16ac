package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestSessionsWaitForAnOverdueTickOnlyWithinTheCameraBuffer(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var gate tickGate
		measureWait := func() time.Duration {
			start := time.Now()
			gate.waitIfOverdue()
			return time.Since(start)
		}
		require.Zero(t, measureWait(), "before the first tick")
		gate.recordTick()
		time.Sleep(cluster.MaxTimelyDelay)
		require.Zero(t, measureWait())

		time.Sleep(tickInterval)
		time.AfterFunc(tickInterval, gate.recordTick)
		require.Equal(t, tickInterval, measureWait())

		time.Sleep(time.Second)
		time.AfterFunc(tickInterval, gate.open)
		require.Equal(t, tickInterval, measureWait())
		require.Zero(t, measureWait(), "the supervisor has stopped")

		gate.recordTick()
		time.Sleep(time.Second)
		require.Less(t, time.Second+measureWait(), cameraBufferDuration)
		require.Zero(t, measureWait(), "the supervisor is still blocked")
	})
}
