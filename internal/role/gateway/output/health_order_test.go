package output

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func newHealthEvent(id, site string, cameras ...string) *cluster.Event {
	event := &cluster.Event{Type: cluster.EventHealth, ID: id, Origin: &cluster.EventOrigin{Site: site}}
	if len(cameras) == 1 {
		event.Camera = cameras[0]
	}
	event.Data, _ = json.Marshal(api.Health{Site: site, Camera: event.Camera, Cameras: cameras})
	return event
}

func newAlertEvent(id, camera string) *cluster.Event {
	return &cluster.Event{Type: cluster.EventAlert, ID: id, Camera: camera}
}

// listDeliveries queues an event each second, and returns the IDs in the order of their delivery. The receiver defers the
// first attempt of deferredID for a minute.
func listDeliveries(t *testing.T, deferredID string, events ...*cluster.Event) (deliveredIDs []string) {
	clocktest.Run(t, func(t *testing.T) {
		var mutex sync.Mutex
		queues := newDispatcher(t.Context(), func(_ context.Context, event *cluster.Event) error {
			mutex.Lock()
			defer mutex.Unlock()
			if event.ID == deferredID {
				deferredID = ""
				return backoff.RetryAfter(60)
			}
			deliveredIDs = append(deliveredIDs, event.ID)
			return nil
		}, nil)
		for _, event := range events {
			queues.addMessage(event, func() {})
			time.Sleep(time.Second)
		}
		queues.wait()
	})
	return deliveredIDs
}

func TestHealthEventsOfOneAndOfSeveralCamerasKeepTheirOrder(t *testing.T) {
	require.Equal(t, []string{"c1 failed", "other site", "c1 alert", "c0 failed", "both ended", "c1 failed again"},
		listDeliveries(t, "c0 failed", newHealthEvent("c0 failed", "east", "c0"), newHealthEvent("c1 failed", "east", "c1"),
			newHealthEvent("both ended", "east", "c0", "c1"), newHealthEvent("other site", "west", "c2", "c3"),
			newAlertEvent("c1 alert", "c1"), newHealthEvent("c1 failed again", "east", "c1")))
}

func TestHealthEventsAndAlertsOfOneCameraKeepTheirOrder(t *testing.T) {
	for _, deferredID := range []string{"first alert", "failed", "ended"} {
		require.Equal(t, []string{"first alert", "failed", "ended", "second alert"},
			listDeliveries(t, deferredID, newAlertEvent("first alert", "c0"), newHealthEvent("failed", "east", "c0"),
				newHealthEvent("ended", "east", "c0"), newAlertEvent("second alert", "c0")))
	}
}

func TestAlertFollowsTheHealthEventThatWaitsForAGroup(t *testing.T) {
	deliveredIDs := listDeliveries(t, "both failed", newHealthEvent("both failed", "east", "c0", "c1"),
		newHealthEvent("c1 ended", "east", "c1"), newAlertEvent("c1 alert", "c1"))
	require.Subset(t, deliveredIDs, []string{"c1 ended", "c1 alert"})
	knownbug.ExpectFailure(t, "alert-passes-health-event", func(t knownbug.T) {
		require.Less(t, slices.Index(deliveredIDs, "c1 ended"), slices.Index(deliveredIDs, "c1 alert"))
	})
}

func TestEveryHealthEventFinishesInTheOrderOfEachOfItsCameras(t *testing.T) {
	for seed := range uint64(50) {
		clocktest.Run(t, func(t *testing.T) {
			var mutex sync.Mutex
			replies, inputs := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			expected, actual := map[string][]string{}, map[string][]string{}
			recordEvent := func(event *cluster.Event, _ error) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, camera := range event.ListHealthCameras() {
					actual[camera] = append(actual[camera], event.ID)
				}
			}
			queues := newDispatcher(t.Context(), func(_ context.Context, event *cluster.Event) error {
				mutex.Lock()
				err := []error{nil, errRejected, errors.New("HTTP 503")}[replies.IntN(3)]
				mutex.Unlock()
				if err == nil {
					recordEvent(event, nil)
				}
				return err
			}, recordEvent)
			for index := range 100 {
				var cameras []string
				for _, number := range inputs.Perm(5)[:1+inputs.IntN(3)] {
					cameras = append(cameras, fmt.Sprint(number))
					expected[fmt.Sprint(number)] = append(expected[fmt.Sprint(number)], fmt.Sprint(index))
				}
				queues.addMessage(newHealthEvent(fmt.Sprint(index), fmt.Sprint(inputs.IntN(2)), cameras...), func() {})
				time.Sleep(time.Duration(inputs.IntN(1000)) * time.Millisecond)
			}
			queues.wait()
			require.Equal(t, expected, actual)
			require.Zero(t, queues.pendingCount)
			require.Empty(t, queues.healthOrder.latest)
		})
	}
}
