package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestSmallBackwardCorrectionIsGradual(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := New()
		c.Adjust(-time.Hour, 0)
		require.Equal(t, time.Hour, c.GetWallOffset(), "the first correction is a step")
		previous := c.Now()
		c.Adjust(-100*time.Millisecond, time.Millisecond)
		require.Equal(t, 101*time.Millisecond, c.ErrorBound())
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			require.Greater(t, c.Now(), previous)
			previous = c.Now()
		}
		require.Equal(t, time.Hour+100*time.Millisecond, c.GetWallOffset())
		require.Equal(t, time.Millisecond, c.ErrorBound())
	})
}

func TestWallClockMattersOnlyBeforeSynchronization(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := New()
		start := c.Now()
		c.SetWallSkew(time.Hour)
		require.Equal(t, start, c.Now())
		c.AssumeWallOffset(time.Minute)
		require.Equal(t, start.Add(59*time.Minute), c.Now())
		c.Adjust(0, 0)
		c.AssumeWallOffset(0)
		require.Equal(t, start.Add(59*time.Minute), c.Now())
	})
}
