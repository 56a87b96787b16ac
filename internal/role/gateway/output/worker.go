package output

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
)

const (
	// laneCount messages of one output are in flight at most. A camera's events share a lane.
	laneCount = 16

	firstRetryInterval = 200 * time.Millisecond
	maxRetryInterval   = 5 * time.Second
	maxRejectionCount  = 3
	errorLogInterval   = time.Minute
)

// worker delivers one revision of one output. It blocks only itself: the feed never waits for it.
type worker struct {
	definition
	service     *Service
	sender      sender
	ctx         context.Context
	cancel      context.CancelFunc
	logThrottle rate.Sometimes

	mutex    sync.Mutex
	progress progress
}

func newWorker(ctx context.Context, service *Service, stored definition) *worker {
	w := &worker{
		definition: stored, service: service, sender: newSender(stored.Spec), progress: service.getProgress(stored),
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.logThrottle.Interval = errorLogInterval
	w.updateProgress(func(current *progress) { current.Status.Gateway = service.env.Config.Name })
	return w
}

func (w *worker) updateProgress(change func(*progress)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() == nil { // A canceled worker has skipped deliveries, so its cursor must not advance.
		change(&w.progress)
		w.progress.UpdatedAt = w.service.env.Clock.Now()
		w.service.mergeProgress(w.Name, w.progress)
	}
}

// run subscribes again from its cursor whenever the feed drops it for falling behind.
func (w *worker) run() {
	defer w.sender.close()
	var filter feed.Filter
	for _, eventType := range w.Spec.Types {
		filter.Types = append(filter.Types, cluster.EventType(eventType))
	}
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(w.ctx, pollInterval) {
		subscription, err := w.service.feed.Subscribe(filter, w.progress.Cursor)
		if err != nil {
			w.recordFailure(err)
			continue
		}
		w.followSubscription(subscription)
		subscription.Close()
	}
}

func (w *worker) followSubscription(subscription *feed.Subscription) {
	for {
		select {
		case <-subscription.Ready():
		case <-time.After(time.Second): // an idle cursor advances too, which keeps a replay short
		case <-w.ctx.Done():
			return
		}
		deliveries, err := subscription.Drain(nil)
		if err != nil {
			return
		}
		w.deliverBatch(deliveries)
		cursor := subscription.GetCursor()
		w.updateProgress(func(current *progress) { current.Cursor, current.Status.FailingSince = cursor, nil })
	}
}

func (w *worker) deliverBatch(deliveries []feed.Delivery) {
	lanes := map[uint32][]*cluster.Event{}
	for _, delivery := range deliveries {
		lane := crc32.ChecksumIEEE([]byte(delivery.Event.Camera)) % laneCount
		lanes[lane] = append(lanes[lane], delivery.Event)
	}
	var group sync.WaitGroup
	for _, events := range lanes {
		group.Go(func() {
			for _, event := range events {
				w.deliverEvent(event)
			}
		})
	}
	group.Wait()
}

// deliverEvent returns when the event is delivered, filtered out or rejected, or the worker is canceled.
func (w *worker) deliverEvent(event *cluster.Event) {
	camera, _ := w.service.control.GetCamera(event.Camera)
	if event.Camera != "" && len(w.Spec.Sites) > 0 && !slices.Contains(w.Spec.Sites, camera.Spec.Site) {
		return
	}
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = firstRetryInterval, maxRetryInterval
	for rejectionCount := 0; w.ctx.Err() == nil; concurrency.Sleep(w.ctx, policy.NextBackOff()) {
		err := w.sendEvent(event, camera.Spec.Site)
		if err == nil {
			w.updateProgress(func(current *progress) {
				current.Status.DeliveredCount++
				current.Status.LastDeliveredAt = api.ConvertOptionalTime(w.service.env.Clock.Now())
			})
			return
		}
		w.recordFailure(err)
		if errors.Is(err, errRejected) {
			rejectionCount++
		}
		if rejectionCount == maxRejectionCount {
			w.updateProgress(func(current *progress) { current.Status.RejectedCount++ })
			return
		}
	}
}

// sendEvent encodes the event for each attempt, so that an alert's stale mark is judged at delivery.
func (w *worker) sendEvent(event *cluster.Event, site string) error {
	var outgoing message
	data, err := w.service.encodeData(event)
	if err == nil {
		outgoing, err = buildMessage(event, site, data)
	}
	if err != nil {
		return errors.Join(errRejected, err)
	}
	ctx, cancel := context.WithTimeout(w.ctx, attemptTimeout)
	defer cancel()
	return w.sender.sendMessage(ctx, outgoing)
}

func (w *worker) recordFailure(err error) {
	w.updateProgress(func(current *progress) {
		current.Status.LastError = err.Error()
		if current.Status.FailingSince == nil {
			current.Status.FailingSince = api.ConvertOptionalTime(w.service.env.Clock.Now())
		}
		w.logThrottle.Do(func() { w.service.env.Logger.Warn("output delivery failed", "output", w.Name, "error", err) })
	})
}
