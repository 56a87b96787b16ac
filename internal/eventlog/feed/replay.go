package feed

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	replayQueueSize     = 1024
	replayRetryInterval = 500 * time.Millisecond
)

// startReplay queues the delivered events after start. Those that are no longer in memory come from
// the record nodes in the background, so that live events never wait for them. The caller holds the
// mutex.
func (f *Feed) startReplay(subscription *Subscription, start cursor) {
	// Others covers publishers that were removed before this feed started.
	request := eventlog.ReplayRequest{
		Sources: map[string]eventlog.PositionRange{}, Others: eventlog.PositionRange{After: start.getOldestPosition(),
			Through: f.startTime},
	}
	needsStores := request.Others.After < request.Others.Through
	for name, source := range f.sources {
		positions := eventlog.PositionRange{After: start.getPosition(name, source.node.JoinedAt), Through: source.recentStart}
		request.Sources[name] = positions
		needsStores = needsStores || positions.After < positions.Through
	}
	for _, recent := range f.recent {
		if recent.record.Position > request.Sources[recent.record.Source].After {
			subscription.offerResumable(Delivery{&recent.record.Event, recent.cursor})
		}
	}
	if needsStores && slices.ContainsFunc(subscription.types, cluster.EventType.IsResumable) {
		ctx, cancel := context.WithCancel(f.ctx)
		replayed := make(chan Delivery, replayQueueSize)
		subscription.replayed, subscription.cancelReplay = replayed, cancel
		f.group.Go(func() { f.replayStored(ctx, request, start, replayed, subscription) })
	}
}

// replayStored closes replayed only after it has sent every event that request selects.
func (f *Feed) replayStored(ctx context.Context, request eventlog.ReplayRequest, start cursor, replayed chan<- Delivery,
	subscription *Subscription) {
	sendRecords := func(records []eventlog.Record, complete bool) bool {
		for index := 0; complete && index < len(records); index++ {
			found := &records[index]
			_, known := request.Sources[found.Source]
			if !subscription.matchesEvent(&found.Event) || !known && found.Position <= start.getPosition(found.Source, 0) {
				continue
			}
			// Records arrive in position order, and the request covers every source up to startTime.
			progress := start.advanceTo(min(found.Position-1, f.startTime))
			progress.setPosition(found.Source, found.Position)
			select {
			case replayed <- Delivery{Event: &found.Event, Cursor: progress.encode()}:
				concurrency.SendSignal(subscription.ready)
			case <-ctx.Done():
				return false
			}
		}
		return true
	}
	for f.client.Replay(ctx, &request, sendRecords) != nil {
		if !concurrency.Sleep(ctx, replayRetryInterval) {
			return
		}
	}
	if ctx.Err() == nil {
		close(replayed)
		concurrency.SendSignal(subscription.ready)
	}
}
