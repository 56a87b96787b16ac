package comparison

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func listAllowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// pinOwnThreads repeats until no thread needs a change, because threads start meanwhile.
func pinOwnThreads(cpus []int) error {
	var expected unix.CPUSet
	for _, cpu := range cpus {
		expected.Set(cpu)
	}
	for hasChanged := true; hasChanged; {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		hasChanged = false
		for _, thread := range threads {
			var actual unix.CPUSet
			if err = unix.SchedGetaffinity(thread.PID, &actual); err == nil && actual != expected {
				hasChanged, err = true, unix.SchedSetaffinity(thread.PID, &expected)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %d to CPUs %v: %w", thread.PID, cpus, err)
			}
		}
	}
	return nil
}

func readMemory(processID int) (usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return usage{}, err
	}
	totals, err := process.ProcSMapsRollup()
	return usage{rssBytes: float64(totals.Rss), pssBytes: float64(totals.Pss)}, err
}

// readSoftInterruptSeconds returns the time that cpus have spent in software interrupts since the boot.
func readSoftInterruptSeconds(cpus []int) (seconds float64, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := fileSystem.Stat()
	for _, cpu := range cpus {
		seconds += statistics.CPU[int64(cpu)].SoftIRQ
	}
	return seconds, err
}
