package inference

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// zoneMargin is the distance in cells within which a change counts as in a zone.
	zoneMargin = 1
	// minChangedCellCount cells must differ by noiseFactor median differences, and by minContrast luma levels.
	minChangedCellCount = 2
	noiseFactor         = 6
	minContrast         = 8
	// maxThreshold keeps a change of the whole picture from counting as noise.
	maxThreshold = 2 * minContrast
)

// ChangeDetector tells whether a picture differs in the zones from the last one that did. While none does,
// the model's last result still holds, also for a person who stands still. It runs on the capture node.
type ChangeDetector struct {
	zones              []cluster.Zone
	zoneIndexes        []int32 // of the cells in or near a zone
	current, reference detector.Cells
}

// NewChangeDetector returns a detector for zones. No zones mean the whole frame.
func NewChangeDetector(zones []cluster.Zone) *ChangeDetector { return &ChangeDetector{zones: zones} }

// ObservePicture reports whether the picture has changed.
func (d *ChangeDetector) ObservePicture(picture detector.Picture) bool {
	d.current.Update(picture)
	if d.current.Size != d.reference.Size {
		d.selectCells(d.current.Size)
	} else if d.countChangedCells() < minChangedCellCount {
		return false
	}
	d.current, d.reference = d.reference, d.current
	return true
}

func (d *ChangeDetector) selectCells(size image.Point) {
	d.zoneIndexes = d.zoneIndexes[:0]
	width, height := 1/float64(size.X), 1/float64(size.Y)
	for index := range size.X * size.Y {
		neighborhood := detector.Box{
			float64(index%size.X-zoneMargin) * width, float64(index/size.X-zoneMargin) * height,
			(2*zoneMargin + 1) * width, (2*zoneMargin + 1) * height,
		}
		if len(detector.FindOverlappingZones(d.zones, neighborhood)) > 0 {
			d.zoneIndexes = append(d.zoneIndexes, int32(index))
		}
	}
}

func (d *ChangeDetector) countChangedCells() (count int) {
	const sampleStride = 59
	getDifference := func(index int) float32 {
		difference := d.current.Means[index] - d.reference.Means[index]
		return max(difference, -difference)
	}
	samples := make([]float32, 0, len(d.current.Means)/sampleStride+1)
	for index := 0; index < len(d.current.Means); index += sampleStride {
		samples = append(samples, getDifference(index))
	}
	slices.Sort(samples)
	threshold := min(max(noiseFactor*samples[len(samples)/2], minContrast), maxThreshold)
	for _, index := range d.zoneIndexes {
		if getDifference(int(index)) > threshold {
			count++
		}
	}
	return count
}
