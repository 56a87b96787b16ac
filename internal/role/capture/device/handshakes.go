package device

import (
	"time"

	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// The time between a device's extra handshakes doubles in this range.
const minExtraInterval, maxExtraInterval = time.Second, 8 * time.Second

// handshakeBudget limits the handshakes that start beside one that the device has begun to answer, or while it answers others late. A device that serves
// requests in turn is only slowed by them. They are needed for a handshake that will never end, and a timely one shows that
// the device has no queue.
type handshakeBudget struct {
	grantedAt, requestedAt, lateResponseAt time.Time
	grantCount                             int // since the latest timely handshake
}

func (b *handshakeBudget) countWaitingNodes(now time.Time) int {
	if now.Sub(b.requestedAt) < 2*rtsp.DialTimeout {
		return 1
	}
	return 0
}

// AllowExtraHandshake implements rtsp.Budget.
func (s *Stream) AllowExtraHandshake(isAnswered bool) bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	budget, now := &s.device.handshakes, time.Now()
	if !isAnswered && now.Sub(budget.lateResponseAt) > maxExtraInterval {
		return true
	}
	budget.requestedAt = now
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
