package publisher

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// transientBatchInterval limits the messages that segment events cause.
	transientBatchInterval = 20 * time.Millisecond
	maxFollowerBacklog     = 1 << 15
	// colocatedHoldTimeout bounds how long an event is withheld from a gateway on the publisher's
	// machine. It is ample for the write to reach another machine, and never waits for a slow fsync.
	colocatedHoldTimeout = 30 * time.Millisecond
)

// follower is the queue of one gateway's stream. The publisher's mutex protects it.
type follower[T any] struct {
	items      []T
	overflowed bool
	ready      chan struct{}
}

func newFollower[T any]() *follower[T] { return &follower[T]{ready: make(chan struct{}, 1)} }

func (f *follower[T]) push(item T) {
	if len(f.items) < maxFollowerBacklog {
		f.items = append(f.items, item)
	} else {
		f.overflowed = true
	}
	concurrency.SendSignal(f.ready)
}

func (f *follower[T]) takeItems() ([]T, error) {
	items := f.items
	f.items = nil
	if f.overflowed {
		return nil, eventlog.ErrOverflow
	}
	return items, nil
}

// runStream calls sendBatch now, whenever ready fires, and at least once in heartbeatInterval.
func (p *Publisher) runStream(ctx context.Context, ready <-chan struct{}, heartbeatInterval time.Duration,
	sendBatch func() error) error {
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := sendBatch(); err != nil {
			return err
		}
		heartbeat.Reset(tick.GetDelay(heartbeatInterval))
		select {
		case <-ready:
		case <-heartbeat.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-p.ctx.Done():
			return eventlog.ErrClosed
		}
	}
}

// serveResumable streams the events that are not yet stored, then all later ones. The gateway reads
// anything earlier from the record nodes.
func (p *Publisher) serveResumable(ctx context.Context, request eventlog.ResumableRequest,
	send func(eventlog.StreamBatch) error) error {
	follower, from := p.addResumableFollower()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.resumableFollowers, follower)
	}()
	sendBatch := func() error {
		entries, batch, err := p.takeStreamBatch(follower)
		if err != nil {
			return err
		}
		if request.Machine == p.env.Machine {
			p.waitForOtherMachine(entries)
		}
		batch.From = from
		for _, entry := range entries {
			batch.Records = append(batch.Records, entry.record)
		}
		return send(batch)
	}
	err := p.runStream(ctx, follower.ready, eventlog.HeartbeatInterval, sendBatch)
	if errors.Is(err, eventlog.ErrClosed) {
		_ = sendBatch() // Without it, the gateway takes the stop for a failure.
	}
	return err
}

func (p *Publisher) addResumableFollower() (*follower[*pendingEvent], clock.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	follower := newFollower[*pendingEvent]()
	for _, entry := range p.pending {
		if entry.record.Event.Type.IsResumable() {
			follower.items = append(follower.items, entry)
		}
	}
	p.resumableFollowers[follower] = struct{}{}
	return follower, p.streamStart
}

func (p *Publisher) takeStreamBatch(follower *follower[*pendingEvent]) ([]*pendingEvent, eventlog.StreamBatch, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	through := p.advancePosition()
	batch := eventlog.StreamBatch{Through: through, StoredThrough: p.getStoredPosition()}
	batch.IsFinal = p.ctx.Err() != nil && len(p.pending)+len(p.overflow) == 0
	entries, err := follower.takeItems()
	return entries, batch, err
}

// waitForOtherMachine keeps a consumer from seeing an event that exists on one machine only. A
// gateway on another machine needs no wait, because it stores the event if the publisher dies.
func (p *Publisher) waitForOtherMachine(entries []*pendingEvent) {
	timeout := time.After(colocatedHoldTimeout)
	for _, entry := range entries {
		select {
		case <-entry.stored:
		case <-timeout:
			return
		}
	}
}
