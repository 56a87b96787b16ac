package motion

import (
	"image"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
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

func TestObjectInDisarmedZoneOutlastsMaxStillCount(t *testing.T) {
	t.Parallel()
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	covered := mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		if point.In(standingPerson.Inset(-30)) {
			return 62
		}
		return luma
	}}
	var analyzer Analyzer
	analyzeScene(&analyzer, 2, true, mediatest.Scene{})
	require.Len(t, analyzeScene(&analyzer, maxStillCount+10, false, standing), 1)
	analyzeScene(&analyzer, 1, false, covered)
	require.Len(t, analyzeScene(&analyzer, 1, false, standing), 1)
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

func TestPatchAppliesAtTheFrameEdge(t *testing.T) {
	for _, offset := range []image.Point{{-280, 0}, {280, 0}, {0, 40}, {-280, 40}} {
		var predecessor, successor Analyzer
		standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson.Add(offset)}}
		analyzeScene(&predecessor, 2, false, mediatest.Scene{})
		analyzeScene(&predecessor, 2, false, standing)
		analyzeScene(&successor, 1, false, standing)
		successor.ImportPatch(predecessor.ExportPatches()[0])
		require.Len(t, analyzeScene(&successor, 1, false, standing), 1, offset)
	}
}

func TestPersonWithTheFloorsColorIsFoundOnOldSheet(t *testing.T) {
	t.Parallel()
	makeScene := func(sheet, person image.Rectangle) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if point.In(sheet) && !point.In(person) {
				return 225
			}
			return luma * 0.6
		}}
	}
	var analyzer Analyzer
	sheet := image.Rect(160, 130, 480, 350)
	analyzeScene(&analyzer, 2, true, makeScene(image.Rectangle{}, image.Rectangle{}))
	analyzeScene(&analyzer, maxStillCount+10, true, makeScene(sheet, image.Rectangle{}))
	detections := analyzeScene(&analyzer, 2, true, makeScene(sheet, standingPerson))
	require.Len(t, detections, 1)
	require.InDelta(t, standingPerson.Dx(), 640*detections[0].Box[2], 20)
}

func TestSuccessorFindsTheSameWalker(t *testing.T) {
	var predecessor, successor Analyzer
	makeScene := func(x int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{standingPerson.Add(image.Pt(x, 0))}}
	}
	analyzeScene(&predecessor, 2, true, mediatest.Scene{})
	analyzeScene(&predecessor, 1, true, makeScene(0))
	analyzeScene(&successor, 1, true, makeScene(-20))
	for _, patch := range predecessor.ExportPatches() {
		successor.ImportPatch(patch)
	}
	require.Equal(t, analyzeScene(&predecessor, 1, true, makeScene(20)), analyzeScene(&successor, 1, true, makeScene(20)))
}

func TestWholeBackgroundOfNewPeerHidesNoStillPerson(t *testing.T) {
	var predecessor, standby, successor Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&predecessor, 2, false, mediatest.Scene{})
	for _, analyzer := range []*Analyzer{&predecessor, &standby, &successor} {
		analyzeScene(analyzer, staticStillCount+2, false, standing)
	}
	analyzeScene(&standby, 1, false, mediatest.Scene{Objects: []image.Rectangle{standingPerson, image.Rect(40, 160, 120, 320)}})
	for _, patch := range append(predecessor.ExportPatches(), standby.ExportPatches()...) {
		successor.ImportPatch(patch)
	}
	require.Len(t, analyzeScene(&successor, 1, true, standing), 1)
}

func TestReportedPersonIsFoundAtRearmingAfterMaxStillCount(t *testing.T) {
	t.Parallel()
	var analyzer Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&analyzer, 2, true, mediatest.Scene{})
	require.Len(t, analyzeScene(&analyzer, 10, true, standing), 1)
	analyzeScene(&analyzer, maxStillCount, true, standing)
	analyzeScene(&analyzer, 10, false, standing)
	require.Len(t, analyzeScene(&analyzer, 1, true, standing), 1)
	require.Empty(t, analyzeScene(&analyzer, maxStillCount, true, standing))
	require.Len(t, analyzeScene(&analyzer, 1, false, standing), 1, "at the second disarm")
	analyzeScene(&analyzer, 1, true, standing)
	require.Empty(t, analyzeScene(&analyzer, 10, true, mediatest.Scene{}))
	require.Empty(t, analyzeScene(&analyzer, 10, false, mediatest.Scene{}), "the person has left")
}

