package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/lab/checker"
)

const (
	maxSummaryFaultCount        = 40
	maxSummaryViolationsPerKind = 3
)

// writeSummary prints the report's main figures for a person.
func writeSummary(output io.Writer, r *Report) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "\n%s: %d cameras, %.0f s, scheduler %s, seed %d\n", r.Scenario, r.CameraCount, r.Seconds,
		r.Scheduler, r.Seed)
	fmt.Fprintf(table, "Verified %s frames (%s) and %.0f intrusions. Read %d segments again and retried %d requests.\n",
		humanize.Comma(r.Checked.VerifiedFrameCount), humanize.Bytes(uint64(r.Checked.VerifiedBytes)),
		r.Measures["intrusions"],
		r.Checked.RereadSegmentCount, r.Checked.RetriedRequestCount)
	if r.Checked.LateSegmentCount > 0 {
		fmt.Fprintf(table, "%d segments arrived too near their expiry for every check.\n", r.Checked.LateSegmentCount)
	}
	if len(r.SimulatorDelays) > 0 {
		fmt.Fprintf(table, "%.2f%% of the camera-seconds were not judged:\n  %s\n", r.Measures["simulator_delay_percent"],
			strings.Join(r.SimulatorDelays, "\n  "))
	}
	fmt.Fprintln(table, "\nhealthy cameras\tp50 ms\tp99 ms\tmax ms\tworst camera")
	for _, measure := range latencyMeasures {
		p := measure.getTotal(r)
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%s at %.1f s\n", measure.title, p.P50, p.P99, p.Max,
			cmp.Or(p.WorstCamera, "none"), p.WorstSeconds)
	}
	writeFaults(table, r.Faults)
	writeHubMeasures(table, r)
	writePhases(table, r.Phases)
	writeMachines(table, r.Machines)
	writeParity(table, r.Parity)
	writeShards(table, r.Shards)
	writeRoles(table, r)
	writeTargets(table, r.Targets)
	writeVerdict(table, r)
}

func writeFaults(table io.Writer, faults []checker.FaultResult) {
	if len(faults) == 0 || len(faults) > maxSummaryFaultCount {
		return
	}
	fmt.Fprintln(table, "\ntimeline entry\tseconds\ton\talert ms\tlag ms\tage ms\tresume ms\tgap ms")
	for _, fault := range faults {
		subject := strings.Join(fault.Nodes, ",")
		if len(fault.Nodes) > 2 {
			subject = fmt.Sprintf("%d nodes", len(fault.Nodes))
		} else if subject == "" && fault.CameraCount > 0 {
			subject = fmt.Sprintf("%d cameras", fault.CameraCount)
		}
		fmt.Fprintf(table, "%s\t%.0f-%.0f\t%s", fault.Name, fault.StartSeconds, fault.EndSeconds, cmp.Or(subject, "-"))
		for _, name := range []string{"onset_to_alert", "recording_lag", "frame_age", "resume", "failover_gap"} {
			if value, found := fault.Measures[name+"_ms.max"]; found {
				fmt.Fprintf(table, "\t%.0f", value)
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
		fmt.Fprintln(table)
	}
}

func writeShards(table io.Writer, shards []checker.ShardResult) {
	if len(shards) < 2 {
		return
	}
	fmt.Fprintln(table, "\nshard\talert ms\tlag ms\tage ms\tobserver delay ms")
	for _, shard := range shards {
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%.0f\t%.0f\n", shard.Index, shard.OnsetToAlert.Max, shard.RecordingLag.Max,
			shard.FrameAge.Max, shard.ObserverDelay.Max)
	}
}

func writeRoles(table io.Writer, r *Report) {
	fmt.Fprintln(table, "\nrole\tprocesses\tcores\tof which calibrated\tpeak RSS MiB")
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		usage, peakRSS := r.Roles[role], "-"
		if usage.PeakRSSMiB > 0 {
			peakRSS = fmt.Sprintf("%.0f", usage.PeakRSSMiB)
		}
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%s\n", role, usage.ProcessCount, usage.Cores, usage.CalibratedCores, peakRSS)
	}
	if density, found := r.Measures["cameras_per_core"]; found {
		fmt.Fprintf(table, "%.0f cameras per core without the calibrated work, while every segment is also read back.\n",
			density)
	}
}

func writeTargets(table io.Writer, targets []TargetResult) {
	if len(targets) > 0 {
		fmt.Fprintln(table, "\ntarget\tduring\tbound\tvalue\tresult")
	}
	for _, target := range targets {
		var bounds []string
		if target.Min != nil {
			bounds = append(bounds, fmt.Sprintf(">= %g", *target.Min))
		}
		if target.Max != nil {
			bounds = append(bounds, fmt.Sprintf("<= %g", *target.Max))
		}
		value, result := "not measured", "MISSED"
		if target.Value != nil {
			value = humanize.FtoaWithDigits(*target.Value, 3)
		}
		if target.Met {
			result = "met"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", target.Measure, cmp.Or(target.During, "whole run"),
			strings.Join(bounds, ", "), value, result)
	}
}

func writeVerdict(output io.Writer, r *Report) {
	fmt.Fprintln(output)
	shownCounts := map[checker.Kind]int{}
	for _, v := range r.Violations {
		shownCounts[v.Kind]++
		if shownCounts[v.Kind] <= maxSummaryViolationsPerKind {
			fmt.Fprintf(output, "%s %s (%d of %d) at %.1f s, %s: %s %v\n", v.Promise, v.Kind, shownCounts[v.Kind],
				r.ViolationCounts[v.Kind], v.Seconds, v.Camera, v.Message, v.Faults)
		}
	}
	switch {
	case !r.Valid:
		fmt.Fprintf(output, "INVALID: %s\n", strings.Join(r.InvalidReasons, "\nINVALID: "))
	case !r.Passed:
		fmt.Fprintln(output, "FAILED: at least one promise was violated.")
	case !r.TargetsMet:
		fmt.Fprintln(output, "PASSED: P1 to P5 hold. At least one target was missed.")
	default:
		fmt.Fprintln(output, "PASSED: P1 to P5 hold.")
	}
}
