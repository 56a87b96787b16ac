// Package window keeps bulk transfers from filling the network queues that alerts must pass.
//
// A queue cannot hold more bytes than are in flight, so this package bounds the bytes in flight and needs
// no knowledge of any link's rate. [Sender] bounds what a gateway sends to its clients, and [ReadLimiter]
// what it requests from record nodes. Both use a window whose limit follows the smallest delay of recent
// transfers toward a target, and which waiting transfers share by deficit round robin.
//
// That limit describes the link as it was, and changes only after a round trip through the queue. The bytes in
// flight are therefore also bounded by those that were recently delivered, which fall at once with the link's rate.
//
// A window stands for one FIFO queue. When a transfer completes, every transfer that was written before
// it has left that queue and waits for something else, such as a dead client or a slow disk. It then
// stops counting. At most one limit of bytes is therefore granted per round trip, and stalled transfers
// delay the others by at most probeInterval each (journal/alert-delivery.md).
package window

import (
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
)

const (
	// minHeldCount transfers are always allowed, so that one is sent while another is acknowledged.
	minHeldCount = 2
	// probeInterval is the time after which a full window that nothing has left grants one more transfer.
	probeInterval = 100 * time.Millisecond
	// maxGrowthFactor bounds each increase of the limit. A decrease is in proportion to the excess delay.
	maxGrowthFactor = 1.5
)

// settings are the constants of one kind of window. Limits are in bytes.
type settings struct {
	targetDelay                      time.Duration
	minLimit, initialLimit, maxLimit int64
	quantum                          int64
}

// claim is one transfer's place in one window.
type claim struct {
	// size is charged to the transfer's fair share, and cost to the limit.
	size, cost int64
	onGrant    func(now time.Time)
	grantedAt  time.Time
	isReleased bool
}

// window is not safe for concurrent use.
type window struct {
	settings
	waiting *fairqueue.Scheduler[*claim]
	held    []*claim // in order of grant or, once written, of that write
	used    int64
	limit   int64

	// deliveredSize is the size of the claims that were released before deliveredAt, and decays over twice the target
	// delay. releasedSize has the later ones.
	deliveredSize float64
	deliveredAt   time.Time
	releasedSize  int64
	// costPerDeliveredByte is the part of the limit that each byte of deliveredSize allows.
	costPerDeliveredByte float64

	lastGrantTime time.Time
	// The rest describes the time since adjustedAt.
	adjustedAt time.Time
	// maxFactor is the change of the limit that would have given the least delayed transfer the target delay.
	maxFactor float64
	wasFull   bool
}

func newWindow(constants settings) *window {
	return &window{
		settings: constants, limit: constants.initialLimit, costPerDeliveredByte: 1,
		waiting: fairqueue.NewScheduler[*claim](fairqueue.Config{Quantum: constants.quantum}),
	}
}

// enqueueClaim makes c wait in the flow called key. Call grantClaims afterwards.
func (w *window) enqueueClaim(key string, c *claim) {
	w.waiting.TryPush(key, c, c.size) // flows have no credit limit
}

// grantClaims grants as many waiting claims as the limit allows.
func (w *window) grantClaims(now time.Time) {
	if elapsed := now.Sub(w.deliveredAt); elapsed > 0 {
		w.deliveredSize, w.deliveredAt = w.deliveredSize*math.Exp(-float64(elapsed)/float64(2*w.targetDelay)), now
	}
	w.deliveredSize, w.releasedSize = w.deliveredSize+float64(w.releasedSize), 0
	limit := min(w.limit, max(int64(w.deliveredSize*w.costPerDeliveredByte), w.minLimit))
	for w.waiting.Len() > 0 {
		if w.used >= limit && len(w.held) >= minHeldCount && now.Sub(w.lastGrantTime) < probeInterval {
			w.wasFull = w.wasFull || w.used >= w.limit
			return
		}
		ticket, _ := w.waiting.TryPop()
		w.waiting.Done(ticket, ticket.Cost)
		if c := ticket.Item; !c.isReleased {
			c.grantedAt, w.lastGrantTime = now, now
			w.held, w.used = append(w.held, c), w.used+c.cost
			c.onGrant(now)
		}
	}
}

// recordWrite places c after the other granted claims. Claims that are granted together enter the queue in any order.
func (w *window) recordWrite(c *claim) {
	if index := slices.Index(w.held, c); index >= 0 {
		w.held = append(slices.Delete(w.held, index, index+1), c)
	}
}

// releaseClaim ends a waiting or granted claim that says nothing about the queue.
func (w *window) releaseClaim(c *claim) {
	if index := slices.Index(w.held, c); index >= 0 {
		w.held, w.used = slices.Delete(w.held, index, index+1), w.used-c.cost
		w.releasedSize += c.size
	}
	c.isReleased = true
}

// completeClaim ends a claim whose bytes have passed the queue after delay, and all that precede it in held.
// baseDelay is the part of delay that remains without a queue.
func (w *window) completeClaim(c *claim, delay, baseDelay time.Duration, now time.Time) {
	count := slices.Index(w.held, c) + 1
	for _, passed := range w.held[:count] {
		passed.isReleased, w.used, w.releasedSize = true, w.used-passed.cost, w.releasedSize+passed.size
	}
	w.held = slices.Delete(w.held, 0, count)
	// A transfer that was granted before the last adjustment does not show its effect.
	if !c.grantedAt.Before(w.adjustedAt) {
		w.maxFactor = max(w.maxFactor, float64(w.targetDelay+baseDelay)/float64(max(delay, baseDelay, 1)))
		if now.Sub(w.adjustedAt) >= 2*w.targetDelay {
			w.adjustLimit(now)
		}
	}
}

func (w *window) adjustLimit(now time.Time) {
	factor := min(w.maxFactor, maxGrowthFactor)
	if factor < 1 || w.wasFull {
		w.limit = min(max(int64(float64(w.limit)*factor), w.minLimit), w.maxLimit)
	}
	w.adjustedAt, w.maxFactor, w.wasFull = now, 0, false
}
