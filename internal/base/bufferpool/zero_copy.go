package bufferpool

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// From minZeroCopyCapacity up, a buffer's address and capacity are multiples of heapPageSize.
	minZeroCopyCapacity = 64 << 10
	heapPageSize        = 8 << 10
)

// GetZeroCopy is Get for a buffer that a socket may send by reference. After a connection fails, the
// kernel can still transmit its pages at any later time, so the caller must write only ciphertext to it.
// It returns an ordinary buffer where sending by reference is impossible or gains nothing. The pages of a
// new zero-copy buffer are resident.
func GetZeroCopy(size int) *Buffer {
	class, capacity := findClass(size)
	if capacity < minZeroCopyCapacity || runtime.GOOS != "linux" || os.Getpagesize() > heapPageSize {
		return Get(size)
	}
	buffer := takeIdleBuffer(zeroCopyLists[class:])
	if buffer == nil {
		buffer = allocateBuffer(class, capacity)
		buffer.isZeroCopy = true
		clear(buffer.storage) // faults the pages in
		// Unlike a cleanup, a finalizer runs before the heap reuses the addresses. They get new pages,
		// and the kernel keeps the old ones for as long as it refers to them.
		runtime.SetFinalizer(unsafe.SliceData(buffer.storage), func(start *byte) {
			_ = unix.Madvise(unsafe.Slice(start, capacity), unix.MADV_DONTNEED) // fails only for locked memory
		})
	}
	return buffer.activate(size)
}

// IsZeroCopy reports whether a socket may send b by reference. A nil buffer may not.
func (b *Buffer) IsZeroCopy() bool { return b != nil && b.isZeroCopy }
