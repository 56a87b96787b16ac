package eventlog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// AlertStates lists the states in the order in which an alert passes through them between two reopenings.
var AlertStates = []string{api.AlertOpen, api.AlertAcknowledged, api.AlertResolved}

// AlertState is what follows from an alert's matches and from the updates of all of them.
type AlertState struct {
	State            string
	ReopenCount      int
	Matches          []*cluster.Event  // have the same onset, and share the updates
	PositionMatchIDs []string          // share nothing
	Updates          []api.AlertUpdate // oldest first
}

// AlertSet has alerts and their updates. It computes the same states for any order of arrival.
type AlertSet struct {
	alerts  map[string][]*cluster.Event  // by camera, in time order
	updates map[string][]api.AlertUpdate // by alert ID
}

// GetMatchWindow returns the capture times that are up to hopCount matches away from captureTime. An update is stored
// under the capture time of its alert.
func GetMatchWindow(captureTime clock.Time, hopCount int) clock.Interval {
	distance := clock.Time(hopCount) * clock.Time(cluster.MaxMatchDistance)
	return clock.Interval{Start: captureTime - distance, End: captureTime + distance + 1}
}

// NewAlertSet returns the set of alerts and updates, which are distinct events.
func NewAlertSet(alerts, updates []cluster.Event) (*AlertSet, error) {
	set := &AlertSet{alerts: map[string][]*cluster.Event{}, updates: map[string][]api.AlertUpdate{}}
	for index := range alerts {
		set.alerts[alerts[index].Camera] = append(set.alerts[alerts[index].Camera], &alerts[index])
	}
	for _, cameraAlerts := range set.alerts {
		slices.SortStableFunc(cameraAlerts, func(a, b *cluster.Event) int { return cmp.Compare(a.Time, b.Time) })
	}
	for index := range updates {
		update, err := DecodeUpdate(&updates[index])
		if err != nil {
			return nil, err
		}
		set.updates[update.AlertID] = append(set.updates[update.AlertID], update)
	}
	return set, nil
}

// DecodeUpdate returns the content of an alert_update event.
func DecodeUpdate(event *cluster.Event) (update api.AlertUpdate, err error) {
	if err := json.Unmarshal(event.Data, &update); err != nil {
		return update, fmt.Errorf("decode alert update %q: %w", event.ID, err)
	}
	update.ID = event.ID // absent from the data that the first release stored
	return update, nil
}

// GetState returns the state of alert. The set must have the events in GetMatchWindow(alert.Time, 1).
func (s *AlertSet) GetState(alert *cluster.Event) AlertState {
	state := AlertState{State: api.AlertOpen, Updates: slices.Clone(s.updates[alert.ID])}
	candidates, window := s.alerts[alert.Camera], GetMatchWindow(alert.Time, 1)
	first := sort.Search(len(candidates), func(index int) bool { return candidates[index].Time >= window.Start })
	for _, candidate := range candidates[first:] {
		if candidate.Time >= window.End {
			break
		}
		if cluster.MatchPositions(alert, candidate) {
			state.PositionMatchIDs = append(state.PositionMatchIDs, candidate.ID)
		}
		if cluster.MatchOnsets(alert, candidate) {
			state.Matches = append(state.Matches, candidate)
			state.Updates = append(state.Updates, s.updates[candidate.ID]...)
		}
	}
	slices.SortFunc(state.Updates, func(a, b api.AlertUpdate) int {
		return cmp.Or(cmp.Compare(a.ReopenCount, b.ReopenCount), a.Time.Compare(b.Time), strings.Compare(a.ID, b.ID))
	})
	for _, update := range state.Updates {
		if update.ReopenCount > state.ReopenCount ||
			slices.Index(AlertStates, update.State) > slices.Index(AlertStates, state.State) {
			state.State, state.ReopenCount = update.State, update.ReopenCount
		}
	}
	return state
}
