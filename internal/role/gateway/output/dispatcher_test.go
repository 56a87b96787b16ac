package output

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// simulatedReceiver runs a dispatcher and its retryQueue on the fake clock of a synctest bubble.
type simulatedReceiver struct {
	*dispatcher
	retryQueue *retryQueue
	stop       func()

	resultMutex              sync.Mutex
	attemptTimes             map[string][]time.Time // by camera
	deliveredIDs             map[string][]string
	worstDelays              map[string]time.Duration
	addedCount, refusedCount int
	maxPendingCount          int
	// maxCursorLag is the longest time for which a message held back the cursor.
	maxCursorLag time.Duration
}

func startReceiver(t *testing.T, reply func(ctx context.Context, camera string) error) *simulatedReceiver {
	r := &simulatedReceiver{
		attemptTimes: map[string][]time.Time{}, deliveredIDs: map[string][]string{}, worstDelays: map[string]time.Duration{},
	}
	ctx, cancel := context.WithCancel(t.Context())
	r.dispatcher = newDispatcher(ctx, func(ctx context.Context, event *cluster.Event) error {
		start := time.Now()
		concurrency.Sleep(ctx, 20*time.Millisecond)
		err := reply(ctx, event.Camera)
		r.resultMutex.Lock()
		defer r.resultMutex.Unlock()
		if r.attemptTimes[event.Camera] = append(r.attemptTimes[event.Camera], start); err == nil {
			r.deliveredIDs[event.Camera] = append(r.deliveredIDs[event.Camera], event.ID)
			r.worstDelays[event.Camera] = max(r.worstDelays[event.Camera], time.Since(event.Time.Std()))
		}
		return err
	}, func(*cluster.Event, error) { r.addCount(&r.refusedCount) })
	r.retryQueue = newTestRetryQueue(&memoryStore{}, r.dispatcher, 0)
	var group sync.WaitGroup
	group.Go(func() { r.retryQueue.run(ctx) })
	r.stop = func() {
		cancel()
		group.Wait()
		r.dispatcher.wait()
	}
	return r
}

// countUndelivered includes the messages in the retryQueue.
func (r *simulatedReceiver) countUndelivered() int {
	pendingCount, _ := r.getCounts()
	return pendingCount + r.retryQueue.getState().unreadCount
}

func (r *simulatedReceiver) wait() {
	for r.countUndelivered() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *simulatedReceiver) waitForDelivery(camera string) {
	for isDelivered := false; !isDelivered; time.Sleep(10 * time.Millisecond) {
		r.resultMutex.Lock()
		isDelivered = len(r.deliveredIDs[camera]) > 0
		r.resultMutex.Unlock()
	}
}

func (r *simulatedReceiver) countDelivered() (count int) {
	for _, ids := range r.deliveredIDs {
		count += len(ids)
	}
	return count
}

func (r *simulatedReceiver) addCount(count *int) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	*count++
}

// raiseAlerts adds a message for each of cameraCount cameras every second.
func (r *simulatedReceiver) raiseAlerts(cameraCount int, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		for index := range cameraCount {
			r.addedCount++
			start := time.Now()
			r.addMessage(&cluster.Event{
				Camera: fmt.Sprint(index), ID: fmt.Sprintf("%08d", r.addedCount), Time: clock.FromStd(time.Now()),
			}, func() {
				r.resultMutex.Lock()
				defer r.resultMutex.Unlock()
				r.maxCursorLag = max(r.maxCursorLag, time.Since(start))
			})
			time.Sleep(time.Second / time.Duration(cameraCount))
		}
		pendingCount, _ := r.getCounts()
		r.maxPendingCount = max(r.maxPendingCount, pendingCount)
	}
}

