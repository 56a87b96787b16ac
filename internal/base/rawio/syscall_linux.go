//go:build !race

package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is the number of buffers in one writev(2).
const maxVectorCount = 32

func readDescriptor(descriptor int, output []byte) (int, error) {
	return convertResult(syscall.RawSyscall(syscall.SYS_READ, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(output))), uintptr(len(output))))
}

func writeDescriptor(descriptor int, buffers [][]byte) (int, error) {
	var vectors [maxVectorCount]syscall.Iovec
	buffers = buffers[:min(len(buffers), maxVectorCount)]
	for index, buffer := range buffers {
		vectors[index].Base = unsafe.SliceData(buffer)
		vectors[index].SetLen(len(buffer))
	}
	return convertResult(syscall.RawSyscall(syscall.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(&vectors)),
		uintptr(len(buffers))))
}

func convertResult(count, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
