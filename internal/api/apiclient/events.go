package apiclient

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

const maxEventLineSize = 1 << 20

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
	// IdleTimeout is the silence after which the client closes a connection. The default is 2 s.
	IdleTimeout time.Duration
	// OnConnect is called each time a subscription is established. It may be nil.
	OnConnect func()
	// OnDisconnect is called with the error of each failed connection. It may be nil.
	OnDisconnect func(error)
}

// parseEvents dispatches the complete events of a text/event-stream, and each keepalive as an event without
// data. A truncated event is not dispatched, so its ID is never used to resume.
func parseEvents(input io.Reader, lastEventID string, handle func(Event) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxEventLineSize)
	event := Event{ID: lastEventID}
	for scanner.Scan() {
		if line := scanner.Bytes(); len(line) > 0 {
			parseEventField(&event, line)
			continue
		}
		event.Data = bytes.TrimSuffix(event.Data, []byte("\n"))
		if err := handle(event); err != nil {
			return err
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
