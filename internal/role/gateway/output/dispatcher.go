package output

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// Each kind of attempt has slots of its own, so none waits for another kind: the first attempts of cameras whose
	// previous one ended within slowAttemptDuration, those of the other cameras, and retries.
	promptSlotCount  = 64
	slowSlotCount    = 32
	retrySlotCount   = 32
	maxInFlightCount = promptSlotCount + slowSlotCount + retrySlotCount
	// slowAttemptDuration is how long a first attempt delays the next one of its camera.
	slowAttemptDuration = time.Second

	firstRetryInterval = 200 * time.Millisecond
	maxRetryInterval   = attemptTimeout / 2
	// retryGracePeriod is how long a camera's attempts may time out before its retries wait for the retryWindow. They
	// then wait at most twice the excess, whatever other cameras do. That limit is an exponential backoff, so the
	// retries of any number of cameras fall below the rate of an overloaded receiver.
	retryGracePeriod = 5 * attemptTimeout / 2
	// maxRetryAfter bounds the delay that a receiver can request.
	maxRetryAfter     = time.Hour
	maxRejectionCount = 3
)

type pendingMessage struct {
	event *cluster.Event
	// finish is called once the message is delivered, refused or stored in the retryQueue.
	finish func()
	// isUnneeded, if set, is asked before the message's next attempt.
	isUnneeded func() bool
	// isRetry is set for a message that no new one waits for.
	isRetry bool
	// deadline is when takeExpiredMessages may return the message.
	deadline time.Time
	// firstStoredAt is zero unless the message was read from the retryQueue.
	firstStoredAt  time.Time
	rejectionCount int
}

// queueKey is a camera's ID, or siteKeyPrefix and a site for the health events that name several cameras.
type queueKey string

const siteKeyPrefix = "/" // A camera's ID has no slash.

func getQueueKey(event *cluster.Event) queueKey {
	if event.Type == cluster.EventHealth && event.Camera == "" && event.Origin != nil {
		return queueKey(siteKeyPrefix + event.Origin.Site)
	}
	return queueKey(event.Camera)
}

// messageList has the messages that wait for an attempt. One goroutine serves it while isRunning.
type messageList struct {
	messages  []*pendingMessage
	isRunning bool
}

// cameraQueue has the messages of one queueKey. The dispatcher's mutex guards it.
type cameraQueue struct {
	key           queueKey
	first, retry  messageList
	inFlightCount int
	// isSlow is set while the latest first attempt has taken slowAttemptDuration or more.
	isSlow bool
	// timeouts spans the attempts since the last success that failed after slowAttemptDuration or more, as they do at a
	// proxy's timeout too. It is zero without any.
	timeoutsStart, timeoutsEnd time.Time
}

// dispatcher sends one output's messages. It never judges why an attempt failed: the message leaves its camera's list
// of first attempts for the list of retries, and no first attempt waits for a retry. Slots are granted in arrival order,
// and each list asks for one at a time, so the cameras take turns.
type dispatcher struct {
	ctx  context.Context
	send func(context.Context, *cluster.Event) error
	// refuse keeps an event for an operator. It returns when that is durable or ctx has ended.
	refuse                             func(*cluster.Event, error)
	promptSlots, slowSlots, retrySlots chan struct{}
	retryWindow                        *retryWindow
	history                            *receiverHistory
	finished                           chan struct{}
	group                              sync.WaitGroup

	mutex  sync.Mutex
	queues map[queueKey]*cameraQueue
	// pendingCount counts the unfinished messages, and retryCount those with isRetry.
	pendingCount, retryCount int
	// promptSuccessStart is the latest start of an attempt that succeeded within slowAttemptDuration.
	promptSuccessStart time.Time
}

func newDispatcher(ctx context.Context, send func(context.Context, *cluster.Event) error,
	refuse func(*cluster.Event, error)) *dispatcher {
	return &dispatcher{
		ctx: ctx, send: send, refuse: refuse, queues: map[queueKey]*cameraQueue{}, finished: make(chan struct{}, 1),
		promptSlots: make(chan struct{}, promptSlotCount), slowSlots: make(chan struct{}, slowSlotCount),
		retrySlots: make(chan struct{}, retrySlotCount), retryWindow: newRetryWindow(), history: newReceiverHistory(),
	}
}

