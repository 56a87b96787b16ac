package device

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// The time between a device's extra handshakes doubles in this range.
const minExtraInterval, maxExtraInterval = time.Second, 8 * time.Second

// waitValidity covers the time between two dials of a stream that waits for its handshake.
const waitValidity = 2 * rtsp.DialTimeout

// maxDeferral is below the time for which a handshake waits for a response.
const maxDeferral = 30 * time.Second

// handshakeBudget limits the handshakes that start beside one that the device has begun to answer, or while it answers others late. A device that serves
// requests in turn is only slowed by them. They are needed for a handshake that will never end, and a timely one shows that
// the device has no queue.
type handshakeBudget struct {
	grantedAt, requestedAt, lateResponseAt time.Time
	grantCount                             int // since the latest timely handshake
}

func (b *handshakeBudget) countWaitingNodes(now time.Time) int {
	if now.Sub(b.requestedAt) < waitValidity {
		return 1
	}
	return 0
}

// hasQueue reports whether the device makes progress, but late.
func (b *handshakeBudget) hasQueue(now time.Time) bool {
	return now.Sub(b.lateResponseAt) <= maxExtraInterval
}

func (s *Stream) isQueued(now time.Time) bool {
	return s.device.handshakes.hasQueue(now) && now.Sub(s.waitedAt) < waitValidity && !s.isReceiving.Load()
}

// IsQueuedAtDevice reports whether the stream waits in a queue in which other nodes wait too, or for its turn to log in.
// No other node would then do better.
func (s *Stream) IsQueuedAtDevice() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return s.isQueued(time.Now()) && s.device.total.WaitingNodeCount > 1 ||
		time.Since(s.turnAwaitedAt) < waitValidity && !s.isReceiving.Load()
}

// waitForMainStreams holds back a request of a substream or standby while a main stream of this node is in the device's queue.
// It does so for at most maxDeferral, since that handshake may never end.
func (s *Stream) waitForMainStreams(ctx context.Context) {
	for deadline := time.Now().Add(maxDeferral); time.Now().Before(deadline) && ctx.Err() == nil && s.followsMainStream(); {
		concurrency.Sleep(ctx, claimPollInterval)
	}
}

func (s *Stream) followsMainStream() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	if now := time.Now(); s.isQueued(now) && s.options.GetRank() < RankRequired {
		for other := range s.device.streams {
			if other.isQueued(now) && other.options.GetRank() == RankRecording {
				return true
			}
		}
	}
	return false
}

// AllowExtraHandshake implements rtsp.Budget.
func (s *Stream) AllowExtraHandshake(isAnswered bool) bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	budget, now := &s.device.handshakes, time.Now()
	if !isAnswered && !budget.hasQueue(now) {
		return true
	}
	budget.requestedAt, s.waitedAt = now, now
	if now.Sub(budget.grantedAt) < computeSharedDelay(budget.grantCount, s.device.total.WaitingNodeCount, minExtraInterval, maxExtraInterval) {
		return false
	}
	budget.grantedAt, budget.grantCount = now, budget.grantCount+1
	return true
}

// ObserveLateResponse implements rtsp.Budget.
func (s *Stream) ObserveLateResponse() {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.device.handshakes.lateResponseAt = time.Now()
}

// ObserveTimelyHandshake implements rtsp.Budget.
func (s *Stream) ObserveTimelyHandshake() {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.device.handshakes.grantCount = 0
}
