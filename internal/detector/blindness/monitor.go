// Package blindness recognizes pictures in which no detector could see an intrusion.
package blindness

import (
	"image"
	"math"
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
	// maxFrozenDifference is the change of a cell's luma that encoding the same picture again can cause.
	maxFrozenDifference = 2.5
	// A picture is blurred below minSharpness, or below minSharpnessShare of the reference's.
	minSharpness      = 0.04
	minSharpnessShare = 0.3
	// minViewCorrelation is the correlation of the edge maps of one view, with a train in it or at night.
	minViewCorrelation = 0.3
)

// Monitor watches one camera. The zero value is ready to use.
type Monitor struct {
	cells, stillCells detector.Cells
	checkedAt         clock.Time
	changedAt         clock.Time // of the picture in stillCells
	reference         features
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
	if elapsed < 0 || !m.isStill() {
		m.stillCells.CopyFrom(&m.cells)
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
func (m *Monitor) ForgetView() { m.reference = features{} }

func (m *Monitor) isStill() bool {
	return slices.EqualFunc(m.cells.Means, m.stillCells.Means, func(a, b float32) bool {
		return max(a-b, b-a) <= maxFrozenDifference
	})
}

// findSymptom also learns from a usable picture.
func (m *Monitor) findSymptom(current features) cluster.BlindCause {
	hasReference := len(m.reference.edges) == len(current.edges)
	sorted := slices.Sorted(slices.Values(current.edges))
	switch hasDetail := sorted[len(sorted)*9/10]-min(sorted[len(sorted)/10], maxNoise) >= minDetail; {
	case !hasDetail && current.meanLuma < maxDarkLuma:
		return cluster.BlindDark
	case !hasDetail:
		return cluster.BlindCovered
	case current.sharpness < max(minSharpness, minSharpnessShare*m.reference.sharpness):
		return cluster.BlindDefocused
	case !hasReference:
		m.reference = current
	case computeCorrelation(current.edges, m.reference.edges) < minViewCorrelation:
		return cluster.BlindTurnedAway
	}
	m.reference.sharpness += (current.sharpness - m.reference.sharpness) / learningPeriod
	for index, edge := range current.edges {
		m.reference.edges[index] += (edge - m.reference.edges[index]) / learningPeriod
	}
	return ""
}

// features describe a picture independently of its brightness, except for meanLuma.
type features struct {
	meanLuma  float64
	sharpness float64   // about 0.2 for step edges, and zero for a picture that is linear across 8 pixels
	edges     []float64 // the mean gradient of each tile
}

func measureFeatures(picture detector.Picture, cells *detector.Cells) features {
	size := cells.Size
	tiles := image.Pt((size.X-1)/tileSize, (size.Y-1)/tileSize)
	measured := features{edges: make([]float64, tiles.X*tiles.Y), sharpness: measureSharpness(picture)}
	for y := range tiles.Y * tileSize {
		for x := range tiles.X * tileSize {
			index := y*size.X + x
			mean := cells.Means[index]
			measured.meanLuma += float64(mean) / float64(len(measured.edges)*tileSize*tileSize)
			measured.edges[y/tileSize*tiles.X+x/tileSize] +=
				(math.Abs(float64(cells.Means[index+1]-mean)) + math.Abs(float64(cells.Means[index+size.X]-mean))) /
					(tileSize * tileSize)
		}
	}
	return measured
}

// measureSharpness compares the luma differences across 2 and across 8 pixels, at strong edges only, so that
// noise does not count as detail. Their energies have the ratio 1/4 at a step and 1/16 on a ramp.
func measureSharpness(picture detector.Picture) float64 {
	const rowStride, minEdgeContrast = 4, 16
	var nearEnergy, farEnergy int
	for y := 0; y < picture.Size.Y; y += rowStride {
		row := picture.Data[y*picture.Size.X:][:picture.Size.X]
		for x := 4; x < len(row)-4; x++ {
			if far := int(row[x+4]) - int(row[x-4]); far*far >= minEdgeContrast*minEdgeContrast {
				near := int(row[x+1]) - int(row[x-1])
				nearEnergy, farEnergy = nearEnergy+near*near, farEnergy+far*far
			}
		}
	}
	return float64(nearEnergy)/float64(max(farEnergy, 1)) - 1.0/16
}

// computeCorrelation returns Pearson's coefficient of the square roots, which limits the weight of a few strong
// edges. It is 1 if b is too uniform to identify a view.
func computeCorrelation(a, b []float64) float64 {
	const minVariation = 0.15
	var sumA, sumB, sumAA, sumBB, sumAB float64
	for index := range a {
		x, y := math.Sqrt(a[index]), math.Sqrt(b[index])
		sumA, sumB, sumAA, sumBB, sumAB = sumA+x, sumB+y, sumAA+x*x, sumBB+y*y, sumAB+x*y
	}
	count := float64(len(a))
	deviationA, deviationB := math.Sqrt(max(count*sumAA-sumA*sumA, 1e-9)), math.Sqrt(max(count*sumBB-sumB*sumB, 0))
	if deviationB < minVariation*sumB {
		return 1
	}
	return (count*sumAB - sumA*sumB) / (deviationA * deviationB)
}
