package output

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// receiverHistory is what one receiver has replied. It outlives a worker, which each change of the output, retry and
// dismissal replaces.
type receiverHistory struct {
	mutex sync.Mutex
	// retryTimes has the end of each queue's Retry-After.
	retryTimes map[queueKey]time.Time
	// confirmedAlerts has the alerts that the receiver confirmed last.
	confirmedAlerts recentAlerts
}

func newReceiverHistory() *receiverHistory {
	return &receiverHistory{retryTimes: map[queueKey]time.Time{}}
}

func (h *receiverHistory) setRetryDelay(key queueKey, delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retryTimes[key] = time.Now().Add(delay)
}

// getRetryDelay returns at most zero if the receiver accepts an attempt of the queue now.
func (h *receiverHistory) getRetryDelay(key queueKey) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delay := time.Until(h.retryTimes[key])
	if delay <= 0 {
		delete(h.retryTimes, key)
	}
	return delay
}

func (h *receiverHistory) addConfirmedAlert(event *cluster.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.confirmedAlerts.addAlert(event)
}

func (h *receiverHistory) copyConfirmedAlerts() recentAlerts {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.confirmedAlerts.clone()
}
