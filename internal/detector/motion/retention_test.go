package motion

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var standingPerson = image.Rect(280, 160, 360, 320)

// analyzeScene uses small pictures, because maxStillCount of full size take long. It returns the last detections.
func analyzeScene(analyzer *Analyzer, pictureCount int, isZoneArmed bool, scene mediatest.Scene) (
	detections []detector.Detection) {
	picture, spec := detector.NewPicture(image.Pt(128, 72)), &cluster.CameraSpec{Zones: []cluster.Zone{lowerHalf}}
	scene.Render(nil).ScaleInto(picture)
	for range pictureCount {
		detections = analyzer.Analyze(picture, spec, func(int) bool { return isZoneArmed })
	}
	return detections
}

func TestObjectInZoneOutlastsMaxStillCount(t *testing.T) {
	t.Parallel()
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	covered := mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		if point.In(standingPerson.Inset(-30)) {
			return 62
		}
		return luma
	}}
	moved := mediatest.Scene{Objects: []image.Rectangle{standingPerson.Add(image.Pt(50, 0))}}
	for name, test := range map[string]struct {
		isZoneArmed   bool
		scenes        []mediatest.Scene
		expectedCount int
	}{
		"covered in a disarmed zone": {false, []mediatest.Scene{covered, standing}, 1},
		"covered in an armed zone":   {true, []mediatest.Scene{covered, standing}, 0},
		"moved in an armed zone":     {true, []mediatest.Scene{moved, standing}, 1},
	} {
		var analyzer Analyzer
		analyzeScene(&analyzer, 2, true, mediatest.Scene{})
		detections := analyzeScene(&analyzer, maxStillCount+10, test.isZoneArmed, standing)
		require.Len(t, detections, 1, name)
		for _, scene := range test.scenes {
			detections = analyzeScene(&analyzer, 1, test.isZoneArmed, scene)
		}
		require.Len(t, detections, test.expectedCount, name)
	}
}

func TestPatchAppliesOnlyToItsView(t *testing.T) {
	var predecessor Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&predecessor, 2, false, mediatest.Scene{})
	analyzeScene(&predecessor, 2, false, standing)
	for expectedCount, scene := range []mediatest.Scene{{Seed: 3}, standing} {
		var successor Analyzer
		analyzeScene(&successor, 1, false, scene)
		successor.ImportPatch(predecessor.ExportPatches()[0])
		require.Len(t, analyzeScene(&successor, 1, false, scene), expectedCount)
	}
}
