package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// deliveryAllowance covers the time between judging an alert's age and its receipt.
const deliveryAllowance = 50 * time.Millisecond

func (s *server) addAlertRoutes() {
	addRoute(s, route{
		id: "list_alerts", method: http.MethodGet, path: "/alerts", role: auth.RoleViewer,
		summary: "List alerts by capture time",
	}, s.listAlerts)
	addRoute(s, route{
		id: "get_alert", method: http.MethodGet, path: "/alerts/{alert_id}", role: auth.RoleViewer,
		summary: "Get an alert with the operators' actions on it",
	}, s.getAlert)
	addStreamRoute(s, route{
		id: "view_snapshot", method: http.MethodGet, path: "/alerts/{alert_id}/snapshot.jpg", role: auth.RoleViewer,
		auditsView: true,
		summary:    "Get the frame that raised an alert",
	}, "image/jpeg", s.writeSnapshot)
	for action, state := range map[string]string{"acknowledge": api.AlertAcknowledged, "resolve": api.AlertResolved} {
		addRoute(s, route{
			id: action + "_alert", method: http.MethodPost, path: "/alerts/{alert_id}/" + action, role: auth.RoleOperator,
			summary: "Mark an alert " + state + ", with a note that every operator sees",
		}, func(call *request, input *updateAlertInput) (*jsonReply[api.Alert], error) {
			return s.updateAlert(call, input, state)
		})
	}
}

// AlertPath names an alert.
type AlertPath struct {
	AlertID string `path:"alert_id" maxLength:"256"`
}

type listAlertsInput struct {
	EventQuery
	Site     string `query:"site"`
	Priority string `query:"priority" enum:"normal,high,critical"`
	State    string `query:"state" enum:"open,acknowledged,resolved,unresolved" doc:"Applied to each page, which can therefore be short or empty and still have a next_cursor."`
}

func (s *server) listAlerts(call *request, input *listAlertsInput) (*jsonReply[api.Page[api.Alert]], error) {
	var matches func(*cluster.Camera) bool
	if input.Site != "" || input.Priority != "" {
		matches = func(camera *cluster.Camera) bool {
			return (input.Site == "" || camera.Spec.Site == input.Site) &&
				(input.Priority == "" || string(camera.Spec.Priority) == input.Priority)
		}
	}
	options, err := s.parseEventQuery(call, input.EventQuery, matches)
	if err == nil && (input.State == api.AlertAcknowledged || input.State == api.AlertResolved) {
		options.Interval, err = s.skipOpenAlerts(call, options)
	}
	if err != nil {
		return nil, err
	}
	options.StateIndex = containingIndex[input.State]
	alerts, next, err := s.readAlerts(call, options)
	if err != nil {
		return nil, err
	}
	alerts = slices.DeleteFunc(alerts, func(alert api.Alert) bool {
		return input.State != "" && input.State != alert.State &&
			(input.State != alertUnresolved || alert.State == api.AlertResolved)
	})
	return replyWith(api.Page[api.Alert]{Items: alerts, NextCursor: encodeEventCursor(call, next)})
}

// skipOpenAlerts returns the part of the query's interval from the next alert that has an update.
func (s *server) skipOpenAlerts(ctx context.Context, options eventlog.ListOptions) (clock.Interval, error) {
	skipTo := func(next clock.Interval) clock.Interval {
		if options.Descending {
			return clock.Interval{Start: options.Interval.Start, End: min(options.Interval.End, next.End)}
		}
		return clock.Interval{Start: max(options.Interval.Start, next.Start), End: options.Interval.End}
	}
	remaining := options.Interval
	if options.After != nil {
		remaining = skipTo(clock.Interval{Start: options.After.Time, End: options.After.Time + 1})
	}
	page, err := s.listEvents(ctx, eventlog.ListOptions{
		Type: cluster.EventAlertUpdate, Cameras: options.Cameras, Descending: options.Descending, Limit: 1,
		Interval: getCopyInterval(remaining.Start, remaining.End),
	})
	if len(page.Events) == 0 {
		return clock.Interval{}, err
	}
	return skipTo(getCopyInterval(page.Events[0].Time, page.Events[0].Time)), nil
}

// readAlerts returns one page of alerts with their updates.
func (s *server) readAlerts(ctx context.Context, options eventlog.ListOptions) ([]api.Alert, *eventlog.Key, error) {
	options.Type = cluster.EventAlert
	page, err := s.listEvents(ctx, options)
	if err == nil {
		page.Events, err = s.dropListedCopies(ctx, options, page.Events)
	}
	if err != nil {
		return nil, nil, err
	}
	alerts, err := s.joinUpdates(ctx, page.Events, options)
	return alerts, page.Next, err
}

