package analysis

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// timeErrorResolution bounds the number of steps in a timeErrorHistory.
const timeErrorResolution = 50 * time.Millisecond

// timeErrorHistory bounds the time error of any past frame by the largest one since that frame.
type timeErrorHistory struct {
	mutex sync.Mutex
	steps []timeErrorStep // oldest first, with decreasing errors
}

type timeErrorStep struct {
	until     clock.Time
	timeError time.Duration
}

// ObserveTimeError takes how much earlier than captureTime the next offered frame may have been captured.
func (l *Lane) ObserveTimeError(captureTime clock.Time, timeError time.Duration) {
	history, rounded := &l.timeErrors, (timeError + timeErrorResolution - 1).Truncate(timeErrorResolution)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	count := len(history.steps)
	for count > 0 && history.steps[count-1].timeError <= rounded {
		count--
	}
	history.steps = append(history.steps[:count], timeErrorStep{captureTime, rounded})
}

func (h *timeErrorHistory) getTimeError(captureTime clock.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, step := range h.steps {
		if step.until >= captureTime || index == len(h.steps)-1 {
			return step.timeError
		}
	}
	return 0
}
