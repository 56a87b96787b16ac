package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// joinUpdates converts alert events, with their matches, updates and states.
func (s *alertService) joinUpdates(ctx context.Context, events []cluster.Event) ([]api.Alert, error) {
	if len(events) == 0 {
		return nil, nil
	}
	set, err := s.readAlertSet(ctx, events, 1)
	if err != nil {
		return nil, err
	}
	alerts := convertSlice(events, func(event cluster.Event) api.Alert {
		alert, state := s.convertAlert(&event), set.GetState(&event)
		alert.State, alert.ReopenCount, alert.Updates = state.State, state.ReopenCount, state.Updates
		alert.PossiblySameAs = event.Alert.AppendPossibleMatch(state.PositionMatchIDs)
		for _, match := range state.Matches {
			alert.SameAs = append(alert.SameAs, match.ID)
		}
		alert.FalseAlarm = slices.ContainsFunc(state.Updates, func(update api.AlertUpdate) bool {
			return update.FalseAlarm && update.ReopenCount == state.ReopenCount
		})
		return alert
	})
	return alerts, s.markEscalations(ctx, selectMatchWindows(events, 1), alerts)
}

// selectMatchWindows selects the events that are up to hopCount matches away from events, which is not empty.
func selectMatchWindows(events []cluster.Event, hopCount int) eventlog.ListOptions {
	options := eventlog.ListOptions{CameraWindows: map[string][]clock.Interval{}}
	keys := convertSlice(events, func(event cluster.Event) eventlog.Key { return eventlog.GetKey(&event) })
	slices.SortFunc(keys, func(a, b eventlog.Key) int { return cmp.Compare(a.Time, b.Time) })
	options.Interval.Start = eventlog.GetMatchWindow(keys[0].Time, hopCount).Start
	for _, key := range keys {
		window, windows := eventlog.GetMatchWindow(key.Time, hopCount), options.CameraWindows[key.Camera]
		if last := len(windows) - 1; last < 0 {
			options.Cameras = append(options.Cameras, key.Camera)
		} else if window.Start <= windows[last].End {
			window.Start, windows = windows[last].Start, windows[:last]
		}
		options.CameraWindows[key.Camera], options.Interval.End = append(windows, window), window.End
	}
	return options
}

// readAlertSet reads the alerts and updates that are up to hopCount matches away from events.
func (s *alertService) readAlertSet(ctx context.Context, events []cluster.Event, hopCount int) (*eventlog.AlertSet, error) {
	options := selectMatchWindows(events, hopCount)
	var alerts, updates []cluster.Event
	group, ctx := errgroup.WithContext(ctx)
	for eventType, result := range map[cluster.EventType]*[]cluster.Event{
		cluster.EventAlert: &alerts, cluster.EventAlertUpdate: &updates,
	} {
		typed := options
		typed.Type = eventType
		group.Go(func() (err error) {
			*result, err = s.eventReader.listAllEvents(ctx, typed)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return eventlog.NewAlertSet(alerts, updates)
}

// unchangedState is the state of an update that only adds a note.
const unchangedState = ""

type updateAlertInput struct {
	AlertPath
	ReopenCount int `query:"reopen_count" minimum:"0" doc:"The alert's reopen_count as the caller read it. The update then undoes no later reopening."`
	Body        *api.AlertNote
}

func (s *alertService) updateAlert(call *request, input *updateAlertInput, state string) (*jsonReply[api.Alert], error) {
	alert, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return nil, err
	}
	body := *cmp.Or(input.Body, &api.AlertNote{})
	if state == unchangedState && strings.TrimSpace(body.Note) == "" {
		return nil, newFieldProblem("body.note", body.Note, "give the text of the note")
	}
	if call.auditDetail = body.Note; body.FalseAlarm {
		if state != api.AlertResolved {
			return nil, newFieldProblem("body.false_alarm", true, "only a resolution marks a false alarm: use /resolve, or omit it")
		}
		call.auditDetail = strings.TrimSpace("false_alarm " + body.Note)
	}
	set, err := s.readAlertSet(call, []cluster.Event{alert}, 2)
	if err != nil {
		return nil, err
	}
	covered := []cluster.Event{alert}
	for _, match := range set.GetState(&alert).Matches {
		covered = append(covered, *match)
	}
	if update, isNeeded := s.buildUpdate(call, set, covered, state, body, input.ReopenCount); isNeeded {
		event, err := makeUpdateEvent(&alert, call.getSite(), update)
		if err != nil {
			return nil, err
		}
		if err := s.publisher.Store(call, event, covered...); err != nil {
			return nil, newProblem(http.StatusServiceUnavailable, "the update of alert %q is not stored yet; retry: %v",
				alert.ID, err)
		}
	}
	return s.getAlert(call, &input.AlertPath)
}

func makeUpdateEvent(alert *cluster.Event, site string, update api.AlertUpdate) (cluster.Event, error) {
	data, err := json.Marshal(update)
	return cluster.Event{
		Type: cluster.EventAlertUpdate, ID: update.ID, Camera: alert.Camera, Time: alert.Time, Data: data,
		Origin: &cluster.EventOrigin{Site: site},
	}, err
}

// buildUpdate returns the update of covered[0], whose matches are the rest of covered. For a repeated request it
// returns the earlier update, which may not be stored yet. maxReopenCount applies if the request names it.
func (s *alertService) buildUpdate(call *request, set *eventlog.AlertSet, covered []cluster.Event, state string,
	body api.AlertNote, maxReopenCount int) (update api.AlertUpdate, isNeeded bool) {
	alert, current := &covered[0], set.GetState(&covered[0])
	update = api.AlertUpdate{
		AlertID: alert.ID, Camera: alert.Camera, State: state, Note: body.Note, User: call.principal.Name,
		Time: s.env.Clock.Now().Std(), FalseAlarm: body.FalseAlarm,
	}
	for index := range covered {
		if index > 0 {
			update.SameAs = append(update.SameAs, covered[index].ID)
		}
		update.ReopenCount = max(update.ReopenCount, set.GetState(&covered[index]).ReopenCount)
	}
	if call.httpRequest.URL.Query().Has("reopen_count") && state != api.AlertOpen {
		update.ReopenCount = min(update.ReopenCount, maxReopenCount)
	}
	if state == api.AlertOpen && current.State != api.AlertOpen {
		update.ReopenCount++
	}
	if state == unchangedState { // An update that another operator stores meanwhile outranks it.
		update.State, update.ReopenCount = current.State, current.ReopenCount
	}
	key := cmp.Or(body.IdempotencyKey, fmt.Sprintf("%d %s", update.ReopenCount, update.Note))
	if body.FalseAlarm {
		key = "false_alarm " + key
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", alert.ID, update.User, state, key))
	update.ID = fmt.Sprintf("%x", digest[:16])
	for _, earlier := range current.Updates {
		if earlier.ID == update.ID {
			return earlier, true
		}
	}
	return update, state != api.AlertOpen || current.State != api.AlertOpen || update.Note != ""
}
