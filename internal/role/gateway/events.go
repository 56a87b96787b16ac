package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

// eventSendBufferSize bounds the events that wait in the kernel, where stale is not judged again.
const eventSendBufferSize = 64 << 10

var defaultEventTypes = []cluster.EventType{
	cluster.EventAlert, cluster.EventAlertUpdate, cluster.EventEscalation, cluster.EventSegment, cluster.EventGap, cluster.EventHealth,
}

// feedService encodes live events and streams them to consumers.
type feedService struct {
	feed       *feed.Feed
	reader     limitedReader
	alerts     *alertService
	authorizer *authorizer
	directory  *cameraDirectory
	streams    *streamSender
	eventSlots *slotLimit
	hub        *hub.Service
	// cursorPrefix is empty unless this cluster is a cell.
	cursorPrefix  string
	phases        *phaseMetrics
	encodedEvents eventCache
}

func (s *feedService) addRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "stream_events", method: http.MethodGet, path: "/events", role: auth.RoleViewer,
		summary: "Stream the whole cluster's events, resumable on any gateway",
	}, "text/event-stream", s.streamEvents)
}

type streamEventsInput struct {
	CameraFilter
	Type         string `query:"type" doc:"Separated by commas: alert, alert_update, escalation, segment, gap, health, analysis. Default: all except analysis."`
	OptionalType string `query:"optional_type" doc:"Further types, of which a gateway ignores those that its release lacks."`
	LastEventID  string `header:"Last-Event-ID" doc:"The id of the last event received, from any gateway."`
	Cursor       string `query:"cursor" doc:"Last-Event-ID for clients that cannot set a header. The header has precedence."`
	State        bool   `query:"state" doc:"Also send a state event with complete, role and sites, at the start and at each change."`
}

func (s *feedService) streamEvents(call *request, input *streamEventsInput) error {
	types, err := parseEventTypes(call)
	if err != nil {
		return err
	}
	location, cursor := "header.Last-Event-ID", input.LastEventID
	if cursor == "" {
		location, cursor = "query.cursor", input.Cursor
	}
	return s.eventSlots.runInSlot(call, func() error {
		urgentFilter := feed.Filter{Cameras: call.getQueryList("camera")}
		bulkFilter := urgentFilter
		for _, eventType := range types {
			if isBulkEvent(eventType) {
				bulkFilter.Types = append(bulkFilter.Types, eventType)
			} else {
				urgentFilter.Types = append(urgentFilter.Types, eventType)
			}
		}
		feedCursor, isOwn := strings.CutPrefix(cursor, s.cursorPrefix)
		if cursor != "" && (!isOwn || strings.Contains(feedCursor, ".")) {
			return newFieldProblem(location, cursor, "it is from another cluster: resume there, or omit it to start now")
		}
		urgent, err := s.feed.Subscribe(urgentFilter, feedCursor)
		if errors.Is(err, feed.ErrInvalidCursor) {
			return newFieldProblem(location, cursor, "use the id line of the last event received, or omit it to start now")
		} else if err != nil {
			return err
		}
		defer urgent.Close()
		bulk, err := s.feed.Subscribe(bulkFilter, "")
		if err != nil {
			return err
		}
		defer bulk.Close()
		limitSendBuffer(call.httpRequest, eventSendBufferSize)
		call.writer.Header().Set("X-Accel-Buffering", "no")
		call.writer.Header().Set(api.GatewayHeader, s.phases.env.Config.Name)
		stream := &eventStream{
			service: s, call: call, urgent: urgent, bulk: bulk, flow: s.streams.openFlow(call), sendsState: input.State,
			cameras: urgentFilter.Cameras, openedAt: s.phases.env.Clock.Now(),
		}
		defer stream.flow.Close()
		return stream.run()
	})
}

func parseEventTypes(call *request) ([]cluster.EventType, error) {
	types := convertSlice(call.getQueryList("type"), func(name string) cluster.EventType {
		return cluster.EventType(name)
	})
	for _, eventType := range types {
		switch {
		case eventType != cluster.EventAnalysis && !slices.Contains(defaultEventTypes, eventType):
			return nil, newFieldProblem("query.type", string(eventType),
				"use alert, alert_update, escalation, segment, gap, health or analysis")
		case eventType == cluster.EventAnalysis && !call.principal.HasAllSites():
			return nil, newProblem(http.StatusForbidden,
				"type analysis names the cameras of every site, and %s is limited to sites %q: omit it",
				call.principal.Name, call.principal.Sites)
		}
	}
	if len(types) == 0 {
		return defaultEventTypes, nil
	}
	for _, eventType := range defaultEventTypes {
		if slices.Contains(call.getQueryList("optional_type"), string(eventType)) && !slices.Contains(types, eventType) {
			types = append(types, eventType)
		}
	}
	return types, nil
}
