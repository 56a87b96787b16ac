//go:build !linux || race

package rawio

import "syscall"

// Only Linux has a stable raw system call interface, and the race detector needs package syscall's
// annotations to see the accesses to the buffers.

func readDescriptor(descriptor int, output []byte) (int, error) {
	return syscall.Read(descriptor, output)
}

func writeDescriptor(descriptor int, buffers [][]byte) (int, error) {
	return syscall.Write(descriptor, buffers[0])
}
