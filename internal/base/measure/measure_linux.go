package measure

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the user and system time of all threads of a process.
func ReadCPUTime(processID int) (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	// This is the ID that clock_getcpuclockid(3) returns. /proc would round to 10 ms.
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}

// EvictFile starts the writeback of a file's dirty pages and drops its clean ones.
func EvictFile(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // only advice
		_ = file.Close()
	}
}
