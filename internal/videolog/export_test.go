package videolog

import "golang.org/x/time/rate"

// LimitBroadcasts replaces the reader's budget with one of requestCount requests that does not refill.
func (r *Reader) LimitBroadcasts(requestCount int) {
	r.broadcastBudget = rate.NewLimiter(0, requestCount)
}
