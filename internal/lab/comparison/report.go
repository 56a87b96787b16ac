package comparison

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

func (r result) sumUsage() (total usage) {
	for _, roleUsage := range r.usageByRole {
		total = total.add(roleUsage)
	}
	return total
}

func (r result) computeCamerasPerCore() float64 { return float64(r.cameraCount) / r.sumUsage().cores }

func printHeader(output io.Writer) {
	fmt.Fprintln(output, "cameras writes recorder       cameras/core RSS/camera PSS/camera verified frames")
}

func printResult(output io.Writer, r result) {
	fmt.Fprintf(output, "%7d %-6s %-14s ", r.cameraCount, r.writes, r.variant)
	if r.usageByRole != nil {
		printUsage(output, r)
	}
	if r.err != nil {
		fmt.Fprintln(output, "FAILED:", r.err)
	}
}

func printUsage(output io.Writer, r result) {
	total, divisor := r.sumUsage(), float64(r.cameraCount)*1e6
	fmt.Fprintf(output, "%12.0f %7.2f MB %7.2f MB %15d\n", r.computeCamerasPerCore(), total.rssBytes/divisor,
		total.pssBytes/divisor, r.verifiedFrameCount)
	if len(r.usageByRole) > 1 {
		for _, role := range slices.Sorted(maps.Keys(r.usageByRole)) {
			printCosts(output, role, r.usageByRole[role], r.cameraCount)
		}
	}
	printCosts(output, "total", total, r.cameraCount)
	if r.isAnalyzed {
		printCosts(output, "converged machines", r.sumMachineUsage(), r.cameraCount)
	}
	fmt.Fprintf(output, "        %-21s %6.3f cores, or %.0f µs per camera-second, not in the total\n", "kernel's receive work",
		r.receiveCores, r.receiveCores*1e6/float64(r.cameraCount))
	printLatency(output, "recording lag", "segments", r.latencies.recordingLags)
	printLatency(output, "capture to alert", "alerts", r.latencies.alertDelays)
}

// sumMachineUsage omits the control nodes and the gateways, which do not grow with the cameras.
func (r result) sumMachineUsage() (total usage) {
	for role, roleUsage := range r.usageByRole {
		if role != string(cluster.RoleControl) && role != string(cluster.RoleGateway) {
			total = total.add(roleUsage)
		}
	}
	return total
}

func printCosts(output io.Writer, name string, used usage, cameraCount int) {
	count := float64(cameraCount)
	systemCalls := "system calls not traced"
	if !math.IsNaN(used.systemCallRate) {
		systemCalls = fmt.Sprintf("%5.1f system calls", used.systemCallRate/count)
	}
	fmt.Fprintf(output, "        %-21s %6.3f cores, %5.0f MB RSS; per camera-second: %5.0f µs, %5.1f context switches, %s\n",
		name, used.cores, used.rssBytes/1e6, used.cores*1e6/count, used.contextSwitchRate/count, systemCalls)
}

func printLatency(output io.Writer, name, unit string, samples []time.Duration) {
	if count := len(samples); count > 0 {
		sorted := slices.Sorted(slices.Values(samples))
		fmt.Fprintf(output, "        %-21s p50 %d ms, p99 %d ms, of %d %s\n", name, sorted[count/2].Milliseconds(),
			sorted[count*99/100].Milliseconds(), count, unit)
	}
}

// printSummary compares each variant's median with that of the case's first variant. It returns an
// error if any run failed.
func printSummary(output io.Writer, results []result) error {
	type series struct {
		workload
		variant string
	}
	var order []series
	values := map[series][]float64{}
	failureCount := 0
	for _, r := range results {
		if r.err != nil {
			failureCount++
			continue
		}
		key := series{r.workload, r.variant}
		if values[key] == nil {
			order = append(order, key)
		}
		values[key] = append(values[key], r.computeCamerasPerCore())
	}
	fmt.Fprintln(output, "\nMedian cameras per core")
	var reference series
	for _, key := range order {
		fmt.Fprintf(output, "%7d %-6s %-14s %5.0f", key.cameraCount, key.writes, key.variant, computeMedian(values[key]))
		if key.workload == reference.workload {
			fmt.Fprintf(output, "  %s has %.2f times that", reference.variant,
				computeMedian(values[reference])/computeMedian(values[key]))
		} else {
			reference = key
		}
		fmt.Fprintln(output)
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d runs failed", failureCount, len(results))
	}
	return nil
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
