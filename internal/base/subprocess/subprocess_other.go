//go:build !linux

package subprocess

import "syscall"

func setParentDeathSignal(*syscall.SysProcAttr) {}
