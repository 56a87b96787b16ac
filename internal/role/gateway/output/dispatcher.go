package output

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// maxInFlightCount messages of one output are sent at once. Cameras whose last attempt was slow or failed share
	// maxSuspectCount of those, so however many they are, they leave the rest to the others.
	maxInFlightCount = 64
	maxSuspectCount  = maxInFlightCount / 2
	// slowAttemptDuration is the delay that one camera may cause another.
	slowAttemptDuration = time.Second

	firstRetryInterval = 200 * time.Millisecond
	maxRetryInterval   = attemptTimeout / 2
	// retryGracePeriod is how long a camera's attempts may time out before it waits for the retryWindow. It then waits
	// at most twice the excess, whatever other cameras do. That limit is an exponential backoff, so the
	// retries of any number of cameras fall below the rate of an overloaded receiver.
	retryGracePeriod = 5 * attemptTimeout / 2
	// maxRetryAfter bounds the delay that a receiver can request.
	maxRetryAfter     = time.Hour
	maxRejectionCount = 3
	// maxBlockedDuration is how long a camera's attempts may be slow or fail while the receiver accepts those of
	// others. Its failing messages, and those beyond maxBlockedCount, then become refusals, so that it holds back
	// neither the output's cursor nor its memory.
	maxBlockedDuration = time.Minute
	maxBlockedCount    = 64
)

var errBacklog = errors.New("the receiver accepts this camera's messages more slowly than they occur")

type pendingMessage struct {
	event  *cluster.Event
	finish func()
	// isUnneeded, if set, is asked when the message reaches the head of its queue. It may block that queue.
	isUnneeded func() bool
	// isRefusal marks a refusal that an operator retries. Until it reaches the head, other messages pass it.
	isRefusal bool
	// healthEntry is set for a health event that names cameras.
	healthEntry *healthEntry
}

// queueKey selects a cameraQueue.
type queueKey struct {
	camera, site string
	isSiteHealth bool
}

// getQueueKey gives the health events that name several cameras a queue for each site.
func getQueueKey(event *cluster.Event) queueKey {
	if event.Type == cluster.EventHealth && event.Camera == "" && event.Origin != nil {
		return queueKey{site: event.Origin.Site, isSiteHealth: true}
	}
	return queueKey{camera: event.Camera}
}

// cameraQueue has the messages of one queueKey, which one goroutine sends in order.
type cameraQueue struct {
	messages  []pendingMessage
	isFailing bool
	// timeoutCount is the number of attempts since the last success that failed after slowAttemptDuration or more, as
	// they do at a proxy's timeout too. They lasted from timeoutsStart to timeoutsEnd.
	timeoutCount               int
	timeoutsStart, timeoutsEnd time.Time
	// suspectSince marks the first of the consecutive attempts that were slow or failed, and failingSince the first of
	// those that failed. Each is nil if the last attempt was not such.
	suspectSince, failingSince *timeMark
	// unexplainedFailureAt is the end of the last attempt if it failed and the receiver's load does not explain that.
	unexplainedFailureAt time.Time
	// endRefusalRetries makes the head, which is a retried refusal, a refusal again as soon as an attempt has failed.
	endRefusalRetries context.CancelFunc
}

// getPriorityCount returns the number of messages that a new event waits for: the head, and those that are not refusals.
func (q *cameraQueue) getPriorityCount() int {
	count := len(q.messages)
	for count > 1 && q.messages[count-1].isRefusal {
		count--
	}
	return count
}

// timeMark is an instant, and the durations of dispatcher.healthy and dispatcher.working at that instant.
type timeMark struct {
	time                             time.Time
	healthyDuration, workingDuration time.Duration
}

// successRecord measures the time in which the receiver is known to have worked: the sum of the intervals between two
// successes in which no camera began to fail or recovered.
type successRecord struct {
	lastSuccess   time.Time
	duration      time.Duration
	hasNewFailure bool // since lastSuccess
}