func TestAbsorbedPersonIsFoundAfterChangesOfLightingAndDirection(t *testing.T) {
	t.Parallel()
	var analyzer Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&analyzer, 2, true, mediatest.Scene{})
	require.Empty(t, analyzeScene(&analyzer, maxStillCount+10, true, standing))
	standing.Light = func(_ image.Point, luma float64) float64 { return luma * 0.6 }
	require.Empty(t, analyzeScene(&analyzer, 100, true, standing))
	standing.Shift, standing.Objects = image.Pt(20, 0), []image.Rectangle{standingPerson.Add(image.Pt(20, 0))}
	analyzer.followCamera(image.Pt(2, 0)) // These pictures are too small for the aligner.
	require.Empty(t, analyzeScene(&analyzer, maxStillCount+10, true, standing))
	detections := analyzeScene(&analyzer, 1, false, standing)
	require.NotEmpty(t, detections)
	require.InDelta(t, standingPerson.Min.X+20, 640*detections[0].Box[0], 10)
}

func TestSuccessorInheritsNoOutdatedFloor(t *testing.T) {
	var predecessor, successor Analyzer
	spec := &cluster.CameraSpec{Zones: []cluster.Zone{lowerHalf}}
	outdated, walker := image.Rect(100, 300, 124, 316), image.Rect(500, 40, 524, 100)
	predecessor.Analyze(mediatest.Scene{Objects: []image.Rectangle{outdated}}.Render(nil), spec, isArmed)
	predecessor.Analyze(mediatest.Scene{Objects: []image.Rectangle{outdated, walker}}.Render(nil), spec, isArmed)
	current := mediatest.Scene{Objects: []image.Rectangle{walker}}.Render(nil)
	successor.Analyze(current, spec, isArmed)
	successor.ImportPatch(predecessor.ExportPatches()[0])
	require.Equal(t, successor.model.current.getRow(154), successor.model.background.getRow(154))
	require.Len(t, successor.Analyze(current, spec, isArmed), 1)
}

func TestPersonInFrontOfRearmedLitterAlertsAndLitterDoesNotAgain(t *testing.T) {
	t.Parallel()
	spec := &cluster.CameraSpec{Detector: cluster.DetectorMotion, Zones: []cluster.Zone{lowerHalf}}
	var analyzer Analyzer
	tracker, captureTime := tracking.NewTracker(tracking.MakeConfig(spec)), clock.Time(time.Hour)
	bin := image.Rect(270, 200, 370, 320)
	listBoxes := func(pictureCount int, isZoneArmed bool, bin, person image.Rectangle) (boxes []detector.Box) {
		picture, isArmed := detector.NewPicture(image.Pt(128, 72)), func(int) bool { return isZoneArmed }
		mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			if point.In(person) {
				return 20
			} else if point.In(bin) {
				return 230
			}
			return luma
		}}.Render(nil).ScaleInto(picture)
		for range pictureCount {
			captureTime = captureTime.Add(detector.SlotDuration)
			for _, track := range tracker.ObserveFrame(captureTime, tracking.LocateObjects(spec, analyzer.Analyze(picture, spec, isArmed), isArmed)) {
				boxes = append(boxes, track.Detection.Box)
			}
		}
		return boxes
	}
	var none image.Rectangle
	listBoxes(2, true, none, none)
	listBoxes(maxStillCount+30, true, bin, none)
	listBoxes(20, false, bin, none)
	require.Len(t, listBoxes(20, true, bin, none), 1)
	boxes := listBoxes(40, true, bin, standingPerson)
	require.Len(t, boxes, 1)
	require.InDelta(t, standingPerson.Min.Y, 360*boxes[0][1], 10)
	require.Empty(t, listBoxes(40, true, bin, none))
	require.Len(t, listBoxes(40, true, bin, standingPerson), 1, "the next person")
}
