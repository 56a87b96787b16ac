package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

// After fewer than fullBulkCount bulk events, the next ones wait for bulkInterval, so that a busy stream does not cost
// the gateway and its consumer a wakeup and a system call for each event.
const (
	bulkInterval  = 10 * time.Millisecond
	fullBulkCount = 128
)

// eventStream writes server-sent events. Bulk events wait for the send window, and all others pass them.
type eventStream struct {
	service    *feedService
	call       *request
	cameras    []string // empty selects all
	urgent     *feed.Subscription
	sentCursor string
	deliveries []feed.Delivery
	buffer     []byte
	sendsState bool
	// openedAt tells live alerts from replayed ones.
	openedAt  clock.Time
	sentState []byte

	bulk *feed.Subscription
	flow *window.Flow
	// bulkBacklog has been drained and not yet encoded.
	bulkBacklog []feed.Delivery
	// bulkBatch waits for permission, which is nil while there is no batch.
	bulkBatch  [][]byte
	permission *window.Request
}

func isBulkEvent(eventType cluster.EventType) bool {
	return eventType == cluster.EventSegment || eventType == cluster.EventAnalysis
}

// run returns nil when the stream ends in a way from which the consumer can resume.
func (e *eventStream) run() error {
	keepalive := time.NewTicker(api.KeepaliveInterval)
	defer keepalive.Stop()
	if _, err := io.WriteString(e.call.writer, "retry: 500\n"); err != nil {
		return err
	}
	err := e.writeKeepalive()
	pause, isPaused := time.NewTimer(0), true
	defer pause.Stop()
	for err == nil && e.call.httpRequest.Method != http.MethodHead {
		bulkReady, granted := e.bulk.Ready(), (<-chan struct{})(nil)
		if e.permission != nil {
			bulkReady, granted = nil, e.permission.Granted
		} else if isPaused {
			bulkReady = nil
		}
		select {
		case <-e.urgent.Ready():
			err = e.writeUrgentEvents()
		case <-pause.C:
			isPaused = false
		case <-bulkReady:
			e.bulkBacklog, err = e.bulk.Drain(nil)
			isPaused = len(e.bulkBacklog) < fullBulkCount
			pause.Reset(bulkInterval)
			if err == nil {
				err = e.requestBulkBatch()
			}
		case <-granted:
			err = e.writeBulkBatch()
		case <-keepalive.C:
			if err = e.service.authorizer.refreshPrincipal(e.call); err == nil {
				err = e.writeKeepalive()
			}
		case <-e.call.Done():
			return nil
		case <-e.service.streams.stopping:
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
	if cursor := e.urgent.GetCursor(); cursor != e.sentCursor {
		text, e.sentCursor = text+"id: "+e.service.cursorPrefix+cursor+"\n", cursor
	}
	if _, err := io.WriteString(e.call.writer, text+"\n"); err != nil {
		return err
	}
	if err := e.writeState(); err != nil {
		return err
	}
	return e.call.writer.FlushError()
}

// writeState writes an api.FeedState if it has changed.
func (e *eventStream) writeState() error {
	if !e.sendsState {
		return nil
	}
	state, err := json.Marshal(api.FeedState{
		Complete: e.urgent.IsComplete(), Role: string(e.call.principal.Role),
		Sites:           append([]string{}, e.call.principal.Sites...),
		IncompleteCells: e.service.hub.ListIncompleteCells(e.call.principal.Grant),
	})
	if err != nil || bytes.Equal(state, e.sentState) {
		return err
	}
	e.sentState = state
	return e.writeEvent(fmt.Appendf(nil, "event: %s\ndata: %s\n\n", api.EventState, state))
}

// writeUrgentEvents encodes each event just before its write, which may block, so stale is current.
func (e *eventStream) writeUrgentEvents() error {
	var drainError error
	e.deliveries, drainError = e.urgent.Drain(e.deliveries[:0])
	defer clear(e.deliveries)
	for _, delivery := range e.deliveries {
		text, err := e.encodeIfVisible(delivery.Event)
		if text != nil {
			e.sentCursor = delivery.Cursor
			err = e.writeEvent(text)
		}
		if err != nil {
			return err
		}
	}
	flushError, phases := e.call.writer.FlushError(), e.service.phases
	for _, delivery := range e.deliveries {
		if alert := delivery.Event.Alert; alert != nil && alert.RaisedAt >= e.openedAt && delivery.Event.Import == nil {
			phases.observeSince(phases.alertAtConsumer, alert.RaisedAt)
		}
	}
	return errors.Join(drainError, flushError)
}

// requestBulkBatch takes about one chunk of events from bulkBacklog, and asks the send window for it.
func (e *eventStream) requestBulkBatch() error {
	size := 0
	for ; len(e.bulkBacklog) > 0 && size < window.ChunkSize; e.bulkBacklog = e.bulkBacklog[1:] {
		text, err := e.encodeIfVisible(e.bulkBacklog[0].Event)
		if err != nil {
			return err
		}
		if text != nil {
			e.bulkBatch, size = append(e.bulkBatch, text), size+len(text)+len(e.sentCursor)
		}
	}
	if size > 0 {
		e.permission = e.flow.Request(size)
	}
	return nil
}

// writeBulkBatch repeats the last cursor in each event, because bulk events are not replayed.
func (e *eventStream) writeBulkBatch() error {
	for _, text := range e.bulkBatch {
		if err := e.writeEvent(text); err != nil {
			return err
		}
	}
	if err := e.call.writer.FlushError(); err != nil {
		return err
	}
	e.permission.Finish()
	e.bulkBatch, e.permission = nil, nil
	return e.requestBulkBatch()
}

// encodeIfVisible returns nil for an event of a site that the caller may not see, or of cameras that it has not selected.
func (e *eventStream) encodeIfVisible(event *cluster.Event) ([]byte, error) {
	if e.namesOnlyOtherCameras(event) {
		return nil, nil
	}
	encoded, err := e.service.encodeEvent(event)
	if err != nil {
		return nil, err
	}
	if (event.Type != cluster.EventHealth || event.Origin != nil) && !e.call.principal.HasSite(encoded.site) {
		return nil, nil
	}
	return encoded.text, nil
}

// namesOnlyOtherCameras filters a health event of several cameras, which has no Camera for the feed to match.
func (e *eventStream) namesOnlyOtherCameras(event *cluster.Event) bool {
	var health api.Health
	if len(e.cameras) == 0 || event.Type != cluster.EventHealth || json.Unmarshal(event.Data, &health) != nil {
		return false
	}
	return len(health.Cameras) > 0 &&
		!slices.ContainsFunc(health.Cameras, func(id string) bool { return slices.Contains(e.cameras, id) })
}

func (e *eventStream) writeEvent(text []byte) error {
	e.buffer = append(append(e.buffer[:0], "id: "...), e.service.cursorPrefix...)
	e.buffer = append(append(append(e.buffer, e.sentCursor...), '\n'), text...)
	_, err := e.call.writer.Write(e.buffer)
	return err
}
