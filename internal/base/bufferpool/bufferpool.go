// Package bufferpool provides reference-counted byte buffers in size classes, so that video bytes
// cause no garbage collection. A buffer that is never released is collected normally.
package bufferpool

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minSizeLog2 = 10
	// Each power of two has 1<<stepsLog2 classes, so a new buffer wastes at most a quarter of its size.
	stepsLog2  = 2
	classCount = (bits.UintSize - minSizeLog2) << stepsLog2
	// Buffers up to maxSmallCapacity are kept in pools, and larger ones in freeLists.
	maxSmallCapacity = 28 << 10
)

var (
	pools     [classCount]sync.Pool
	freeLists [classCount]freeList

	netGrowthBytes atomic.Int64
)

// GetNetGrowthBytes returns the bytes that have been allocated for large buffers, minus those that
// DropIdleBuffers has left to the garbage collector.
func GetNetGrowthBytes() int64 { return netGrowthBytes.Load() }

// Buffer is a pooled byte slice with a reference count.
type Buffer struct {
	// Bytes may be resliced freely. It must not be used after the last Release.
	Bytes      []byte
	storage    []byte
	class      int
	references atomic.Int32
}

// Get returns a buffer of the given length, with unspecified contents and one reference.
func Get(size int) *Buffer {
	class, capacity := findClass(size)
	var buffer *Buffer
	if capacity > maxSmallCapacity {
		buffer = takeIdleBuffer(freeLists[class:])
	} else {
		buffer, _ = pools[class].Get().(*Buffer)
	}
	if buffer == nil {
		buffer = allocateBuffer(class, capacity)
	}
	return buffer.activate(size)
}

func allocateBuffer(class, capacity int) *Buffer {
	buffer := &Buffer{storage: make([]byte, capacity), class: class}
	if capacity > maxSmallCapacity {
		netGrowthBytes.Add(int64(capacity))
	}
	return buffer
}

func (b *Buffer) activate(size int) *Buffer {
	b.Bytes = b.storage[:size]
	b.references.Store(1)
	return b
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
		if len(b.storage) > maxSmallCapacity {
			freeLists[b.class].push(b)
		} else {
			pools[b.class].Put(b)
		}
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
