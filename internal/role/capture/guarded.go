package capture

import (
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/clock"
)

// guarded is a value with its own mutex. Readers get a copy, so a decision never combines two versions of it.
type guarded[T any] struct {
	mutex sync.Mutex
	value T
}

func (g *guarded[T]) load() T {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.value
}

// update calls change with the mutex locked. change must take no other lock.
func (g *guarded[T]) update(change func(*T)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change(&g.value)
}

// atomicTime is a clock.Time that is safe for concurrent use.
type atomicTime struct{ value atomic.Int64 }

func (t *atomicTime) load() clock.Time { return clock.Time(t.value.Load()) }

func (t *atomicTime) store(value clock.Time) { t.value.Store(int64(value)) }
