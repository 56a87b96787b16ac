package window

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// The delay of a read includes its disk's, so the target is above what the fastest of several disks needs.
var readSettings = settings{
	targetDelay: 50 * time.Millisecond, minLimit: 1 << 20, initialLimit: 2 << 20, maxLimit: 8 << 20, quantum: 1 << 20,
}

// ReadLimiter bounds the bytes that a gateway has requested and not yet received. It is safe for concurrent use.
type ReadLimiter struct {
	mutex  sync.Mutex
	window *window
	// readCounts has the number of waiting and running reads of each key.
	readCounts map[string]int
}

// NewReadLimiter returns a limiter without reads.
func NewReadLimiter() *ReadLimiter {
	return &ReadLimiter{window: newWindow(readSettings), readCounts: map[string]int{}}
}

type priorityKey struct{}

// WithPriority marks the reads of ctx as the start of a playback, which waits behind no other read.
func WithPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, true)
}

// RunRead calls read, which receives about size bytes, when the window has room. Reads with the same key
// have one share of the window together.
func (l *ReadLimiter) RunRead(ctx context.Context, key string, size int64, read func() error) (err error) {
	granted := make(chan struct{})
	c := &claim{size: size, cost: size, onGrant: func(time.Time) { close(granted) }}
	hasPriority := ctx.Value(priorityKey{}) != nil
	if hasPriority {
		key = fmt.Sprintf("%p", c) // Expedite serves only the head of a flow
	}
	l.updateWindow(func() {
		l.readCounts[key]++
		l.window.enqueueClaim(key, c)
		if hasPriority {
			l.window.waiting.Expedite(key)
		}
	})
	defer l.updateWindow(func() {
		if err == nil {
			l.window.completeClaim(c, time.Since(c.grantedAt), 0, time.Now())
		} else {
			l.window.releaseClaim(c)
		}
		l.readCounts[key]--
		if l.readCounts[key] == 0 {
			delete(l.readCounts, key)
			l.window.waiting.Remove(key)
		}
	})
	for {
		select {
		case <-granted:
			return read()
		case <-time.After(probeInterval):
			l.updateWindow(func() {})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *ReadLimiter) updateWindow(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	l.window.grantClaims(time.Now())
}
