package gateway

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

// eventCache is a direct-mapped cache, without locks, that lets all consumers share one encoding of
// each event.
type eventCache [8192]atomic.Pointer[encodedEvent]

var eventCacheSeed = maphash.MakeSeed()

type encodedEvent struct {
	event *cluster.Event
	stale bool
	// site is empty for an event without a known camera, which only callers with all sites receive.
	site string
	// text holds the event and data lines, and the empty line that ends the event.
	text []byte
}

func (s *feedService) encodeEvent(event *cluster.Event) (*encodedEvent, error) {
	stale := event.Type == cluster.EventAlert && s.alerts.isStale(event.GetLocalTime(), event.Alert.TimeError)
	slot := &s.encodedEvents[maphash.Comparable(eventCacheSeed, event)%uint64(len(s.encodedEvents))]
	if cached := slot.Load(); cached != nil && cached.event == event && cached.stale == stale {
		return cached, nil
	}
	data, err := s.encodeEventData(event)
	if err != nil {
		return nil, fmt.Errorf("encode %s event %s: %w", event.Type, event.ID, err)
	}
	encoded := &encodedEvent{
		event: event, stale: stale, site: s.directory.getEventSite(event), text: fmt.Appendf(nil, "event: %s\ndata: %s\n\n", event.Type,
			data),
	}
	if event.Type != cluster.EventAnalysis { // these are large and have few consumers
		slot.Store(encoded)
	}
	return encoded, nil
}

func (s *feedService) encodeEventData(event *cluster.Event) ([]byte, error) {
	switch {
	case event.Alert != nil:
		s.alerts.alertCache.addAlert(event)
		return json.Marshal(s.alerts.convertLiveAlert(event))
	case event.Segment != nil:
		s.reader.RecordAcknowledgement(event.Segment.Header)
		s.phases.observeSince(s.phases.segmentDelivery, event.Segment.AcknowledgedAt)
		item := convertSegment(event.Segment.Header, event.Segment.Machines)
		item.AcknowledgedAt = api.ConvertOptionalTime(event.Segment.AcknowledgedAt)
		return json.Marshal(item)
	case event.Gap != nil:
		gap := gapindex.Gap{
			Interval: clock.Interval{Start: event.Time, End: event.Gap.End}, Cause: event.Gap.Cause, Message: event.Gap.Message,
		}
		return json.Marshal(struct {
			ID string `json:"id"`
			api.Gap
		}{event.Camera + "-" + event.ID, convertGap(event.Camera, gap)})
	default:
		return event.Data, nil
	}
}

// broadcastHealth delivers a change that this gateway observed to its own consumers.
func (s *feedService) broadcastHealth(health api.Health) {
	if data, err := json.Marshal(health); err == nil {
		event := cluster.Event{
			Type: cluster.EventHealth, ID: rand.Text(), Camera: health.Camera, Time: clock.FromStd(health.Time), Data: data,
		}
		if len(health.Cameras) > 0 { // Only the users and the outputs of their site get it.
			event.Origin = &cluster.EventOrigin{Site: health.Site}
		}
		s.feed.Broadcast(event)
	}
}
