package comparison

import (
	"fmt"
	"io"
	"maps"
	"slices"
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
		fmt.Fprint(output, "        cores, RSS:")
		for _, role := range slices.Sorted(maps.Keys(r.usageByRole)) {
			fmt.Fprintf(output, "  %s %.3f, %.0f MB", role, r.usageByRole[role].cores, r.usageByRole[role].rssBytes/1e6)
		}
		fmt.Fprintln(output)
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
