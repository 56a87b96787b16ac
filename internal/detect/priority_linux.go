package detect

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// lowerPriority raises the nice value of every thread to at least nice. On Linux the value belongs
// to a thread and new threads inherit it, so it repeats until a pass changes nothing.
func lowerPriority(nice int) error {
	for changed := nice > 0; changed; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		changed = false
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err != nil {
				return err
			}
			// The system call returns 20 minus the nice value.
			priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
			if err == nil && 20-priority < nice {
				changed, err = true, unix.Setpriority(unix.PRIO_PROCESS, threadID, nice)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
