// Package agetest runs the parts of `make benchmark-age`, which compares a component's costs on day 400 with day 30.
package agetest

import (
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/base/measure"
)

const (
	// Day is one simulated day.
	Day = 24 * time.Hour
	// Retention is that of the video.
	Retention = 14 * Day

	baselineDay, lastDay = 30, 400
	maxCostRatio         = 2
	// A cost is the lowest of sampleCount samples of at least minSampleTime each, which excludes other work.
	sampleCount   = 7
	minSampleTime = 20 * time.Millisecond
)

// Site is a simulated installation.
type Site struct {
	Name                                   string
	CameraCount, FlappingCount, LossyCount int
}

// Costs maps the name and unit of each measure to its value.
type Costs map[string]float64

// ForEachSite runs test for a small and a large site. It skips unless FAIRCAM_BENCHMARK_AGE is set.
func ForEachSite(t *testing.T, test func(*testing.T, Site)) {
	if os.Getenv("FAIRCAM_BENCHMARK_AGE") == "" {
		t.Skip("run make benchmark-age")
	}
	for _, site := range []Site{{"8_cameras", 8, 1, 0}, {"6000_cameras", 6000, 120, 10}} {
		t.Run(site.Name, func(t *testing.T) { test(t, site) })
	}
}

// CompareCosts simulates the days 0 to 400, and fails if a cost on the last is more than twice that on day 30.
func CompareCosts(t *testing.T, simulateDay func(day int), measureCosts func() Costs) {
	var baseline, final Costs
	for day := range lastDay + 1 {
		if simulateDay(day); day == baselineDay {
			baseline = measureCosts()
		}
	}
	final = measureCosts()
	for _, name := range slices.Sorted(maps.Keys(baseline)) {
		report := t.Logf
		if final[name] > maxCostRatio*baseline[name] {
			report = t.Errorf
		}
		report("%-44s day %d: %10.1f   day %d: %10.1f   ratio %.2f", name, baselineDay, baseline[name], lastDay,
			final[name], final[name]/baseline[name])
	}
}

// waitUntilIdle lets background work such as a compaction finish, whose CPU time is not an operation's.
func waitUntilIdle() {
	const window = 5 * minSampleTime
	for {
		start := measure.GetOwnCPUTime()
		time.Sleep(window)
		if measure.GetOwnCPUTime()-start < window/20 {
			return
		}
	}
}

// MeasureMicroseconds returns the process's CPU time for one call of operation.
func MeasureMicroseconds(operation func()) float64 {
	waitUntilIdle()
	lowest := math.Inf(1)
	for range sampleCount {
		start, callCount := measure.GetOwnCPUTime(), 0
		for ; measure.GetOwnCPUTime()-start < minSampleTime; callCount++ {
			operation()
		}
		lowest = min(lowest, (measure.GetOwnCPUTime()-start).Seconds()*1e6/float64(callCount))
	}
	return lowest
}

// MeasureHeapKiB returns the live heap.
func MeasureHeapKiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1024
}
