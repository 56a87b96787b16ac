package cluster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// MaxOnsetDifference is how far apart two analyzers may see the onset of one entry.
	MaxOnsetDifference = 600 * time.Millisecond
	// MaxMatchDistance bounds the difference between the capture times of matching alerts. A search for matches or
	// updates reads this far on both sides.
	MaxMatchDistance = 5 * time.Second
	// maxOnsetBoxWidths bounds the distance between the centers of the onset boxes.
	maxOnsetBoxWidths = 2
)

// MatchPositions reports whether one analyzer found an object where another saw one, and had no frames when that one
// entered. They can be two persons, so the alerts share nothing. It is false if MatchOnsets is true.
func MatchPositions(a, b *Event) bool {
	if !areComparable(a, b) || MatchOnsets(a, b) {
		return false
	}
	first, second := a.Alert, b.Alert
	return !first.IsAdditional && !second.IsAdditional && haveSamePosition(a, b) &&
		first.getEarliestOnset() <= cmp.Or(second.Onset, b.Time).Add(MaxOnsetDifference) &&
		second.getEarliestOnset() <= cmp.Or(first.Onset, a.Time).Add(MaxOnsetDifference)
}

// AppendPossibleMatch adds a.PossiblySameAs to the IDs for which MatchPositions is true.
func (a *Alert) AppendPossibleMatch(ids []string) []string {
	if a.PossiblySameAs == "" || slices.Contains(ids, a.PossiblySameAs) {
		return ids
	}
	return append(slices.Clip(ids), a.PossiblySameAs)
}

// MatchOnsets reports whether two analyzers saw the same entry happen. Such alerts share their state, and outputs send
// one of them. It is symmetric, not transitive, and reads only immutable fields.
func MatchOnsets(a, b *Event) bool {
	if !areComparable(a, b) {
		return false
	}
	first, second := a.Alert, b.Alert
	return first.SameAs == b.ID || second.SameAs == a.ID || first.Onset != 0 && second.Onset != 0 &&
		first.Onset.Sub(second.Onset).Abs() <= MaxOnsetDifference && haveSamePosition(a, b)
}

func areComparable(a, b *Event) bool {
	return a.Alert != nil && b.Alert != nil && a.Camera == b.Camera && a.ID != b.ID &&
		a.Time.Sub(b.Time).Abs() <= MaxMatchDistance
}

// getEarliestOnset returns zero for an alert without an onset.
func (a *Alert) getEarliestOnset() clock.Time { return a.Onset.Add(-a.OnsetUncertainty) }

// haveSamePosition reports whether different analyzers first saw the objects at one position of one zone.
func haveSamePosition(first, second *Event) bool {
	a, b := cmp.Or(first.Alert.OnsetBox, first.Alert.Box), cmp.Or(second.Alert.OnsetBox, second.Alert.Box)
	distance := math.Hypot(a[0]+a[2]/2-b[0]-b[2]/2, a[1]+a[3]/2-b[1]-b[3]/2)
	isSameAnalyzer := first.Alert.Node == second.Alert.Node && first.Alert.AnalyzerStart == second.Alert.AnalyzerStart
	return !isSameAnalyzer && first.Alert.Zone == second.Alert.Zone &&
		distance <= maxOnsetBoxWidths*max(a[2], b[2])
}
