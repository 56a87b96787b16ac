package hub

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	durableSilenceTimeout = 10 * federation.DurableHeartbeatInterval
	updateTimeout         = 3 * eventlog.WriteTimeout
	// exportIdleInterval is how often an export without updates advances its cursor.
	exportIdleInterval = 5 * time.Second
	// maxReplayDuration is how long one export can keep a slot of Service.replaySlots.
	maxReplayDuration = 10 * time.Second
)

// setSynchronizing starts or stops the durable import, the export, their checkpoints and the polls for revocations.
func (l *link) setSynchronizing(isSynchronizer bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isRunning := l.stopSynchronizer != nil; {
	case isSynchronizer && !isRunning:
		var ctx context.Context
		ctx, l.stopSynchronizer = context.WithCancel(l.lifetime)
		l.adoptCheckpoint()
		l.service.tasks.Go(func() { l.repeatInSession(ctx, l.importEvents) })
		l.service.tasks.Go(func() { l.repeatInSession(ctx, l.exportUpdates) })
		l.service.tasks.Go(func() { l.runCheckpoints(ctx) })
		l.service.tasks.Go(func() { l.runRevocationPolls(ctx) })
	case !isSynchronizer && isRunning:
		l.stopSynchronizer()
		l.stopSynchronizer = nil
	}
}

func (l *link) repeatInSession(ctx context.Context, run func(context.Context, *gateway) error) {
	policy, errorLog := newRetryPolicy(), rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, policy.NextBackOff()) {
		target, sessionContext, release, err := l.joinSession(ctx)
		if err != nil {
			continue
		}
		startTime := time.Now()
		if err := run(sessionContext, target); sessionContext.Err() == nil {
			errorLog.Do(func() { l.service.env.Logger.Warn("synchronization with a cell failed", "cell", l.name, "error", err) })
		}
		if release(); time.Since(startTime) > maxRetryInterval {
			policy.Reset()
		}
	}
}

// importEvents follows the durable stream. The cursor passes an event only once the hub has stored it.
func (l *link) importEvents(ctx context.Context, target *gateway) error {
	request := federation.FollowRequest{Cursor: l.progress.get().ImportCursor, Since: l.definition.ImportSince}
	repeatLimiter := rate.NewLimiter(2*liveRate, liveBurst)
	return l.followStream(ctx, target, request, durableSilenceTimeout, func(batch federation.Batch) error {
		if len(batch.Cursor) > maxCursorLength {
			return fmt.Errorf("the cursor has %d bytes: the limit is %d", len(batch.Cursor), maxCursorLength)
		}
		if err := l.storeEvents(ctx, batch, repeatLimiter); err != nil {
			return err
		}
		l.progress.advance(len(batch.Events) > 0, func(current *checkpoint) {
			if current.ImportCursor = batch.Cursor; batch.IsComplete {
				current.ImportedThrough = batch.Time
			}
		})
		if batch.IsComplete {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.completeUntil = min(batch.Time.Add(-l.offset.high), l.service.env.Clock.Now())
		}
		return nil
	})
}

// storeEvents paces the events that are new to consumers, so that a backlog delays no other cell's alerts. Those that
// only another gateway has delivered cost a write, and wait for the cell's own repeatLimiter.
func (l *link) storeEvents(ctx context.Context, batch federation.Batch, repeatLimiter *rate.Limiter) error {
	s := l.service
	writes, writeContext := errgroup.WithContext(ctx)
	liveContext, cancel := context.WithTimeout(writeContext, liveSilenceTimeout) // The two streams can have different clocks.
	defer cancel()
	for _, event := range batch.Events {
		limiter := s.backlogLimiter
		if event.Type == cluster.EventAudit {
			limiter = s.auditLimiter
		} else if stored := l.receipts.find(liveContext, &event, batch.Time); stored != nil {
			writes.Go(func() error {
				select {
				case <-stored:
					return nil
				case <-writeContext.Done():
					return writeContext.Err()
				}
			})
			continue
		} else if s.feed.HasDelivered(&event) {
			limiter = repeatLimiter
		}
		if err := limiter.Wait(writeContext); err != nil {
			return cmp.Or(writes.Wait(), err)
		}
		if event.Type.IsStored() {
			writes.Go(func() error { return s.publisher.Store(writeContext, event) })
			s.metrics.durable.Inc()
		}
	}
	return writes.Wait()
}

// exportUpdates sends the cell the updates of its alerts that were made at the hub.
func (l *link) exportUpdates(ctx context.Context, target *gateway) error {
	s := l.service
	if err := s.replaySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { s.replaySlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(maxReplayDuration, releaseSlot).Stop()
	subscription, err := s.feed.Subscribe(
		feed.Filter{Types: []cluster.EventType{cluster.EventAlertUpdate}, CameraPrefix: l.name + ".", IsPinned: true},
		cmp.Or(l.progress.get().ExportCursor, feed.MakeCursor(l.definition.ExportSince)))
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		now := s.env.Clock.Now()
		deliveries, err := subscription.Drain(nil)
		cursor, isDrained := subscription.GetCursor(), subscription.IsDrained()
		isComplete := isDrained && subscription.IsComplete()
		if isDrained {
			releaseSlot()
		}
		if err = cmp.Or(err, l.sendUpdates(ctx, target, deliveries)); err != nil {
			return err
		}
		l.progress.advance(len(deliveries) > 0, func(current *checkpoint) {
			if current.ExportCursor = cursor; isComplete {
				current.ExportedThrough = now
			}
		})
		select {
		case <-subscription.Ready():
		case <-time.After(exportIdleInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendUpdates returns nil once the cell has stored the updates that did not come from it.
func (l *link) sendUpdates(ctx context.Context, target *gateway, deliveries []feed.Delivery) error {
	var batch federation.Batch
	for _, delivery := range deliveries {
		if delivery.Event.Import == nil {
			batch.Events = append(batch.Events, *delivery.Event)
		}
	}
	if len(batch.Events) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	body, _, err := target.open(ctx, l.service.env.Clock, federation.UpdatePath, batch)
	if err != nil {
		return err
	}
	return body.Close()
}
