package analysis

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestSamplerMeetsRateAndFloor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const seconds = 100
		sampler := newSampler(rapid.String().Draw(t, "camera"))
		streamFPS, rateFPS := rapid.IntRange(5, 60).Draw(t, "stream fps"), rapid.Float64Range(1.1, 5).Draw(t, "rate")
		interval := time.Second / time.Duration(streamFPS)
		var sampleTimes []clock.Time
		for index := range seconds * streamFPS {
			captureTime := clock.Time(time.Hour + time.Duration(index)*interval)
			if sampler.classifyFrame(captureTime, rateFPS) == sampled {
				sampleTimes = append(sampleTimes, captureTime)
			}
		}
		require.InDelta(t, rateFPS*seconds, len(sampleTimes), 2)
		for index := 1; index < len(sampleTimes); index++ {
			require.LessOrEqual(t, sampleTimes[index].Sub(sampleTimes[index-1]), time.Second+interval)
		}
	})
}

func TestSamplerKeepsJitteringFiveFPSStream(t *testing.T) {
	var sampler sampler
	for index := range 20 {
		jitter := time.Duration(1-index%2*2) * time.Millisecond
		require.Equal(t, sampled, sampler.classifyFrame(clock.Time(time.Hour+time.Duration(index)*slotDuration+jitter),
			cluster.MaxSamplingFPS))
	}
}

func TestSamplerSpreadsPhases(t *testing.T) {
	var counts [10]int
	for index := range 6000 {
		counts[newSampler(fmt.Sprint("camera-", index)).phase*10/slotDuration]++
	}
	for _, count := range counts {
		require.InDelta(t, 600, count, 100)
	}
}

func TestSamplingShareFillsCapacityByPriority(t *testing.T) {
	laneCounts := map[cluster.Priority]int{
		cluster.PriorityNormal: 100, cluster.PriorityHigh: 50, cluster.PriorityCritical: 4,
	}
	for capacityFPS, expected := range map[float64][]float64{
		0: {1.1, 1.1, 1.1}, 180: {1.1, 1.362, 2.724}, 400: {2, 4, 5}, 800: {5, 5, 5},
	} {
		share := cluster.ComputeSamplingShare(laneCounts, capacityFPS)
		for index, priority := range []cluster.Priority{
			cluster.PriorityNormal, cluster.PriorityHigh, cluster.PriorityCritical,
		} {
			require.InDelta(t, expected[index], cluster.ComputeSamplingRate(share, priority), 0.01, "%s at %g frames/s",
				priority, capacityFPS)
		}
	}
}
