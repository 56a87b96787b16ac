// Package bufferpool provides reference-counted byte buffers, so that video bytes cause no garbage collection. A buffer
// that is never released is collected eventually.
package bufferpool

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// MaxSmallSize is the largest size that comes from a size class. A larger buffer is part of a slab, which it keeps in
	// memory, so an idle stream should not hold one.
	MaxSmallSize = 28 << 10

	minSizeLog2, maxSizeLog2 = 10, 15
	// Each power of two has 1<<stepsLog2 classes, so a small buffer wastes at most a quarter of its size.
	stepsLog2  = 2
	classCount = (maxSizeLog2 - minSizeLog2) << stepsLog2
)

var (
	smallBuffers [classCount]sync.Pool
	largeMemory  arena
	// largeBuffers have no storage while they are idle.
	largeBuffers = sync.Pool{New: func() any {
		buffer := &Buffer{allocation: &allocation{}}
		runtime.AddCleanup(buffer, largeMemory.recordLeak, buffer.allocation)
		return buffer
	}}
)

// GetNetGrowthBytes returns the bytes that have been allocated for large buffers, minus those that
// DropIdleBuffers has left to the garbage collector.
func GetNetGrowthBytes() int64 { return largeMemory.totalBytes.Load() }

// GetUsedBytes returns the size of the large buffers that have not been released.
func GetUsedBytes() int64 { return largeMemory.usedBytes.Load() }

// DropIdleBuffers leaves the memory for large buffers that has been idle since its previous call to the
// garbage collector. A long-running process calls it periodically.
func DropIdleBuffers() { largeMemory.dropIdleSlabs() }

// Buffer is a pooled byte slice with a reference count.
type Buffer struct {
	// Bytes may be resliced freely. It must not be used after the last Release.
	Bytes      []byte
	storage    []byte
	class      int         // of a small buffer
	allocation *allocation // nil for a small buffer
	references atomic.Int32
}

// Get returns a buffer of the given length, with unspecified contents and one reference.
func Get(size int) *Buffer {
	var buffer *Buffer
	if size > MaxSmallSize {
		buffer = largeBuffers.Get().(*Buffer)
		*buffer.allocation = largeMemory.allocateRange(roundUpToPage(size))
		buffer.storage = buffer.allocation.getBytes()
	} else {
		class, capacity := findClass(size)
		if buffer, _ = smallBuffers[class].Get().(*Buffer); buffer == nil {
			buffer = &Buffer{storage: make([]byte, capacity), class: class}
		}
	}
	buffer.Bytes = buffer.storage[:size]
	buffer.references.Store(1)
	return buffer
}

// Truncate sets Bytes to the first size bytes of the buffer's capacity, and returns the pages after them to the pool. The
// caller must hold the only reference.
func (b *Buffer) Truncate(size int) {
	if b.Bytes = b.storage[:size:size]; b.allocation != nil {
		largeMemory.releaseTail(b.allocation, max(roundUpToPage(size), pageSize))
		b.storage = b.allocation.getBytes()
	}
}

// Copy returns a buffer that holds a copy of data.
func Copy(data []byte) *Buffer {
	buffer := Get(len(data))
	copy(buffer.Bytes, data)
	return buffer
}

// Retain adds a reference and returns b.
func (b *Buffer) Retain() *Buffer {
	if b.references.Add(1) <= 1 {
		panic("bufferpool: Retain called on a released buffer")
	}
	return b
}

// Release drops a reference. The last one returns the buffer to its pool. A nil buffer is ignored.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch remaining := b.references.Add(-1); {
	case remaining == 0:
		b.Bytes = nil
		if b.allocation == nil {
			smallBuffers[b.class].Put(b)
			return
		}
		b.storage = nil
		largeMemory.releaseTail(b.allocation, 0)
		largeBuffers.Put(b)
	case remaining < 0:
		panic("bufferpool: Release called on a released buffer")
	}
}

func findClass(size int) (class, capacity int) {
	last := max(size-1, 1<<minSizeLog2)
	log2 := bits.Len(uint(last)) - 1
	shift := log2 - stepsLog2
	step := last >> shift
	return (log2-minSizeLog2)<<stepsLog2 + step - 1<<stepsLog2, (step + 1) << shift
}
