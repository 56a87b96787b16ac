// Package subprocess ties the lifetime of child processes to their parent.
package subprocess

import (
	"os/exec"
	"syscall"
)

// BindToParent gives command its own process group, so that only the parent receives a terminal's
// Ctrl-C. On Linux the child is also killed when the parent dies.
func BindToParent(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	setParentDeathSignal(command.SysProcAttr)
}
