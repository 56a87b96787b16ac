package output

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// memoryStore is the event group of one retryQueue. An entry is readable before its writer learns that it is stored.
type memoryStore struct {
	mutex   sync.Mutex
	entries []storedMessage
}

func compareKeys(a, b eventlog.Key) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID))
}

func (s *memoryStore) findEntry(key eventlog.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.entries, key, func(entry storedMessage, key eventlog.Key) int {
		return compareKeys(entry.key, key)
	})
}

func (s *memoryStore) storeEntry(ctx context.Context, entryTime clock.Time, entry storedMessage) bool {
	s.mutex.Lock()
	entry.key = eventlog.Key{Time: entryTime, ID: fmt.Sprint(len(s.entries))}
	index, _ := s.findEntry(entry.key)
	s.entries = slices.Insert(s.entries, index, entry)
	s.mutex.Unlock()
	return concurrency.Sleep(ctx, 50*time.Millisecond)
}

func (s *memoryStore) readEntries(_ context.Context, _ string, options eventlog.ListOptions) (page []storedMessage,
	next *eventlog.Key, isRead bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := s.findEntry(eventlog.Key{Time: options.Interval.Start})
	for _, entry := range s.entries[index:] {
		if !options.Interval.Contains(entry.key.Time) || options.After != nil && compareKeys(entry.key, *options.After) <= 0 {
			continue
		}
		if len(page) == options.GetLimit() {
			return page, &page[len(page)-1].key, true
		}
		page = append(page, entry)
	}
	return page, nil, true
}

func newTestRetryQueue(store entryStore, queues *dispatcher, start clock.Time) *retryQueue {
	return &retryQueue{
		listID: "output" + retryQueueSuffix, store: store, dispatcher: queues, clock: clock.New(), unreadStart: start,
		isObsolete: func(storedMessage, *cluster.Event) bool { return false }, canStore: func() bool { return true },
		loadedIDs: map[string]bool{},
	}
}

// Each gateway starts from its predecessor's cursor and start time, and is killed at a random time. A fifth of the messages
// fail until the last gateway, which must find them all although its clock is behind the entries.
func TestTakeoversLoseNoMessageAndFailingOnesDoNotHoldTheCursor(t *testing.T) {
	const gatewayCount = 5
	for seed := range uint64(5) {
		clocktest.Run(t, func(t *testing.T) {
			random, store := rand.New(rand.NewPCG(seed, 0)), &memoryStore{}
			var mutex sync.Mutex
			var isFinished, isDelivered []bool // by message index
			var retryStart clock.Time
			for gateway := range gatewayCount {
				isLast := gateway == gatewayCount-1
				ctx, kill := context.WithCancel(t.Context())
				queues := newDispatcher(ctx, func(_ context.Context, event *cluster.Event) error {
					index := int(event.Time)
					if index%5 == 0 && !isLast {
						return errors.New("HTTP 500")
					}
					mutex.Lock()
					defer mutex.Unlock()
					isDelivered[index] = true
					return nil
				}, nil)
				queue := newTestRetryQueue(store, queues, retryStart)
				queue.clock.AssumeWallOffset(time.Duration(gateway) * time.Hour)
				var group sync.WaitGroup
				group.Go(func() { queue.run(ctx) })
				addMessage := func(index int) {
					event := &cluster.Event{Camera: fmt.Sprint(index % 3), ID: fmt.Sprint(index), Time: clock.Time(index)}
					queues.addMessage(event, func() {
						mutex.Lock()
						defer mutex.Unlock()
						isFinished[index] = isFinished[index] || ctx.Err() == nil
					})
				}
				mutex.Lock()
				cursor := slices.Index(append(isFinished, false), false)
				require.Less(t, len(isFinished)-cursor, 8*70, "the cursor is over 70 s behind")
				clear(isFinished[cursor:])
				count := len(isFinished)
				mutex.Unlock()
				for index := cursor; index < count; index++ {
					addMessage(index)
				}
				for range 8*80 + random.IntN(8*200) {
					mutex.Lock()
					isFinished, isDelivered = append(isFinished, false), append(isDelivered, false)
					mutex.Unlock()
					addMessage(count)
					count++
					time.Sleep(time.Second / 8)
				}
				kill()
				retryStart = queue.getState().start
				group.Wait() // As in worker.run: the retry queue adds goroutines to the dispatcher until it returns.
				queues.wait()
				require.Equal(t, isLast, queue.getState().isEmpty)
			}
			require.NotContains(t, isDelivered, false)
		})
	}
}

func TestReceiverThatStaysDownCausesBoundedWritesAndMemory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const cameraCount = 40
		r := startReceiver(t, func(context.Context, string) error { return errors.New("connection refused") })
		r.raiseAlerts(cameraCount, (maxLoadedCount/cameraCount+200)*time.Second)
		time.Sleep(maxLoadedDuration)
		r.stop()
		require.Equal(t, r.addedCount, r.countUndelivered())
		require.Less(t, r.maxPendingCount, maxLoadedCount+cameraCount*70)
		rewriteCount := len(r.retryQueue.store.(*memoryStore).entries) - r.addedCount
		require.Positive(t, rewriteCount)
		require.LessOrEqual(t, rewriteCount, maxLoadedCount)
	})
}
