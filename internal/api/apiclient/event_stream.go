package apiclient

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// secondConnectionDelay is the silence after which a keepalive has been missed, with a margin for the network.
	secondConnectionDelay = 2*api.KeepaliveInterval + reconnectDelay
	maxOpenConnections    = 3
	defaultIdleTimeout    = 2 * time.Second
	reconnectDelay        = 100 * time.Millisecond
)

// StreamEvents calls handle for each event until ctx ends, handle returns an error or a gateway
// rejects the request, and returns that error. When a connection fails, it resumes on the next gateway.
// When one misses a keepalive, it also resumes there, and keeps the connection that delivers first.
// Delivery is at least once. Segment and health events are not replayed.
func (c *Client) StreamEvents(ctx context.Context, options EventOptions, handle func(Event) error) error {
	if options.IdleTimeout == 0 {
		options.IdleTimeout = defaultIdleTimeout
	}
	s := &eventStream{
		client: c, options: options, messages: make(chan streamMessage), open: map[*streamConnection]struct{}{},
		nextIndex: c.gatewayIndex.Load(),
	}
	defer s.group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.openConnection(ctx, 0)
	for {
		select {
		case message := <-s.messages:
			if err := s.handleMessage(ctx, message, handle); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// eventStream is the state of one call of StreamEvents. Only that call's goroutine changes it.
type eventStream struct {
	client *Client
	// options.LastEventID is kept current.
	options  EventOptions
	messages chan streamMessage
	group    sync.WaitGroup
	// open has one connection, or several of which none has delivered since the second was opened.
	open      map[*streamConnection]struct{}
	nextIndex int64
}

type streamConnection struct {
	gatewayIndex int64
	// replyDelay is how long the response may take before a further connection is opened.
	replyDelay   time.Duration
	cancel       context.CancelCauseFunc
	hasDelivered bool
}

// streamMessage is an event or keepalive of source, unless isSilent or err is set.
type streamMessage struct {
	source   *streamConnection
	event    Event
	isSilent bool
	err      error
}

func (s *eventStream) handleMessage(ctx context.Context, message streamMessage, handle func(Event) error) error {
	_, isOpen := s.open[message.source]
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !isOpen:
	case message.err != nil:
		return s.replaceConnection(ctx, message.source, message.err)
	case !message.isSilent:
		s.keepConnection(message.source)
		s.options.LastEventID = message.event.ID
		if message.event.Data != nil {
			return handle(message.event)
		}
	case len(s.open) < min(len(s.client.urls), maxOpenConnections):
		s.openConnection(ctx, 0)
	}
	return nil
}

// keepConnection closes the other connections, whose events would be the same.
func (s *eventStream) keepConnection(kept *streamConnection) {
	for connection := range s.open {
		if connection != kept {
			connection.cancel(nil)
			delete(s.open, connection)
		}
	}
	if !kept.hasDelivered {
		kept.hasDelivered = true
		s.client.gatewayIndex.Store(kept.gatewayIndex)
		if s.options.OnConnect != nil {
			s.options.OnConnect()
		}
	}
}

// replaceConnection returns err if it is a rejection that another gateway would repeat.
func (s *eventStream) replaceConnection(ctx context.Context, failed *streamConnection, err error) error {
	status := GetStatusCode(err)
	if status != 0 && status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
		return err
	}
	if s.options.OnDisconnect != nil {
		s.options.OnDisconnect(err)
	}
	delete(s.open, failed)
	s.openConnection(ctx, reconnectDelay)
	return nil
}

// openConnection resumes after delay, on the next gateway to which no connection is open.
func (s *eventStream) openConnection(ctx context.Context, delay time.Duration) {
	gatewayCount := int64(len(s.client.urls))
	for slices.ContainsFunc(slices.Collect(maps.Keys(s.open)), func(other *streamConnection) bool {
		return other.gatewayIndex == s.nextIndex
	}) {
		s.nextIndex = (s.nextIndex + 1) % gatewayCount
	}
	connectionContext, cancel := context.WithCancelCause(ctx)
	connection, options := &streamConnection{gatewayIndex: s.nextIndex, replyDelay: secondConnectionDelay, cancel: cancel}, s.options
	if len(s.open) > 0 { // Another gateway is already silent, and this one may have failed with it.
		connection.replyDelay = api.KeepaliveInterval
	}
	s.open[connection], s.nextIndex = struct{}{}, (s.nextIndex+1)%gatewayCount
	send := func(message streamMessage) error {
		message.source = connection
		select {
		case s.messages <- message:
		case <-ctx.Done():
		}
		return connectionContext.Err()
	}
	s.group.Go(func() {
		defer cancel(nil)
		concurrency.Sleep(connectionContext, delay)
		_ = send(streamMessage{err: s.client.readConnection(connectionContext, connection, options, send)})
	})
}

// readConnection sends the messages of one connection until it fails.
func (c *Client) readConnection(ctx context.Context, connection *streamConnection, options EventOptions,
	send func(streamMessage) error) error {
	reader := &timedReader{idleTimeout: options.IdleTimeout}
	reader.silenceTimer = time.AfterFunc(connection.replyDelay, func() { _ = send(streamMessage{isSilent: true}) })
	reader.idleTimer = time.AfterFunc(options.IdleTimeout, func() {
		connection.cancel(fmt.Errorf("gateway %s sent nothing for %s", c.urls[connection.gatewayIndex], options.IdleTimeout))
	})
	defer reader.stopTimers()
	header := http.Header{"Accept": {"text/event-stream"}}
	if options.LastEventID != "" {
		header.Set("Last-Event-ID", options.LastEventID)
	}
	query := url.Values{"type": {strings.Join(options.Types, ",")}, "camera": {strings.Join(options.Cameras, ",")}}
	response, err := c.sendTo(ctx, connection.gatewayIndex, http.MethodGet, appendQuery("/events", query), header, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reader.body = response.Body
	return parseEvents(reader, options.LastEventID, func(event Event) error { return send(streamMessage{event: event}) })
}

// timedReader runs its timers only during Read, so that a slow handler is not taken for a silent gateway.
type timedReader struct {
	body                    io.Reader
	silenceTimer, idleTimer *time.Timer
	idleTimeout             time.Duration
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.silenceTimer.Reset(secondConnectionDelay)
	r.idleTimer.Reset(r.idleTimeout)
	defer r.stopTimers()
	return r.body.Read(buffer)
}

func (r *timedReader) stopTimers() {
	r.silenceTimer.Stop()
	r.idleTimer.Stop()
}
