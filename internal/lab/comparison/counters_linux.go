package comparison

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/base/concurrency"
)

const systemCallTracepoint = "/sys/kernel/tracing/events/raw_syscalls/sys_enter/id"

// countContextSwitches sums over the living threads of a process. Go rarely ends one.
func countContextSwitches(processID int) (count int64, err error) {
	threads, err := procfs.AllThreads(processID)
	if err != nil {
		return 0, err
	}
	for _, thread := range threads {
		status, err := thread.NewStatus()
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
			return 0, err
		}
		count += int64(status.TotalCtxtSwitches())
	}
	return count, nil
}

// measureSystemCallRate returns the system calls per second of the processes. It needs tracefs and CAP_PERFMON.
func measureSystemCallRate(ctx context.Context, processIDs []int, duration time.Duration) (rate float64, err error) {
	text, err := os.ReadFile(systemCallTracepoint)
	if err != nil {
		return 0, err
	}
	attributes := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Size: unix.PERF_ATTR_SIZE_VER0}
	if _, err := fmt.Sscan(string(text), &attributes.Config); err != nil {
		return 0, fmt.Errorf("parse %s: %w", systemCallTracepoint, err)
	}
	startTimes := map[*os.File]time.Time{}
	defer func() {
		for counter := range startTimes {
			_ = counter.Close()
		}
	}()
	for _, processID := range processIDs {
		threads, err := procfs.AllThreads(processID)
		if err != nil {
			return 0, err
		}
		for _, thread := range threads {
			descriptor, err := unix.PerfEventOpen(&attributes, thread.PID, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
			if err != nil {
				return 0, fmt.Errorf("trace thread %d: %w", thread.PID, err)
			}
			startTimes[os.NewFile(uintptr(descriptor), "counter")] = time.Now()
		}
	}
	concurrency.Sleep(ctx, duration)
	for counter, startTime := range startTimes {
		var count uint64
		if err := binary.Read(counter, binary.NativeEndian, &count); err != nil {
			return 0, err
		}
		rate += float64(count) / time.Since(startTime).Seconds()
	}
	return rate, nil
}
