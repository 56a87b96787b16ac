package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	nodeTimerSlack   = 500 * time.Microsecond
)

// Only init is certain to run on the main thread, whose parent-death signal must survive the exec.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		raiseTimerSlack()
	}
}

// raiseTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 70 µs while any
// goroutine runs (journal/wakeups.md). Without privileges that thread's slack can only be inherited, so
// the process executes itself again. A slack that the operator has set stays, and a failure only costs CPU.
func raiseTimerSlack() {
	executable, err := os.Executable()
	if err != nil || getTimerSlack() != kernelTimerSlack {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && getTimerSlack() == nodeTimerSlack {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}
