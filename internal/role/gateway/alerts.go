package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// deliveryAllowance covers the time between judging an alert's age and its receipt.
const deliveryAllowance = 50 * time.Millisecond

// alertService serves alerts and stores the operators' updates of them.
type alertService struct {
	env         *node.Env
	control     *controlclient.Client
	feed        *feed.Feed
	publisher   *eventpublisher.Publisher
	alertCache  *alertCache
	directory   *cameraDirectory
	eventReader *eventReader
	streams     *streamSender
	proxy       *cellProxy
}

func (s *alertService) addRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_alerts", method: http.MethodGet, path: "/alerts", role: auth.RoleViewer,
		servesRecordings: true, summary: "List alerts by capture time",
	}, s.listAlerts)
	addRoute(routes, route{
		id: "get_alert", method: http.MethodGet, path: "/alerts/{alert_id}", role: auth.RoleViewer,
		summary: "Get an alert with the operators' actions on it",
	}, s.getAlert)
	addStreamRoute(routes, route{
		id: "view_snapshot", method: http.MethodGet, path: "/alerts/{alert_id}/snapshot.jpg", role: auth.RoleViewer,
		auditsView: true,
		summary:    "Get the frame that raised an alert",
	}, "image/jpeg", s.writeSnapshot)
	for _, action := range []struct{ name, state, summary string }{
		{"acknowledge", api.AlertAcknowledged, "Mark an alert acknowledged"},
		{"resolve", api.AlertResolved, "Mark an alert resolved"},
		{"reopen", api.AlertOpen, "Make an alert open again"},
		{"annotate", unchangedState, "Leave an alert in its state"},
	} {
		addRoute(routes, route{
			id: action.name + "_alert", method: http.MethodPost, path: "/alerts/{alert_id}/" + action.name,
			role: auth.RoleOperator, summary: action.summary + ", with a note that every operator sees",
		}, func(call *request, input *updateAlertInput) (*jsonReply[api.Alert], error) {
			return s.updateAlert(call, input, action.state)
		})
	}
}

// AlertPath names an alert.
type AlertPath struct {
	AlertID string `path:"alert_id" maxLength:"256"`
}

// loadAlert also considers the alerts that were delivered and are not yet stored.
func (s *alertService) loadAlert(call *request, id string) (cluster.Event, error) {
	event, err := s.alertCache.getAlert(call, id)
	if !errors.Is(err, eventlog.ErrNotFound) {
		return event, err
	}
	ctx, cancel := context.WithTimeout(call, eventlog.StreamTimeout)
	defer cancel()
	received, silentSource := s.feed.FindAlert(ctx, id)
	for silentSource != "" && concurrency.Sleep(ctx, eventlog.HeartbeatInterval) {
		received, silentSource = s.feed.FindAlert(ctx, id)
	}
	switch {
	case received != nil:
		return *received, nil
	case silentSource != "":
		return event, newProblem(http.StatusServiceUnavailable, "alert %q is not stored, and %s, which may have it, does "+
			"not answer: retry, or ask the gateway that delivered it", id, silentSource)
	default:
		return event, newProblem(http.StatusNotFound, "alert %q is not stored: use an ID from GET /alerts", id)
	}
}

// findAlert returns an alert that was raised in the caller's sites, and sets the call's camera and site.
func (s *alertService) findAlert(call *request, id string) (cluster.Event, error) {
	event, err := s.loadAlert(call, id)
	if err != nil {
		return event, err
	}
	call.camera, _ = s.control.GetCamera(event.Camera)
	call.camera.ID, call.recordedSite, call.alertTime = event.Camera, new(s.directory.getEventSite(&event)), event.GetLocalTime()
	if !call.principal.HasSite(call.getSite()) {
		return event, newProblem(http.StatusForbidden,
			"alert %q was raised outside the sites of %s, which are %q: ask an admin for access", id, call.principal.Name,
			call.principal.Sites)
	}
	return event, nil
}

func (s *alertService) getAlert(call *request, input *AlertPath) (*jsonReply[api.Alert], error) {
	event, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return nil, err
	}
	alerts, err := s.joinUpdates(call, []cluster.Event{event})
	if err != nil {
		return nil, err
	}
	return replyWith(alerts[0])
}

