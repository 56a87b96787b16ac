package emulation

import (
	"context"
	"math"
	"syscall"
	"time"
)

// throttlePeriod is the period within which a limited process runs once and is stopped once.
const throttlePeriod = 20 * time.Millisecond

// LimitCPU gives the processes at most cores CPUs together until ctx ends. It pins them to the next
// whole number of CPUs, and stops them for the rest of each throttlePeriod, as a cgroup quota does.
func LimitCPU(ctx context.Context, processIDs []int, cores float64) error {
	cpuCount := math.Ceil(cores)
	if err := restrictCPUs(processIDs, int(cpuCount)); err != nil {
		return err
	}
	sendSignal := func(signal syscall.Signal) {
		for _, processID := range processIDs {
			_ = syscall.Kill(processID, signal) // another fault may have ended the process
		}
	}
	// The stop lasts in proportion to the measured run, so that a late timer does not change the share.
	runShare := cores / cpuCount
	for runShare < 1 && ctx.Err() == nil {
		resumedAt := time.Now()
		time.Sleep(time.Duration(runShare * float64(throttlePeriod)))
		sendSignal(syscall.SIGSTOP)
		time.Sleep(time.Duration(float64(time.Since(resumedAt)) * (1 - runShare) / runShare))
		sendSignal(syscall.SIGCONT)
	}
	<-ctx.Done()
	return restrictCPUs(processIDs, 0)
}
