package comparison

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/measure"
)

// usage is the mean CPU use of some processes over the measurement, and their memory at its end.
// PSS divides a shared page, such as one of the executable, among the processes that map it.
type usage struct {
	cores, rssBytes, pssBytes float64
	// The rates are per second. systemCallRate is NaN if this process may not trace.
	contextSwitchRate, systemCallRate float64
}

func (u usage) add(other usage) usage {
	return usage{
		u.cores + other.cores, u.rssBytes + other.rssBytes, u.pssBytes + other.pssBytes,
		u.contextSwitchRate + other.contextSwitchRate, u.systemCallRate + other.systemCallRate,
	}
}

func measureUsage(ctx context.Context, processes map[string][]int, duration time.Duration) (map[string]usage, error) {
	start := time.Now()
	before, err := sumCounters(processes)
	if err != nil {
		return nil, err
	}
	concurrency.Sleep(ctx, duration)
	elapsed := time.Since(start)
	after, err := sumCounters(processes)
	if err != nil {
		return nil, err
	}
	usages := map[string]usage{}
	for role, ids := range processes {
		usages[role] = usage{
			cores:             float64(after[role].cpuTime-before[role].cpuTime) / float64(elapsed),
			contextSwitchRate: float64(after[role].contextSwitchCount-before[role].contextSwitchCount) / elapsed.Seconds(),
		}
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

type counters struct {
	cpuTime            time.Duration
	contextSwitchCount int64
}

func sumCounters(processes map[string][]int) (map[string]counters, error) {
	totals := map[string]counters{}
	for role, ids := range processes {
		for _, id := range ids {
			cpuTime, err := measure.ReadCPUTime(id)
			if err != nil {
				return nil, fmt.Errorf("read the CPU time of %s process %d: %w", role, id, err)
			}
			switchCount, err := countContextSwitches(id)
			if err != nil {
				return nil, fmt.Errorf("read the context switches of %s process %d: %w", role, id, err)
			}
			totals[role] = counters{totals[role].cpuTime + cpuTime, totals[role].contextSwitchCount + switchCount}
		}
	}
	return totals, nil
}

// addSystemCallRates counts the system calls of each role for duration.
func addSystemCallRates(ctx context.Context, usages map[string]usage, processes map[string][]int, duration time.Duration) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for role, ids := range processes {
		group.Go(func() {
			rate, err := measureSystemCallRate(ctx, ids, duration)
			if err != nil {
				rate = math.NaN()
			}
			mutex.Lock()
			defer mutex.Unlock()
			usages[role] = usages[role].add(usage{systemCallRate: rate})
		})
	}
	group.Wait()
}
