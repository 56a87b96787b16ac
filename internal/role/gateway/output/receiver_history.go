package output

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// receiverID identifies an output and its URL, without the secret that a URL can contain.
type receiverID string

func (d *definition) getReceiverID() receiverID {
	return receiverID(fmt.Sprintf("%x", sha256.Sum256([]byte(d.ID+d.Spec.URL))))
}

// getDeferralID is the ID under which the receiver's Retry-After counts. An operator's retry changes it, so no gateway's copy
// of an earlier delay applies.
func (d *definition) getDeferralID() receiverID {
	if d.RetryBefore == 0 {
		return d.getReceiverID()
	}
	return receiverID(fmt.Sprint(d.getReceiverID(), "-", int64(d.RetryBefore)))
}

// receiverHistory is what one receiver has replied. It outlives a worker, which each change of the output, retry and
// dismissal replaces, and the other gateways copy its retryTimes.
type receiverHistory struct {
	mutex sync.Mutex
	// retryTimes has the end of each queue's Retry-After.
	retryTimes    map[queueKey]time.Time
	lastRetryTime time.Time
	// confirmedAlerts has the alerts that the receiver confirmed last.
	confirmedAlerts recentAlerts
}

func newReceiverHistory() *receiverHistory {
	return &receiverHistory{retryTimes: map[queueKey]time.Time{}}
}

func (h *receiverHistory) setRetryDelay(key queueKey, delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if end := time.Now().Add(delay); end.After(h.retryTimes[key]) {
		h.retryTimes[key] = end
		if end.After(h.lastRetryTime) {
			h.lastRetryTime = end
		}
	}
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

// isDeferring reports whether the Retry-After of any queue lasts.
func (h *receiverHistory) isDeferring() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Now().Before(h.lastRetryTime)
}

func (h *receiverHistory) listRetryDelays() map[queueKey]time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delays := map[queueKey]time.Duration{}
	for key, end := range h.retryTimes {
		if delay := time.Until(end); delay > 0 {
			delays[key] = delay
		}
	}
	return delays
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

func (s *Service) getHistory(id receiverID) *receiverHistory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.histories[id] == nil {
		s.histories[id] = newReceiverHistory()
	}
	return s.histories[id]
}

// pruneHistories requires the mutex.
func (s *Service) pruneHistories(definitions []definition) {
	isCurrent := map[receiverID]bool{}
	for _, stored := range definitions {
		isCurrent[stored.getReceiverID()], isCurrent[stored.getDeferralID()] = true, true
	}
	maps.DeleteFunc(s.histories, func(id receiverID, _ *receiverHistory) bool { return !isCurrent[id] })
}

func (s *Service) listRetryDelays() map[receiverID]map[queueKey]time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byReceiver := map[receiverID]map[queueKey]time.Duration{}
	for id, history := range s.histories {
		if history.isDeferring() {
			byReceiver[id] = history.listRetryDelays()
		}
	}
	return byReceiver
}

func (s *Service) mergeRetryDelays(byReceiver map[receiverID]map[queueKey]time.Duration) {
	for id, delays := range byReceiver {
		history := s.getHistory(id)
		for key, delay := range delays {
			history.setRetryDelay(key, delay)
		}
	}
}
