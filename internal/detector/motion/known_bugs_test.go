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
	knownbug.ExpectFailure(t, "motion-merges-objects", func(t knownbug.T) { require.Len(t, entries, 1) })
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
