package gateway

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const (
	// keepaliveInterval lets a consumer notice a paused gateway in time to get an alert from another.
	keepaliveInterval = 500 * time.Millisecond
	// eventSendBufferSize bounds the events that wait in the kernel, where stale is not judged again.
	eventSendBufferSize = 64 << 10
)

var defaultEventTypes = []cluster.EventType{
	cluster.EventAlert, cluster.EventAlertUpdate, cluster.EventSegment, cluster.EventGap, cluster.EventHealth,
}

func (s *server) addEventRoutes() {
	addStreamRoute(s, route{
		id: "stream_events", method: http.MethodGet, path: "/events", role: auth.RoleViewer,
		summary: "Stream the whole cluster's events, resumable on any gateway",
	}, "text/event-stream", s.streamEvents)
}

type streamEventsInput struct {
	CameraFilter
	Type        string `query:"type" doc:"Separated by commas: alert, alert_update, segment, gap, health, analysis. Default: all except analysis."`
	LastEventID string `header:"Last-Event-ID" doc:"The id of the last event received, from any gateway."`
	Cursor      string `query:"cursor" doc:"Last-Event-ID for clients that cannot set a header. The header has precedence."`
}

func (s *server) streamEvents(call *request, input *streamEventsInput) error {
	types, err := parseEventTypes(call)
	if err != nil {
		return err
	}
	location, cursor := "header.Last-Event-ID", input.LastEventID
	if cursor == "" {
		location, cursor = "query.cursor", input.Cursor
	}
	return s.eventSlots.runInSlot(call, func() error {
		subscription, err := s.feed.Subscribe(eventlog.Filter{Types: types, Cameras: call.getQueryList("camera")}, cursor)
		if errors.Is(err, eventlog.ErrInvalidCursor) {
			return newFieldProblem(location, cursor, "use the id line of the last event received, or omit it to start now")
		} else if err != nil {
			return err
		}
		defer subscription.Close()
		limitSendBuffer(call.httpRequest, eventSendBufferSize)
		call.writer.Header().Set("X-Accel-Buffering", "no")
		stream := &eventStream{server: s, call: call, subscription: subscription}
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
				"use alert, alert_update, segment, gap, health or analysis")
		case eventType == cluster.EventAnalysis && !call.principal.HasAllSites():
			return nil, newProblem(http.StatusForbidden,
				"type analysis names the cameras of every site, and %s is limited to sites %q: omit it",
				call.principal.Name, call.principal.Sites)
		}
	}
	if len(types) == 0 {
		return defaultEventTypes, nil
	}
	return types, nil
}

// eventStream writes one subscription as server-sent events.
type eventStream struct {
	server       *server
	call         *request
	subscription *eventlog.Subscription
	sentCursor   string
	deliveries   []eventlog.Delivery
	buffer       []byte
}

// run returns nil when the stream ends in a way from which the consumer can resume.
func (e *eventStream) run() error {
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	if _, err := io.WriteString(e.call.writer, "retry: 500\n"); err != nil {
		return err
	}
	err := e.writeKeepalive()
	for err == nil && e.call.httpRequest.Method != http.MethodHead {
		select {
		case <-e.subscription.Ready():
			err = e.writeDeliveries()
		case <-keepalive.C:
			if err = e.server.refreshPrincipal(e.call); err == nil {
				err = e.writeKeepalive()
			}
		case <-e.call.Done():
			return nil
		case <-e.server.stopping:
			return nil
		}
	}
	if errors.Is(err, eventlog.ErrOverflow) || errors.Is(err, eventlog.ErrClosed) {
		return nil
	}
	return err
}

// writeKeepalive also sends the cursor, so that a consumer that has had no event can resume too.
func (e *eventStream) writeKeepalive() error {
	text := ": keepalive\n"
	if cursor := e.subscription.GetCursor(); cursor != e.sentCursor {
		text, e.sentCursor = text+"id: "+cursor+"\n", cursor
	}
	if _, err := io.WriteString(e.call.writer, text+"\n"); err != nil {
		return err
	}
	return e.call.writer.FlushError()
}

// writeDeliveries encodes each event just before its write, which may block, so stale is current.
func (e *eventStream) writeDeliveries() error {
	var drainError error
	e.deliveries, drainError = e.subscription.Drain(e.deliveries[:0])
	defer clear(e.deliveries)
	for _, delivery := range e.deliveries {
		encoded, err := e.server.encodeEvent(delivery.Event)
		if err != nil {
			return err
		}
		if delivery.Event.Type != cluster.EventHealth && !e.call.principal.HasSite(encoded.site) {
			continue
		}
		e.buffer = append(append(append(e.buffer[:0], "id: "...), delivery.Cursor...), '\n')
		e.buffer = append(e.buffer, encoded.text...)
		if _, err := e.call.writer.Write(e.buffer); err != nil {
			return err
		}
		e.sentCursor = delivery.Cursor
	}
	return errors.Join(drainError, e.call.writer.FlushError())
}
