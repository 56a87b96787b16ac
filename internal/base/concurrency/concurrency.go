// Package concurrency has the channel and context operations that all roles share.
package concurrency

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SendSignal sends on channel without blocking. With a capacity of 1, the signals that arrive while
// the receiver is busy are coalesced.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel, on which nothing is sent, is closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
