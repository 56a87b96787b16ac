package output

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxClockError is how much earlier than its event a gateway's clock can date a refusal.
const maxClockError = time.Minute

// refusal is the Data of a cluster.EventRefusal.
type refusal struct {
	api.OutputRefusal
	OutputID string `json:"output_id"`
	Event    []byte `json:"event"` // a cluster.Event in CBOR
	key      eventlog.Key
}

// storeRefusal keeps event in the event group until an operator retries or dismisses it.
func (w *worker) storeRefusal(event *cluster.Event, cause error) {
	now, messageID := w.service.options.Clock.Now(), makeMessageID(event)
	w.mutex.Lock()
	isStored := w.refusedIDs[messageID]
	w.mutex.Unlock()
	if isStored {
		return
	}
	encoded, _ := cbor.Marshal(event) // An event is plain data.
	data, _ := json.Marshal(refusal{OutputID: w.ID, Event: encoded, OutputRefusal: api.OutputRefusal{
		ID: messageID, Type: string(event.Type), Camera: event.Camera, EventTime: event.Time.Std(),
		RefusedAt: now.Std(), Error: cause.Error(),
	}})
	stored := cluster.Event{Type: cluster.EventRefusal, ID: rand.Text(), Time: now, Data: data}
	for w.service.options.Publisher.Store(w.ctx, stored) != nil && concurrency.Sleep(w.ctx, idleInterval) {
		w.recordFailure(cause)
	}
	w.updateProgress(func(current *progress) {
		current.Status.RejectedCount++
		current.Status.RefusedCount++
		w.refusedIDs[messageID] = true
	})
}

// readRefusals returns a page of the refusals of an output.
func (s *Service) readRefusals(ctx context.Context, outputID string, options eventlog.ListOptions) ([]refusal,
	*eventlog.Key, error) {
	options.Type = cluster.EventRefusal
	options.Labels = [][]eventlog.Label{{eventlog.MakeLabel(eventlog.OutputField, outputID)}}
	page, err := s.options.Events.List(ctx, options)
	var refusals []refusal
	for _, event := range page.Events {
		var decoded refusal
		if err := json.Unmarshal(event.Data, &decoded); err != nil {
			return nil, nil, fmt.Errorf("decode refusal %q: %w", event.ID, err)
		}
		if decoded.key = eventlog.GetKey(&event); decoded.OutputID == outputID {
			refusals = append(refusals, decoded)
		}
	}
	return refusals, page.Next, err
}

// visitRefusals passes each page of the worker's refusals in interval to visit, and returns false if ctx ends first.
func (w *worker) visitRefusals(interval clock.Interval, visit func([]refusal)) bool {
	for options := (eventlog.ListOptions{Interval: interval}); interval.Start < interval.End; {
		refusals, next, err := w.service.readRefusals(w.ctx, w.ID, options)
		if err != nil {
			if !concurrency.Sleep(w.ctx, idleInterval) {
				return false
			}
			continue
		}
		if visit(refusals); next == nil {
			break
		}
		options.After = next
	}
	return w.ctx.Err() == nil
}

// processRefusals retries the refusals that the definition selects, and then counts those that remain.
func (w *worker) processRefusals() {
	w.mutex.Lock()
	start := w.progress.ClearedBefore
	w.mutex.Unlock()
	retriedIDs := map[string]bool{}
	if !w.visitRefusals(clock.Interval{Start: start, End: w.RetryBefore}, func(page []refusal) {
		w.retryRefusals(removeDuplicates(page, retriedIDs))
	}) {
		return
	}
	start = max(start, w.RetryBefore)
	w.updateProgress(func(current *progress) { current.ClearedBefore = start })
	if w.visitRefusals(clock.Interval{Start: start, End: w.startedAt}, func(page []refusal) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, refused := range page {
			w.refusedIDs[refused.ID] = true
		}
	}) {
		w.updateProgress(func(current *progress) { current.Status.RefusedCount = uint64(len(w.refusedIDs)) })
	}
}

// removeDuplicates keeps the first refusal of each message that is not in seenIDs, and adds it to them.
func removeDuplicates(refusals []refusal, seenIDs map[string]bool) (distinct []refusal) {
	for _, refused := range refusals {
		if !seenIDs[refused.ID] {
			seenIDs[refused.ID], distinct = true, append(distinct, refused)
		}
	}
	return distinct
}

