package cpupressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestOwnWorkOnOneThreadIsNoContention(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		measure := func(hasSpareProcessors bool, lateness time.Duration) time.Duration {
			return measureWait(hasSpareProcessors, func(delay time.Duration) { time.Sleep(delay + lateness) })
		}
		require.Less(t, measure(true, 5*time.Millisecond), MinContendedWait)
		require.Equal(t, 5*time.Millisecond, measure(false, 5*time.Millisecond))
		require.Equal(t, 45*time.Millisecond, measure(true, 45*time.Millisecond), "a quota has stopped the process")
	})
}
