package subprocess

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// StartWithTimerSlack starts command with the given timer slack, as systemd's TimerSlackNSec= does.
func StartWithTimerSlack(command *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread() // The child inherits the slack of the calling thread.
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A failure only costs CPU.
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
