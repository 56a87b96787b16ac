package motion

import (
	"cmp"
	"context"
	"fmt"
	"image"

	"github.com/faircam/faircam/internal/detector"
)

// A mask is maskVersion, then one bit per cell of a maskWidth by maskHeight grid in row-major order.
const (
	maskVersion           = 1
	maskWidth, maskHeight = 160, 90
	// maskMinObjectArea is the default of the release that sends masks, whose background is not aligned.
	maskMinObjectArea = 0.002
)

// MaskDetector finds the objects in the foreground masks that capture nodes of the first release send to
// detect nodes. It keeps their cameras analyzed during a rolling upgrade.
type MaskDetector struct{}

// Detect implements detector.Detector.
func (MaskDetector) Detect(_ context.Context, inputs []detector.Input) []detector.Result {
	results := make([]detector.Result, len(inputs))
	for index, input := range inputs {
		results[index].Detections, results[index].Err = detectInMask(input)
	}
	return results
}

func detectInMask(input detector.Input) (detections []detector.Detection, err error) {
	mask := newGrid[uint8](image.Pt(maskWidth, maskHeight))
	if len(input.Data) != 1+len(mask.cells)/8 || input.Data[0] != maskVersion {
		return nil, fmt.Errorf("analysis frame of %d bytes is not a version %d motion mask", len(input.Data), maskVersion)
	}
	for index := range mask.cells {
		mask.cells[index] = input.Data[1+index/8] >> (index % 8) & 1
	}
	minCellCount := cmp.Or(input.Options.MinObjectArea, maskMinObjectArea) * float64(len(mask.cells))
	for _, found := range extractComponents(&mask) {
		box, cellCount := found.getBox(mask.size), float64(len(found.cells))
		if cellCount < minCellCount || len(input.Zones) == 0 && canBeText(box) {
			continue
		}
		for _, zone := range detector.FindStandingZones(input.Zones, box, 0) {
			detections = append(detections,
				detector.Detection{Zone: zone, Box: box, Confidence: cellCount / (cellCount + minCellCount)})
		}
	}
	return detections, nil
}
