package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// alertUnresolved as the state parameter selects open and acknowledged alerts.
const alertUnresolved = "unresolved"

var (
	// containingIndex maps a state parameter to the index that has all of its alerts.
	containingIndex = map[string]eventlog.StateIndex{
		api.AlertOpen: eventlog.OpenAlerts, api.AlertAcknowledged: eventlog.UnresolvedAlerts,
		alertUnresolved: eventlog.UnresolvedAlerts,
	}
	// excludedIndexes maps the state of an update to the indexes that its alert leaves for good.
	excludedIndexes = map[string][]eventlog.StateIndex{
		api.AlertAcknowledged: {eventlog.OpenAlerts}, api.AlertResolved: {eventlog.OpenAlerts, eventlog.UnresolvedAlerts},
	}
)

// joinUpdates converts the alert events that options selected, which are ordered by time. It removes those
// from options.StateIndex whose removal a record node has missed.
func (s *server) joinUpdates(ctx context.Context, events []cluster.Event, options eventlog.ListOptions) ([]api.Alert,
	error) {
	if len(events) == 0 {
		return []api.Alert{}, nil
	}
	updateEvents, err := s.listAllEvents(ctx, selectUpdates(events, options))
	if err != nil {
		return nil, err
	}
	updates, removalsByAlert := map[string][]api.AlertUpdate{}, map[string]eventlog.IndexRemoval{}
	for index, event := range updateEvents {
		var update api.AlertUpdate
		if err := json.Unmarshal(event.Data, &update); err != nil {
			return nil, fmt.Errorf("decode alert update %s: %w", event.ID, err)
		}
		updates[update.AlertID] = append(updates[update.AlertID], update)
		if indexes := excludedIndexes[update.State]; len(indexes) > len(removalsByAlert[update.AlertID].Indexes) {
			removalsByAlert[update.AlertID] = eventlog.IndexRemoval{Indexes: indexes, Update: &updateEvents[index]}
		}
	}
	var removals []eventlog.IndexRemoval
	for index := range events {
		if removal := removalsByAlert[events[index].ID]; slices.Contains(removal.Indexes, options.StateIndex) {
			removal.Alert = getEventKey(&events[index])
			removals = append(removals, removal)
		}
	}
	s.events.RemoveFromIndexes(ctx, removals)
	return convertSlice(events, func(event cluster.Event) api.Alert {
		return applyUpdates(s.convertAlert(&event), updates[event.ID])
	}), nil
}

// selectUpdates returns the query for the updates of a page of alerts. An update is stored under the camera
// and capture time of one copy of its alert, so they are in one range. A page from a state index can span the
// whole history, so only the parts of that range near its alerts are read.
func selectUpdates(alerts []cluster.Event, options eventlog.ListOptions) eventlog.ListOptions {
	selection := eventlog.ListOptions{
		Type: cluster.EventAlertUpdate, Cameras: options.Cameras,
		Interval: getCopyInterval(alerts[0].Time, alerts[len(alerts)-1].Time),
	}
	if options.StateIndex == "" {
		return selection
	}
	cameras := convertSlice(alerts, func(alert cluster.Event) string { return alert.Camera })
	captureTimes := convertSlice(alerts, func(alert cluster.Event) clock.Time { return alert.Time })
	slices.Sort(cameras)
	slices.Sort(captureTimes)
	selection.Cameras = slices.Compact(cameras)
	for _, captureTime := range captureTimes {
		window := getCopyInterval(captureTime, captureTime)
		if last := len(selection.Windows) - 1; last >= 0 && window.Start <= selection.Windows[last].End {
			selection.Windows[last].End = window.End
		} else {
			selection.Windows = append(selection.Windows, window)
		}
	}
	return selection
}

// applyUpdates gives the same state for any order of concurrent updates: resolved is final.
func applyUpdates(alert api.Alert, updates []api.AlertUpdate) api.Alert {
	slices.SortStableFunc(updates, func(a, b api.AlertUpdate) int { return a.Time.Compare(b.Time) })
	for _, update := range updates {
		if alert.State != api.AlertResolved {
			alert.State = update.State
		}
	}
	alert.Updates = updates
	return alert
}
