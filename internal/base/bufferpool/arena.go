package bufferpool

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	pageSize = 4 << 10
	// slabSize holds three of the largest ordinary segments. A larger buffer gets a slab of its own size.
	slabSize = 8 << 20
	// A slab is retired once leaks have taken 1/slabBytesPerLeakedByte of it.
	slabBytesPerLeakedByte = 4
)

// arena allocates page ranges of slabs by address-ordered first fit, and merges adjacent free ranges. So memory that one
// size has released serves every other size, and the ranges in use stay together (journal/buffer-memory.md).
//
// Slabs are on the Go heap. A range that is never released is never reused, so a slice of it stays valid.
type arena struct {
	// growthMutex makes concurrent requests share one new slab. Its allocation, which may clear it, blocks no other call.
	growthMutex sync.Mutex
	mutex       sync.Mutex
	slabs       []*slab
	// totalBytes is the size of the slabs, and usedBytes that of the allocations.
	totalBytes, usedBytes atomic.Int64
}

type slab struct {
	memory                 []byte
	free                   []byteRange // in order, and never adjacent
	freeBytes, leakedBytes int
	wasUsedSinceTrim       bool
}

type byteRange struct{ start, end int }

// allocation is a range in use. Its slab is nil if there is none.
type allocation struct {
	slab *slab
	byteRange
}

func (a allocation) getBytes() []byte { return a.slab.memory[a.start:a.end:a.end] }

func roundUpToPage(size int) int { return (size + pageSize - 1) &^ (pageSize - 1) }

// allocateRange takes a multiple of pageSize.
func (a *arena) allocateRange(size int) allocation {
	a.usedBytes.Add(int64(size))
	if found := a.takeFirstFit(size); found.slab != nil {
		return found
	}
	a.growthMutex.Lock()
	defer a.growthMutex.Unlock()
	if found := a.takeFirstFit(size); found.slab != nil {
		return found
	}
	added := &slab{memory: make([]byte, max(size, slabSize)), wasUsedSinceTrim: true}
	added.addFreeRange(byteRange{size, len(added.memory)})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.slabs = append(a.slabs, added)
	a.totalBytes.Add(int64(len(added.memory)))
	return allocation{added, byteRange{0, size}}
}

func (a *arena) takeFirstFit(size int) allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, s := range a.slabs {
		if s.freeBytes < size {
			continue
		}
		for index, free := range s.free {
			if free.end-free.start < size {
				continue
			}
			if s.free[index].start += size; s.free[index].start == free.end {
				s.free = slices.Delete(s.free, index, index+1)
			}
			s.freeBytes, s.wasUsedSinceTrim = s.freeBytes-size, true
			return allocation{s, byteRange{free.start, free.start + size}}
		}
	}
	return allocation{}
}

// releaseTail frees the bytes of used after keptSize, which is a multiple of pageSize.
func (a *arena) releaseTail(used *allocation, keptSize int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes.Add(int64(used.start + keptSize - used.end))
	used.slab.addFreeRange(byteRange{used.start + keptSize, used.end})
	if used.end = used.start + keptSize; keptSize == 0 {
		used.slab = nil
	}
}

func (s *slab) addFreeRange(added byteRange) {
	if added.start == added.end {
		return
	}
	s.freeBytes, s.wasUsedSinceTrim = s.freeBytes+added.end-added.start, true
	first, _ := slices.BinarySearchFunc(s.free, added.start, func(free byteRange, start int) int { return free.start - start })
	last := first
	if last < len(s.free) && s.free[last].start == added.end {
		added.end, last = s.free[last].end, last+1
	}
	if first > 0 && s.free[first-1].end == added.start {
		added.start, first = s.free[first-1].start, first-1
	}
	s.free = slices.Replace(s.free, first, last, added)
}

// recordLeak takes the allocation of a Buffer that has become unreachable.
func (a *arena) recordLeak(used *allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if used.slab != nil {
		used.slab.leakedBytes += used.end - used.start
	}
}

// dropIdleSlabs forgets the slabs that have been empty since its previous call, and those with too many leaks. The
// garbage collector frees each after the last use of its bytes.
func (a *arena) dropIdleSlabs() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.slabs = slices.DeleteFunc(a.slabs, func(s *slab) bool {
		isDropped := !s.wasUsedSinceTrim && s.freeBytes+s.leakedBytes == len(s.memory) ||
			s.leakedBytes >= len(s.memory)/slabBytesPerLeakedByte
		if s.wasUsedSinceTrim = false; isDropped {
			a.totalBytes.Add(-int64(len(s.memory)))
		}
		return isDropped
	})
}
