package feed

import (
	"maps"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/eventlog"
)

// pendingRange is the positions of one source that a resumed subscription must read from the event group, although the
// source has not confirmed that they are stored. Every cursor of the subscription is capped at After, so the range
// survives a further resume. The feed's mutex protects it.
type pendingRange struct {
	eventlog.PositionRange
	// drained has the positions in the range that the consumer has had.
	drained map[clock.Time]bool
	// isRead means that the range was read completely after the source's confirmation.
	isRead bool
}

// isStoredThrough reports whether the event group has every event up to position that it will ever get.
func (s *source) isStoredThrough(position clock.Time) bool {
	return s.isRetired || s.storedThrough >= position && s.isSettled()
}

// addPendingRange applies to the positions between the resumed cursor and the events of source that are in memory.
func (s *Subscription) addPendingRange(source *source) {
	if s.start == nil {
		return
	}
	positions := source.getReplayRange(s.start)
	if positions.After < positions.Through && !source.isStoredThrough(positions.Through) {
		s.pendingRanges[source.node.Name] = &pendingRange{PositionRange: positions, drained: map[clock.Time]bool{}}
	}
}

// markDrained narrows the pending range of a record's source, and returns false if the consumer has had the record.
func (s *Subscription) markDrained(record *eventlog.Record) bool {
	pending := s.pendingRanges[record.Source]
	switch {
	case pending == nil:
	case record.Position <= pending.After || pending.drained[record.Position]:
		return false
	case record.Previous <= pending.After:
		if pending.After = record.Position; pending.After >= pending.Through {
			delete(s.pendingRanges, record.Source)
		}
	case record.Position <= pending.Through:
		pending.drained[record.Position] = true
	}
	return true
}

// removeReadRanges requires that the subscription has no queued events.
func (s *Subscription) removeReadRanges() {
	maps.DeleteFunc(s.pendingRanges, func(_ string, pending *pendingRange) bool { return pending.isRead })
}

// getCappedCursor returns the only form of s.cursor that a consumer may see.
func (s *Subscription) getCappedCursor() string {
	if len(s.pendingRanges) == 0 {
		return s.cursor
	}
	capped, _ := parseCursor(s.cursor) // The feed has encoded or validated it.
	for name, pending := range s.pendingRanges {
		if capped.getPosition(name, 0) > pending.After {
			capped.setPosition(name, pending.After)
		}
	}
	return capped.encode()
}

// runPendingReads polls the pending ranges of all subscriptions with one request, because a source that this gateway
// cannot reach may store its events at any time.
func (f *Feed) runPendingReads() {
	for concurrency.Sleep(f.ctx, replayRetryInterval) {
		request, subscriptions, confirmed := f.planPendingRead()
		var err error
		if len(request.Sources) > 0 {
			err = f.client.Replay(f.ctx, &request, func(records []eventlog.Record, _ bool) bool {
				f.receivePending(subscriptions, records)
				return true
			})
		}
		f.mutex.Lock()
		f.hasPendingReadFailed = err != nil
		for _, pending := range confirmed {
			pending.isRead = err == nil
		}
		f.mutex.Unlock()
	}
}

func (f *Feed) planPendingRead() (request eventlog.ReplayRequest, subscriptions []*Subscription,
	confirmed []*pendingRange) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request.Sources = map[string]eventlog.PositionRange{}
	for subscription := range f.subscriptions {
		if len(subscription.pendingRanges) == 0 || !subscription.isDrained() {
			continue
		}
		subscription.removeReadRanges()
		subscriptions = append(subscriptions, subscription)
		for name, pending := range subscription.pendingRanges {
			positions := pending.PositionRange
			if other, found := request.Sources[name]; found {
				positions.After, positions.Through = min(positions.After, other.After), max(positions.Through, other.Through)
			}
			request.Sources[name] = positions
			if f.sources[name].isStoredThrough(pending.Through) {
				confirmed = append(confirmed, pending)
			}
		}
	}
	return request, subscriptions, confirmed
}

func (f *Feed) receivePending(subscriptions []*Subscription, records []eventlog.Record) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, subscription := range subscriptions {
		for index := range records {
			found := &records[index]
			if pending := subscription.pendingRanges[found.Source]; pending != nil && pending.After < found.Position &&
				found.Position <= pending.Through && !pending.drained[found.Position] {
				subscription.queueRecord(queuedRecord{record: found})
			}
		}
	}
}
