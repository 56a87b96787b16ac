package feed

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxRecentEvents resumable records are kept in memory, so that most resumes read no disk.
const maxRecentEvents = 1 << 14

// recentEvent is one record in Feed.recent.
//
// Several publishers can have a record of the same event. Consumers get the first to arrive, but a store keeps
// whichever reached it first, and a replay finds the event only at that position. So Feed.recent has every record: one
// that is after a cursor is then either in memory or in the range that is read from the stores.
type recentEvent struct {
	queuedRecord
	source   *source
	identity *recentIdentity
	// isCopy means that the event was delivered with an earlier record.
	isCopy bool
}

// recentIdentity has the records of one event that are in Feed.recent, in their order.
type recentIdentity struct {
	// deliveryNumber is Feed.deliveryCount after the event's delivery.
	deliveryNumber uint64
	records        []sourcePosition
}

// alertBucket is one camera's interval of cluster.MaxMatchDistance. An alert's matches are in its bucket or an adjacent one.
type alertBucket struct {
	camera string
	index  clock.Time
}

func getAlertBucket(alert *cluster.Event) alertBucket {
	return alertBucket{alert.Camera, alert.Time / clock.Time(cluster.MaxMatchDistance)}
}

type sourcePosition struct {
	source   *source
	position clock.Time
}

// findFirstAfter returns the first of the records that start has not passed, or the zero value.
func (i *recentIdentity) findFirstAfter(start *cursor) sourcePosition {
	for _, record := range i.records {
		if record.position > record.source.getReplayRange(start).After {
			return record
		}
	}
	return sourcePosition{}
}

// mayLackEvent reports whether the subscription resumed after the event's delivery, and was offered none of its
// records. Its cursor can have passed those without the event, if the stores have only a later one.
func (s *Subscription) mayLackEvent(identity *recentIdentity) bool {
	return s.start != nil && identity.deliveryNumber <= s.startDeliveryCount &&
		identity.findFirstAfter(s.start) == sourcePosition{}
}

// deliverRecord passes a resumable event to the consumers and reports whether it was new. The caller
// holds the mutex and has updated the source's watermark.
func (f *Feed) deliverRecord(source *source, delivered eventlog.Record) bool {
	source.lastEvent = max(source.lastEvent, delivered.Position)
	event, position := &delivered.Event, sourcePosition{source, delivered.Position}
	identity, isCopy := f.recentIdentities[eventlog.GetIdentity(event)]
	switch {
	case !isCopy:
		f.deliveryCount++
		identity = &recentIdentity{deliveryNumber: f.deliveryCount}
		f.recentIdentities[eventlog.GetIdentity(event)] = identity
		if bucket := getAlertBucket(event); event.Alert != nil {
			f.recentAlerts[bucket] = append(f.recentAlerts[bucket], event)
		}
	case slices.Contains(identity.records, position):
		return false
	}
	// The cursor is encoded once for all consumers.
	queued := queuedRecord{&delivered, f.encodeCursor()}
	for subscription := range f.subscriptions {
		if !isCopy || subscription.mayLackEvent(identity) {
			subscription.offerResumable(queued)
		}
	}
	identity.records = append(identity.records, position)
	if f.recent = append(f.recent, recentEvent{queued, source, identity, isCopy}); len(f.recent) > maxRecentEvents {
		f.evictOldestRecord()
	}
	return !isCopy
}

func (f *Feed) evictOldestRecord() {
	oldest := f.recent[0]
	event := &oldest.record.Event
	f.recent[0], f.recent = recentEvent{}, f.recent[1:]
	oldest.source.recentStart = max(oldest.source.recentStart, oldest.record.Position)
	if oldest.identity.records = oldest.identity.records[1:]; len(oldest.identity.records) == 0 {
		delete(f.recentIdentities, eventlog.GetIdentity(event))
	}
	if bucket := getAlertBucket(event); event.Alert != nil && !oldest.isCopy {
		if f.recentAlerts[bucket] = f.recentAlerts[bucket][1:]; len(f.recentAlerts[bucket]) == 0 {
			delete(f.recentAlerts, bucket)
		}
	}
}

// offerRecentEvents queues, once each, the events in memory that have a record after the subscription's start.
func (f *Feed) offerRecentEvents(subscription *Subscription, ranges map[string]eventlog.PositionRange) {
	for _, recent := range f.recent {
		position := sourcePosition{recent.source, recent.record.Position}
		if position.position > ranges[recent.record.Source].After &&
			(!recent.isCopy || recent.identity.findFirstAfter(subscription.start) == position) {
			subscription.offerResumable(recent.queuedRecord)
		}
	}
}

// ListMatches returns the IDs of the recently delivered alerts that match alert by onset, and only by position.
func (f *Feed) ListMatches(alert *cluster.Event) (onsetMatchIDs, positionMatchIDs []string) {
	for _, candidate := range f.listNearbyAlerts(alert) {
		if cluster.MatchOnsets(alert, candidate) {
			onsetMatchIDs = append(onsetMatchIDs, candidate.ID)
		} else if cluster.MatchPositions(alert, candidate) {
			positionMatchIDs = append(positionMatchIDs, candidate.ID)
		}
	}
	return onsetMatchIDs, positionMatchIDs
}

// listNearbyAlerts returns the recent alerts that can match alert. Their number does not grow with a camera's backlog.
func (f *Feed) listNearbyAlerts(alert *cluster.Event) (alerts []*cluster.Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	own := getAlertBucket(alert)
	for index := own.index - 1; index <= own.index+1; index++ {
		alerts = append(alerts, f.recentAlerts[alertBucket{own.camera, index}]...)
	}
	return alerts
}

// HasDelivered reports whether a record of event is in memory.
func (f *Feed) HasDelivered(event *cluster.Event) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.recentIdentities[eventlog.GetIdentity(event)] != nil
}