// findAlert returns an alert of the caller's sites, and sets the call's camera.
func (s *server) findAlert(call *request, id string) (cluster.Event, error) {
	event, err := s.alertCache.getAlert(call, id)
	if errors.Is(err, eventlog.ErrNotFound) {
		return event, newProblem(http.StatusNotFound, "alert %q does not exist or has expired: use an ID from GET /alerts",
			id)
	} else if err != nil {
		return event, err
	}
	call.camera, _ = s.control.GetCamera(event.Camera)
	if !call.principal.HasSite(call.camera.Spec.Site) {
		return event, newSiteProblem(call.principal, event.Camera)
	}
	return event, nil
}

func (s *server) getAlert(call *request, input *AlertPath) (*jsonReply[api.Alert], error) {
	event, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return nil, err
	}
	alerts, err := s.joinUpdates(call, []cluster.Event{event}, eventlog.ListOptions{Cameras: []string{event.Camera}})
	if err != nil {
		return nil, err
	}
	return replyWith(alerts[0])
}

func (s *server) writeSnapshot(call *request, input *AlertPath) error {
	event, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return err
	}
	if !event.Alert.HasSnapshot {
		return newProblem(http.StatusNotFound, "alert %q has no snapshot: play the video of camera %q at %s", event.ID,
			event.Camera, event.Time)
	}
	snapshot, err := s.alertCache.getSnapshot(call, event)
	if err != nil {
		return fmt.Errorf("snapshot of alert %q: %w", event.ID, err)
	}
	call.writer.Header().Set("Cache-Control", "private, max-age=3600")
	return s.writeBulk(call, snapshot)
}

type updateAlertInput struct {
	AlertPath
	Body *api.AlertNote
}

func (s *server) updateAlert(call *request, input *updateAlertInput, state string) (*jsonReply[api.Alert], error) {
	event, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return nil, err
	}
	update := api.AlertUpdate{
		AlertID: event.ID, Camera: event.Camera, State: state, User: call.principal.Name, Time: s.env.Clock.Now().Std(),
	}
	if input.Body != nil {
		update.Note = input.Body.Note
	}
	call.auditDetail = update.Note
	data, err := json.Marshal(update)
	if err != nil {
		return nil, err
	}
	updateEvent := cluster.Event{
		Type: cluster.EventAlertUpdate, ID: rand.Text(), Camera: event.Camera, Time: event.Time, Data: data,
	}
	if err := s.publisher.Store(call, updateEvent); err != nil {
		return nil, newProblem(http.StatusServiceUnavailable,
			"the update of alert %q is not stored on two machines yet; retry: %v", event.ID, err)
	}
	s.events.RemoveFromIndexes(call, []eventlog.IndexRemoval{
		{Alert: getEventKey(&event), Indexes: excludedIndexes[state]},
	})
	return s.getAlert(call, &input.AlertPath)
}

func (s *server) convertAlert(event *cluster.Event) api.Alert {
	camera, _ := s.control.GetCamera(event.Camera)
	alert := api.Alert{
		ID: event.ID, Camera: event.Camera, CaptureTime: event.Time.Std(), Stale: s.isStale(event.Time), State: api.AlertOpen,
		CameraName: camera.Spec.Name, Site: camera.Spec.Site, Priority: string(camera.Spec.Priority),
		Detector: string(event.Alert.Detector), Zone: event.Alert.Zone, Box: event.Alert.Box,
		Confidence: event.Alert.Confidence, Object: event.Alert.Object, Class: event.Alert.Class,
		ZoneName: event.Alert.ZoneName, Position: cluster.GetFootPosition(event.Alert.Box),
		OnsetTime: api.ConvertOptionalTime(event.Alert.Onset),
	}
	if event.Alert.HasSnapshot {
		alert.SnapshotURL = api.BasePath + "/alerts/" + url.PathEscape(event.ID) + "/snapshot.jpg"
	}
	return alert
}

func (s *server) isStale(captureTime clock.Time) bool {
	return s.env.Clock.Now().Sub(captureTime)+s.env.Clock.ErrorBound()+deliveryAllowance > api.StaleAge
}

// markStaleAlerts judges alerts again when other work came between reading and sending them.
func (s *server) markStaleAlerts(alerts []api.Alert) {
	for index := range alerts {
		alerts[index].Stale = s.isStale(clock.FromStd(alerts[index].CaptureTime))
	}
}
