package subprocess

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// CreateMemoryFile returns a zero-filled file of size bytes without a name, which a child can map. Its size is sealed, so the child
// cannot make the parent's mapping fault.
func CreateMemoryFile(size int64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("faircam", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "memfd")
	if err = file.Truncate(size); err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// StartWithTimerSlack starts command with the given timer slack, as systemd's TimerSlackNSec= does.
func StartWithTimerSlack(command *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread() // The child inherits the slack of the calling thread.
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A failure only costs CPU.
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