// addAttempt takes the mark of a camera's consecutive failures, and returns it as of after this attempt.
func (r *successRecord) addAttempt(isSuccess bool, since, now *timeMark) *timeMark {
	if !isSuccess {
		r.hasNewFailure = r.hasNewFailure || since == nil
		return cmp.Or(since, now)
	}
	if since == nil && !r.hasNewFailure && !r.lastSuccess.IsZero() {
		r.duration += now.time.Sub(r.lastSuccess)
	}
	r.hasNewFailure, r.lastSuccess = false, now.time
	return nil
}

// hasWorkedSince reports whether the receiver has worked for maxBlockedDuration since start, and still does.
func (r *successRecord) hasWorkedSince(start time.Time, durationAtStart time.Duration) bool {
	return min(time.Since(start), r.duration-durationAtStart) >= maxBlockedDuration &&
		time.Since(r.lastSuccess) < maxBlockedDuration
}

// dispatcher sends one output's messages with a queue for each camera. A camera has one attempt in flight, and slots
// are granted in arrival order, so the cameras take turns.
type dispatcher struct {
	ctx  context.Context
	send func(context.Context, *cluster.Event) error
	// refuse keeps an event for an operator. It returns when that is durable or ctx has ended.
	refuse              func(*cluster.Event, error)
	slots, suspectSlots chan struct{}
	retryWindow         *retryWindow
	history             *receiverHistory
	finished            chan struct{}
	group               sync.WaitGroup
	// startedCount and endedCount count attempts.
	startedCount, endedCount atomic.Int64

	mutex                      sync.Mutex
	queues                     map[queueKey]*cameraQueue
	healthOrder                healthOrder
	pendingCount, failingCount int
	// healthy counts an attempt of slowAttemptDuration or more as a failure, and working does not.
	healthy, working successRecord
	// latestSuccessStart is the latest start of an attempt that has succeeded.
	latestSuccessStart time.Time
}

func newDispatcher(ctx context.Context, send func(context.Context, *cluster.Event) error,
	refuse func(*cluster.Event, error)) *dispatcher {
	d := &dispatcher{
		ctx: ctx, send: send, refuse: refuse, queues: map[queueKey]*cameraQueue{}, finished: make(chan struct{}, 1),
		slots: make(chan struct{}, maxInFlightCount), suspectSlots: make(chan struct{}, maxSuspectCount),
		retryWindow: newRetryWindow(), history: newReceiverHistory(),
	}
	d.healthOrder = healthOrder{latest: map[healthKey]*healthEntry{}, enqueue: d.insertMessage}
	return d
}

// queueMessage calls added.finish once the event is delivered or refused. It does not block.
func (d *dispatcher) queueMessage(added pendingMessage) {
	cameras := added.event.ListHealthCameras()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pendingCount++; len(cameras) > 0 {
		d.healthOrder.addMessage(added, cameras)
	} else {
		d.insertMessage(added)
	}
}

// insertMessage requires the mutex.
func (d *dispatcher) insertMessage(added pendingMessage) {
	key := getQueueKey(added.event)
	queue := d.queues[key]
	if queue == nil {
		queue = &cameraQueue{}
		d.queues[key] = queue
	}
	index := len(queue.messages)
	if !added.isRefusal {
		if index = queue.getPriorityCount(); queue.endRefusalRetries != nil {
			queue.endRefusalRetries()
		}
	}
	queue.messages = slices.Insert(queue.messages, index, added)
	if len(queue.messages) == 1 {
		for _, mark := range []*timeMark{queue.suspectSince, queue.failingSince} {
			if mark != nil { // The time without a message does not count.
				*mark = *d.newMark()
			}
		}
		queue.timeoutCount = 0
		d.group.Go(func() { d.runQueue(queue) })
	}
}

func (d *dispatcher) getState() (pendingCount int, isFailing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pendingCount, d.failingCount > 0
}