func (s *alertService) writeSnapshot(call *request, input *AlertPath) error {
	event, err := s.findAlert(call, input.AlertID)
	if err != nil {
		return err
	}
	if !event.Alert.HasSnapshot {
		return newProblem(http.StatusNotFound, "alert %q has no snapshot: play the video of camera %q at %s", event.ID,
			event.Camera, event.Time)
	}
	readSnapshot := s.alertCache.readSnapshot
	if event.Import != nil {
		call.cell = cluster.GetCellPrefix(event.Camera)
		readSnapshot = func(ctx context.Context, _ cluster.Event) ([]byte, error) { return s.proxy.fetchSnapshot(ctx, call) }
	}
	snapshot, err := s.alertCache.getSnapshot(call, event, readSnapshot)
	switch {
	case err != nil && event.Import != nil:
		return err
	case errors.Is(err, eventlog.ErrNotFound):
		return newProblem(http.StatusNotFound, "no running record node has the snapshot of alert %q, which was deleted for "+
			"space or lost with the nodes %q: play the video of camera %q at %s", event.ID, event.Alert.SnapshotNodes,
			event.Camera, event.Time)
	case err != nil:
		return fmt.Errorf(
			"snapshot of alert %q is on the record nodes %q: start them, or play the video of camera %q at %s: %w",
			event.ID, event.Alert.SnapshotNodes, event.Camera, event.Time, err)
	}
	call.writer.Header().Set("Cache-Control", "private, max-age=3600")
	return s.streams.writeBulk(call, snapshot)
}

func (s *alertService) convertAlert(event *cluster.Event) api.Alert {
	origin := s.directory.getEventOrigin(event)
	alert := api.Alert{
		ID: event.ID, Camera: event.Camera, CaptureTime: event.Time.Std(), State: api.AlertOpen,
		Stale:      s.isStale(event.GetLocalTime(), event.Alert.TimeError),
		CameraName: origin.CameraName, Site: origin.Site, Priority: string(origin.Priority),
		RaisedAt: cmp.Or(event.Alert.RaisedAt, event.Time).Std(),
		Detector: string(event.Alert.Detector), Zone: event.Alert.Zone, Box: event.Alert.Box,
		Confidence: event.Alert.Confidence, Object: event.Alert.Object, Class: event.Alert.Class,
		ZoneName: event.Alert.ZoneName, Position: event.Alert.Rotation.GetFootPosition(event.Alert.Box),
		OnsetTime: api.ConvertOptionalTime(event.Alert.Onset), TimeErrorMillis: event.Alert.TimeError.Milliseconds(),
	}
	if event.Import != nil {
		alert.Cell = cluster.GetCellPrefix(event.Camera)
	}
	if event.Alert.HasSnapshot {
		alert.SnapshotURL = api.BasePath + "/alerts/" + url.PathEscape(event.ID) + "/snapshot.jpg"
	}
	return alert
}

// convertLiveAlert is convertAlert for the feed, where the matches are the alerts that this gateway has delivered.
func (s *alertService) convertLiveAlert(event *cluster.Event) api.Alert {
	alert := s.convertAlert(event)
	alert.SameAs, alert.PossiblySameAs = s.feed.ListMatches(event)
	alert.PossiblySameAs = event.Alert.AppendPossibleMatch(alert.PossiblySameAs)
	return alert
}

// isStale reports whether the frame, which is up to timeError older than captureTime, can exceed api.StaleAge.
func (s *alertService) isStale(captureTime clock.Time, timeError time.Duration) bool {
	return s.env.Clock.Now().Sub(captureTime)+timeError+s.env.Clock.ErrorBound()+deliveryAllowance > api.StaleAge
}

// markStaleAlerts judges alerts again when other work came between reading and sending them.
func (s *alertService) markStaleAlerts(alerts []api.Alert) {
	for index := range alerts {
		alerts[index].Stale = s.isStale(clock.FromStd(alerts[index].CaptureTime),
			time.Duration(alerts[index].TimeErrorMillis)*time.Millisecond)
	}
}
