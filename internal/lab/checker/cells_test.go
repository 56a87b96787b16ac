package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// hubRun is a testRun in the cell "north", whose alert reaches the hub 30 ms after the cell's first consumer.
type hubRun struct {
	*testRun
	hub HubObservations
}

func newHubRun() *hubRun {
	const camera = "north.gate"
	r := &hubRun{testRun: newTestRun()}
	alert := r.observations.Alerts["alert"]
	r.Cameras[0].ID, r.camera.ID, alert.Camera = camera, camera, camera
	r.observations.Alerts["alert"] = alert
	r.Faults = []Fault{{Type: scenario.Observe}}
	r.hub = HubObservations{
		Feed:            &Observations{Alerts: map[string]Alert{"alert": alert}, Consumers: make([]ConsumerObservation, 2)},
		WebhookReceipts: map[string]time.Duration{}, CellStates: map[string][]CellState{}, LinkDelay: 20 * time.Millisecond,
	}
	r.deliverAt(30230 * time.Millisecond)
	for at := time.Duration(0); at <= r.Duration; at += time.Second {
		r.hub.CellStates["north"] = append(r.hub.CellStates["north"],
			CellState{Interval: Interval{at, at + time.Millisecond}, State: api.CellConnected, CompleteUntil: at - time.Second})
	}
	return r
}

func (r *hubRun) deliverAt(at time.Duration) {
	r.hub.WebhookReceipts["alert"] = at
	for index := range r.hub.Feed.Consumers {
		r.hub.Feed.Consumers[index].Deliveries = []Delivery{{AlertID: "alert", ReceivedAt: at, Stale: at > 41*time.Second}}
	}
}

func (r *hubRun) setStates(startSecond, endSecond int, state string) {
	for second := startSecond; second < endSecond; second++ {
		r.hub.CellStates["north"][second].State = state
		r.hub.CellStates["north"][second].CompleteUntil = time.Duration(startSecond-5) * time.Second
	}
}

// cutLink cuts the link from 20 s to 45 s, and gives the hub the right states and the alert at 48 s.
func (r *hubRun) cutLink() {
	r.Faults[0] = Fault{Type: scenario.CutCell, Interval: newInterval(20, 45)}
	r.setStates(24, 48, api.CellUnreachable)
	r.deliverAt(48 * time.Second)
}

func (r *hubRun) conclude() Result {
	cells := []Cell{EvaluateCell("north", 0, r.Truth, &r.observations)}
	truth := CombineTruths(Truth{Duration: r.Duration, Faults: []Fault{{Type: scenario.Observe}}}, cells)
	return ConcludeCells(&truth, cells, &r.hub)
}

func TestHubViolations(t *testing.T) {
	afterCut := func(change func(*hubRun)) func(*hubRun) {
		return func(r *hubRun) {
			r.cutLink()
			change(r)
		}
	}
	for name, test := range map[string]struct {
		change   func(*hubRun)
		expected []Kind
	}{
		"correct":     {func(*hubRun) {}, nil},
		"correct cut": {(*hubRun).cutLink, nil},
		"late":        {func(r *hubRun) { r.deliverAt(33100 * time.Millisecond) }, []Kind{LateAtHub}},
		"one consumer lacks it": {
			afterCut(func(r *hubRun) { r.hub.Feed.Consumers[1].Deliveries = nil }), []Kind{NotDeliveredAtHub},
		},
		"the webhook lacks it": {afterCut(func(r *hubRun) { clear(r.hub.WebhookReceipts) }), []Kind{NotSentToWebhook}},
		"the list lacks it": {afterCut(func(r *hubRun) {
			r.hub.Feed.Alerts["alert"] = Alert{Camera: "north.gate", CaptureTime: 30 * time.Second}
		}), []Kind{NotStoredAtHub}},
		"not marked as stale": {
			afterCut(func(r *hubRun) { r.hub.Feed.Consumers[0].Deliveries[0].Stale = false }), []Kind{WrongStaleMark},
		},
		"only the hub has it": {
			func(r *hubRun) { r.hub.Feed.Alerts["other"] = r.hub.Feed.Alerts["alert"] }, []Kind{FalseAlert},
		},
		"complete too early":    {afterCut(func(r *hubRun) { r.deliverAt(55 * time.Second) }), []Kind{WrongCompletionTime}},
		"cut is not reported":   {afterCut(func(r *hubRun) { r.setStates(24, 27, api.CellConnected) }), []Kind{WrongCellState}},
		"unreachable, not cut":  {func(r *hubRun) { r.setStates(10, 11, api.CellUnreachable) }, []Kind{WrongCellState}},
		"no list":               {func(r *hubRun) { r.hub.CellStates["north"] = r.hub.CellStates["north"][:45] }, []Kind{WrongCellState}},
		"behind at the end":     {func(r *hubRun) { r.setStates(55, 61, api.CellCatchingUp) }, []Kind{WrongCellState}},
		"video lost in the cut": {afterCut(func(r *hubRun) { r.addGap(22, 25, cluster.CauseCaptureFailover) }), []Kind{FramesLost}},
		"late locally in the cut": {afterCut(func(r *hubRun) {
			r.observations.Consumers[1].Deliveries[0].ReceivedAt = 34 * time.Second
		}), []Kind{LateAlert}},
	} {
		r := newHubRun()
		test.change(r)
		assert.Equal(t, test.expected, slices.Sorted(maps.Keys(r.conclude().ViolationCounts)), name)
	}
}

func TestHubMeasures(t *testing.T) {
	r := newHubRun()
	assert.InDelta(t, 10, r.conclude().Measures["hub.added_latency_ms.max"], 0.01)
	assert.InDelta(t, 10, r.conclude().Measures["north.hub.added_latency_ms.max"], 0.01)
	r.cutLink()
	measures := r.conclude().Faults[0].Measures
	assert.NotContains(t, measures, "hub.added_latency_ms.max")
	assert.InDelta(t, 3001, measures["hub.reconnection_ms.max"], 0.01)
	assert.InDelta(t, 3001, measures["hub.catch_up_ms.max"], 0.01)
}
