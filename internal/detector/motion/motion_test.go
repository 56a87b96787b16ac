package motion

import (
	"image"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var lowerHalf = cluster.Zone{{0, 0.5}, {1, 0.5}, {1, 1}, {0, 1}}

func isArmed(int) bool { return true }

// entry is a reported object, with the index of its picture and its feet in pixels.
type entry struct {
	index int
	feet  image.Point
}

// listEntries analyzes pictureCount pictures at 5 fps, with lowerHalf as the zone.
func listEntries(options cluster.DetectionOptions, pictureCount int, getScene func(index int) mediatest.Scene) []entry {
	random := rand.New(rand.NewPCG(1, 2))
	return listPictureEntries(options, pictureCount, func(index int) detector.Picture { return getScene(index).Render(random) })
}

func listPictureEntries(options cluster.DetectionOptions, pictureCount int, getPicture func(index int) detector.Picture) []entry {
	spec := &cluster.CameraSpec{Detector: cluster.DetectorMotion, Zones: []cluster.Zone{lowerHalf}, Detection: options}
	var analyzer Analyzer
	var entries []entry
	tracker := tracking.NewTracker(tracking.MakeConfig(spec))
	for index := range pictureCount {
		sightings := tracking.LocateObjects(spec, analyzer.Analyze(getPicture(index), spec, isArmed), isArmed)
		for _, track := range tracker.ObserveFrame(clock.Time(time.Hour+time.Duration(index)*detector.SlotDuration),
			sightings) {
			feet := cluster.GetFootPosition(track.Detection.Box)
			entries = append(entries, entry{index, image.Pt(int(feet[0]*640), int(feet[1]*360))})
		}
	}
	return entries
}

// getWalker returns a person who walks down at x, and whose feet enter lowerHalf in picture entryIndex.
func getWalker(index, entryIndex, x int, size image.Point) image.Rectangle {
	if index < entryIndex-5 {
		return image.Rectangle{}
	}
	bottom := 186 + 8*(index-entryIndex)
	return image.Rect(x, bottom-size.Y, x+size.X, bottom)
}

var personSize = image.Pt(24, 60)

func requireEntry(t *testing.T, actual entry, entryIndex, x int) {
	t.Helper()
	require.True(t, actual.index >= entryIndex && actual.index <= entryIndex+4, "%v is not within 1 s of %d", actual,
		entryIndex)
	require.InDelta(t, x, actual.feet.X, 24)
}

func TestOnlyWalkerAlertsUnderDisturbances(t *testing.T) {
	const disturbanceIndex, entryIndex = 4, 14
	darkenLeft := func(point image.Point, luma float64) float64 {
		return luma - (luma-16)*0.4*float64(1-min(point.X/251, 1))
	}
	for name, disturb := range map[string]func(scene *mediatest.Scene, index int){
		"noise":       func(scene *mediatest.Scene, _ int) { scene.NoiseAmplitude = 25 },
		"knock":       func(scene *mediatest.Scene, _ int) { scene.Shift = image.Pt(2, 0) },
		"large knock": func(scene *mediatest.Scene, _ int) { scene.Shift = image.Pt(-17, 11) },
		"drift":       func(scene *mediatest.Scene, index int) { scene.Shift = image.Pt(index, index/2) },
		"shake":       func(scene *mediatest.Scene, index int) { scene.Shift = image.Pt(index*7%9-4, index*5%7-3) },
		"failed lamp": func(scene *mediatest.Scene, _ int) { scene.Light = darkenLeft },
		"flicker": func(scene *mediatest.Scene, index int) {
			scene.Light = func(_ image.Point, luma float64) float64 { return luma * (1 - 0.4*float64(index%2)) }
		},
		"overexposure": func(scene *mediatest.Scene, _ int) {
			scene.Light = func(_ image.Point, luma float64) float64 { return luma * 1.5 }
		},
		"headlight": func(scene *mediatest.Scene, index int) {
			scene.Light = func(point image.Point, luma float64) float64 {
				x, y := float64(point.X-640+30*index), float64(point.Y-220)
				return luma + (235-luma)*0.6*math.Exp(-x*x/6000-y*y/1500)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entries := listEntries(cluster.DetectionOptions{}, entryIndex+6, func(index int) (scene mediatest.Scene) {
				scene.Objects = []image.Rectangle{getWalker(index, entryIndex, 150, personSize)}
				if index >= disturbanceIndex {
					disturb(&scene, index)
				}
				return scene
			})
			require.Len(t, entries, 1)
			requireEntry(t, entries[0], entryIndex, 162)
		})
	}
}

func TestWalkerAlertsOnTopOfLitter(t *testing.T) {
	t.Parallel()
	entries := listEntries(cluster.DetectionOptions{}, 35, func(index int) (scene mediatest.Scene) {
		scene.Objects = []image.Rectangle{getWalker(index, 22, 150, personSize)}
		if index >= 2 {
			scene.Objects = append(scene.Objects, image.Rect(168, 182, 210, 200))
		}
		return scene
	})
	require.Len(t, entries, 2)
	requireEntry(t, entries[1], 22, 162)
}

func TestDistantWalkerAlertsByDefault(t *testing.T) {
	t.Parallel()
	getScene := func(index int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{getWalker(index, 7, 300, image.Pt(6, 16))}, NoiseAmplitude: 4}
	}
	require.Len(t, listEntries(cluster.DetectionOptions{}, 12, getScene), 1)
	require.Empty(t, listEntries(cluster.DetectionOptions{MinObjectArea: 0.002}, 12, getScene))
}

