// Package tracking follows one camera's objects from frame to frame, inside its zones and outside, and
// reports each object's entry once. It uses capture times only.
package tracking

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// clearDuration is how long an object must be seen absent, or outside the zones, before it can enter again.
	clearDuration = 2 * time.Second
	// maxUnobservedDuration is the longest time for which an object is followed while frames are missing or
	// another object covers it. After a longer one, a repeated alert is safer than none.
	maxUnobservedDuration = 5500 * time.Millisecond
	// interruptionThreshold is the interval without frames after which an entry's time is unknown. It exceeds
	// the frame interval at the lowest sampling rate.
	interruptionThreshold = 1500 * time.Millisecond
	// dwellResetDuration is the absence that restarts the dwell time: two samples.
	dwellResetDuration = detector.SlotDuration * 3 / 2
	// splitDuration is how long a part that has separated from a reported object must last to be another object.
	splitDuration = detector.SlotDuration * 3 / 2
	// minSameObjectOverlap and minCoveredOverlap are values of Box.ComputeOverlap.
	minSameObjectOverlap = 0.3
	minCoveredOverlap    = 0.7
)

// NoZone is the Detection.Zone of an object that is in no armed zone.
const NoZone = -1

// Sighting is one object in one frame.
type Sighting struct {
	detector.Detection
	// IsUncertain marks an object at the edge of a zone, or with too little confidence. It continues a track,
	// but neither enters a zone nor leaves one.
	IsUncertain bool
}

// Config holds a camera's options.
type Config struct {
	Dwell   time.Duration // from entering a zone until the entry is reported
	MinAge  time.Duration // from the first sighting anywhere until an entry is reported
	MaxArea float64       // share of the frame above which an object is ignored; zero is no limit
}

// Tracker holds one camera's tracks.
type Tracker struct {
	config Config
	// observedSince and observedUntil bound the current run of frames.
	observedSince, observedUntil clock.Time
	tracks                       []*Track
}

// NewTracker returns a tracker without tracks.
func NewTracker(config Config) *Tracker { return &Tracker{config: config} }

// Clone returns an independent tracker with copies of the tracks.
func (t *Tracker) Clone() *Tracker {
	clone := *t
	clone.tracks = make([]*Track, len(t.tracks))
	for index, track := range t.tracks {
		clone.tracks[index] = new(*track)
		clone.tracks[index].successor = nil
	}
	return &clone
}

// ObserveFrame returns the tracks whose entry this frame confirms.
func (t *Tracker) ObserveFrame(captureTime clock.Time, sightings []Sighting) (entered []*Track) {
	if captureTime.Sub(t.observedUntil).Abs() > interruptionThreshold {
		t.observedSince = captureTime
	}
	skipped := max(captureTime.Sub(t.observedUntil).Round(detector.SlotDuration)-detector.SlotDuration, 0)
	t.tracks = slices.DeleteFunc(t.tracks, func(track *Track) bool {
		return captureTime.Sub(track.LastSeen).Abs() > maxUnobservedDuration
	})
	matches := t.matchSightings(captureTime, sightings)
	t.observedUntil = captureTime
	for index, sighting := range sightings {
		if matches[index] == nil && (!sighting.IsUncertain || sighting.Zone == NoZone) {
			matches[index] = &Track{firstSeen: captureTime}
		}
	}
	for index, track := range matches {
		if track == nil {
			continue
		}
		if track.LastSeen == 0 {
			t.tracks = append(t.tracks, track)
		}
		track.addSighting(captureTime, sightings[index], t.config.MaxArea)
		track.updateZone(captureTime, sightings[index], captureTime.Sub(t.observedSince), skipped)
	}
	for _, track := range t.tracks {
		if track.isEntryDue(captureTime, t.config) && t.decideEntry(captureTime, track) {
			entered = append(entered, track)
		}
		track.followCover(captureTime, sightings)
	}
	t.tracks = slices.DeleteFunc(t.tracks, func(track *Track) bool { return track.hasEnded(captureTime) })
	if excess := len(t.tracks) - 2*detector.MaxDetections; excess > 0 {
		slices.SortStableFunc(t.tracks, func(a, b *Track) int { return cmp.Compare(a.LastSeen, b.LastSeen) })
		t.tracks = slices.Delete(t.tracks, 0, excess)
	}
	return entered
}

// matchSightings returns the track of each sighting, or nil. It takes the closest pairs first.
func (t *Tracker) matchSightings(captureTime clock.Time, sightings []Sighting) []*Track {
	type pair struct {
		track, sighting int
		cost            float64
	}
	var pairs []pair
	for trackIndex, track := range t.tracks {
		for sightingIndex := range sightings {
			if cost, isPossible := track.computeCost(t.observedUntil, captureTime, &sightings[sightingIndex]); isPossible {
				pairs = append(pairs, pair{trackIndex, sightingIndex, cost})
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.cost, b.cost) })
	matches, isMatched := make([]*Track, len(sightings)), make([]bool, len(t.tracks))
	for _, next := range pairs {
		if matches[next.sighting] == nil && !isMatched[next.track] {
			matches[next.sighting], isMatched[next.track] = t.tracks[next.track], true
		}
	}
	return matches
}

// decideEntry reports whether track is a new object, and not a part or the continuation of a reported one.
func (t *Tracker) decideEntry(captureTime clock.Time, track *Track) bool {
	for _, other := range t.tracks {
		box := other.Detection.Box
		isAtEntry := box.ComputeOverlap(track.EntryBox) >= minSameObjectOverlap
		switch {
		case !other.isReported:
		case other.LastSeen == captureTime:
			if isAtEntry && captureTime.Sub(track.firstSeen) < splitDuration {
				return false
			}
		case (isAtEntry || other.Detection.IsStatic && box.ComputeOverlap(track.Detection.Box) >= minSameObjectOverlap) &&
			track.canContinue(other):
			other.isReported, other.EnteredAt, other.successor, track.isReported = false, 0, track, true
			return false
		}
	}
	track.IsFirstInZones = !slices.ContainsFunc(t.tracks, func(other *Track) bool {
		return other.isReported && other.LastSeen == captureTime
	})
	track.isReported = true
	return true
}

// canContinue reports whether other has vanished inside a zone when t entered, and t was not a separate object before.
func (t *Track) canContinue(other *Track) bool {
	return other.Detection.Zone != NoZone && t.EnteredAt.Sub(other.LastSeen).Abs() <= splitDuration+t.lastInterval &&
		other.LastSeen.Sub(t.firstSeen) < splitDuration && other.canHaveSize(t.LastSeen, &t.Detection)
}
