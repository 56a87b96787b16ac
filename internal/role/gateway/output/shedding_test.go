package output

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

const restartDuration = 10 * time.Second

// sheddingReceiver handles concurrencyLimit requests at once, and answers others with reply after replyDelay.
type sheddingReceiver struct {
	concurrencyLimit    int
	latency, replyDelay time.Duration
	reply               error
	// restartTimes are when it begins to give that reply to every request, for restartDuration.
	restartTimes []time.Duration
}

// countRefusals returns how many messages of a backlog become refusals. The first cameras occupy the receiver for two
// minutes each, so that the others fail for longer than maxBlockedDuration.
func (r sheddingReceiver) countRefusals(t *testing.T, cameraCount int) int {
	var refusalCount atomic.Int64
	clocktest.Run(t, func(t *testing.T) {
		slots, start := make(chan struct{}, r.concurrencyLimit), time.Now()
		queues := newDispatcher(t.Context(), func(context.Context, *cluster.Event) error {
			for _, restartTime := range r.restartTimes {
				if elapsed := time.Since(start) - restartTime; elapsed >= 0 && elapsed < restartDuration {
					return r.reply
				}
			}
			select {
			case slots <- struct{}{}:
				time.Sleep(r.latency)
				<-slots
				return nil
			default:
				time.Sleep(r.replyDelay)
				return r.reply
			}
		}, func(*cluster.Event, error) { refusalCount.Add(1) })
		for index := range cameraCount {
			for range 2 * maxBlockedDuration / r.latency {
				queues.addMessage(&cluster.Event{Camera: fmt.Sprint(index)}, func() {})
			}
			time.Sleep(time.Millisecond)
		}
		queues.wait()
	})
	return int(refusalCount.Load())
}

func TestBacklogOfASlowReceiverThatShedsLoadIsNotRefused(t *testing.T) {
	for _, receiver := range []sheddingReceiver{
		{1, 1500 * time.Millisecond, time.Millisecond, errUnavailable, nil},
		{4, 2 * time.Second, time.Millisecond, errors.New("HTTP 500"), nil},
		{1, 3 * time.Second, 2 * time.Second, errUnavailable, nil},
		{1, 1200 * time.Millisecond, time.Millisecond, errUnavailable, []time.Duration{80 * time.Second, 110 * time.Second}},
	} {
		require.Zero(t, receiver.countRefusals(t, 10), "%+v", receiver)
	}
}

func TestBacklogOfAPromptReceiverThatShedsLoadIsNotRefused(t *testing.T) {
	refusalCount := sheddingReceiver{1, 500 * time.Millisecond, time.Millisecond, errUnavailable, nil}.countRefusals(t, 10)
	knownbug.ExpectFailure(t, "shed-backlog-refused", func(t knownbug.T) { require.Zero(t, refusalCount) })
}

func TestOnlyRepliesThatShedLoadAreMarkedUnavailable(t *testing.T) {
	for status, expected := range map[int]bool{429: true, 503: true, 500: false} {
		webhook := newWebhookSender(api.OutputSpec{URL: "http://receiver"})
		webhook.client.Transport = statusTransport(status)
		err := webhook.sendMessage(t.Context(), message{})
		require.ErrorContains(t, err, fmt.Sprint("HTTP ", status))
		require.Equal(t, expected, errors.Is(err, errUnavailable))
	}
}

type statusTransport int

func (status statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(int(status))
	return recorder.Result(), nil
}

// isLaterMessageDelivered queues a message that always fails at once and a later one of its camera, and waits for five
// minutes. The receiver needs 1.5 s for others, of which another camera sends one every otherInterval.
func isLaterMessageDelivered(t *testing.T, otherInterval time.Duration) bool {
	var isDelivered atomic.Bool
	clocktest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*maxBlockedDuration)
		defer cancel()
		queues := newDispatcher(ctx, func(_ context.Context, event *cluster.Event) error {
			if event.ID == "failing" {
				return errors.New("HTTP 500")
			}
			time.Sleep(1500 * time.Millisecond)
			if event.ID == "later" {
				isDelivered.Store(true)
			}
			return nil
		}, func(*cluster.Event, error) {})
		for _, id := range []string{"failing", "later"} {
			queues.addMessage(&cluster.Event{Camera: "affected", ID: id}, func() {})
		}
		for concurrency.Sleep(ctx, otherInterval) {
			queues.addMessage(&cluster.Event{Camera: "other"}, func() {})
		}
		queues.wait()
	})
	return isDelivered.Load()
}

func TestMessageThatFailsAtOnceDoesNotBlockItsCamera(t *testing.T) {
	require.True(t, isLaterMessageDelivered(t, 15*time.Second))
	for _, otherInterval := range []time.Duration{time.Hour, time.Second} { // a quiet output, and one that is never idle
		isDelivered := isLaterMessageDelivered(t, otherInterval)
		knownbug.ExpectFailure(t, "failing-message-blocks-camera", func(t knownbug.T) { require.True(t, isDelivered) })
	}
}
