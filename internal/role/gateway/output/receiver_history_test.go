package output

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const requestedDelay = 10 * time.Minute

// fixedSender gives every message one reply.
type fixedSender struct {
	*webhookSender
	reply error
}

func (s fixedSender) sendMessage(context.Context, message) error { return s.reply }

func newUnconnectedService() *Service {
	options := Options{
		GetSite:    func(*cluster.Event) string { return "" },
		EncodeData: func(*cluster.Event) ([]byte, error) { return []byte("{}"), nil },
	}
	options.Clock, options.Logger = clock.New(), slog.New(slog.DiscardHandler)
	return &Service{
		options: options, progress: map[string]progress{}, ownProgress: map[string]progress{},
		histories: map[receiverID]*receiverHistory{},
	}
}

func replaceWorker(t *testing.T, service *Service, url string, reply error) *worker {
	stored := definition{Name: "dispatch", ID: "id", Spec: api.OutputSpec{URL: url}}
	w := newWorker(t.Context(), service, stored, stored.selectProgress(service.copyProgress()[stored.Name]))
	w.sender = fixedSender{reply: reply}
	return w
}

// deferCamera returns a canceled worker whose receiver has just replied to camera "deferred" with requestedDelay.
func deferCamera(t *testing.T) *worker {
	w := replaceWorker(t, newUnconnectedService(), "http://receiver", &backoff.RetryAfterError{Duration: requestedDelay})
	w.dispatcher.addMessage(&cluster.Event{Camera: "deferred"}, func() {})
	time.Sleep(time.Second)
	w.cancel()
	w.dispatcher.wait()
	return w
}

func measureDelivery(w *worker, event *cluster.Event) time.Duration {
	start := time.Now()
	w.dispatcher.addMessage(event, func() {})
	w.dispatcher.wait()
	return time.Since(start)
}

func TestRetryAfterOutlivesTheWorkerForItsCameraAndURL(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		first := deferCamera(t)
		require.Zero(t, measureDelivery(replaceWorker(t, first.service, "http://other", nil), &cluster.Event{Camera: "deferred"}))
		second := replaceWorker(t, first.service, first.Spec.URL, nil)
		require.Zero(t, measureDelivery(second, &cluster.Event{Camera: "other"}))
		require.Equal(t, requestedDelay-time.Second, measureDelivery(second, &cluster.Event{Camera: "deferred"}))
		require.False(t, second.dispatcher.history.isDeferring())
	})
}

func TestOperatorsRetryEndsRetryAfterOnEveryGateway(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		first := deferCamera(t)
		retried, staleDelays := first.definition, first.service.listRetryDelays()
		retried.RetryBefore = first.service.options.Clock.Now()
		second := newWorker(t.Context(), first.service, retried, progress{})
		second.sender = fixedSender{}
		first.service.mergeRetryDelays(staleDelays)
		require.Zero(t, measureDelivery(second, &cluster.Event{Camera: "deferred"}))
	})
}

func TestRetryAfterOutlivesTheGateway(t *testing.T) {
	var delay time.Duration
	clocktest.Run(t, func(t *testing.T) {
		first, successor := deferCamera(t), newUnconnectedService()
		successor.mergeRetryDelays(first.service.listRetryDelays()) // as pollPeer does
		delay = measureDelivery(replaceWorker(t, successor, first.Spec.URL, nil), &cluster.Event{Camera: "deferred"})
	})
	require.GreaterOrEqual(t, delay, requestedDelay-time.Second)
}

func TestNextWorkerOmitsOnlyTheAlertsThatMatchAConfirmedOne(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		newAlert := func(camera, node string) *cluster.Event {
			return &cluster.Event{ID: camera + node, Camera: camera, Alert: &cluster.Alert{Node: node, Onset: 1}}
		}
		first := replaceWorker(t, newUnconnectedService(), "http://receiver", nil)
		require.True(t, first.addUnlessLinked(newAlert("confirmed", "owner")))
		require.True(t, first.addUnlessLinked(newAlert("queued", "owner")))
		measureDelivery(first, newAlert("confirmed", "owner"))
		second := replaceWorker(t, first.service, first.Spec.URL, nil)
		require.False(t, second.addUnlessLinked(newAlert("confirmed", "standby")))
		require.True(t, second.addUnlessLinked(newAlert("queued", "standby")))
	})
}
