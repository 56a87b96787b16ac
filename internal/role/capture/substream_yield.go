package capture

import (
	"errors"
	"sync"
	"time"
)

// yieldDuration covers two connection attempts of the owner.
const yieldDuration = 3 * redialInterval

var (
	errSubstreamYielded  = errors.New("the standby closed its session, because the camera refuses the owner's")
	errMainStreamYielded = errors.New("the standby closed its session, because the camera refuses the owner's substream")
	errYieldedToMain     = errors.New("the session was closed, because the camera refuses the main stream")
)

// substreamYield decides when a standby closes its substream session, which may be the only one that the camera allows,
// so that the owner can have it. The owner serves the live view and the analysis status, and alerts without a delay.
// The camera may refuse the owner for another reason. The standby's analysis is then the only one, so it reconnects
// after yieldDuration and waits 8 times as long before each further yield. A camera may also limit the sessions of
// both streams together, so sessionArbiter applies the same schedule to other sessions.
type substreamYield struct {
	mutex          sync.Mutex
	isOwnerRefused bool
	// waitStart is the time of this node's first frame since the owner's refusal began or since the last yield, or zero.
	waitStart  time.Time
	yieldCount int // during the current refusal
	// end is that of the latest yield. The camera may limit the sessions of both streams together, so neither dials before.
	end time.Time
}

func (y *substreamYield) setOwnerRefused(isRefused bool) {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if y.isOwnerRefused = isRefused; !isRefused {
		y.waitStart, y.yieldCount = time.Time{}, 0
	}
}

// isDue is called for each substream frame. It requires a new report of the refusal after it has returned true.
func (y *substreamYield) isDue(now time.Time) bool {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if !y.isOwnerRefused {
		return false
	}
	if y.waitStart.IsZero() {
		y.waitStart = now
	}
	if now.Sub(y.waitStart) < yieldDuration<<(3*y.yieldCount) {
		return false
	}
	y.isOwnerRefused, y.waitStart, y.end = false, time.Time{}, now.Add(yieldDuration)
	y.yieldCount++
	return true
}

// getRemainingTime is not positive outside a yield.
func (y *substreamYield) getRemainingTime() time.Duration {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	return time.Until(y.end)
}
