package auth

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// ThrottleWindow is the period over which failed sign-in attempts are counted.
const ThrottleWindow = time.Minute

const (
	maxFailuresPerUserAndAddress = 10
	maxFailuresPerAddress        = 100
	maxThrottleEntries           = 65536
)

// loginThrottle limits failed attempts by client address. No limit applies to a user name alone,
// since that would let anybody lock an operator out.
type loginThrottle struct {
	mutex   sync.Mutex
	windows *simplelru.LRU[throttleKey, *failureWindow]
}

type throttleKey struct {
	address, user string
	limit         int
}

type failureWindow struct {
	start time.Time
	count int
}

func newLoginThrottle() *loginThrottle {
	windows, _ := simplelru.NewLRU[throttleKey, *failureWindow](maxThrottleEntries, nil) // fails only for a size below 1
	return &loginThrottle{windows: windows}
}

func getThrottleKeys(attempt Login) []throttleKey {
	return []throttleKey{
		{address: attempt.ClientAddress, user: attempt.User, limit: maxFailuresPerUserAndAddress},
		{address: attempt.ClientAddress, limit: maxFailuresPerAddress},
	}
}

// charge counts an attempt as failed in advance, so that parallel attempts cannot pass the limit.
func (t *loginThrottle) charge(attempt Login, now time.Time) (allowed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range getThrottleKeys(attempt) {
		window, found := t.windows.Get(key)
		if !found || now.Sub(window.start) >= ThrottleWindow {
			window = &failureWindow{start: now}
			t.windows.Add(key, window)
		}
		if window.count >= key.limit {
			return false
		}
		window.count++
	}
	return true
}

// refund undoes charge for an attempt that succeeded.
func (t *loginThrottle) refund(attempt Login) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range getThrottleKeys(attempt) {
		if window, found := t.windows.Peek(key); found {
			window.count = max(window.count-1, 0)
		}
	}
}