func TestFaultyCamerasDelayNoOtherAndLoseNothing(t *testing.T) {
	const cameraCount, faultyCount = 60, 40
	for name, reply := range map[string]func(context.Context) error{
		"slow":     func(ctx context.Context) error { concurrency.Sleep(ctx, 7*time.Second); return nil },
		"hung":     func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"rejected": func(context.Context) error { return errRejected },
		"failing":  func(context.Context) error { return errors.New("HTTP 500") },
		"deferred": func(context.Context) error { return backoff.RetryAfter(10) },
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				var isFaulty atomic.Bool
				isFaulty.Store(true)
				r := startReceiver(t, func(ctx context.Context, camera string) error {
					if index, _ := strconv.Atoi(camera); index < faultyCount && isFaulty.Load() {
						return reply(ctx)
					}
					return nil
				})
				r.raiseAlerts(cameraCount, 5*time.Minute)
				isFaulty.Store(false)
				r.wait()
				r.stop()
				for index := range cameraCount {
					camera := fmt.Sprint(index)
					if index >= faultyCount {
						require.IsIncreasing(t, r.deliveredIDs[camera])
						require.Less(t, r.worstDelays[camera], 100*time.Millisecond)
						require.GreaterOrEqual(t, len(r.deliveredIDs[camera]), 299)
					}
				}
				require.Equal(t, name == "rejected", r.refusedCount > 0)
				require.Equal(t, r.addedCount, r.countDelivered()+r.refusedCount)
				require.LessOrEqual(t, r.maxPendingCount, faultyCount*300+cameraCount, "only the faulty cameras have a backlog")
				require.Less(t, r.maxCursorLag, maxMemoryDuration+2*attemptTimeout)
			})
		})
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		r := startReceiver(t, func(context.Context, string) error { return backoff.RetryAfter(10) })
		r.raiseAlerts(1, 25*time.Second)
		r.stop()
		require.Len(t, r.attemptTimes["0"], 3)
	})
}

func TestOutageOfTheReceiverRefusesNothing(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		outage := clock.Interval{Start: clock.FromStd(time.Now().Add(5 * time.Second))}
		outage.End = outage.Start.Add(5 * time.Minute)
		r := startReceiver(t, func(context.Context, string) error {
			if outage.Contains(clock.FromStd(time.Now())) {
				return errors.New("connection refused")
			}
			return nil
		})
		r.raiseAlerts(100, 6*time.Minute)
		r.wait()
		r.stop()
		require.Zero(t, r.refusedCount)
		require.Equal(t, r.addedCount, r.countDelivered())
	})
}

func TestOneFailureAfterSlowRepliesIsRetried(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var attemptCount atomic.Int32
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera != "0" {
				return nil
			}
			if attemptCount.Add(1) == 4 {
				return errors.New("HTTP 503")
			}
			concurrency.Sleep(ctx, 1200*time.Millisecond)
			return nil
		})
		r.raiseAlerts(2, 3*time.Second)
		time.Sleep(70 * time.Second)
		r.addMessage(&cluster.Event{Camera: "1"}, func() {})
		time.Sleep(time.Second)
		r.raiseAlerts(2, time.Second)
		r.wait()
		r.stop()
		require.Zero(t, r.refusedCount)
		require.Len(t, r.deliveredIDs["0"], 4)
	})
}

func TestOutageWithShortRecoveriesRefusesNothing(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		start := time.Now()
		r := startReceiver(t, func(context.Context, string) error {
			if elapsed := time.Since(start); elapsed < 4*time.Minute && elapsed%(50*time.Second) > 2*time.Second {
				return errors.New("HTTP 503")
			}
			return nil
		})
		r.raiseAlerts(50, 5*time.Minute)
		r.wait()
		r.stop()
		require.Zero(t, r.refusedCount)
	})
}

// The receiver handles one request at a time, including those whose attempts have ended.
func TestSerialReceiverConfirmsEveryMessageOfABurst(t *testing.T) {
	for _, test := range []struct {
		cameraCount, messagesPerCamera int
		serviceDuration, proxyTimeout  time.Duration
	}{
		{40, 2, 400 * time.Millisecond, time.Hour},
		{40, 20, 900 * time.Millisecond, time.Hour},
		{500, 2, 400 * time.Millisecond, time.Hour},
		{20, 3, 3 * time.Second, time.Hour},
		{100, 2, 400 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				var mutex sync.Mutex
				start, busyUntil := time.Now(), time.Now()
				r := startReceiver(t, func(ctx context.Context, _ string) error {
					mutex.Lock()
					delay := max(time.Until(busyUntil), 0) + test.serviceDuration
					busyUntil = time.Now().Add(delay)
					mutex.Unlock()
					if !concurrency.Sleep(ctx, min(delay, test.proxyTimeout)) || delay > test.proxyTimeout {
						return context.DeadlineExceeded
					}
					return nil
				})
				defer r.stop()
				r.raiseAlerts(test.cameraCount, time.Duration(test.messagesPerCamera)*time.Second)
				minDuration := time.Duration(r.addedCount) * test.serviceDuration
				for count := r.countUndelivered(); count > 0; count = r.countUndelivered() {
					require.Less(t, time.Since(start), 10*minDuration, "%d messages are pending", count)
					time.Sleep(time.Second)
				}
				t.Log(time.Since(start), "for", minDuration, "of work")
				require.Zero(t, r.refusedCount)
			})
		})
	}
}