// queueMessage does not block.
func (d *dispatcher) queueMessage(added *pendingMessage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key := getQueueKey(added.event)
	if d.queues[key] == nil {
		d.queues[key] = &cameraQueue{key: key}
	}
	if d.pendingCount++; added.isRetry {
		d.retryCount++
	}
	d.appendMessage(d.queues[key], added)
}

// appendMessage requires the mutex.
func (d *dispatcher) appendMessage(queue *cameraQueue, added *pendingMessage) {
	list, run := &queue.first, d.runFirstAttempts
	if added.isRetry {
		list, run = &queue.retry, d.runRetries
	}
	if list.messages = append(list.messages, added); !list.isRunning {
		list.isRunning = true
		d.group.Go(func() { run(queue) })
	}
}

// takeExpiredMessages removes the waiting messages whose deadline has passed. The caller must pass each to
// finishMessage. It also frees the queues that have no state.
func (d *dispatcher) takeExpiredMessages() (expired []*pendingMessage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for key, queue := range d.queues {
		for _, list := range []*messageList{&queue.retry, &queue.first} {
			list.messages = slices.DeleteFunc(list.messages, func(waiting *pendingMessage) bool {
				if now.Before(waiting.deadline) {
					return false
				}
				expired = append(expired, waiting)
				return true
			})
		}
		if !queue.first.isRunning && !queue.retry.isRunning && queue.inFlightCount == 0 && !queue.isSlow &&
			queue.timeoutsStart.IsZero() {
			delete(d.queues, key)
		}
	}
	return expired
}

func (d *dispatcher) finishMessage(finished *pendingMessage) {
	d.mutex.Lock()
	if d.pendingCount--; finished.isRetry {
		d.retryCount--
	}
	d.mutex.Unlock()
	finished.finish()
	concurrency.SendSignal(d.finished)
}

func (d *dispatcher) getCounts() (pendingCount, retryCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pendingCount, d.retryCount
}

// waitForSpace waits until fewer than limit messages are pending, and returns false if ctx ends first.
func (d *dispatcher) waitForSpace(limit int) bool {
	for count, _ := d.getCounts(); count >= limit && d.ctx.Err() == nil; count, _ = d.getCounts() {
		select {
		case <-d.finished:
		case <-d.ctx.Done():
		}
	}
	return d.ctx.Err() == nil
}

// wait returns when every queue is empty, or soon after ctx has ended.
func (d *dispatcher) wait() { d.group.Wait() }

// runFirstAttempts starts each attempt when the previous one has ended or has run for slowAttemptDuration, so a prompt
// receiver gets a camera's messages in order.
func (d *dispatcher) runFirstAttempts(queue *cameraQueue) {
	for d.continueList(&queue.first) {
		if delay := d.history.getRetryDelay(queue.key); delay > 0 {
			concurrency.Sleep(d.ctx, delay)
		}
		slots := d.promptSlots
		if queue.isSlow { // Only this goroutine writes it.
			slots = d.slowSlots
		}
		next := d.takeNextMessage(queue, &queue.first, slots)
		if next == nil {
			continue
		}
		ended := make(chan struct{})
		d.group.Go(func() {
			err := d.runAttempt(queue, next)
			<-slots
			close(ended)
			d.applyResult(queue, next, err)
		})
		isSlow := false
		select {
		case <-ended:
		case <-time.After(slowAttemptDuration):
			isSlow = true
		}
		d.mutex.Lock()
		queue.isSlow = isSlow
		d.mutex.Unlock()
	}
}

// runRetries tries a camera's failed messages in turn, one at a time, with a backoff that each success resets.
func (d *dispatcher) runRetries(queue *cameraQueue) {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = firstRetryInterval, maxRetryInterval
	for hasFailed := true; d.continueList(&queue.retry); {
		if hasFailed {
			concurrency.Sleep(d.ctx, policy.NextBackOff())
		} else {
			policy.Reset()
		}
		hasFailed = !d.retryNextMessage(queue)
	}
}

