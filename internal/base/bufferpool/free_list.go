package bufferpool

import (
	"slices"
	"sync"
)

// freeList is a stack of idle buffers of one class. Unlike a sync.Pool, it strands no buffer on an
// idle processor and is not emptied by garbage collections.
type freeList struct {
	mutex   sync.Mutex
	buffers []*Buffer
	// unusedCount is the number of buffers at the bottom that have been idle since the last trim.
	unusedCount int
}

// takeIdleBuffer returns a buffer from the first of lists, or else one of less than twice that capacity,
// or nil. Without that choice each class would keep buffers for its own peak demand.
func takeIdleBuffer(lists []freeList) *Buffer {
	for index := range min(len(lists), 1<<stepsLog2) {
		if buffer := lists[index].pop(); buffer != nil {
			return buffer
		}
	}
	return nil
}

func (l *freeList) pop() *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.buffers) - 1
	if last < 0 {
		return nil
	}
	buffer := l.buffers[last]
	l.buffers, l.unusedCount = slices.Delete(l.buffers, last, last+1), min(l.unusedCount, last)
	return buffer
}

func (l *freeList) push(buffer *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, buffer)
}

func (l *freeList) trim() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, buffer := range l.buffers[:l.unusedCount] {
		netGrowthBytes.Add(-int64(len(buffer.storage)))
	}
	l.buffers = slices.Delete(l.buffers, 0, l.unusedCount)
	l.unusedCount = len(l.buffers)
}

// DropIdleBuffers leaves the large buffers that have been idle since its previous call to the
// garbage collector. A long-running process calls it periodically.
func DropIdleBuffers() {
	for class := range freeLists {
		freeLists[class].trim()
	}
}
