package motion

import (
	"cmp"
	"context"
	"image"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// DefaultMinObjectArea is the share of the frame that an object must cover: 460 pixels of 640x360.
const DefaultMinObjectArea = 0.002

// Detector finds the objects of a foreground mask that lie in a zone, largest first.
type Detector struct{}

// Detect implements detector.Detector.
func (Detector) Detect(_ context.Context, inputs []detector.Input) []detector.Result {
	results := make([]detector.Result, len(inputs))
	for index, input := range inputs {
		results[index].Detections, results[index].Err = detectObjects(input)
	}
	return results
}

func detectObjects(input detector.Input) ([]detector.Detection, error) {
	foreground, err := decodeMask(input.Data)
	if err != nil {
		return nil, err
	}
	minCellCount := int(math.Ceil(cmp.Or(input.Options.MinObjectArea, DefaultMinObjectArea) * cellCount))
	var detections []detector.Detection
	for cells := range findObjects(foreground) {
		if len(cells) < minCellCount {
			continue
		}
		box := computeBoundingBox(cells)
		if len(input.Zones) == 0 && isTextOverlay(box) {
			continue
		}
		confidence := float64(len(cells)) / float64(len(cells)+minCellCount)
		for _, zone := range detector.FindOverlappingZones(input.Zones, box) {
			if len(input.Zones) == 0 || isInsideZone(cells, input.Zones[zone]) {
				detections = append(detections, detector.Detection{Zone: zone, Box: box, Confidence: confidence})
			}
		}
	}
	slices.SortStableFunc(detections, func(a, b detector.Detection) int { return cmp.Compare(b.Confidence, a.Confidence) })
	return detections, nil
}

// isTextOverlay reports whether box is one line of text at the top or bottom, such as the camera's clock.
func isTextOverlay(box [4]float64) bool {
	const maxLineHeight, margin = 0.07, 0.12
	top, height := box[1], box[3]
	return height <= maxLineHeight && (top+height <= margin || top >= 1-margin)
}

// isInsideZone requires several cells wholly inside, so that an object that touches the border is outside.
func isInsideZone(cells []image.Point, zone cluster.Zone) bool {
	remaining := min(4, len(cells))
	for _, cell := range cells {
		left, top := float64(cell.X)/gridWidth, float64(cell.Y)/gridHeight
		right, bottom := left+1.0/gridWidth, top+1.0/gridHeight
		if detector.ContainsPoint(zone, left, top) && detector.ContainsPoint(zone, right, bottom) &&
			detector.ContainsPoint(zone, right, top) && detector.ContainsPoint(zone, left, bottom) {
			remaining--
			if remaining == 0 {
				return true
			}
		}
	}
	return false
}

func computeBoundingBox(cells []image.Point) [4]float64 {
	var bounds image.Rectangle
	for _, cell := range cells {
		bounds = bounds.Union(getCellBounds(cell))
	}
	return [4]float64{
		float64(bounds.Min.X) / gridWidth, float64(bounds.Min.Y) / gridHeight,
		float64(bounds.Dx()) / gridWidth, float64(bounds.Dy()) / gridHeight,
	}
}
