package output

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxClockError is how much earlier than its event a gateway's clock can date a refusal.
const maxClockError = time.Minute

// storeRefusal keeps event in the event group until an operator retries or dismisses it.
func (w *worker) storeRefusal(event *cluster.Event, cause error) {
	now, messageID := w.service.options.Clock.Now(), makeMessageID(event)
	w.mutex.Lock()
	isStored := w.refusedIDs[messageID]
	w.mutex.Unlock()
	if isStored {
		return
	}
	w.service.storeEntry(w.ctx, now, newStoredMessage(w.ID, event, now.Std(), cause.Error()))
	w.updateProgress(func(current *progress) {
		current.Status.RejectedCount++
		current.Status.RefusedCount++
		w.refusedIDs[messageID] = true
	})
}

// processRefusals retries the refusals that the definition selects, and then counts those that remain.
func (w *worker) processRefusals() {
	w.mutex.Lock()
	start := w.progress.ClearedBefore
	w.mutex.Unlock()
	retriedIDs := map[string]bool{}
	if !visitEntries(w.ctx, w.service, w.ID, clock.Interval{Start: start, End: w.RetryBefore}, func(page []storedMessage) {
		w.retryRefusals(removeDuplicates(page, retriedIDs))
	}) {
		return
	}
	start = max(start, w.RetryBefore)
	w.updateProgress(func(current *progress) { current.ClearedBefore = start })
	if visitEntries(w.ctx, w.service, w.ID, clock.Interval{Start: start, End: w.startedAt}, func(page []storedMessage) {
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
func removeDuplicates(refusals []storedMessage, seenIDs map[string]bool) (distinct []storedMessage) {
	for _, refused := range refusals {
		if !seenIDs[refused.ID] {
			seenIDs[refused.ID], distinct = true, append(distinct, refused)
		}
	}
	return distinct
}

// retryRefusals returns when each of refusals that the output still selects is delivered, refused again or in
// the retryQueue.
func (w *worker) retryRefusals(refusals []storedMessage) {
	finished := make(chan struct{}, len(refusals))
	for _, refused := range refusals {
		event, err := refused.decodeEvent()
		if err != nil {
			w.recordFailure(err)
		}
		if err != nil || !w.isSelected(event) {
			finished <- struct{}{}
			continue
		}
		w.dispatcher.queueMessage(&pendingMessage{
			event: event, isRetry: true, deadline: time.Now().Add(maxMemoryDuration), finish: func() { finished <- struct{}{} },
		})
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
	refusals, next, err := s.listStoredMessages(ctx, stored.ID,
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
	page []storedMessage) (map[string]bool, error) {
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
		earlier, next, err := s.listStoredMessages(ctx, outputID, options)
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
