package output

import (
	"context"
	"encoding/json"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestOnlyAnAlertThatMatchesASentOneIsOmitted(t *testing.T) {
	w := &worker{}
	var sent []bool
	for index, node := range []string{"owner", "standby", "owner", "owner"} {
		onset := clock.Time(time.Hour).Add(time.Duration(index) * cluster.MaxOnsetDifference)
		sent = append(sent, w.addUnlessLinked(&cluster.Event{
			ID: onset.String(), Time: onset, Alert: &cluster.Alert{Node: node, Onset: onset},
		}))
	}
	require.Equal(t, []bool{true, false, true, true}, sent)
}

// delayedSender cannot connect until connectTime, and cannot send until sendTime.
type delayedSender struct {
	sender
	connectTime, sendTime time.Time
	body                  string
}

func (s *delayedSender) connect(ctx context.Context) error {
	concurrency.Sleep(ctx, time.Until(s.connectTime))
	return ctx.Err()
}

func (s *delayedSender) sendMessage(ctx context.Context, outgoing message) error {
	concurrency.Sleep(ctx, time.Until(s.sendTime))
	s.body = string(outgoing.body)
	return ctx.Err()
}

func TestAlertThatAgesDuringAnAttemptIsSentAsStale(t *testing.T) {
	for _, connectDelay := range []time.Duration{0, 8 * time.Second} {
		clocktest.Run(t, func(t *testing.T) {
			receiver := &delayedSender{connectTime: time.Now().Add(connectDelay), sendTime: time.Now().Add(8 * time.Second)}
			options := Options{GetSite: func(*cluster.Event) string { return "" }}
			options.Clock = clock.New()
			options.EncodeData = func(event *cluster.Event) ([]byte, error) {
				return json.Marshal(api.Alert{Stale: options.Clock.Now().Sub(event.Time) > api.StaleAge})
			}
			w := &worker{sender: receiver, service: &Service{options: options}}
			queue := newDispatcher(t.Context(), w.encodeAndSend, nil)
			queue.addMessage(&cluster.Event{Time: options.Clock.Now().Add(-5 * time.Second), Alert: &cluster.Alert{}}, func() {})
			queue.wait()
			require.Contains(t, receiver.body, `"stale":true`)
		})
	}
}

func TestAttemptEndsWhenTheTimeErrorMakesItsAlertStale(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		options := Options{GetSite: func(*cluster.Event) string { return "" }}
		options.Clock = clock.New()
		options.EncodeData = func(*cluster.Event) ([]byte, error) { return []byte("{}"), nil }
		start := time.Now()
		w := &worker{sender: &delayedSender{sendTime: start.Add(9 * time.Second)}, service: &Service{options: options}}
		event := &cluster.Event{Time: options.Clock.Now(), Alert: &cluster.Alert{TimeError: 2 * time.Second}}
		require.ErrorIs(t, w.encodeAndSend(t.Context(), event), context.DeadlineExceeded)
		require.Equal(t, api.StaleAge-event.Alert.TimeError, time.Since(start))
	})
}

func TestRetryOmitsRefusalsThatTheOutputNoLongerSelects(t *testing.T) {
	w := &worker{ctx: t.Context(), service: &Service{options: Options{
		GetSite: func(event *cluster.Event) string { return event.Camera },
	}}}
	w.Spec = api.OutputSpec{Sites: []string{"A"}, Types: []string{api.EventAlert}}
	var refusals []storedMessage
	for _, event := range []cluster.Event{
		{ID: "selected", Camera: "A", Type: cluster.EventAlert}, {ID: "site", Camera: "B", Type: cluster.EventAlert},
		{ID: "type", Camera: "A", Type: cluster.EventAlertUpdate},
	} {
		encoded, err := cbor.Marshal(event)
		require.NoError(t, err)
		refusals = append(refusals, storedMessage{Event: encoded})
	}
	sentIDs := make(chan string, len(refusals))
	w.dispatcher = newDispatcher(t.Context(), func(_ context.Context, event *cluster.Event) error {
		sentIDs <- event.ID
		return nil
	}, nil)
	w.retryRefusals(refusals)
	require.Len(t, sentIDs, 1)
	require.Equal(t, "selected", <-sentIDs)
}

func TestLateAlertsOfAReturningNodeAreOmitted(t *testing.T) {
	w := &worker{}
	addAlert := func(camera, node string, index int) bool {
		onset := clock.Time(time.Hour).Add(time.Duration(index) * time.Minute)
		return w.addUnlessLinked(&cluster.Event{
			ID: node + onset.String(), Camera: camera, Time: onset, Alert: &cluster.Alert{Node: node, Onset: onset},
		})
	}
	for _, node := range []string{"successor", "former owner"} {
		for index := range 100 {
			require.Equal(t, node == "successor", addAlert("a", node, index))
		}
	}
	for index := range recentAlertCount {
		addAlert(strconv.Itoa(index%1000), "other", index)
	}
	require.Len(t, w.recentAlerts.byCamera["a"], minCameraAlertCount)
	require.False(t, addAlert("a", "former owner", 99))
}

type countingSender struct {
	fixedSender
	connectCount atomic.Int32
}

func (s *countingSender) connect(context.Context) error {
	s.connectCount.Add(1)
	return nil
}

func TestCutOffGatewayDoesNotReconnectWithoutAnEvent(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		service, receiver, healTime := newUnconnectedService(), &countingSender{}, time.Now().Add(time.Minute)
		service.isCutOff = func() bool { return time.Now().Before(healTime) }
		w := replaceWorker(t, service, "http://receiver", nil)
		w.sender = receiver
		go w.maintainConnection()
		time.Sleep(time.Until(healTime) - idleInterval/2)
		require.Zero(t, receiver.connectCount.Load())
		time.Sleep(idleInterval)
		require.Positive(t, receiver.connectCount.Load())
	})
}
