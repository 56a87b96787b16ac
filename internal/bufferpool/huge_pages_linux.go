package bufferpool

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// Below minHugePoolBytes of large buffers, huge pages would add more RSS than they save CPU.
	minHugePoolBytes = 8 << 20
)

// adviseHugePages asks for transparent huge pages in the part of the heap around storage. They make
// copies, vmsplice and direct I/O cheaper (journal/recording-cpu.md). The advice changes no contents, and may fail.
func adviseHugePages(storage []byte) {
	if netGrowthBytes.Load() < minHugePoolBytes {
		return
	}
	address := uintptr(unsafe.Pointer(unsafe.SliceData(storage)))
	start, end := address&^(hugePageSize-1), (address+uintptr(len(storage))+hugePageSize-1)&^(hugePageSize-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