// waitForSpace waits until fewer than limit messages are pending, and returns false if ctx ends first.
func (d *dispatcher) waitForSpace(limit int) bool {
	for count, _ := d.getState(); count >= limit && d.ctx.Err() == nil; count, _ = d.getState() {
		select {
		case <-d.finished:
		case <-d.ctx.Done():
		}
	}
	return d.ctx.Err() == nil
}

// wait returns when every queue is empty, or soon after ctx has ended.
func (d *dispatcher) wait() { d.group.Wait() }

func (d *dispatcher) runQueue(queue *cameraQueue) {
	for isEmpty := false; !isEmpty; {
		d.mutex.Lock()
		head, backlogCount := queue.messages[0], len(queue.messages)
		if !head.isRefusal {
			backlogCount = queue.getPriorityCount()
		}
		isOverflowing := d.isBlockedSince(queue.suspectSince) && backlogCount > maxBlockedCount
		retryContext, endRetries := context.WithCancel(d.ctx)
		if queue.endRefusalRetries = nil; head.isRefusal {
			if queue.endRefusalRetries = endRetries; queue.getPriorityCount() > 1 {
				endRetries()
			}
		}
		d.mutex.Unlock()
		err := errBacklog
		if head.isUnneeded != nil && head.isUnneeded() {
			err = nil
		} else if !isOverflowing {
			err = d.deliverMessage(retryContext, queue, head.event)
		}
		endRetries()
		if err != nil && d.ctx.Err() == nil {
			d.refuse(head.event, err)
		}
		if d.ctx.Err() != nil {
			return
		}
		d.mutex.Lock()
		queue.messages[0], queue.messages = pendingMessage{}, queue.messages[1:]
		d.pendingCount--
		d.setFailing(queue, false)
		if isEmpty = len(queue.messages) == 0; isEmpty && queue.suspectSince == nil {
			delete(d.queues, getQueueKey(head.event))
		}
		if head.healthEntry != nil {
			d.healthOrder.removeEntry(head.healthEntry)
		}
		d.mutex.Unlock()
		head.finish()
		concurrency.SendSignal(d.finished)
	}
}

func (d *dispatcher) newMark() *timeMark {
	return &timeMark{time.Now(), d.healthy.duration, d.working.duration}
}

// isBlockedSince reports whether the receiver has been healthy for maxBlockedDuration since mark, and still is.
func (d *dispatcher) isBlockedSince(mark *timeMark) bool {
	return mark != nil && d.healthy.hasWorkedSince(mark.time, mark.healthyDuration)
}

// deliverMessage repeats its attempts until one succeeds, or returns the error that makes event a refusal. The end of
// retryContext allows no further attempt after a failure.
func (d *dispatcher) deliverMessage(retryContext context.Context, queue *cameraQueue, event *cluster.Event) error {
	key := getQueueKey(event)
	if delay := d.history.getRetryDelay(key); delay > 0 { // The receiver replied so to an earlier message or worker.
		d.mutex.Lock()
		d.setFailing(queue, true)
		d.mutex.Unlock()
		if !concurrency.Sleep(d.ctx, delay) {
			return d.ctx.Err()
		}
	}
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = firstRetryInterval, maxRetryInterval
	for rejectionCount := 0; ; {
		isRefused, err := d.runAttempt(queue, event)
		if err == nil {
			return nil
		}
		if errors.Is(err, errRejected) {
			rejectionCount++
		}
		delay, isFinal := policy.NextBackOff(), isRefused || rejectionCount == maxRejectionCount
		if requested, ok := errors.AsType[*backoff.RetryAfterError](err); ok {
			delay = max(delay, min(requested.Duration, maxRetryAfter))
			d.history.setRetryDelay(key, delay)
		} else if isFinal {
			return err
		}
		if !concurrency.Sleep(retryContext, delay) || isFinal { // The camera's next message obeys Retry-After too.
			return err
		}
	}
}