func (d *dispatcher) retryNextMessage(queue *cameraQueue) (isDelivered bool) {
	d.mutex.Lock()
	excess := queue.timeoutsEnd.Sub(queue.timeoutsStart) - retryGracePeriod
	d.mutex.Unlock()
	if delay := d.history.getRetryDelay(queue.key); delay > 0 { // New messages go first when it ends.
		concurrency.Sleep(d.ctx, delay+slowAttemptDuration)
	}
	if excess > 0 && d.retryWindow.acquireSlot(d.ctx, 2*excess) {
		defer d.retryWindow.releaseSlot()
	}
	next := d.takeNextMessage(queue, &queue.retry, d.retrySlots)
	if next == nil {
		return false
	}
	err := d.runAttempt(queue, next)
	if err != nil { // This bounds the rate at which thousands of cameras retry a receiver that is down.
		concurrency.Sleep(d.ctx, firstRetryInterval)
	}
	<-d.retrySlots
	d.applyResult(queue, next, err)
	return err == nil
}

// continueList reports whether the goroutine of list has more to do, and otherwise records its end.
func (d *dispatcher) continueList(list *messageList) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	list.isRunning = len(list.messages) > 0 && d.ctx.Err() == nil
	return list.isRunning
}

// takeNextMessage returns the head of list while holding one of slots, or nil without a slot. That is also the result
// if the receiver has asked for a delay meanwhile.
func (d *dispatcher) takeNextMessage(queue *cameraQueue, list *messageList, slots chan struct{}) *pendingMessage {
	select {
	case slots <- struct{}{}:
	case <-d.ctx.Done():
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(list.messages) == 0 || d.ctx.Err() != nil || d.history.getRetryDelay(queue.key) > 0 {
		<-slots
		return nil
	}
	head := list.messages[0]
	list.messages[0], list.messages = nil, list.messages[1:]
	queue.inFlightCount++
	return head
}

func (d *dispatcher) runAttempt(queue *cameraQueue, next *pendingMessage) error {
	if isUnneeded := next.isUnneeded; isUnneeded != nil {
		if next.isUnneeded = nil; isUnneeded() {
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(d.ctx, attemptTimeout)
	defer cancel()
	start := time.Now()
	err := d.send(ctx, next.event)
	if requested, ok := errors.AsType[*backoff.RetryAfterError](err); ok {
		d.history.setRetryDelay(queue.key, min(requested.Duration, maxRetryAfter))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch isPrompt := time.Since(start) < slowAttemptDuration; {
	case err == nil:
		if isPrompt && start.After(d.promptSuccessStart) {
			d.promptSuccessStart = start
		}
		queue.timeoutsStart, queue.timeoutsEnd = time.Time{}, time.Time{}
		d.retryWindow.recordSuccess()
	case !isPrompt:
		if queue.timeoutsEnd = time.Now(); queue.timeoutsStart.IsZero() {
			queue.timeoutsStart = start
		}
		d.retryWindow.recordTimeout(d.promptSuccessStart.Sub(start) > slowAttemptDuration)
	}
	return err
}

// applyResult finishes a message after its attempt, or appends it to its camera's retries.
func (d *dispatcher) applyResult(queue *cameraQueue, attempted *pendingMessage, err error) {
	if errors.Is(err, errRejected) {
		if attempted.rejectionCount++; attempted.rejectionCount == maxRejectionCount {
			d.refuse(attempted.event, err)
			err = nil
		}
	}
	if d.ctx.Err() != nil {
		return
	}
	d.mutex.Lock()
	if queue.inFlightCount--; err != nil {
		if !attempted.isRetry {
			attempted.isRetry = true
			d.retryCount++
		}
		d.appendMessage(queue, attempted)
	}
	d.mutex.Unlock()
	if err == nil {
		d.finishMessage(attempted)
	}
}
