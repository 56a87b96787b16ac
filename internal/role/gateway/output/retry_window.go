package output

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// retryWindow is the congestion window of the attempts that follow repeated timeouts. A receiver may still process a
// request whose attempt has ended, so a fixed number of retries can keep its queue longer than attemptTimeout forever. Each
// timeout halves the window, down to one attempt, and each success adds one. Slots are granted in arrival order.
type retryWindow struct {
	// firstWaiter is held by the one goroutine that waits for changed.
	firstWaiter, changed chan struct{}

	mutex               sync.Mutex
	size, inFlightCount int
}

func newRetryWindow() *retryWindow {
	return &retryWindow{firstWaiter: make(chan struct{}, 1), changed: make(chan struct{}, 1), size: retrySlotCount}
}

// acquireSlot returns false if timeout passes or ctx ends first.
func (w *retryWindow) acquireSlot(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case w.firstWaiter <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-w.firstWaiter }()
	for !w.tryAcquireSlot() {
		select {
		case <-w.changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (w *retryWindow) tryAcquireSlot() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.inFlightCount >= w.size {
		return false
	}
	w.inFlightCount++
	return true
}

func (w *retryWindow) releaseSlot() { w.updateState(func() { w.inFlightCount-- }) }

func (w *retryWindow) recordSuccess() {
	w.updateState(func() { w.size = min(w.size+1, retrySlotCount) })
}

// recordTimeout opens the whole window if wasOvertaken: the receiver promptly confirmed a later attempt, so a queue did
// not cause the timeout.
func (w *retryWindow) recordTimeout(wasOvertaken bool) {
	w.updateState(func() {
		if w.size = max(w.size/2, 1); wasOvertaken {
			w.size = retrySlotCount
		}
	})
}

func (w *retryWindow) updateState(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	concurrency.SendSignal(w.changed)
}
