package tracking

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// Position is an object's box at a capture time.
type Position struct {
	Time clock.Time   `cbor:"1,keyasint"`
	Box  detector.Box `cbor:"2,keyasint"`
}

// Stay is one object's time in the zones. Two trackers of one camera compare their objects by it.
type Stay struct {
	First Position `cbor:"1,keyasint"`
	Last  Position `cbor:"2,keyasint"`
	// EarliestEntry is zero if the object may have entered before the tracker received frames.
	EarliestEntry clock.Time `cbor:"3,keyasint,omitempty"`
	// IsOngoing is true if no frame after Last has shown that the object is gone.
	IsOngoing bool `cbor:"4,keyasint,omitempty"`
	// TimeError is how much earlier than their times the frames may have been captured.
	TimeError time.Duration `cbor:"5,keyasint,omitempty"`
}

// MakeStay returns the stay of an alert's object as of the frame that raised it.
func MakeStay(event *cluster.Event) Stay {
	alert, makeUpright := event.Alert, event.Alert.Rotation.Invert().RotateBox
	stay := Stay{
		First: Position{cmp.Or(alert.Onset, event.Time), makeUpright(cmp.Or(alert.OnsetBox, alert.Box))},
		Last:  Position{event.Time, makeUpright(alert.Box)}, IsOngoing: true, TimeError: alert.TimeError,
	}
	if alert.Onset != 0 {
		stay.EarliestEntry = alert.Onset.Add(-alert.OnsetUncertainty)
	}
	return stay
}

// GetObservedInterval returns the capture times at which the tracker has noticed any entry. It can take an object
// in the first frame after an interruption for an earlier one.
func (t *Tracker) GetObservedInterval() clock.Interval {
	return clock.Interval{Start: t.observedSince.Add(cluster.MaxOnsetDifference), End: t.observedUntil}
}

// ListEnteredTracks returns the tracks that have a stay, whether or not their entry is confirmed.
func (t *Tracker) ListEnteredTracks() (tracks []*Track) {
	for _, track := range t.tracks {
		if track.EnteredAt != 0 {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// FindContinuation returns the track that has the stay which track had in the previous frame, or nil.
func (t *Tracker) FindContinuation(track *Track) *Track {
	if track.EnteredAt == 0 {
		track = track.successor
	} else if track.stay.First.Time == t.observedUntil {
		return nil
	}
	if !slices.Contains(t.tracks, track) {
		return nil
	}
	return track
}

// GetStay returns the stay of an entered track as of the latest frame. Its TimeError is zero.
func (t *Tracker) GetStay(track *Track) Stay {
	stay := track.stay
	stay.IsOngoing = t.observedUntil.Sub(stay.Last.Time).Abs() < dwellResetDuration
	return stay
}

// Extend adds what other, a stay of the same object, says about its end.
func (s *Stay) Extend(other Stay) {
	if other.Last.Time > s.Last.Time {
		s.Last, s.IsOngoing = other.Last, other.IsOngoing
	} else if other.Last.Time == s.Last.Time {
		s.IsOngoing = s.IsOngoing && other.IsOngoing
	}
}

// CompareStays reports whether one tracker with the frames of both would have taken a and b for one object, and how
// unlike they are. Stays that are clearDuration apart never match, whatever their time errors.
func CompareStays(a, b Stay) (cost float64, isSameObject bool) {
	if a.First.Time > b.First.Time {
		a, b = b, a
	}
	timeError := max(a.TimeError, b.TimeError)
	tolerance := min(cluster.MaxOnsetDifference+timeError, clearDuration-detector.SlotDuration)
	gap := b.First.Time.Sub(a.Last.Time)
	if b.EarliestEntry > a.First.Time.Add(tolerance) || gap >= clearDuration || gap > tolerance && !a.IsOngoing {
		return 0, false
	}
	from, to := a.First, b.First
	for _, pair := range [][2]Position{{a.Last, b.First}, {a.Last, b.Last}} {
		if pair[0].Time.Sub(pair[1].Time).Abs() < from.Time.Sub(to.Time).Abs() {
			from, to = pair[0], pair[1]
		}
	}
	smaller := from.Box
	if to.Box.GetArea() < smaller.GetArea() {
		smaller = to.Box
	}
	if !haveSimilarSize(from.Box, to.Box) && !haveSimilarSize(a.Last.Box, b.Last.Box) && !smaller.TouchesFrameEdge() {
		return 0, false
	}
	fromFeet, toFeet := cluster.GetFootPosition(from.Box), cluster.GetFootPosition(to.Box)
	size := min(getSize(from.Box), getSize(to.Box))
	distance := math.Hypot(toFeet[0]-fromFeet[0], toFeet[1]-fromFeet[1]) / size
	elapsed := min(from.Time.Sub(to.Time).Abs()+timeError, maxPrediction).Seconds()
	return distance + b.First.Time.Sub(a.First.Time).Seconds(),
		distance <= 1+maxSpeedError*elapsed || from.Box.ComputeOverlap(to.Box) >= minCoveredOverlap
}