func TestDeliveryResumesPromptlyAfterTheReceiverHung(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(3 * time.Minute)
		r := startReceiver(t, func(ctx context.Context, _ string) error {
			if time.Now().Before(recoveryTime) {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		r.raiseAlerts(200, 2*time.Second)
		r.wait()
		r.stop()
		require.Zero(t, r.refusedCount)
		require.Less(t, time.Since(recoveryTime), attemptTimeout+2*maxRetryInterval)
	})
}

func TestHungCamerasDoNotDelayTheRetryAfterOneTimeout(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		attemptCount := 0
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera == "healthy" {
				if attemptCount++; attemptCount > 1 {
					return nil
				}
			}
			<-ctx.Done()
			return ctx.Err()
		})
		r.raiseAlerts(20, time.Minute)
		r.addMessage(&cluster.Event{Camera: "healthy"}, func() {})
		time.Sleep(attemptTimeout + time.Second)
		r.stop()
		require.Len(t, r.deliveredIDs["healthy"], 1)
	})
}

// measureRecoveryDelay returns how long after its outage a camera's message arrives, while the attempts of hungCount
// other cameras always hang. An attempt in the outage fails after failureDuration, or when the outage ends.
func measureRecoveryDelay(t *testing.T, hungCount int, outageDuration, failureDuration time.Duration) (delay time.Duration) {
	clocktest.Run(t, func(t *testing.T) {
		var recoveryTime time.Time
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera != "healthy" {
				<-ctx.Done()
				return ctx.Err()
			}
			if remaining := time.Until(recoveryTime); remaining > 0 {
				concurrency.Sleep(ctx, min(remaining, failureDuration))
				return errors.New("HTTP 504")
			}
			return nil
		})
		defer r.stop()
		r.raiseAlerts(hungCount, 5*time.Minute)
		recoveryTime = time.Now().Add(outageDuration)
		r.addMessage(&cluster.Event{Camera: "healthy"}, func() {})
		r.waitForDelivery("healthy")
		delay = time.Since(recoveryTime)
		require.Zero(t, r.refusedCount)
	})
	return delay
}

// maxBackoff includes the jitter.
const maxBackoff = maxRetryInterval*3/2 + time.Second

func TestHungCamerasDoNotDelayTheRetryAfterAShortOutage(t *testing.T) {
	for _, hungCount := range []int{1, 8, retrySlotCount - 1} {
		require.Less(t, measureRecoveryDelay(t, hungCount, 2500*time.Millisecond, 1100*time.Millisecond), 2*time.Second)
		require.Less(t, measureRecoveryDelay(t, hungCount, 22*time.Second, time.Hour), 2*time.Second)
		require.Less(t, measureRecoveryDelay(t, hungCount, 20*time.Second, 1100*time.Millisecond), maxBackoff)
	}
}

func TestRetryDelayIsBoundedByTheOutageOfItsOwnCamera(t *testing.T) {
	for outage := retryGracePeriod; outage < 5*time.Minute; outage += 13 * time.Second {
		require.Less(t, measureRecoveryDelay(t, retrySlotCount-1, outage, time.Hour), 2*(outage-retryGracePeriod)+3*maxBackoff)
	}
}

func TestHungCamerasDoNotDelayTheRetryAfterALongOutage(t *testing.T) {
	var worstDelay time.Duration
	for outage := time.Minute; outage < 5*time.Minute; outage += 13 * time.Second {
		worstDelay = max(worstDelay, measureRecoveryDelay(t, retrySlotCount-1, outage, time.Hour))
	}
	knownbug.ExpectFailure(t, "webhook-retry-behind-hung-cameras", func(t knownbug.T) {
		require.Less(t, worstDelay, attemptTimeout+maxBackoff)
	})
}

