//go:build !linux

package subprocess

import (
	"os/exec"
	"syscall"
	"time"
)

func setParentDeathSignal(*syscall.SysProcAttr) {}

// StartWithTimerSlack starts command. Only Linux has timer slack.
func StartWithTimerSlack(command *exec.Cmd, _ time.Duration) error { return command.Start() }