// retryRefusals returns when each of refusals that the output still selects is delivered, or has become a new refusal.
func (w *worker) retryRefusals(refusals []refusal) {
	finished := make(chan struct{}, len(refusals))
	for _, refused := range refusals {
		var event cluster.Event
		if err := controlclient.Decoder.Unmarshal(refused.Event, &event); err != nil {
			w.recordFailure(fmt.Errorf("decode refused message %s: %w", refused.ID, err))
			finished <- struct{}{}
			continue
		}
		if !w.isSiteSelected(&event) || !slices.Contains(w.Spec.Types, string(event.Type)) {
			finished <- struct{}{}
			continue
		}
		w.dispatcher.queueMessage(pendingMessage{event: &event, isRefusal: true, finish: func() { finished <- struct{}{} }})
	}
	for range refusals {
		select {
		case <-finished:
		case <-w.ctx.Done():
			return
		}
	}
}

// ListRefusals returns a page of the events that an output's receiver refused, and that wait for an operator.
func (s *Service) ListRefusals(ctx context.Context, name string, after *eventlog.Key,
	limit int) ([]api.OutputRefusal, *eventlog.Key, error) {
	stored, err := s.getDefinition(name)
	if err != nil {
		return nil, nil, err
	}
	start := max(s.getProgress(stored).ClearedBefore, stored.DismissBefore)
	refusals, next, err := s.readRefusals(ctx, stored.ID,
		eventlog.ListOptions{Interval: clock.Interval{Start: start}, After: after, Limit: limit})
	if err != nil {
		return nil, nil, err
	}
	listedIDs, err := s.findListedIDs(ctx, stored.ID, start, after, refusals)
	refusals = removeDuplicates(refusals, listedIDs)
	items := make([]api.OutputRefusal, len(refusals))
	for index := range refusals {
		items[index] = refusals[index].OutputRefusal
	}
	return items, next, err
}

// findListedIDs returns the messages of page that have another refusal from start up to after, on an earlier page.
func (s *Service) findListedIDs(ctx context.Context, outputID string, start clock.Time, after *eventlog.Key,
	page []refusal) (map[string]bool, error) {
	isListed := map[string]bool{}
	if after == nil || len(page) == 0 {
		return isListed, nil
	}
	oldestEventTime, pageKeys := clock.MaxTime, map[eventlog.Key]bool{}
	for _, refused := range page {
		oldestEventTime, pageKeys[refused.key] = min(oldestEventTime, clock.FromStd(refused.EventTime)), true
		isListed[refused.ID] = false
	}
	options := eventlog.ListOptions{
		Interval: clock.Interval{Start: max(start, oldestEventTime.Add(-maxClockError)), End: after.Time + 1},
		Limit:    api.MaxPageSize,
	}
	for options.Interval.Start < options.Interval.End {
		earlier, next, err := s.readRefusals(ctx, outputID, options)
		for _, refused := range earlier {
			if pageKeys[refused.key] {
				return isListed, nil
			} else if _, isOnPage := isListed[refused.ID]; isOnPage {
				isListed[refused.ID] = true
			}
		}
		if options.After = next; err != nil || next == nil {
			return isListed, err
		}
	}
	return isListed, nil
}

// RetryRefusals sends an output's refused events again, in the background.
func (s *Service) RetryRefusals(ctx context.Context, name string) error {
	return s.updateDefinition(ctx, name, func(stored *definition) { stored.RetryBefore = s.options.Clock.Now() })
}

// DismissRefusals gives up an output's refused events.
func (s *Service) DismissRefusals(ctx context.Context, name string) error {
	return s.updateDefinition(ctx, name, func(stored *definition) { stored.DismissBefore = s.options.Clock.Now() })
}

func (s *Service) updateDefinition(ctx context.Context, name string, change func(*definition)) error {
	if err := s.control.SyncView(ctx); err != nil {
		return err
	}
	stored, err := s.getDefinition(name)
	if err != nil {
		return err
	}
	change(&stored)
	_, err = s.storeDocument(ctx, definitionKind, name, stored, stored.revision)
	return err
}

// ListWarnings returns the outputs' conditions that need an operator.
func (s *Service) ListWarnings() (warnings []controlclient.Warning) {
	for _, output := range s.ListOutputs() {
		if output.FailingSince != nil && s.options.Clock.Now().Std().Sub(*output.FailingSince) > maxRetryInterval {
			warnings = append(warnings, controlclient.Warning{Code: "output_failing", Message: fmt.Sprintf(
				"deliveries to output %q fail and are being retried: see faircam output list", output.Name)})
		}
		if output.RefusedCount > 0 {
			warnings = append(warnings, controlclient.Warning{Code: "output_refused", Message: fmt.Sprintf(
				"output %q refused events: see faircam output refusals %[1]s, and then retry or dismiss them", output.Name)})
		}
	}
	return warnings
}
