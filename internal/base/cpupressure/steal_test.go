package cpupressure

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStolenShareIsRecentAndIndependentOfTheLoad(t *testing.T) {
	var monitor StealMonitor
	total := procfs.CPUStat{User: 100, Steal: 9000}
	measure := func(busySeconds, stolenSeconds float64) float64 {
		for range 5 * stealSmoothingCount {
			total.User, total.Steal, total.Idle = total.User+busySeconds, total.Steal+stolenSeconds, total.Idle+10-busySeconds-stolenSeconds
			monitor.addSample(total)
		}
		return monitor.GetStolenShare()
	}
	require.Zero(t, measure(4, 0), "the time before the first sample does not count")
	require.InDelta(t, 0.6, measure(4, 6), 0.03)
	require.InDelta(t, 0.6, measure(1, 1.5), 0.03)
	require.Less(t, measure(0, 0.005), 0.2, "an idle machine")
}
