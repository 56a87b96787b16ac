//go:build !linux

package subprocess

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"
)

func setParentDeathSignal(*syscall.SysProcAttr) {}

// CreateMemoryFile returns a zero-filled file of size bytes without a name, which a child can map.
func CreateMemoryFile(size int64) (*os.File, error) {
	file, err := os.CreateTemp("", "faircam")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), file.Truncate(size)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// StartWithTimerSlack starts command. Only Linux has timer slack.
func StartWithTimerSlack(command *exec.Cmd, _ time.Duration) error { return command.Start() }
