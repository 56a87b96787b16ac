package hub

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// maxReceiptCount bounds one cell's receipts, which accumulate only while its checkpoint is behind. Events without
	// one are stored again, at the backlog rate.
	maxReceiptCount = 1 << 14
	// receiptMargin is how long a receipt outlasts the complete_until of the checkpoint, whose cursor can be a little older.
	receiptMargin    = 10 * time.Second
	livePollInterval = 25 * time.Millisecond
)

// liveReceipts has the events that a link's live stream has published, until the stored checkpoint has passed them. The
// durable stream neither stores nor paces those, however far behind it is, and also after a change of synchronizer.
// The zero value is ready to use.
type liveReceipts struct {
	mutex      sync.Mutex
	byIdentity map[eventlog.Identity]receipt
	// streamTime is the cell's time of the latest live batch.
	streamTime clock.Time
}

type receipt struct {
	stored      <-chan struct{}
	publishedAt clock.Time
}

func (r *liveReceipts) add(event *cluster.Event, added receipt) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byIdentity == nil {
		r.byIdentity = map[eventlog.Identity]receipt{}
	}
	if added.stored != nil && len(r.byIdentity) < maxReceiptCount {
		r.byIdentity[eventlog.GetIdentity(event)] = added
	}
}

func (r *liveReceipts) setStreamTime(cellTime clock.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streamTime = cellTime
}

// find returns the channel that is closed once event is stored, or nil if the live stream has not published it. Both
// streams get a new event at once, so it first waits until the live one has passed sentAt, or until ctx ends.
func (r *liveReceipts) find(ctx context.Context, event *cluster.Event, sentAt clock.Time) <-chan struct{} {
	for {
		r.mutex.Lock()
		stored, hasPassed := r.byIdentity[eventlog.GetIdentity(event)].stored, r.streamTime > sentAt
		r.mutex.Unlock()
		if stored != nil || hasPassed || !concurrency.Sleep(ctx, livePollInterval) {
			return stored
		}
	}
}

// deleteBefore forgets the events that a checkpoint with completeUntil has passed.
func (r *liveReceipts) deleteBefore(completeUntil clock.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byIdentity, func(_ eventlog.Identity, old receipt) bool {
		return old.publishedAt.Add(receiptMargin) < completeUntil
	})
	if len(r.byIdentity) == 0 {
		r.byIdentity = nil // A map keeps the memory of its largest size.
	}
}
