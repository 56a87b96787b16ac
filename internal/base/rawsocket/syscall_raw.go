//go:build linux && !race

package rawsocket

import (
	"syscall"
	"unsafe"
)

// Read is read(2) on a non-blocking descriptor. The count is zero after an error.
func Read(descriptor uintptr, output []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(output))),
		uintptr(len(output)))
	return convertResult(count, errno)
}

func writePair(descriptor uintptr, first, second []byte) (int, error) {
	vectors := [2]syscall.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	vectors[0].SetLen(len(first))
	vectors[1].SetLen(len(second))
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors)),
		uintptr(len(vectors)))
	return convertResult(count, errno)
}

func convertResult(count uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
