package volume

import (
	"time"

	"github.com/faircam/faircam/internal/base/tick"
)

// relaxedCommitPeriod equals the period at which a capture node reads main streams, so a copy from the same process waits for
// nothing. With a commit of one tick, a write stays 100 ms below the age at which its writer hedges.
const relaxedCommitPeriod = 4 * tick.Interval

// getCommitDelay returns the time until the next commit, which is at a tick and so needs no wakeup of its own. In a lightly loaded
// process, the thread switches of a commit cost more than its bytes (journal/commit-interval.md).
func getCommitDelay(interval, lastCommitTime time.Duration, isLightlyLoaded bool) time.Duration {
	switch {
	case interval < tick.Interval:
		return interval
	case interval == DefaultCommitInterval && isLightlyLoaded && lastCommitTime < tick.Interval:
		return tick.GetDelay(relaxedCommitPeriod)
	default:
		return tick.RoundUp(interval - tick.Interval)
	}
}
