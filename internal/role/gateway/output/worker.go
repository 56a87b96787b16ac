package output

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
)

const (
	// maxPendingCount events of one output wait in memory. Further ones wait in the event group.
	maxPendingCount = 1 << 15
	// idleInterval is how often an output without events advances its cursor and checks its connection.
	idleInterval     = time.Second
	errorLogInterval = time.Minute
)

// worker delivers one revision of one output. It blocks only itself: the feed never waits for it.
type worker struct {
	definition
	service     *Service
	sender      sender
	dispatcher  *dispatcher
	retryQueue  *retryQueue
	ctx         context.Context
	cancel      context.CancelFunc
	startedAt   clock.Time
	logThrottle rate.Sometimes
	// recentAlerts has the alerts that were queued last. Only the subscription's goroutine uses it.
	recentAlerts  recentAlerts
	confirmations *receiverHistory

	mutex    sync.Mutex
	progress progress
	// unfinished has, for each event of the feed that is still in the dispatcher, the cursor before it.
	unfinished list.List
	// readCursor is the cursor after everything that was read from the feed.
	readCursor      string
	connectionError error
	// refusedIDs has the messages that wait for an operator. One that is read again from the cursor can have
	// several refusals.
	refusedIDs map[string]bool
}

func newWorker(ctx context.Context, service *Service, stored definition, start progress) *worker {
	w := &worker{
		definition: stored, service: service, sender: newSender(stored),
		progress: start, startedAt: service.options.Clock.Now(), refusedIDs: map[string]bool{},
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.logThrottle.Interval, w.readCursor = errorLogInterval, w.progress.Cursor
	w.dispatcher = newDispatcher(w.ctx, w.sendEvent, w.storeRefusal)
	w.dispatcher.history, w.confirmations = service.getHistory(stored.getDeferralID()), service.getHistory(stored.getReceiverID())
	w.retryQueue = &retryQueue{
		listID: stored.ID + retryQueueSuffix, store: service, dispatcher: w.dispatcher, clock: service.options.Clock,
		isObsolete: w.isObsolete, canStore: service.canStoreRetries, unreadStart: start.RetryStart,
		loadedIDs: map[string]bool{},
	}
	// An alert that was only queued is read again, and must not suppress a linked one if the output no longer selects it.
	w.recentAlerts = w.confirmations.copyConfirmedAlerts()
	w.updateProgress(func(current *progress) {
		current.Status.Gateway = service.options.Name
		current.ClearedBefore = max(current.ClearedBefore, stored.DismissBefore)
	})
	return w
}

// updateProgress applies change, which may be nil, and publishes the worker's state.
func (w *worker) updateProgress(change func(*progress)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() != nil { // A canceled worker has skipped deliveries, so its cursor must not advance.
		return
	}
	if change != nil {
		change(&w.progress)
	}
	w.progress.Cursor, w.progress.UpdatedAt = w.readCursor, w.service.options.Clock.Now()
	if oldest := w.unfinished.Front(); oldest != nil {
		w.progress.Cursor = oldest.Value.(string)
	}
	// A message enters the retryQueue before it leaves unfinished, so this state covers the cursor.
	stored := w.retryQueue.getState()
	pendingCount, retryCount := w.dispatcher.getCounts()
	w.progress.RetryStart, w.progress.MayHaveRetries = stored.start, !stored.isEmpty
	status := &w.progress.Status
	status.PendingCount, status.Protocol = pendingCount+stored.unreadCount, w.sender.getProtocol()
	if retryCount+stored.unreadCount == 0 && w.connectionError == nil && !w.dispatcher.history.isDeferring() {
		status.FailingSince = nil
	} else if status.FailingSince == nil {
		status.FailingSince = new(w.progress.UpdatedAt.Std())
	}
	w.service.setOwnProgress(w.Name, w.progress)
}

// run subscribes again from its cursor whenever the feed drops it for falling behind.
func (w *worker) run() {
	var tasks sync.WaitGroup
	defer w.sender.close()
	defer w.dispatcher.wait()
	defer tasks.Wait()
	tasks.Go(w.maintainConnection)
	tasks.Go(w.processRefusals)
	tasks.Go(func() { w.retryQueue.run(w.ctx) })
	filter := feed.Filter{IsOrdered: true, IsPinned: true}
	for _, eventType := range w.Spec.Types {
		filter.Types = append(filter.Types, cluster.EventType(eventType))
	}
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(w.ctx, pollInterval) {
		subscription, err := w.service.options.Feed.Subscribe(filter, w.readCursor)
		if err != nil {
			w.recordFailure(err)
			continue
		}
		w.followSubscription(subscription)
		subscription.Close()
	}
}

// maintainConnection connects before the first event, so that a broker that is down is visible without one. A gateway that
// is cut off connects only for an event: it would take the MQTT session from its successor, which has the same client ID.
func (w *worker) maintainConnection() {
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(w.ctx, idleInterval) {
		if w.service.isCutOff() {
			continue
		}
		err := w.sender.connect(w.ctx)
		w.updateProgress(func(*progress) { w.connectionError = err })
		if err != nil {
			w.recordFailure(err)
		}
	}
}

func (w *worker) followSubscription(subscription *feed.Subscription) {
	for w.dispatcher.waitForSpace(maxPendingCount) {
		select {
		case <-subscription.Ready():
		case <-time.After(idleInterval):
		case <-w.ctx.Done():
			return
		}
		deliveries, err := subscription.Drain(nil)
		if err != nil {
			return
		}
		for _, delivery := range deliveries {
			w.queueDelivery(delivery)
		}
		cursor := subscription.GetCursor()
		w.updateProgress(func(*progress) { w.readCursor = cursor })
	}
}

func (w *worker) isSiteSelected(event *cluster.Event) bool {
	hasSite := event.Camera != "" || event.Origin != nil
	return !hasSite || len(w.Spec.Sites) == 0 || slices.Contains(w.Spec.Sites, w.service.options.GetSite(event))
}

func (w *worker) isSelected(event *cluster.Event) bool {
	return w.isSiteSelected(event) && slices.Contains(w.Spec.Types, string(event.Type))
}

func (w *worker) isObsolete(entry storedMessage, event *cluster.Event) bool {
	return clock.FromStd(entry.RefusedAt) < w.DismissRetriesBefore || !w.isSelected(event) ||
		w.service.IsSilenced(w.ctx, event)
}

func (w *worker) queueDelivery(delivery feed.Delivery) {
	event := delivery.Event
	isSelected := w.isSiteSelected(event)
	mayBeSilenced := w.service.isSilencedInView(event)
	isNeeded := isSelected && (mayBeSilenced || w.addUnlessLinked(event))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isNeeded {
		element := w.unfinished.PushBack(w.readCursor)
		w.dispatcher.queueMessage(&pendingMessage{
			event: event, deadline: time.Now().Add(maxMemoryDuration),
			finish: func() { w.updateProgress(func(*progress) { w.unfinished.Remove(element) }) },
			isUnneeded: func() bool {
				return w.service.isDeliveredByPeer(&w.definition, delivery) ||
					mayBeSilenced && w.service.confirmSilenced(w.ctx, event)
			},
		})
	}
	w.readCursor = delivery.Cursor
}

// addUnlessLinked returns false for an alert that matches one which this worker sends, so that the receiver gets
// one message for an entry that two analyzers saw.
func (w *worker) addUnlessLinked(event *cluster.Event) bool {
	if event.Alert == nil {
		return true
	}
	if w.recentAlerts.hasMatch(event) {
		return false
	}
	w.recentAlerts.addAlert(event)
	return true
}

func (w *worker) sendEvent(ctx context.Context, event *cluster.Event) error {
	if err := w.encodeAndSend(ctx, event); err != nil {
		w.recordFailure(fmt.Errorf("%w (message %s, of type %s)", err, makeMessageID(event), event.Type))
		return err
	}
	if event.Alert != nil {
		w.confirmations.addConfirmedAlert(event)
	}
	w.updateProgress(func(current *progress) {
		current.Status.DeliveredCount++
		current.Status.LastDeliveredAt = new(w.service.options.Clock.Now().Std())
	})
	return nil
}

// encodeAndSend judges an alert's stale mark once there is a connection, and ends an attempt that outlasts the mark.
func (w *worker) encodeAndSend(ctx context.Context, event *cluster.Event) error {
	if err := w.sender.connect(ctx); err != nil {
		return err
	}
	if event.Alert != nil {
		nodeClock := w.service.options.Clock
		if maxAge := nodeClock.Now().Sub(event.GetLocalTime()) + event.Alert.TimeError + nodeClock.ErrorBound(); maxAge <= api.StaleAge {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, max(api.StaleAge-maxAge, minAttemptTimeout))
			defer cancel()
		}
	}
	var outgoing message
	data, err := w.service.options.EncodeData(event)
	if err == nil {
		outgoing, err = buildMessage(event, w.service.options.GetSite(event), data)
	}
	if err != nil {
		return errors.Join(errRejected, err)
	}
	return w.sender.sendMessage(ctx, outgoing)
}

func (w *worker) recordFailure(err error) {
	w.updateProgress(func(current *progress) {
		current.Status.LastError = err.Error()
		w.logThrottle.Do(func() { w.service.options.Logger.Warn("output delivery failed", "output", w.Name, "error", err) })
	})
}
