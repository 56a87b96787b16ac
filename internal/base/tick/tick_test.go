package tick

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestEveryDeadlineIsATickOfTheProcess(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		RandomizePhase()
		time.Sleep(RoundUp(0))
		firstTick := time.Now()
		for delay := time.Duration(0); delay < time.Second; delay += 7 * time.Millisecond {
			time.Sleep(delay)
			rounded, periodic := RoundUp(delay), GetDelay(delay)
			require.Zero(t, (time.Since(firstTick)+rounded)%Interval)
			require.Zero(t, (time.Since(firstTick)+periodic)%Interval)
			require.True(t, rounded > delay && rounded <= delay+Interval, "%s was rounded to %s", delay, rounded)
			require.True(t, periodic > 0 && periodic <= max(delay, Interval), "period %s has delay %s", delay, periodic)
		}
	})
}

func TestPeriodIsIndependentOfTheDurationOfATask(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		require.True(t, Sleep(t.Context(), 100*time.Millisecond))
		start := time.Now()
		time.Sleep(30 * time.Millisecond)
		require.True(t, Sleep(t.Context(), 100*time.Millisecond))
		require.Equal(t, 4*Interval, time.Since(start))
	})
}
