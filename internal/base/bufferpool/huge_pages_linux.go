package bufferpool

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// heapChunkSize is the unit in which Go maps its heap: two huge pages.
	heapChunkSize = 4 << 20
	// Below minHugePoolBytes of large buffers, huge pages would add more RSS than they save CPU.
	minHugePoolBytes = 8 << 20
)

// advisedChunks has the address of each chunk that has the advice. madvise excludes the process's page
// faults, so a call for each buffer stalls a burst of allocations (journal/reconnect-storm.md).
var advisedChunks sync.Map

// adviseHugePages asks for transparent huge pages in the part of the heap around storage. They make
// copies, vmsplice and direct I/O cheaper (journal/recording-cpu.md). The advice changes no contents, and may fail.
func adviseHugePages(storage []byte) {
	if netGrowthBytes.Load() < minHugePoolBytes {
		return
	}
	address := uintptr(unsafe.Pointer(unsafe.SliceData(storage)))
	for chunk := address &^ (heapChunkSize - 1); chunk < address+uintptr(len(storage)); chunk += heapChunkSize {
		if _, isAdvised := advisedChunks.LoadOrStore(chunk, nil); !isAdvised {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, chunk, heapChunkSize, unix.MADV_HUGEPAGE)
		}
	}
}
