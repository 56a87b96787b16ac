package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	reportVersion = 1
	// observerLatenessFactor times --lateness-limit is the delay of an observer that makes a run invalid.
	observerLatenessFactor = 4
	// No process should grow by more than rssGrowthTargetMiB. Above rssGrowthLimitMiB its memory is not bounded.
	rssGrowthTargetMiB = 128.0
	rssGrowthLimitMiB  = 4 * rssGrowthTargetMiB
)

// Report is the JSON file that --report writes. docs/design/testing.md describes its measures.
type Report struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	// Passed is true when the run is valid and has no violation. Targets do not affect it.
	Passed         bool           `json:"passed"`
	Valid          bool           `json:"valid"`
	InvalidReasons []string       `json:"invalid_reasons,omitempty"`
	TargetsMet     bool           `json:"targets_met"`
	Targets        []TargetResult `json:"targets"`
	Scheduler      string         `json:"scheduler"`
	Seed           uint64         `json:"seed"`
	Start          time.Time      `json:"start"`
	Seconds        float64        `json:"duration_s"`
	Attached       bool           `json:"attached"`
	CPUCount       int            `json:"cpu_count"` // of the coordinator's machine
	// Clocks lists the measured differences between the machines' clocks.
	Clocks   []ClockReport              `json:"clocks"`
	Roles    map[cluster.Role]RoleUsage `json:"roles"`
	Machines []MachineUsage             `json:"machines"`
	Parity   ParityUsage                `json:"parity,omitzero"`
	// SimulatorDelays describes each simulator whose cameras were faulty for a time, because it fell behind.
	SimulatorDelays []string `json:"simulator_delays,omitempty"`
	checker.Result
}

// TargetResult compares a measure with its target. Value is nil when the run has no such measure.
type TargetResult struct {
	scenario.Target
	Value *float64 `json:"value"`
	Met   bool     `json:"met"`
}

// ClockReport is the clock of Source minus the clock of the checker that measured it.
type ClockReport struct {
	Source       string  `json:"source"`
	OffsetMS     float64 `json:"offset_ms"`
	ErrorBoundMS float64 `json:"error_bound_ms"`
}

// publishReport writes the output files and the summary, and returns the verdict.
func (c *Command) publishReport(plan *scenario.Plan, record *runRecord) error {
	saveError := writeOutput(c.SaveRun, func(file io.Writer) error { return encodeCompressed(file, record) })
	startedAt := time.Now()
	report := buildReport(plan.Scenario, record, observerLatenessFactor*c.LatenessLimit)
	c.logger.Info("run evaluated", "elapsed", time.Since(startedAt).Round(time.Millisecond))
	writeSummary(cmp.Or[io.Writer](c.Output, os.Stdout), report)
	reportError := writeOutput(c.Report, func(file io.Writer) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	})
	plotError := writeOutput(c.Plot, func(file io.Writer) error {
		reports := []*Report{report}
		for _, path := range c.PlotWith {
			other := &Report{}
			if err := readJSONFile(path, other); err != nil {
				return fmt.Errorf("--plot-with: %w", err)
			}
			reports = append(reports, other)
		}
		return writePlot(file, reports)
	})
	return errors.Join(c.judgeReport(report), saveError, reportError, plotError)
}

func (c *Command) judgeReport(report *Report) error {
	switch {
	case !report.Valid:
		return fmt.Errorf("the run is invalid: %s", report.InvalidReasons[0])
	case !report.Passed:
		return fmt.Errorf("promises were violated: %v", slices.Sorted(maps.Keys(report.ViolationCounts)))
	case c.RequireTargets && !report.TargetsMet:
		return errors.New("the promises held, but a target was missed")
	}
	return nil
}

