// Package blindness recognizes pictures in which no detector could see an intrusion.
package blindness

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// Delay is how long a symptom must last. It outlasts a person in front of the lens and a refocus.
	Delay = 10 * time.Second
	// frozenDelay is longer because a still scene differs only at its keyframes.
	frozenDelay    = 2 * Delay
	checkInterval  = time.Second
	recoveryDelay  = 2 * checkInterval
	learningPeriod = 120 // checks over which the reference follows a usable picture
	// tileSize is the side of a tile of the edge map, in cells.
	tileSize = 8
	// A picture has no detail if nine tenths of its tiles have a mean gradient within minDetail levels per cell
	// of the noise, which is that of its flattest tiles up to maxNoise. It is dark if its mean luma is also below
	// maxDarkLuma.
	minDetail   = 1.0
	maxNoise    = 6
	maxDarkLuma = 26
	// A picture with on-screen text has no detail if its scene also has less than minDetailShare of the reference's.
	minDetailShare = 0.125
	// A picture is blurred below minSharpness, or below minSharpnessShare of the reference's.
	minSharpness      = 0.04
	minSharpnessShare = 0.3
	// SceneSharpness is 1.15 to 1.5 on real footage at any brightness, and below 0.6 after a blur of 12 pixels.
	minSceneSharpnessShare = 0.6
	// minViewCorrelation is the correlation of the edge maps of one view, with a train in it or at night.
	minViewCorrelation = 0.3
)

// Monitor watches one camera. The zero value is ready to use.
type Monitor struct {
	cells     detector.Cells
	stillness stillnessDetector
	checkedAt clock.Time
	changedAt clock.Time // of the last picture that repeated no earlier one
	reference View
	// symptom is the result of the checks since symptomSince. Any symptom continues another.
	symptom      cluster.BlindCause
	symptomSince clock.Time
	cause        cluster.BlindCause
}

// ObservePicture returns the camera's state after the picture.
func (m *Monitor) ObservePicture(captureTime clock.Time, picture detector.Picture) cluster.BlindCause {
	elapsed := captureTime.Sub(m.checkedAt)
	if elapsed >= 0 && elapsed < checkInterval-detector.SlotDuration/2 {
		return m.cause
	}
	m.checkedAt = captureTime
	m.cells.Update(picture)
	if !m.stillness.observeCells(captureTime, &m.cells) || elapsed < 0 {
		m.changedAt = captureTime
	}
	symptom := m.findSymptom(measureFeatures(picture, &m.cells))
	if elapsed < 0 || (symptom == "") != (m.symptom == "") || m.symptomSince == 0 {
		m.symptomSince = captureTime
	}
	m.symptom = symptom
	switch duration := captureTime.Sub(m.symptomSince); {
	case symptom != "" && duration >= Delay && m.cause == "":
		m.cause = symptom
	case symptom == "" && captureTime.Sub(m.changedAt) >= frozenDelay:
		m.cause = cluster.BlindFrozen
	case symptom == "" && (duration >= recoveryDelay || m.cause == cluster.BlindFrozen):
		m.cause = ""
	}
	return m.cause
}

// ForgetView makes the next usable picture the reference.
func (m *Monitor) ForgetView() { m.reference = View{} }

// AcceptDirection makes the next picture the reference that has as much detail and sharpness as the current one.
func (m *Monitor) AcceptDirection() { m.reference.Edges = nil }

// GetView returns a copy of the reference.
func (m *Monitor) GetView() View {
	view := m.reference
	view.Edges = slices.Clone(view.Edges)
	return view
}

// SetView replaces the reference with that of another monitor of the camera, unless that has none.
func (m *Monitor) SetView(view View) {
	if view.Sharpness != 0 {
		m.reference = view
		m.reference.Edges = slices.Clone(view.Edges)
	}
}

// findSymptom also learns from a usable picture.
func (m *Monitor) findSymptom(current features) cluster.BlindCause {
	reference := &m.reference
	hasDetail := current.detail >= minDetail && current.SceneDetail >= min(minDetail, minDetailShare*reference.SceneDetail)
	switch {
	case !hasDetail && current.meanLuma < maxDarkLuma:
		return cluster.BlindDark
	case !hasDetail:
		return cluster.BlindCovered
	case current.Sharpness < max(minSharpness, minSharpnessShare*reference.Sharpness),
		current.SceneDetail >= minDetail && current.SceneSharpness < minSceneSharpnessShare*reference.SceneSharpness:
		return cluster.BlindDefocused
	case len(reference.Edges) != len(current.Edges):
		*reference = current.View
	case computeCorrelation(current.Edges, reference.Edges) < minViewCorrelation:
		return cluster.BlindTurnedAway
	}
	reference.Sharpness += (current.Sharpness - reference.Sharpness) / learningPeriod
	reference.SceneSharpness += (current.SceneSharpness - reference.SceneSharpness) / learningPeriod
	reference.SceneDetail += (current.SceneDetail - reference.SceneDetail) / learningPeriod
	for index, edge := range current.Edges {
		reference.Edges[index] += (edge - reference.Edges[index]) / learningPeriod
	}
	return ""
}
