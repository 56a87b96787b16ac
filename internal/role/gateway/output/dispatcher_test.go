package output

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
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

// simulatedReceiver runs a dispatcher on the fake clock of a synctest bubble.
type simulatedReceiver struct {
	*dispatcher
	stop func()

	resultMutex                    sync.Mutex
	attemptTimes                   map[string][]time.Time // by camera
	deliveredIDs                   map[string][]string
	worstDelays                    map[string]time.Duration
	addedCount, refusedCount       int
	finishedCount, maxPendingCount int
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
	r.stop = func() {
		cancel()
		r.wait()
	}
	return r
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
			r.addMessage(&cluster.Event{
				Camera: fmt.Sprint(index), ID: fmt.Sprintf("%08d", r.addedCount), Time: clock.FromStd(time.Now()),
			}, func() { r.addCount(&r.finishedCount) })
			time.Sleep(time.Second / time.Duration(cameraCount))
		}
		pendingCount, _ := r.getState()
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
				r := startReceiver(t, func(ctx context.Context, camera string) error {
					if index, _ := strconv.Atoi(camera); index < faultyCount {
						return reply(ctx)
					}
					return nil
				})
				r.raiseAlerts(cameraCount, 5*time.Minute)
				r.stop()
				deliveredCount := 0
				for index := range cameraCount {
					camera := fmt.Sprint(index)
					deliveredCount += len(r.deliveredIDs[camera])
					require.IsIncreasing(t, r.deliveredIDs[camera])
					if index >= faultyCount {
						require.Less(t, r.worstDelays[camera], 100*time.Millisecond)
						require.GreaterOrEqual(t, len(r.deliveredIDs[camera]), 299)
					}
				}
				require.Positive(t, r.refusedCount)
				require.InDelta(t, deliveredCount+r.refusedCount, r.finishedCount, maxInFlightCount)
				require.Less(t, r.maxPendingCount, faultyCount*2*maxBlockedCount)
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
		require.Equal(t, r.addedCount, r.finishedCount)
	})
}

func TestOneFailureAfterSlowRepliesIsRetried(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		attemptCount := 0
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera != "0" {
				return nil
			}
			if attemptCount++; attemptCount == 4 {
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
				for count, _ := r.getState(); count > 0; count, _ = r.getState() {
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
		finished := make(chan struct{})
		r.addMessage(&cluster.Event{Camera: "healthy"}, func() { close(finished) })
		<-finished
		delay = time.Since(recoveryTime)
		require.Zero(t, r.refusedCount)
	})
	return delay
}

// maxBackoff includes the jitter.
const maxBackoff = maxRetryInterval*3/2 + time.Second

func TestHungCamerasDoNotDelayTheRetryAfterAShortOutage(t *testing.T) {
	for _, hungCount := range []int{1, 8, maxSuspectCount - 1} {
		require.Less(t, measureRecoveryDelay(t, hungCount, 2500*time.Millisecond, 1100*time.Millisecond), 2*time.Second)
		require.Less(t, measureRecoveryDelay(t, hungCount, 22*time.Second, time.Hour), 2*time.Second)
		require.Less(t, measureRecoveryDelay(t, hungCount, 20*time.Second, 1100*time.Millisecond), maxBackoff)
	}
}

func TestRetryDelayIsBoundedByTheOutageOfItsOwnCamera(t *testing.T) {
	for outage := retryGracePeriod; outage < 5*time.Minute; outage += 13 * time.Second {
		require.Less(t, measureRecoveryDelay(t, maxSuspectCount-1, outage, time.Hour), 2*(outage-retryGracePeriod)+3*maxBackoff)
	}
}

func TestHungCamerasDoNotDelayTheRetryAfterALongOutage(t *testing.T) {
	var worstDelay time.Duration
	for outage := time.Minute; outage < 5*time.Minute; outage += 13 * time.Second {
		worstDelay = max(worstDelay, measureRecoveryDelay(t, maxSuspectCount-1, outage, time.Hour))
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
			r.raiseAlerts(maxSuspectCount-1, 5*time.Second)
			finished := make(chan struct{})
			r.addMessage(&cluster.Event{Camera: "healthy"}, func() { close(finished) })
			time.Sleep(time.Until(recoveryTime))
			for range 2 { // A success in the first second of an attempt proves nothing about it.
				r.addMessage(&cluster.Event{Camera: "other"}, func() {})
				time.Sleep(2 * slowAttemptDuration)
			}
			<-finished
			require.Less(t, time.Since(recoveryTime), 2*attemptTimeout+maxBackoff, "after an outage of %s", outage)
		})
	}
}

