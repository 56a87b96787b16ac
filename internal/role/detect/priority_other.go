//go:build !linux

package detect

import "golang.org/x/sys/unix"

// lowerPriority adds increment to the nice value of the process, which applies to all its threads.
func lowerPriority(increment int) error {
	inherited, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, min(inherited+increment, maxNice))
}

// lowerThreadPriority does nothing, since only Linux has a nice value for each thread.
func lowerThreadPriority(int) {}
