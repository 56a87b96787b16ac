package checker

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	// baselineSpan is the time before a fault that gives the rates to recover to.
	baselineSpan = 3 * time.Second
	// Sampling rates are measured from samplingSettleTime after the start of a fault.
	samplingSettleTime = 3 * time.Second
	// A rate has recovered once it reaches this share of its baseline.
	samplingRecoveryShare = 0.95
	diskReuseShare        = 0.25
)

func (e *evaluation) measureWindow(window Interval) Measures {
	measures := Measures{}
	measures.AddPercentiles("onset_to_alert_ms", e.onsetToAlert.getPercentiles(window))
	measures.AddPercentiles("sample_to_alert_ms", e.sampleToAlert.getPercentiles(window))
	measures.AddPercentiles("recording_lag_ms", e.recordingLag.getPercentiles(window))
	measures.AddPercentiles("frame_age_ms", e.frameAge.getPercentiles(window))
	for name, counts := range e.Counts {
		total, _ := sumSeconds(counts, Interval{window.Start.Truncate(time.Second), window.End + time.Second - 1})
		measures[name] = total
	}
	return measures
}

func (e *evaluation) measureRun() Measures {
	measures := e.measureWindow(e.run)
	var resumeTimes, failoverGaps Distribution
	for fault := range e.resumeTimes {
		resumeTimes.merge(e.resumeTimes[fault])
		failoverGaps.merge(e.failoverGaps[fault])
	}
	measures.AddPercentiles("resume_ms", resumeTimes.GetPercentiles())
	measures["failover_gap_ms.max"] = failoverGaps.GetPercentiles().Max
	measures.AddPercentiles("unrecorded_ms", e.unrecordedDuration.GetPercentiles())
	measures.AddPercentiles("timestamp_error_ms", e.timestampError.GetPercentiles())
	measures.AddPercentiles("always_healthy.onset_to_alert_ms", e.alwaysHealthy.onsetToAlert.GetPercentiles())
	measures.AddPercentiles("always_healthy.recording_lag_ms", e.alwaysHealthy.recordingLag.GetPercentiles())
	measures.AddPercentiles("always_healthy.frame_age_ms", e.alwaysHealthy.frameAge.GetPercentiles())
	measures["simulator_delay_percent"] = 100 * e.truth.ComputeDelayedShare()
	measures["cameras_with_checked_counters"] = float64(e.checkedCounterCount)
	e.measureSampling(measures, e.run)
	return measures
}

func (e *evaluation) measureFault(index int) FaultResult {
	fault := &e.truth.Faults[index]
	measures := e.measureWindow(Interval{fault.Start - fault.Tolerance, fault.End + fault.Tolerance + FaultTail})
	measures.AddPercentiles("resume_ms", e.resumeTimes[fault].GetPercentiles())
	if fault.countMachines(cluster.RoleCapture) > 0 {
		measures["failover_gap_ms.max"] = e.failoverGaps[fault].GetPercentiles().Max
	}
	for _, name := range []string{earlierLagName, laterLagName, PhaseFailoverAcknowledgement, PhaseFailoverBacklog} {
		measures.AddPercentiles(name+"_ms", e.getDistribution(distributionKey{Name: name, Index: index}).GetPercentiles())
	}
	e.measureSampling(measures, Interval{fault.Start + samplingSettleTime, fault.End})
	if delay, _, found := measureRecovery(e.countAnalyzedFrames(), fault.Interval, samplingRecoveryShare); found {
		measures["sampling_recovery_ms"] = delay
	}
	if fault.Type.Category() == scenario.CategoryDisk && len(fault.Nodes) > 0 {
		delay, baseline, found := measureRecovery(e.observations.MachineSegmentCounts[fault.Nodes[0].Machine], fault.Interval,
			diskReuseShare)
		measures["disk_segments_per_second"] = baseline
		if found {
			measures["disk_reuse_ms"] = delay
		}
	}
	result := FaultResult{
		Name: fault.Name, Type: string(fault.Type), CameraCount: len(fault.Cameras) + len(fault.OwnedCameras),
		Measures:     measures,
		StartSeconds: float64(fault.Start.Milliseconds()) / 1000, EndSeconds: float64(fault.End.Milliseconds()) / 1000,
	}
	for _, node := range fault.Nodes {
		result.Nodes = append(result.Nodes, node.Name)
	}
	return result
}

// measureSampling adds the sampling rates of the cameras that are healthy throughout window, and the
// lowest Jain fairness index of any priority.
func (e *evaluation) measureSampling(measures Measures, window Interval) {
	ratesByPriority := map[cluster.Priority][]float64{}
	for _, camera := range e.cameras {
		total, secondCount := sumSeconds(camera.observed.AnalyzedCounts, window)
		if camera.Analyzed && secondCount > 0 && !camera.exemptions.overlaps(scopeAnalysis, window) {
			ratesByPriority[camera.Priority] = append(ratesByPriority[camera.Priority], total/float64(secondCount))
		}
	}
	var minimums, indexes []float64
	for priority, rates := range ratesByPriority {
		var sum, squareSum float64
		for _, rate := range rates {
			sum, squareSum = sum+rate, squareSum+rate*rate
		}
		measures["sampling_fps."+string(priority)] = sum / float64(len(rates))
		minimums = append(minimums, slices.Min(rates))
		indexes = append(indexes, sum*sum/max(float64(len(rates))*squareSum, 1e-9))
	}
	if len(indexes) > 0 {
		measures["sampling_fps.min"], measures["jain_index"] = slices.Min(minimums), slices.Min(indexes)
	}
}

// measureRecovery returns the milliseconds from the end of fault to the start of the first whole
// second whose count reaches share of the baseline before the fault.
func measureRecovery(counts []int, fault Interval, share float64) (delayMS, baseline float64, found bool) {
	total, secondCount := sumSeconds(counts, Interval{fault.Start - baselineSpan - time.Second + 1, fault.Start})
	if secondCount == 0 {
		return 0, 0, false
	}
	baseline = total / float64(secondCount)
	for second := fault.End.Round(time.Second) / time.Second; int(second) < len(counts); second++ {
		if float64(counts[second]) >= share*baseline {
			return ConvertToMilliseconds(max(0, second*time.Second-fault.End)), baseline, true
		}
	}
	return 0, baseline, false
}

// sumSeconds adds the per-second counts of the seconds that lie entirely within window.
func sumSeconds[T int | uint8](counts []T, window Interval) (total float64, secondCount int) {
	first := int(max(0, (window.Start+time.Second-1)/time.Second))
	for second := first; second < min(int(window.End/time.Second), len(counts)); second++ {
		total += float64(counts[second])
		secondCount++
	}
	return total, secondCount
}

// countAnalyzedFrames returns the analyzed frames of all cameras, by second.
func (e *evaluation) countAnalyzedFrames() []int {
	totals := make([]int, len(e.frameAge))
	for _, camera := range e.cameras {
		for second, count := range camera.observed.AnalyzedCounts {
			totals[second] += int(count)
		}
	}
	return totals
}

func (e *evaluation) buildSeries() []Point {
	var series []Point
	for second, analyzedCount := range e.countAnalyzedFrames() {
		series = append(series, Point{
			Second: second, OnsetToAlert: e.onsetToAlert[second].GetPercentiles(), AnalyzedFrameCount: analyzedCount,
			RecordingLag: e.recordingLag[second].GetPercentiles(), FrameAge: e.frameAge[second].GetPercentiles(),
		})
	}
	return series
}
