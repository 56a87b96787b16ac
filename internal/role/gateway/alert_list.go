package gateway

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// alertUnresolved as the state parameter selects open and acknowledged alerts.
const alertUnresolved = "unresolved"

type listAlertsInput struct {
	EventQuery
	Priority string `query:"priority" enum:"normal,high,critical" doc:"The camera's priority at the time of the alert."`
	State    string `query:"state" enum:"open,acknowledged,resolved,unresolved"`
}

func (s *alertService) listAlerts(call *request, input *listAlertsInput) (*jsonReply[api.Page[api.Alert]], error) {
	incompleteCells := s.proxy.hub.ListIncompleteCells(call.principal.Grant) // before the read, which may miss their events
	query, err := s.eventReader.parseEventQuery(call, cluster.EventAlert, input.EventQuery)
	if err != nil {
		return nil, err
	}
	states := []string{input.State}
	if input.State == alertUnresolved {
		states = []string{api.AlertOpen, api.AlertAcknowledged}
	}
	if input.State != "" {
		query.Labels = append(query.Labels, makeLabels(eventlog.StateField, states...))
	}
	if input.Priority != "" {
		query.Labels = append(query.Labels, s.directory.addCamerasWithoutOrigin(makeLabels(eventlog.PriorityField, input.Priority),
			func(camera *cluster.Camera) bool { return string(camera.Spec.Priority) == input.Priority }))
	}
	alerts, next, err := s.readMatchingAlerts(call, call, query, func(alert *api.Alert) bool {
		return (input.State == "" || slices.Contains(states, alert.State)) &&
			(input.Priority == "" || alert.Priority == input.Priority)
	})
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.Alert]{
		Items: alerts, NextCursor: encodeEventCursor(call, next), IncompleteCells: incompleteCells,
	})
}

// readAlerts returns one page of alerts with their updates. The caller has limited options to its sites.
func (s *alertService) readAlerts(ctx context.Context, call *request,
	options eventlog.ListOptions) ([]api.Alert, *eventlog.Key, error) {
	options.Type = cluster.EventAlert
	return s.readMatchingAlerts(ctx, call, eventQuery{ListOptions: options}, func(*api.Alert) bool { return true })
}

func (s *alertService) readMatchingAlerts(ctx context.Context, call *request, query eventQuery,
	matches func(*api.Alert) bool) ([]api.Alert, *eventlog.Key, error) {
	return readEventPage(ctx, s.eventReader, call, query, func(events []cluster.Event) ([]*api.Alert, error) {
		alerts, err := s.joinUpdates(ctx, events)
		selected := make([]*api.Alert, len(alerts))
		for index := range alerts {
			if matches(&alerts[index]) {
				selected[index] = &alerts[index]
			}
		}
		return selected, err
	})
}