func buildReport(s scenario.Scenario, record *runRecord, maxObserverDelay time.Duration) *Report {
	run := checker.Interval{End: record.Truth.Duration}
	report := &Report{
		Version: reportVersion, Scenario: s.Name,
		InvalidReasons: slices.Concat(record.Errors, record.listUnconfirmedFaults()),
		Scheduler:      record.Scheduler, Seed: record.Seed, Start: record.Start.UTC(), Seconds: run.End.Seconds(),
		Attached: record.Attached, CPUCount: record.CPUCount, Roles: summarizeUsage(record.Processes, run),
		Machines: summarizeMachines(record.Processes), Parity: summarizeParity(record.Processes),
		Result: record.evaluateRun(), TargetsMet: true, Targets: []TargetResult{},
	}
	report.checkObservers(maxObserverDelay)
	report.checkSimulators(record)
	report.checkMemory()
	report.setPhaseLimits(s, record)
	report.Valid = len(report.InvalidReasons) == 0
	report.Passed = report.Valid && len(report.Violations) == 0
	report.addRunMeasures(record)
	report.addWindowMeasures(record, report.Measures, run)
	for index, fault := range record.Truth.Faults {
		maps.Copy(report.Faults[index].Measures, record.StepMeasures[fault.Name])
		report.addWindowMeasures(record, report.Faults[index].Measures, fault.Interval)
	}
	memoryTarget := scenario.Target{Measure: "rss_growth_mib", Max: new(rssGrowthTargetMiB)}
	for _, target := range append(slices.Clone(s.Targets), memoryTarget) {
		result := report.evaluateTarget(target)
		report.Targets, report.TargetsMet = append(report.Targets, result), report.TargetsMet && result.Met
	}
	return report
}

// checkSimulators reports the simulators that fell behind, and makes the run invalid if that exempts too much of it.
func (r *Report) checkSimulators(record *runRecord) {
	for _, delay := range record.SimulatorDelays {
		r.SimulatorDelays = append(r.SimulatorDelays, fmt.Sprintf("simulator %s fell behind by up to %v, at %.1f s", delay.URL,
			delay.Length().Round(time.Millisecond), delay.Start.Seconds()))
	}
	if share := record.Truth.ComputeDelayedShare(); share > checker.MaxDelayedShare {
		r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(
			"simulators that fell behind made %.2f%% of the camera-seconds faulty, and the limit is %g%%: "+
				"give them more CPU or lower --cameras", 100*share, 100*checker.MaxDelayedShare))
	}
}

func (r *Report) checkObservers(maxDelay time.Duration) {
	if count := r.Checked.UnreadSegmentCount; count > 0 {
		r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(
			"reads were too slow to verify %d segments before they expired: raise cluster.retention or add shards", count))
	}
	for _, shard := range r.Shards {
		if delay := shard.ObserverDelay; delay.Max > checker.ConvertToMilliseconds(maxDelay) {
			r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(
				"the observer of shard %d fell behind by %.0f ms at %.0f s: give it and its gateways more CPU and bandwidth, "+
					"or add shards",
				shard.Index, delay.Max, delay.WorstSeconds))
		}
	}
}

func (r *Report) checkMemory() {
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		if growth := r.Roles[role].RSSGrowthMiB; growth > rssGrowthLimitMiB {
			r.ViolationCounts[checker.MemoryGrowth]++
			r.Violations = append(r.Violations, checker.NewViolation(checker.MemoryGrowth, "", 0,
				"a %s node grew by %.0f MiB, and the limit is %.0f MiB", role, growth, rssGrowthLimitMiB))
		}
	}
}

