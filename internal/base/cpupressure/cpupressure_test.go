package cpupressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = 100 * time.Millisecond

// runGovernor returns the headroom after duration with constant inputs.
func runGovernor(g *Governor, duration, cpuWait time.Duration, isLate bool) (headroom float64) {
	for range duration / stepDuration {
		headroom = g.UpdateHeadroom(g.updatedAt.Add(stepDuration), cpuWait, isLate)
	}
	return headroom
}

func TestHeadroomFallsOnlyWithContentionAndLateWork(t *testing.T) {
	require.Equal(t, 1.0, runGovernor(&Governor{}, time.Minute, 50*time.Millisecond, false))
	require.Equal(t, 1.0, runGovernor(&Governor{}, time.Minute, time.Millisecond, true))
	require.Zero(t, runGovernor(&Governor{}, time.Second, 10*time.Millisecond, true))
}

func TestHeadroomReturnsQuicklyOnlyOnAnIdleMachine(t *testing.T) {
	require.Equal(t, 1.0, runGovernor(&Governor{shedFraction: 1}, 3*time.Second, 0, false))
	require.Less(t, runGovernor(&Governor{shedFraction: 1}, 3*time.Second, 10*time.Millisecond, false), 0.2)
	require.Equal(t, 1.0, runGovernor(&Governor{shedFraction: 1}, 21*time.Second, 10*time.Millisecond, false))
}

// The machine needs 60% of its CPU for required work, and would need 100% more for all optional work.
func TestGovernorBoundsTheBacklogAndUsesTheSpareCPU(t *testing.T) {
	const requiredLoad, optionalLoad, stepCount = 0.6, 1.0, 3000
	var governor Governor
	var backlogSeconds, maxBacklogSeconds, meanHeadroom float64
	headroom, now := 1.0, time.Unix(1, 0)
	for range stepCount {
		load, cpuWait := requiredLoad+optionalLoad*headroom, time.Duration(0)
		backlogSeconds = max(backlogSeconds+(1-1/load)*stepDuration.Seconds(), 0)
		if load > 0.8 || backlogSeconds > 0 {
			cpuWait = 10 * time.Millisecond
		}
		now = now.Add(stepDuration)
		headroom = governor.UpdateHeadroom(now, cpuWait, backlogSeconds > 0.75)
		maxBacklogSeconds, meanHeadroom = max(maxBacklogSeconds, backlogSeconds), meanHeadroom+headroom/stepCount
	}
	require.Less(t, maxBacklogSeconds, 1.0)
	require.Greater(t, meanHeadroom, 0.8*(1-requiredLoad)/optionalLoad)
}

func TestOnePauseIsNoLongShortage(t *testing.T) {
	var monitor Monitor
	monitor.addSample(time.Minute)
	for range smoothingCount {
		monitor.addSample(0)
	}
	require.Less(t, monitor.GetMeanWait(), MinContendedWait)
	for range smoothingCount {
		monitor.addSample(3 * MinContendedWait)
	}
	require.Greater(t, monitor.GetMeanWait(), MinContendedWait)
}
