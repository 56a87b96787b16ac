package analysis

import (
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/eventlog"
)

// A lane that has sent alerts copies its known ones to the event group whenever they change. A lane reads those copies
// when it starts, and while a peer is silent. No alert waits for a read.

// outgoingExchange is an exchange with the lanes that it is from.
type outgoingExchange struct {
	eventlog.StayExchange
	readers, writers []*Lane
}

func (d *Dispatcher) exchangeStays() {
	if exchange := d.prepareExchange(); len(exchange.readers)+len(exchange.writers) > 0 {
		reports, err := d.publisher.ExchangeStays(d.ctx, exchange.StayExchange)
		if err == nil {
			d.finishExchange(exchange, reports)
		}
	}
}

func (d *Dispatcher) prepareExchange() *outgoingExchange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	exchange := &outgoingExchange{StayExchange: eventlog.StayExchange{Node: d.config.NodeName, Reports: map[string][]byte{}}}
	for lane := range d.lanes {
		state := &lane.alerts
		if !state.hasReadStays || state.hasSilentPeer() {
			exchange.Cameras, exchange.readers = append(exchange.Cameras, lane.camera.ID), append(exchange.readers, lane)
		}
		if !state.hasReadStays || !slices.ContainsFunc(state.known, func(known *alert) bool { return state.isPublisher || known.isSent }) {
			continue // A restarted node would overwrite its own report.
		}
		if data, err := cbor.Marshal(lane.makeAlertReport().Alerts); err == nil && !slices.Equal(data, state.copiedReport) {
			exchange.Reports[lane.camera.ID], exchange.writers = data, append(exchange.writers, lane)
		}
	}
	return exchange
}

func (d *Dispatcher) finishExchange(exchange *outgoingExchange, reports eventlog.StayReports) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, lane := range exchange.writers {
		lane.alerts.copiedReport = exchange.Reports[lane.camera.ID]
	}
	for _, lane := range exchange.readers {
		if lane.closed {
			continue
		}
		for _, data := range reports[lane.camera.ID] {
			var alerts []reportedAlert
			if cbor.Unmarshal(data, &alerts) == nil {
				lane.addKnownAlerts(alerts)
			}
		}
		lane.alerts.hasReadStays = true
		lane.decideAlerts()
	}
}

func (s *alertState) hasSilentPeer() bool {
	for _, peer := range s.peers {
		if peer.silence >= suspicionDelay {
			return true
		}
	}
	return false
}

// recordOpenStay remembers the stay of the alert id for as long as no lane has seen its end.
func (s *alertState) recordOpenStay(id string, stay tracking.Stay) {
	recorded, found := s.openStays[id]
	if !found && !stay.IsOngoing {
		return
	}
	stay.Extend(recorded)
	maps.DeleteFunc(s.openStays, func(_ string, other tracking.Stay) bool {
		return stay.Last.Time.Sub(other.Last.Time) > eventlog.StayRetention
	})
	s.openStays[id] = stay
}

// findInterruptedAlert returns the ID of the nearest alert whose object was in a zone when its analysis stopped, if
// held's object was found in a zone afterwards. The two can be different objects.
func (s *alertState) findInterruptedAlert(held *alert) (nearestID string) {
	if held.stay.EarliestEntry != 0 {
		return ""
	}
	candidates := maps.Clone(s.openStays)
	for _, known := range s.known {
		if candidates[known.event.ID] = known.stay; known.track != nil {
			delete(candidates, known.event.ID)
		}
	}
	minDistance, to := math.Inf(1), cluster.GetFootPosition(held.stay.First.Box)
	for id, stay := range candidates {
		from := cluster.GetFootPosition(stay.Last.Box)
		if distance := math.Hypot(to[0]-from[0], to[1]-from[1]); stay.IsOngoing && distance < minDistance &&
			held.stay.First.Time.Sub(stay.Last.Time) < eventlog.StayRetention {
			nearestID, minDistance = id, distance
		}
	}
	return nearestID
}
