package motion

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestPersonWhollyInFrontOfMovingTrainAlerts(t *testing.T) {
	t.Parallel()
	entries := listEntries(cluster.DetectionOptions{MaxObjectArea: 0.1}, 20, func(index int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			switch {
			case index >= 14 && point.In(image.Rect(150, 220, 174, 280)):
				return 225
			case point.In(image.Rect(700-56*index, 200, 2000, 310)):
				return float64(20 + (point.X+56*index)/70%2*40)
			}
			return luma
		}}
	})
	knownbug.ExpectFailure(t, "motion-merges-objects", func(t knownbug.T) { require.Len(t, entries, 1) })
}

func TestStillPersonInTheFirstPictureAlerts(t *testing.T) {
	entries := listEntries(cluster.DetectionOptions{}, 15, func(int) mediatest.Scene {
		return mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	})
	knownbug.ExpectFailure(t, "still-person-after-crash", func(t knownbug.T) { require.Len(t, entries, 1) })
}

func TestDistantWalkerAtTheTopIsFoundWithoutZones(t *testing.T) {
	var analyzer Analyzer
	detectionCount := 0
	for index := range 6 {
		scene := mediatest.Scene{Objects: []image.Rectangle{image.Rect(8*index-6, 20, 8*index, 36)}}
		detectionCount += len(analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed))
	}
	knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { require.Positive(t, detectionCount) })
}

func TestPersonWhoFirstAppearsOnTopOfSimilarObjectAlerts(t *testing.T) {
	t.Parallel()
	object := image.Rect(150, 220, 174, 280)
	entries := listEntries(cluster.DetectionOptions{}, 22, func(index int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			switch {
			case index >= 15 && point.In(object.Add(image.Pt(6, 6))):
				return 40
			case index > 0 && point.In(object):
				return 232
			}
			return luma * 0.8
		}}
	})
	require.NotEmpty(t, entries)
	knownbug.ExpectFailure(t, "motion-merges-objects", func(t knownbug.T) { require.Len(t, entries, 2) })
}

func TestReportedPersonIsFoundAtRearmingAfterMaxStillCount(t *testing.T) {
	t.Parallel()
	var analyzer Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&analyzer, 2, true, mediatest.Scene{})
	require.Len(t, analyzeScene(&analyzer, 10, true, standing), 1)
	analyzeScene(&analyzer, maxStillCount, true, standing)
	analyzeScene(&analyzer, 10, false, standing)
	detections := analyzeScene(&analyzer, 1, true, standing)
	knownbug.ExpectFailure(t, "still-person-at-rearming", func(t knownbug.T) { require.Len(t, detections, 1) })
}
