package comparison

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/measure"
)

// usage is the mean CPU use of some processes over the measurement, and their memory at its end.
// PSS divides a shared page, such as one of the executable, among the processes that map it.
type usage struct{ cores, rssBytes, pssBytes float64 }

func (u usage) add(other usage) usage {
	return usage{u.cores + other.cores, u.rssBytes + other.rssBytes, u.pssBytes + other.pssBytes}
}

func measureUsage(ctx context.Context, processes map[string][]int, duration time.Duration) (map[string]usage, error) {
	start := time.Now()
	before, err := sumCPUTimes(processes)
	if err != nil {
		return nil, err
	}
	concurrency.Sleep(ctx, duration)
	elapsed := time.Since(start)
	after, err := sumCPUTimes(processes)
	if err != nil {
		return nil, err
	}
	usages := map[string]usage{}
	for role, ids := range processes {
		usages[role] = usage{cores: float64(after[role]-before[role]) / float64(elapsed)}
		for _, id := range ids {
			memory, err := readMemory(id)
			if err != nil {
				return nil, fmt.Errorf("read the memory of %s process %d: %w", role, id, err)
			}
			usages[role] = usages[role].add(memory)
		}
	}
	return usages, nil
}

func sumCPUTimes(processes map[string][]int) (map[string]time.Duration, error) {
	totals := map[string]time.Duration{}
	for role, ids := range processes {
		for _, id := range ids {
			cpuTime, err := measure.ReadCPUTime(id)
			if err != nil {
				return nil, fmt.Errorf("read the CPU time of %s process %d: %w", role, id, err)
			}
			totals[role] += cpuTime
		}
	}
	return totals, nil
}
