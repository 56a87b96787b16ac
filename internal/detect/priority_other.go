//go:build !linux

package detect

import "golang.org/x/sys/unix"

// lowerPriority sets the nice value of the process, which applies to all its threads.
func lowerPriority(nice int) error {
	if nice == 0 {
		return nil
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, nice)
}
