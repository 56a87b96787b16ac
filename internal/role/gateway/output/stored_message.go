package output

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
)

// storedMessage is the Data of a cluster.EventRefusal: a refusal, or an entry of a retryQueue.
type storedMessage struct {
	api.OutputRefusal
	// ListID is the output's ID, with retryQueueSuffix for an entry of its retryQueue.
	ListID string `json:"output_id"`
	Event  []byte `json:"event"` // a cluster.Event in CBOR
	key    eventlog.Key
}

func newStoredMessage(listID string, event *cluster.Event, storedAt time.Time, cause string) storedMessage {
	encoded, _ := cbor.Marshal(event) // An event is plain data.
	return storedMessage{ListID: listID, Event: encoded, OutputRefusal: api.OutputRefusal{
		ID: makeMessageID(event), Type: string(event.Type), Camera: event.Camera, EventTime: event.Time.Std(),
		RefusedAt: storedAt, Error: cause,
	}}
}

func (m *storedMessage) decodeEvent() (*cluster.Event, error) {
	var event cluster.Event
	if err := controlclient.Decoder.Unmarshal(m.Event, &event); err != nil {
		return nil, fmt.Errorf("decode stored message %s: %w", m.ID, err)
	}
	return &event, nil
}

func (s *Service) storeEntry(ctx context.Context, entryTime clock.Time, entry storedMessage) bool {
	data, _ := json.Marshal(entry) // An entry is plain data.
	stored := cluster.Event{Type: cluster.EventRefusal, ID: rand.Text(), Time: entryTime, Data: data}
	for s.options.Publisher.Store(ctx, stored) != nil {
		if !concurrency.Sleep(ctx, idleInterval) {
			return false
		}
	}
	return true
}

func (s *Service) readEntries(ctx context.Context, listID string, options eventlog.ListOptions) ([]storedMessage,
	*eventlog.Key, bool) {
	for {
		page, next, err := s.listStoredMessages(ctx, listID, options)
		if err == nil || !concurrency.Sleep(ctx, idleInterval) {
			return page, next, err == nil
		}
	}
}

func (s *Service) listStoredMessages(ctx context.Context, listID string, options eventlog.ListOptions) ([]storedMessage,
	*eventlog.Key, error) {
	options.Type = cluster.EventRefusal
	options.Labels = [][]eventlog.Label{{eventlog.MakeLabel(eventlog.OutputField, listID)}}
	page, err := s.options.Events.List(ctx, options)
	var messages []storedMessage
	for _, event := range page.Events {
		var decoded storedMessage
		if err := json.Unmarshal(event.Data, &decoded); err != nil {
			return nil, nil, fmt.Errorf("decode stored message %q: %w", event.ID, err)
		}
		if decoded.key = eventlog.GetKey(&event); decoded.ListID == listID {
			messages = append(messages, decoded)
		}
	}
	return messages, page.Next, err
}

// visitEntries passes each page of the entries of listID in interval to visit, and returns false if ctx ends first.
func visitEntries(ctx context.Context, store entryStore, listID string, interval clock.Interval,
	visit func([]storedMessage)) bool {
	for options := (eventlog.ListOptions{Interval: interval}); interval.Start < interval.End; {
		page, next, isRead := store.readEntries(ctx, listID, options)
		if !isRead {
			return false
		}
		if visit(page); next == nil {
			break
		}
		options.After = next
	}
	return ctx.Err() == nil
}
