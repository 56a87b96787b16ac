package cluster

import (
	"math"
	"time"
)

const (
	// MaxOnsetDifference is how far apart two analyzers may see the onset of one entry.
	MaxOnsetDifference = 600 * time.Millisecond
	// MaxMatchDistance bounds the difference between the capture times of matching alerts, which follow their
	// onsets by the same dwell time. A search for matches or updates reads this far on both sides.
	MaxMatchDistance = 5 * time.Second
	// maxOnsetBoxWidths bounds the distance between the centers of the onset boxes.
	maxOnsetBoxWidths = 2
)

// MatchAlerts reports whether two analyzers raised the alerts a and b for the same entry. It is symmetric, not
// transitive, and reads only immutable fields.
func MatchAlerts(a, b *Event) bool {
	if a.Alert == nil || b.Alert == nil || a.Camera != b.Camera || a.ID == b.ID ||
		a.Time.Sub(b.Time).Abs() > MaxMatchDistance {
		return false
	}
	first, second := a.Alert, b.Alert
	if first.SameAs == b.ID || second.SameAs == a.ID {
		return true
	}
	return first.Node != second.Node && first.Zone == second.Zone && first.Onset != 0 && second.Onset != 0 &&
		first.Onset.Sub(second.Onset).Abs() <= MaxOnsetDifference && areBoxesNear(first.OnsetBox, second.OnsetBox)
}

func areBoxesNear(a, b [4]float64) bool {
	distance := math.Hypot(a[0]+a[2]/2-b[0]-b[2]/2, a[1]+a[3]/2-b[1]-b[3]/2)
	return distance <= maxOnsetBoxWidths*max(a[2], b[2])
}
