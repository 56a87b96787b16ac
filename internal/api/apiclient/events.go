package apiclient

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// A gateway sends a comment every 500 ms, so silence means that it is paused or unreachable.
	defaultIdleTimeout = 2 * time.Second
	reconnectDelay     = 100 * time.Millisecond
	maxEventLineSize   = 1 << 20
)

// Event is one server-sent event.
type Event struct {
	// ID is the resume cursor after this event. It is not the ID of the item in Data.
	ID   string
	Type string
	Data []byte
}

// DecodeEvent decodes an event's data. The api.Event constants name T for each type.
func DecodeEvent[T any](event Event) (T, error) {
	var item T
	if err := json.Unmarshal(event.Data, &item); err != nil {
		return item, fmt.Errorf("decode %s event: %w", event.Type, err)
	}
	return item, nil
}

// EventOptions selects the events of StreamEvents.
type EventOptions struct {
	Types   []string // empty selects every type except api.EventAnalysis
	Cameras []string // empty selects every camera
	// LastEventID resumes after the event with this ID.
	LastEventID string
	// IdleTimeout is the silence after which the client changes gateway. The default is 2 s.
	IdleTimeout time.Duration
	// OnConnect is called each time a subscription is established. It may be nil.
	OnConnect func()
	// OnDisconnect is called with the error of each failed connection. It may be nil.
	OnDisconnect func(error)
}

// StreamEvents calls handle for each event until ctx ends, handle returns an error or a gateway
// rejects the request, and returns that error. When a connection fails, it resumes on the next
// gateway. Delivery is at least once. Segment and health events are not replayed.
func (c *Client) StreamEvents(ctx context.Context, options EventOptions, handle func(Event) error) error {
	if options.IdleTimeout == 0 {
		options.IdleTimeout = defaultIdleTimeout
	}
	for {
		var handlerError error
		index := c.gatewayIndex.Load()
		err := c.streamFrom(ctx, index, &options, func(event Event) error {
			handlerError = handle(event)
			return handlerError
		})
		status := GetStatusCode(err)
		switch {
		case handlerError != nil:
			return handlerError
		case ctx.Err() != nil:
			return ctx.Err()
		case status != 0 && status < http.StatusInternalServerError && status != http.StatusTooManyRequests:
			return err
		}
		if options.OnDisconnect != nil {
			options.OnDisconnect(err)
		}
		c.skipGateway(index)
		concurrency.Sleep(ctx, reconnectDelay)
	}
}

// streamFrom reads one connection until it fails and keeps options.LastEventID current.
func (c *Client) streamFrom(ctx context.Context, index int64, options *EventOptions, handle func(Event) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(options.IdleTimeout, func() {
		cancel(fmt.Errorf("gateway %s sent nothing for %s", c.urls[index], options.IdleTimeout))
	})
	defer idleTimer.Stop()
	header := http.Header{"Accept": {"text/event-stream"}}
	if options.LastEventID != "" {
		header.Set("Last-Event-ID", options.LastEventID)
	}
	query := url.Values{"type": {strings.Join(options.Types, ",")}, "camera": {strings.Join(options.Cameras, ",")}}
	response, err := c.sendTo(ctx, index, http.MethodGet, appendQuery("/events", query), header, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if options.OnConnect != nil {
		options.OnConnect()
	}
	return parseEvents(&idleTimeoutReader{response.Body, idleTimer, options.IdleTimeout}, &options.LastEventID, handle)
}

// idleTimeoutReader runs timer only during Read, so a slow handler is not taken for a silent gateway.
type idleTimeoutReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}

// parseEvents dispatches the complete events of a text/event-stream. It updates lastEventID only at
// the end of an event, so the ID of a truncated event is never used to resume.
func parseEvents(input io.Reader, lastEventID *string, handle func(Event) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxEventLineSize)
	event := Event{ID: *lastEventID}
	for scanner.Scan() {
		if line := scanner.Bytes(); len(line) > 0 {
			parseEventField(&event, line)
			continue
		}
		*lastEventID = event.ID
		if len(event.Data) > 0 {
			event.Data = event.Data[:len(event.Data)-1]
			if err := handle(event); err != nil {
				return err
			}
		}
		event = Event{ID: event.ID}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return errors.New("the gateway closed the event stream")
}

func parseEventField(event *Event, line []byte) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	value = bytes.TrimPrefix(value, []byte(" "))
	switch string(name) {
	case "id":
		event.ID = string(value)
	case "event":
		event.Type = string(value)
	case "data":
		event.Data = append(append(event.Data, value...), '\n')
	}
}
