package planner

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

// backoffRange bounds a delay that doubles with each failure. It returns to initial after maximum without a failure.
type backoffRange struct{ initial, maximum time.Duration }

var (
	cameraBackoffRange = backoffRange{initial: 2 * time.Second, maximum: 5 * time.Minute}
	siteBackoffRange   = backoffRange{initial: 2 * cameraBackoffRange.initial, maximum: time.Minute}
	nodeBackoffRange   = backoffRange{initial: 30 * time.Second, maximum: time.Hour}
)

// retryBackoff is the time before which something that has failed is not tried again. The zero value is inactive.
type retryBackoff struct {
	policy *backoff.ExponentialBackOff
	delay  time.Duration
	until  time.Time
}

func (b *retryBackoff) isActive(now time.Time) bool { return now.Before(b.until) }

// isRepeated reports whether the backoff is active after more than one failure.
func (b *retryBackoff) isRepeated(now time.Time) bool {
	return b.isActive(now) && b.delay > b.policy.InitialInterval
}

// extend records a failure at now. One during an active backoff starts the same delay again.
func (b *retryBackoff) extend(now time.Time, limits backoffRange) {
	if b.policy == nil || now.Sub(b.until) > limits.maximum {
		b.policy = &backoff.ExponentialBackOff{InitialInterval: limits.initial, MaxInterval: limits.maximum, Multiplier: 2}
	}
	if !b.isActive(now) {
		b.delay = b.policy.NextBackOff()
	}
	b.until = now.Add(b.delay)
}