// runAttempt reports isRefused for a failure of a blocked camera while the receiver still accepts other messages.
func (d *dispatcher) runAttempt(queue *cameraQueue, event *cluster.Event) (isRefused bool, err error) {
	excess := queue.timeoutsEnd.Sub(queue.timeoutsStart) - retryGracePeriod
	if queue.timeoutCount > 0 && excess > 0 && d.retryWindow.acquireSlot(d.ctx, 2*excess) {
		defer d.retryWindow.releaseSlot()
	}
	if queue.suspectSince != nil { // Only this goroutine writes it.
		if !d.acquireSlot(d.suspectSlots) {
			return false, d.ctx.Err()
		}
		defer func() {
			if err != nil { // This bounds the rate at which thousands of cameras retry a receiver that is down.
				concurrency.Sleep(d.ctx, firstRetryInterval)
			}
			<-d.suspectSlots
		}()
	}
	if !d.acquireSlot(d.slots) {
		return false, d.ctx.Err()
	}
	ctx, cancel := context.WithTimeout(d.ctx, attemptTimeout)
	start, previousEndedCount := time.Now(), d.endedCount.Load()
	d.startedCount.Add(1)
	err = d.send(ctx, event)
	isConcurrent := d.startedCount.Load()-previousEndedCount > 1
	d.endedCount.Add(1)
	cancel()
	<-d.slots
	if err == nil {
		queue.timeoutCount = 0
		d.retryWindow.recordSuccess()
	} else if time.Since(start) >= slowAttemptDuration {
		if queue.timeoutCount++; queue.timeoutCount == 1 {
			queue.timeoutsStart = start
		}
		queue.timeoutsEnd = time.Now()
		d.retryWindow.recordTimeout(d.hasPromptSuccessAfter(start))
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.setFailing(queue, err != nil)
	queue.failingSince = d.working.addAttempt(err == nil, queue.failingSince, d.newMark())
	queue.suspectSince = d.healthy.addAttempt(err == nil && time.Since(start) < slowAttemptDuration, queue.suspectSince,
		d.newMark())
	if err == nil && start.After(d.latestSuccessStart) {
		d.latestSuccessStart = start
	}
	// A slow receiver can time out because of its queue, or shed a request because of a concurrent one, unless it has
	// confirmed a later attempt meanwhile.
	mayBeShed := isConcurrent && (errors.Is(err, errUnavailable) || time.Since(start) < slowAttemptDuration)
	mayBeOverloaded := (mayBeShed || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errProxyTimeout)) &&
		d.latestSuccessStart.Sub(start) < slowAttemptDuration
	// A receiver that has just gone down fails every camera, and confirms nothing between two of one camera's failures.
	isFailingAlone := !queue.unexplainedFailureAt.IsZero() && d.latestSuccessStart.After(queue.unexplainedFailureAt)
	if queue.unexplainedFailureAt = (time.Time{}); err != nil && !mayBeOverloaded {
		queue.unexplainedFailureAt = time.Now()
	}
	since := queue.failingSince
	return d.isBlockedSince(since) ||
		since != nil && !mayBeOverloaded && isFailingAlone && d.working.hasWorkedSince(since.time, since.workingDuration), err
}

// hasPromptSuccessAfter reports whether an attempt that began after start has succeeded within slowAttemptDuration.
func (d *dispatcher) hasPromptSuccessAfter(start time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.healthy.lastSuccess.Sub(start) > slowAttemptDuration
}

func (d *dispatcher) acquireSlot(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-d.ctx.Done():
		return false
	}
}

func (d *dispatcher) setFailing(queue *cameraQueue, isFailing bool) {
	if isFailing && !queue.isFailing {
		d.failingCount++
	} else if !isFailing && queue.isFailing {
		d.failingCount--
	}
	queue.isFailing = isFailing
}
