package analysis

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/eventlog"
)

// A lane that has sent alerts copies its known ones to record nodes whenever they change. A lane reads those copies
// when it starts, and while a peer is silent. No alert waits for a read.

// maxLinkedCount bounds the objects that compete for the interrupted alerts. Snow can be hundreds, and each raises an alert.
const maxLinkedCount = 8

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

// recordOpenStay remembers the stay of the alert id for as long as no lane has seen its end, up to maxAlertCount stays.
func (s *alertState) recordOpenStay(id string, stay tracking.Stay) {
	recorded, found := s.openStays[id]
	if !found && !stay.IsOngoing {
		return
	}
	stay.Extend(recorded)
	s.openStays[id] = stay
	if len(s.openStays) > maxAlertCount {
		delete(s.openStays, slices.MinFunc(slices.Collect(maps.Keys(s.openStays)), func(a, b string) int {
			return cmp.Compare(s.openStays[a].Last.Time, s.openStays[b].Last.Time)
		}))
	}
}

// listInterruptedStays returns, by alert ID, the stays whose objects were in a zone when analysis stopped, if stay began
// right after that. A lane that has had no earlier frames knows only that its predecessor stopped within StayRetention.
func (s *alertState) listInterruptedStays(stay tracking.Stay) map[string]tracking.Stay {
	stays := maps.Clone(s.openStays)
	for _, known := range s.known {
		if stays[known.event.ID] = known.stay; known.track != nil {
			delete(stays, known.event.ID)
		}
	}
	maps.DeleteFunc(stays, func(_ string, other tracking.Stay) bool {
		return !other.IsOngoing || cmp.Or(s.interruptedAt, stay.First.Time).Sub(other.Last.Time) >= eventlog.StayRetention
	})
	return stays
}

// findInterruptedAlert returns the ID of an alert whose object was in a zone when its analysis stopped, if held's object
// was found in a zone afterwards. The two can be different objects. Each such alert goes to one of the objects that were
// found, the nearest pairs first.
func (l *Lane) findInterruptedAlert(held *alert) string {
	if held.stay.EarliestEntry != 0 {
		return ""
	}
	stays, hasOtherAlert := l.alerts.listInterruptedStays(held.stay), map[*tracking.Track]bool{held.track: true}
	for _, known := range l.alerts.known {
		if _, isLinked := stays[known.event.Alert.PossiblySameAs]; !isLinked {
			hasOtherAlert[known.track] = true
		}
	}
	positions := []tracking.Position{held.stay.First}
	for _, track := range l.tracker.ListEnteredTracks() {
		if stay := l.tracker.GetStay(track); stay.EarliestEntry == 0 && !hasOtherAlert[track] && len(positions) < maxLinkedCount {
			positions = append(positions, stay.First)
		}
	}
	for len(stays) > 0 {
		nearestID, nearestIndex, minDistance := "", 0, math.Inf(1)
		for id, stay := range stays {
			from := cluster.GetFootPosition(stay.Last.Box)
			for index, position := range positions {
				to := cluster.GetFootPosition(position.Box)
				if distance := math.Hypot(to[0]-from[0], to[1]-from[1]); distance < minDistance {
					nearestID, nearestIndex, minDistance = id, index, distance
				}
			}
		}
		if nearestIndex == 0 {
			return nearestID
		}
		delete(stays, nearestID)
		positions = slices.Delete(positions, nearestIndex, nearestIndex+1)
	}
	return ""
}
