package motion

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// detectWithCopy returns the detections in current of a new analyzer that imports the patches and a copy of copied.
func detectWithCopy(copied, current detector.Picture, patches ...Patch) []detector.Detection {
	var predecessor, successor Analyzer
	spec := &cluster.CameraSpec{Zones: []cluster.Zone{lowerHalf}}
	predecessor.Analyze(copied, spec, isArmed)
	successor.Analyze(current, spec, isArmed)
	for _, patch := range patches {
		successor.ImportPatch(patch)
	}
	successor.ImportBackground(predecessor.ExportBackground())
	return successor.Analyze(current, spec, isArmed)
}

func TestCopyThatShowsStillPersonKeepsTheirEarlierPatch(t *testing.T) {
	var peer Analyzer
	spec, standing := &cluster.CameraSpec{Zones: []cluster.Zone{lowerHalf}}, mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	for _, scene := range []mediatest.Scene{{}, standing, standing} {
		peer.Analyze(scene.Render(nil), spec, isArmed)
	}
	require.Len(t, detectWithCopy(standing.Render(nil), standing.Render(nil), peer.ExportPatches()...), 1)
}