func (r *Report) addRunMeasures(record *runRecord) {
	measures := r.Measures
	measures["startup_ms"] = checker.ConvertToMilliseconds(record.StartupTime)
	for _, offset := range record.ClockOffsets {
		clock := ClockReport{
			offset.Source, checker.ConvertToMilliseconds(offset.Offset), checker.ConvertToMilliseconds(offset.ErrorBound),
		}
		r.Clocks = append(r.Clocks, clock)
		measures["clock_offset_ms.max"] = max(measures["clock_offset_ms.max"], math.Abs(clock.OffsetMS))
		measures["clock_error_bound_ms.max"] = max(measures["clock_error_bound_ms.max"], clock.ErrorBoundMS)
	}
	var overheadCores, totalRSS float64
	for role, usage := range r.Roles {
		if role != roleSimulator && role != roleChecker && role != roleMachine {
			overheadCores, totalRSS = overheadCores+usage.Cores-usage.CalibratedCores, totalRSS+usage.TotalPeakRSSMiB
		}
	}
	if overheadCores > 0 {
		measures["cameras_per_core"] = float64(r.CameraCount) / overheadCores
		measures["rss_per_camera_mib"] = totalRSS / float64(r.CameraCount)
	}
	for name, getGauge := range map[string]func(processSample) float64{
		"rss_drift_percent":        func(s processSample) float64 { return s.RSSBytes },
		"goroutine_drift_percent":  func(s processSample) float64 { return s.GoroutineCount },
		"descriptor_drift_percent": func(s processSample) float64 { return s.DescriptorCount },
	} {
		measures[name] = measureDrift(record.Processes, record.Truth.Duration, getGauge)
	}
}

// addWindowMeasures adds the resource and playback figures of window, and rounds all measures.
func (r *Report) addWindowMeasures(record *runRecord, measures checker.Measures, window checker.Interval) {
	withTail := checker.Interval{Start: window.Start, End: window.End + checker.FaultTail}
	for role, usage := range summarizeUsage(record.Processes, withTail) {
		if usage.PeakRSSMiB > 0 {
			measures["rss_growth_mib"] = max(measures["rss_growth_mib"], usage.RSSGrowthMiB)
			measures["rss_growth_mib."+string(role)] = usage.RSSGrowthMiB
		}
	}
	var frameCount, secondCount float64
	for _, point := range r.Series {
		if window.Contains(time.Duration(point.Second) * time.Second) {
			frameCount, secondCount = frameCount+float64(point.AnalyzedFrameCount), secondCount+1
		}
	}
	if cores := summarizeUsage(record.Processes, window)[cluster.RoleDetect].Cores; cores > 0 && secondCount > 0 {
		measures["frames_per_detector_core"] = frameCount / secondCount / cores
	}
	var startTimes, faultyStartTimes checker.Distribution
	for _, sample := range record.Playbacks {
		// A request's bytes are spread evenly over its duration.
		if overlap := min(sample.At+sample.Duration, window.End) - max(sample.At, window.Start); overlap > 0 {
			megabits := float64(sample.Size) * 8 / 1e6 * overlap.Seconds() / sample.Duration.Seconds()
			measures["playback_mbps"] += megabits / window.Length().Seconds()
		}
		switch {
		case !withTail.Contains(sample.At):
		case sample.Error != "":
			measures["playback_errors"]++
		case sample.StartTime > 0:
			measures["playback_errors"] += 0
			measures["playbacks"]++
			if sample.showsCameraFault(record.Truth.Faults) {
				faultyStartTimes.AddSample(sample.Camera, sample.At, sample.StartTime)
			} else {
				startTimes.AddSample(sample.Camera, sample.At, sample.StartTime)
			}
		}
	}
	measures.AddPercentiles("playback_start_ms", startTimes.GetPercentiles())
	measures.AddPercentiles("faulty_camera.playback_start_ms", faultyStartTimes.GetPercentiles())
	for name, value := range measures {
		measures[name] = math.Round(value*1e4) / 1e4
	}
}

func (r *Report) evaluateTarget(target scenario.Target) TargetResult {
	measures := r.Measures
	if target.During != "" {
		measures = nil
	}
	for _, fault := range r.Faults {
		if fault.Name == target.During {
			measures = fault.Measures
		}
	}
	value, found := measures[target.Measure]
	if !found {
		return TargetResult{Target: target}
	}
	return TargetResult{
		Target: target, Value: &value, Met: *cmp.Or(target.Min, &value) <= value && value <= *cmp.Or(target.Max, &value),
	}
}