func TestTrainIsIgnoredAndWalkerIsNot(t *testing.T) {
	// The train fills the width from picture 13, and has left in picture 24.
	getTrain := func(index, top int) image.Rectangle { return image.Rect(700-56*index, top, 1344-56*index, top+110) }
	for name, test := range map[string]struct {
		trainTop, entryIndex int
		getPerson            func(index int) image.Rectangle
	}{
		"after":  {200, 25, func(index int) image.Rectangle { return getWalker(index, 25, 150, personSize) }},
		"beside": {250, 14, func(index int) image.Rectangle { return getWalker(min(index, 18), 14, 150, personSize) }},
		"in front": {100, 14, func(index int) image.Rectangle {
			return image.Rect(150, 190, 150+24*min(index/14, 1), 250)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entries := listEntries(cluster.DetectionOptions{MaxObjectArea: 0.1}, 30, func(index int) mediatest.Scene {
				return mediatest.Scene{Objects: []image.Rectangle{getTrain(index, test.trainTop), test.getPerson(index)}}
			})
			require.Len(t, entries, 1)
			requireEntry(t, entries[0], test.entryIndex, 162)
		})
	}
}

func TestDepartedObjectDoesNotAlert(t *testing.T) {
	t.Parallel()
	require.Empty(t, listEntries(cluster.DetectionOptions{}, 10, func(index int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{image.Rect(480, 240, 512-32*min(index/2, 1), 312)}}
	}))
}

func TestOnScreenClockCountsOnlyWithZones(t *testing.T) {
	for expectedCount, zones := range [][]cluster.Zone{nil, {lowerHalf}} {
		var analyzer Analyzer
		spec := &cluster.CameraSpec{Zones: zones}
		analyzer.Analyze(mediatest.Scene{}.Render(nil), spec, isArmed)
		digits := mediatest.Scene{Objects: []image.Rectangle{image.Rect(500, 336, 620, 352)}}
		require.Len(t, analyzer.Analyze(digits.Render(nil), spec, isArmed), expectedCount)
	}
}

func FuzzAnalyze(f *testing.F) {
	f.Add([]byte{16, 235, 128, 7, 200}, uint8(0))
	f.Fuzz(func(t *testing.T, pattern []byte, height uint8) {
		var analyzer Analyzer
		picture := detector.NewPicture(image.Pt(detector.PictureLength, 64+2*int(height%16)))
		for runLength := 1; runLength < 100 && len(pattern) > 0; runLength *= 3 {
			for index := range picture.Data {
				picture.Data[index] = pattern[index/runLength%len(pattern)]
			}
			spec := &cluster.CameraSpec{Detection: cluster.DetectionOptions{MaxObjectArea: 0.01}}
			for _, found := range analyzer.Analyze(picture, spec, isArmed) {
				require.LessOrEqual(t, max(found.Box[0]+found.Box[2], found.Box[1]+found.Box[3]), 1.0001)
			}
		}
	})
}

func BenchmarkAnalyze(b *testing.B) {
	var analyzer Analyzer
	picture := mediatest.Scene{NoiseAmplitude: 5}.Render(rand.New(rand.NewPCG(1, 2)))
	for b.Loop() {
		analyzer.Analyze(picture, &cluster.CameraSpec{}, isArmed)
	}
}
