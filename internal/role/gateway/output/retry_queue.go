package output

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// A message that is undelivered after maxMemoryDuration moves to the retryQueue, so that it holds back neither the
	// output's cursor nor its memory.
	maxMemoryDuration = time.Minute
	// maxLoadedCount entries of the retryQueue are in the dispatcher, where the cameras take turns. Each moves to the tail
	// after maxLoadedDuration. The ratio bounds the writes that a receiver causes by staying down.
	maxLoadedCount    = 1 << 15
	maxLoadedDuration = time.Hour
	loadPageSize      = 1000
	// maxConcurrentStoreCount lets the publisher store entries in batches.
	maxConcurrentStoreCount = 256

	// retryQueueSuffix turns an output's ID into the ID under which the event group keeps its retryQueue.
	retryQueueSuffix = "/retry"
)

// entryStore is the part of the event group that keeps messages. Its methods repeat until they succeed, and return false
// if ctx ends first.
type entryStore interface {
	storeEntry(ctx context.Context, entryTime clock.Time, entry storedMessage) bool
	// readEntries returns a page of the entries of listID, and the key to continue after unless it is the last.
	readEntries(ctx context.Context, listID string, options eventlog.ListOptions) ([]storedMessage, *eventlog.Key, bool)
}

// retryQueue is the durable queue of an output's undelivered messages. The event group only grows, so an entry leaves the
// queue when the start time passes it, and one that keeps failing is appended again.
//
// Invariant: every event before the output's cursor is delivered or refused, or has an entry at or after the start time.
// Each gateway keeps that for its own progress, so the entries that another one adds meanwhile only repeat deliveries.
type retryQueue struct {
	listID     string
	store      entryStore
	dispatcher *dispatcher
	clock      *clock.Clock
	// isObsolete reports whether the output no longer needs an entry.
	isObsolete func(storedMessage, *cluster.Event) bool
	// canStore is false while a gateway that could take over would not read the entries.
	canStore func() bool
	// tailTime is the time of the last entry, and readKey the key of the last one that was read. Only run uses them.
	tailTime clock.Time
	readKey  *eventlog.Key

	mutex sync.Mutex
	// unreadStart is at or before each unread entry.
	unreadStart clock.Time
	unreadCount int
	isCounted   bool
	// loadedTimes has the time of each entry that is in the dispatcher, in order, and loadedIDs their messages.
	loadedTimes list.List
	loadedIDs   map[string]bool
}

// retryQueueState is the part of an output's progress that its retryQueue determines.
type retryQueueState struct {
	start       clock.Time
	unreadCount int
	// isEmpty is false while the entries are not counted.
	isEmpty bool
}

func (q *retryQueue) getState() retryQueueState {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state := retryQueueState{start: q.unreadStart, unreadCount: q.unreadCount, isEmpty: q.isCounted && q.unreadCount == 0}
	if oldest := q.loadedTimes.Front(); oldest != nil {
		state.start, state.isEmpty = oldest.Value.(clock.Time), false
	}
	return state
}

// run moves messages between the dispatcher and the event group until ctx ends.
func (q *retryQueue) run(ctx context.Context) {
	for isRunning := q.countEntries(ctx); isRunning; isRunning = concurrency.Sleep(ctx, idleInterval) {
		if q.canStore() {
			q.storeMessages(ctx, q.dispatcher.takeExpiredMessages())
		}
		q.loadEntries(ctx)
	}
}

// countEntries finds the tail.
func (q *retryQueue) countEntries(ctx context.Context) bool {
	count, start := 0, q.getState().start
	q.tailTime = start - 1
	isComplete := visitEntries(ctx, q.store, q.listID, clock.Interval{Start: start, End: clock.MaxTime},
		func(page []storedMessage) {
			for _, entry := range page {
				count, q.tailTime = count+1, entry.key.Time
			}
		})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unreadCount, q.isCounted = count, isComplete
	return isComplete
}

// storeMessages dates each entry after the tail, whatever the clock says, so that none lands behind the reader.
func (q *retryQueue) storeMessages(ctx context.Context, messages []*pendingMessage) {
	var group sync.WaitGroup
	defer group.Wait()
	slots := make(chan struct{}, maxConcurrentStoreCount)
	for _, expired := range messages {
		entryTime := max(q.clock.Now(), q.tailTime+1)
		q.tailTime = entryTime
		firstStoredAt := expired.firstStoredAt
		if firstStoredAt.IsZero() {
			firstStoredAt = entryTime.Std()
		}
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			if q.store.storeEntry(ctx, entryTime, newStoredMessage(q.listID, expired.event, firstStoredAt, "")) {
				q.mutex.Lock()
				q.unreadCount++
				q.mutex.Unlock()
				q.dispatcher.finishMessage(expired)
			}
		})
	}
}

// loadEntries passes unread entries to the dispatcher, up to maxLoadedCount.
func (q *retryQueue) loadEntries(ctx context.Context) {
	for {
		q.mutex.Lock()
		options := eventlog.ListOptions{
			Interval: clock.Interval{Start: q.unreadStart, End: q.tailTime + 1}, After: q.readKey,
			Limit: min(maxLoadedCount-q.loadedTimes.Len(), loadPageSize),
		}
		hasUnread := q.unreadCount > 0
		q.mutex.Unlock()
		if !hasUnread || options.Limit <= 0 {
			return
		}
		page, next, isRead := q.store.readEntries(ctx, q.listID, options)
		if !isRead {
			return
		}
		for _, entry := range page {
			q.loadEntry(entry)
		}
		q.mutex.Lock()
		if q.readKey = next; next == nil {
			q.unreadStart, q.unreadCount = q.tailTime+1, 0
		} else { // Another gateway's entries were not counted.
			q.unreadStart, q.unreadCount = next.Time, max(q.unreadCount-len(page), 1)
		}
		q.mutex.Unlock()
	}
}

// loadEntry skips a second entry of one message, which a takeover can add.
func (q *retryQueue) loadEntry(entry storedMessage) {
	event, err := entry.decodeEvent()
	if err != nil || q.isObsolete(entry, event) { // An entry that cannot be decoded cannot be sent either.
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.loadedIDs[entry.ID] {
		return
	}
	q.loadedIDs[entry.ID] = true
	element := q.loadedTimes.PushBack(entry.key.Time)
	q.dispatcher.queueMessage(&pendingMessage{
		event: event, isRetry: true, deadline: time.Now().Add(maxLoadedDuration), firstStoredAt: entry.RefusedAt,
		finish: func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.loadedTimes.Remove(element)
			delete(q.loadedIDs, entry.ID)
		},
	})
}

// DismissRetries gives up the messages in an output's retryQueue.
func (s *Service) DismissRetries(ctx context.Context, name string) error {
	if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "dismissing retries"); err != nil {
		return err
	}
	return s.updateDefinition(ctx, name, func(stored *definition) { stored.DismissRetriesBefore = s.options.Clock.Now() })
}