func TestRetriedRefusalsNeitherDelayNorDisplaceNewAlerts(t *testing.T) {
	const refusalCount, replyDuration = 4 * maxBlockedCount, 2 * time.Second
	clocktest.Run(t, func(t *testing.T) {
		r := startReceiver(t, func(ctx context.Context, camera string) error {
			if camera == "slow" {
				concurrency.Sleep(ctx, replyDuration)
			}
			return nil
		})
		defer r.stop()
		for index := range refusalCount {
			r.queueMessage(pendingMessage{
				event: &cluster.Event{Camera: "slow", ID: fmt.Sprintf("refusal-%03d", index)}, isRefusal: true,
				finish: func() { r.addCount(&r.finishedCount) },
			})
		}
		var expectedIDs []string
		for index := range 30 { // The other camera's successes make this one blocked after maxBlockedDuration.
			start, finished := time.Now(), make(chan struct{})
			expectedIDs = append(expectedIDs, fmt.Sprintf("alert-%03d", index))
			r.addMessage(&cluster.Event{Camera: "slow", ID: expectedIDs[index]}, func() { close(finished) })
			<-finished
			require.Less(t, time.Since(start), 2*replyDuration+time.Second)
			r.raiseAlerts(1, time.Second)
		}
		r.wait()
		require.Subset(t, r.deliveredIDs["slow"], expectedIDs)
		require.Equal(t, refusalCount+r.addedCount, r.finishedCount)
	})
}

func (d *dispatcher) addMessage(event *cluster.Event, finish func()) {
	d.queueMessage(pendingMessage{event: event, finish: finish})
}

func TestFailingMessageBecomesARefusalAtASlowReceiver(t *testing.T) {
	for _, test := range []struct {
		latency time.Duration
		hangs   bool
	}{{1200 * time.Millisecond, false}, {5 * time.Second, false}, {1200 * time.Millisecond, true}} {
		clocktest.Run(t, func(t *testing.T) {
			r := startReceiver(t, func(ctx context.Context, camera string) error {
				if concurrency.Sleep(ctx, test.latency); camera != "failing" {
					return nil
				} else if test.hangs {
					<-ctx.Done()
					return ctx.Err()
				}
				return errors.New("HTTP 500")
			})
			r.addMessage(&cluster.Event{Camera: "failing"}, func() {})
			for range 20 {
				r.raiseAlerts(2, time.Second)
				time.Sleep(5 * time.Second)
			}
			r.stop()
			require.Equal(t, 1, r.refusedCount)
		})
	}
}

func TestRetriedRefusalThatStillFailsDelaysNoNewAlert(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const refusalCount = 3
		refusedIDs := make(chan string, refusalCount)
		queues := newDispatcher(t.Context(), func(_ context.Context, event *cluster.Event) error {
			if event.ID != "new" {
				return errors.New("HTTP 500")
			}
			return nil
		}, func(event *cluster.Event, _ error) { refusedIDs <- event.ID })
		for index := range refusalCount {
			queues.queueMessage(pendingMessage{event: &cluster.Event{ID: fmt.Sprint(index)}, isRefusal: true, finish: func() {}})
		}
		for index := range refusalCount {
			time.Sleep(20 * time.Second)
			require.Empty(t, refusedIDs, "it is repeated while nothing waits")
			finished := make(chan struct{})
			queues.addMessage(&cluster.Event{ID: "new"}, func() { close(finished) })
			select {
			case <-finished:
			case <-time.After(slowAttemptDuration):
				require.FailNow(t, "the new alert waits")
			}
			require.Equal(t, fmt.Sprint(index), <-refusedIDs)
		}
	})
}