func TestHungCamerasDoNotDelayTheRetryOnceTheReceiverAnswersAnother(t *testing.T) {
	for outage := time.Minute; outage < 5*time.Minute; outage += 13 * time.Second {
		clocktest.Run(t, func(t *testing.T) {
			recoveryTime := time.Now().Add(outage)
			r := startReceiver(t, func(ctx context.Context, camera string) error {
				if camera != "healthy" && camera != "other" || time.Now().Before(recoveryTime) {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			defer r.stop()
			r.raiseAlerts(retrySlotCount-1, 5*time.Second)
			r.addMessage(&cluster.Event{Camera: "healthy"}, func() {})
			time.Sleep(time.Until(recoveryTime))
			for range 2 { // A success in the first second of an attempt proves nothing about it.
				r.addMessage(&cluster.Event{Camera: "other"}, func() {})
				time.Sleep(2 * slowAttemptDuration)
			}
			r.waitForDelivery("healthy")
			require.Less(t, time.Since(recoveryTime), 2*attemptTimeout+maxBackoff, "after an outage of %s", outage)
		})
	}
}

func TestRetriedRefusalsNeitherDelayNorDisplaceNewAlerts(t *testing.T) {
	const refusalCount, replyDuration = 256, 2 * time.Second
	clocktest.Run(t, func(t *testing.T) {
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera == "slow" {
				concurrency.Sleep(ctx, replyDuration)
			}
			return nil
		})
		defer r.stop()
		for index := range refusalCount {
			r.queueMessage(&pendingMessage{
				event: &cluster.Event{Camera: "slow", ID: fmt.Sprintf("refusal-%03d", index)}, isRetry: true,
				finish: func() {},
			})
		}
		var expectedIDs []string
		for index := range 30 {
			start, finished := time.Now(), make(chan struct{})
			expectedIDs = append(expectedIDs, fmt.Sprintf("alert-%03d", index))
			r.addMessage(&cluster.Event{Camera: "slow", ID: expectedIDs[index]}, func() { close(finished) })
			<-finished
			require.Less(t, time.Since(start), 2*replyDuration+time.Second)
			r.raiseAlerts(1, time.Second)
		}
		r.wait()
		require.Subset(t, r.deliveredIDs["slow"], expectedIDs)
		require.Equal(t, refusalCount+len(expectedIDs)+r.addedCount, r.countDelivered())
	})
}

func (d *dispatcher) addMessage(event *cluster.Event, finish func()) {
	d.queueMessage(&pendingMessage{event: event, finish: finish, deadline: time.Now().Add(maxMemoryDuration)})
}

func TestFailingMessageHoldsBackNoLaterAlertOfItsCamera(t *testing.T) {
	const latency = 300 * time.Millisecond
	for name, fail := range map[string]func(context.Context) error{
		"failing":  func(context.Context) error { return errors.New("HTTP 500") },
		"rejected": func(context.Context) error { return errRejected },
		"hung":     func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				queues := newDispatcher(t.Context(), func(ctx context.Context, event *cluster.Event) error {
					if event.ID != "later" {
						return fail(ctx)
					}
					time.Sleep(latency)
					return nil
				}, func(*cluster.Event, error) {})
				queues.queueMessage(&pendingMessage{event: &cluster.Event{ID: "retried refusal"}, isRetry: true, finish: func() {}})
				for index := range 100 {
					queues.addMessage(&cluster.Event{ID: fmt.Sprint(index)}, func() {})
					start, finished := time.Now(), make(chan struct{})
					queues.addMessage(&cluster.Event{ID: "later"}, func() { close(finished) })
					<-finished
					require.LessOrEqual(t, time.Since(start), slowAttemptDuration+latency)
				}
			})
		})
	}
}

func TestRetriedRefusalThatIsRejectedAgainBecomesARefusal(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		r := startReceiver(t, func(context.Context, string) error { return errRejected })
		r.queueMessage(&pendingMessage{
			event: &cluster.Event{}, isRetry: true, deadline: time.Now().Add(maxMemoryDuration), finish: func() {},
		})
		r.wait()
		r.stop()
		require.Equal(t, 1, r.refusedCount)
	})
}
