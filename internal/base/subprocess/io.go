package subprocess

import (
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
)

const maxTailSize = 300

// TailBuffer keeps the end of what is written to it.
type TailBuffer struct{ data []byte }

// Write implements io.Writer.
func (b *TailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = slices.Delete(b.data, 0, max(len(b.data)-maxTailSize, 0))
	return len(data), nil
}

// String returns the kept bytes.
func (b *TailBuffer) String() string { return string(b.data) }

// ListPublicEnvironment returns the environment without the node's flags, which include its tokens. It is
// for programs that parse untrusted input.
func ListPublicEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "FAIRCAM_") })
}

// NewSocketPair returns connected stream sockets for the parent and for a child process. Unlike pipes,
// they do not count toward the user's fs.pipe-user-pages-soft.
func NewSocketPair(bufferSize int) (parent *net.UnixConn, child *os.File, err error) {
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		for _, descriptor := range descriptors {
			syscall.CloseOnExec(descriptor)
			_ = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_SNDBUF, bufferSize)
		}
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	parentFile, child := os.NewFile(uintptr(descriptors[0]), "parent"), os.NewFile(uintptr(descriptors[1]), "child")
	defer parentFile.Close()
	conn, err := net.FileConn(parentFile)
	if err != nil {
		_ = child.Close()
		return nil, nil, err
	}
	return conn.(*net.UnixConn), child, nil
}

// LowerPriority sets the nice value of a child that BindToParent has given its own process group, so
// that recording wins when the machine is short of CPU time.
func LowerPriority(pid int) {
	const nice = 10
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, nice)
}
