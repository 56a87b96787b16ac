package detect

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const autogroupPath = "/proc/self/autogroup"

// lowerThreadPriority adds increment to the nice value of the calling thread, which needs no privilege.
func lowerThreadPriority(increment int) {
	inherited, _ := getNice(0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, min(inherited+increment, maxNice))
}

// lowerSessionPriority sets the nice value of the autogroup if this process leads its session, as an installed node
// does. With autogroup scheduling, a thread's nice value counts only against threads of the same session.
func lowerSessionPriority(nice int) error {
	if sessionID, err := unix.Getsid(0); err != nil || sessionID != os.Getpid() {
		return err
	}
	if err := os.WriteFile(autogroupPath, []byte(strconv.Itoa(nice)), 0); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil // The kernel has no autogroups.
}

func getNice(threadID int) (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - priority, err // the system call returns 20 minus the nice value
}
