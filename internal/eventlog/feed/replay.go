package feed

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	replayQueueSize     = 1024
	replayRetryInterval = 500 * time.Millisecond
	// maxOrderingDelay is how long newer events of an ordered subscription wait for one page of its replay.
	maxOrderingDelay = time.Second
)

// getReplayRange returns the positions after start whose events are not in memory.
func (s *source) getReplayRange(start *cursor) eventlog.PositionRange {
	return eventlog.PositionRange{After: start.getPosition(s.node.Name, s.node.JoinedAt), Through: s.recentStart}
}

// startReplay queues the delivered events after start. Those that are no longer in memory come from
// the record nodes in the background. The caller holds the mutex.
func (f *Feed) startReplay(subscription *Subscription, start cursor) {
	if !slices.ContainsFunc(subscription.types, cluster.EventType.IsResumable) {
		return
	}
	subscription.start = &start
	// Others covers publishers that were removed before this feed started.
	request := eventlog.ReplayRequest{
		Sources: map[string]eventlog.PositionRange{}, Others: eventlog.PositionRange{After: start.getOldestPosition(),
			Through: f.startTime},
	}
	if subscription.cameraPrefix != "" { // A hub has one such subscription for each cell.
		request.Selection = &eventlog.ReplaySelection{Types: subscription.types, CameraPrefix: subscription.cameraPrefix}
	}
	needsStores := request.Others.After < request.Others.Through
	var newestJoin clock.Time
	for name, source := range f.sources {
		positions := source.getReplayRange(&start)
		request.Sources[name], newestJoin = positions, max(newestJoin, source.node.JoinedAt)
		subscription.addPendingRange(source)
		needsStores = needsStores || positions.After < positions.Through
	}
	f.offerRecentEvents(subscription, request.Sources)
	if needsStores {
		ctx, cancel := context.WithCancel(f.ctx)
		replayed := make(chan queuedRecord, replayQueueSize)
		subscription.replayed, subscription.cancelReplay = replayed, cancel
		progress, pendingRanges := start, maps.Clone(subscription.pendingRanges)
		progress.newestJoin = min(progress.newestJoin, newestJoin) // A source that this feed lacks has no cap.
		f.group.Go(func() { f.replayStored(ctx, request, progress, pendingRanges, replayed, subscription) })
	}
}

// replayStored closes replayed only after it has sent every event that request selects. For the sources in
// pendingRanges it also sends those that the filter excludes, which complete the chain of positions. Without them, as in
// a selective replay, such a range ends only once it has been read.
func (f *Feed) replayStored(ctx context.Context, request eventlog.ReplayRequest, progress cursor,
	pendingRanges map[string]*pendingRange, replayed chan<- queuedRecord, subscription *Subscription) {
	orderingTimer := time.AfterFunc(maxOrderingDelay, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		subscription.waitsForReplay = false
		concurrency.SendSignal(subscription.ready)
	})
	defer orderingTimer.Stop()
	sendRecords := func(records []eventlog.Record, complete bool) bool {
		if !complete {
			return true
		}
		orderingTimer.Stop() // The time that the consumer takes does not count.
		defer orderingTimer.Reset(maxOrderingDelay)
		for index := range records {
			found := &records[index]
			_, known := request.Sources[found.Source]
			if !subscription.matchesEvent(&found.Event) && pendingRanges[found.Source] == nil ||
				!known && found.Position <= subscription.start.getPosition(found.Source, 0) {
				continue
			}
			// Records arrive in position order, and the request covers every source up to startTime.
			progress = progress.advanceTo(min(found.Position-1, f.startTime))
			progress.setPosition(found.Source, found.Position)
			select {
			case replayed <- queuedRecord{found, progress.encode()}:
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
