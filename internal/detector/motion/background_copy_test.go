package motion

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/knownbug"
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

func TestOldCopyFindsStillPeopleAndNoDriftedMarking(t *testing.T) {
	// The lower left of the view drifts against the rest, as it does when the camera rotates.
	makePicture := func(drift int, objects ...image.Rectangle) detector.Picture {
		marking := image.Rect(100, 260, 130, 280).Add(image.Pt(drift, 0))
		picture := mediatest.Scene{Objects: objects}.Render(nil)
		drifted := mediatest.Scene{Shift: image.Pt(drift, 0), Objects: []image.Rectangle{marking}}.Render(nil)
		for index, plane := range picture.GetPlanes() {
			for y := plane.Size.Y / 2; y < plane.Size.Y; y++ {
				copy(plane.Data[y*plane.Size.X:][:plane.Size.X/3], drifted.GetPlanes()[index].Data[y*plane.Size.X:])
			}
		}
		return picture
	}
	for name, person := range map[string]image.Rectangle{
		"standing": standingPerson, "distant": image.Rect(400, 200, 408, 224), "distant and lying": image.Rect(400, 200, 430, 212),
	} {
		require.Len(t, detectWithCopy(makePicture(0), makePicture(0, person)), 1, name)
	}
	detections := detectWithCopy(makePicture(0), makePicture(8))
	knownbug.ExpectFailure(t, "alert-after-crash-with-drift", func(t knownbug.T) { require.Empty(t, detections) })
}

func TestCopyThatShowsStillPersonKeepsTheirEarlierPatch(t *testing.T) {
	var peer Analyzer
	spec, standing := &cluster.CameraSpec{Zones: []cluster.Zone{lowerHalf}}, mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	for _, scene := range []mediatest.Scene{{}, standing, standing} {
		peer.Analyze(scene.Render(nil), spec, isArmed)
	}
	require.Len(t, detectWithCopy(standing.Render(nil), standing.Render(nil), peer.ExportPatches()...), 1)
}

func TestCopyFindsOnlyAStillPersonAfterAChangeOfLighting(t *testing.T) {
	copied := mediatest.Scene{}.Render(nil)
	for name, light := range map[string]func(image.Point, float64) float64{
		"dusk":         func(_ image.Point, luma float64) float64 { return 16 + luma/2 },
		"overexposure": func(_ image.Point, luma float64) float64 { return 1.3 * luma },
		"tone curve":   func(_ image.Point, luma float64) float64 { return luma * luma / 255 },
	} {
		current := mediatest.Scene{Light: light}
		require.Empty(t, detectWithCopy(copied, current.Render(nil)), name)
		require.Empty(t, detectWithCopy(mediatest.Scene{Seed: 3}.Render(nil), current.Render(nil)), "%s, other view", name)
		require.Empty(t, detectWithCopy(mediatest.Scene{Objects: []image.Rectangle{standingPerson}}.Render(nil), current.Render(nil)),
			"%s, departed person", name)
		current.Objects = []image.Rectangle{standingPerson}
		detections := detectWithCopy(copied, current.Render(nil))
		knownbug.ExpectFailure(t, "still-person-after-crash", func(t knownbug.T) { require.Len(t, detections, 1, name) })
	}
}

func TestCopyFindsAStillPersonWhereATrainHasLeft(t *testing.T) {
	copied := mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		if point.In(image.Rect(0, 200, 640, 300)) {
			return 30
		}
		return luma
	}}.Render(nil)
	require.Empty(t, detectWithCopy(copied, mediatest.Scene{}.Render(nil)))
	require.Len(t, detectWithCopy(copied, mediatest.Scene{Objects: []image.Rectangle{image.Rect(300, 100, 324, 170)}}.Render(nil)), 1)
	detections := detectWithCopy(copied, mediatest.Scene{Objects: []image.Rectangle{image.Rect(300, 220, 324, 290)}}.Render(nil))
	knownbug.ExpectFailure(t, "still-person-after-crash", func(t knownbug.T) { require.Len(t, detections, 1) })
}
