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
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestStillPersonInTheFirstPictureAlerts(t *testing.T) {
	entries := listEntries(cluster.DetectionOptions{}, 15, func(int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	})
	knownbug.ExpectFailure(t, "still-person-after-crash", func(t knownbug.T) { require.Len(t, entries, 1) })
}

func TestPersonWhoWalksInFrontOfMovingTrainAlerts(t *testing.T) {
	t.Parallel()
	entries := listTrainEntries(56, false, 225, func(index int) image.Rectangle { return image.Rect(0, 220, 24, 280).Add(image.Pt(10*index, 0)) })
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { require.Len(t, entries, 1) })
}

func TestPersonWhoMovesAfterMaxStillCountAlertsOnce(t *testing.T) {
	t.Parallel()
	spec := &cluster.CameraSpec{Detector: cluster.DetectorMotion}
	var analyzer Analyzer
	tracker, captureTime, entryCount := tracking.NewTracker(tracking.MakeConfig(spec)), clock.Time(time.Hour), 0
	observeScene := func(pictureCount int, objects ...image.Rectangle) {
		picture := detector.NewPicture(image.Pt(128, 72))
		mediatest.Scene{Objects: objects}.Render(nil).ScaleInto(picture)
		for range pictureCount {
			captureTime = captureTime.Add(detector.SlotDuration)
			entryCount += len(tracker.ObserveFrame(captureTime, tracking.LocateObjects(spec, analyzer.Analyze(picture, spec, isArmed), isArmed)))
		}
	}
	observeScene(2)
	observeScene(maxStillCount+20, standingPerson)
	require.Equal(t, 1, entryCount)
	observeScene(5, standingPerson.Add(image.Pt(60, 0)))
	knownbug.ExpectFailure(t, "still-person-at-rearming", func(t knownbug.T) { require.Equal(t, 1, entryCount) })
}

func TestMarginWithoutZonesTellsPeopleFromText(t *testing.T) {
	t.Parallel()
	countDetections := func(zones []cluster.Zone, getObjects func(index int) []image.Rectangle) (count int) {
		var analyzer Analyzer
		for index := range 30 {
			picture := mediatest.Scene{Objects: getObjects(index)}.Render(nil)
			count += len(analyzer.Analyze(picture, &cluster.CameraSpec{Zones: zones}, isArmed))
		}
		return count
	}
	getStillPerson := func(index int) []image.Rectangle {
		return []image.Rectangle{image.Rect(130, 20, 138, 38)}[:min(index/5, 1)]
	}
	require.Positive(t, countDetections([]cluster.Zone{{{0, 0}, {1, 0}, {1, 1}, {0, 1}}}, getStillPerson))
	require.Positive(t, countDetections(nil, getStillPerson))
	lyingCount := countDetections(nil, func(index int) []image.Rectangle {
		return []image.Rectangle{image.Rect(130, 28, 150, 38)}[:min(index/5, 1)]
	})
	require.Positive(t, lyingCount)
	crouchingCount := countDetections(nil, func(index int) []image.Rectangle {
		return []image.Rectangle{image.Rect(130, 26, 142, 38)}[:min(index/5, 1)]
	})
	knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { require.Positive(t, crouchingCount) })
	besideTextCount := countDetections(nil, func(index int) []image.Rectangle {
		return append(drawClock(123456), []image.Rectangle{image.Rect(486, 11, 494, 29)}[:min(index/5, 1)]...)
	})
	knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { require.Positive(t, besideTextCount) })
	textCount := countDetections(nil, func(index int) (strokes []image.Rectangle) {
		for _, stroke := range drawClock(123456) {
			strokes = append(strokes, stroke.Add(image.Pt(140-8*index, 0)))
		}
		return strokes
	})
	knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { require.Zero(t, textCount) })
	walkerCount := countDetections(nil, func(index int) []image.Rectangle {
		return append(drawTicker(index+10), image.Rect(20, 334, 26, 348).Add(image.Pt(4*index, 0)))[:3*min(index, 1)+min(index/20, 1)]
	})
	require.Positive(t, walkerCount)
}

// A floor marking behind the person drifts in the picture, while the rest of the view stays aligned.
func TestPersonWhoUncoversADriftedFloorAlertsOnce(t *testing.T) {
	t.Parallel()
	const entryIndex, exitIndex = 3, 40
	countEntries := func(drift int) int {
		return len(listEntries(cluster.DetectionOptions{}, exitIndex+20, func(index int) (scene mediatest.Scene) {
			marking := image.Rect(300, 260, 320, 276).Add(image.Pt(drift*min(index/(exitIndex/2), 1), 0))
			person := standingPerson.Add(image.Pt(20*max(index-exitIndex, 0), 0))
			scene.Light = func(point image.Point, luma float64) float64 {
				if index >= entryIndex && point.In(person) {
					return 40
				} else if point.In(marking) {
					return 235
				}
				return luma
			}
			return scene
		}))
	}
	require.Equal(t, 1, countEntries(0))
	entryCount := countEntries(8)
	knownbug.ExpectFailure(t, "alert-on-uncovered-floor", func(t knownbug.T) { require.Equal(t, 1, entryCount) })
}

func TestPeopleWhoEnterTogetherAlertEach(t *testing.T) {
	t.Parallel()
	countEntries := func(distance int) int {
		return len(listEntries(cluster.DetectionOptions{}, 15, func(index int) mediatest.Scene {
			return mediatest.Scene{Objects: []image.Rectangle{
				getWalker(index, 7, 150, personSize), getWalker(index, 7, 150+distance, personSize),
			}}
		}))
	}
	require.Equal(t, 2, countEntries(100))
	entryCount := countEntries(personSize.X)
	require.Positive(t, entryCount)
	knownbug.ExpectFailure(t, "motion-merges-objects", func(t knownbug.T) { require.Equal(t, 2, entryCount) })
}
