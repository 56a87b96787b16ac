package analysis

import (
	"image"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// An owner of an earlier release hands over no scene and keeps no copy, so its successor starts from its first picture.
func TestPersonWhoLeavesAfterAMoveFromAnEarlierReleaseRaisesNoAlert(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	lane := c.openLane(c.startDispatcher("successor"), "camera", cluster.DetectorMotion)
	hasEntry := false
	for _, scene := range []mediatest.Scene{occupiedScene, {}} {
		picture := detector.NewPicture(image.Pt(128, 72))
		scene.Render(nil).ScaleInto(picture)
		for range 3 * time.Second / slotDuration {
			lane.captureTime = lane.captureTime.Add(slotDuration)
			lane.pictures.Emit(lane.captureTime, picture)
			hasEntry = hasEntry || len(lane.tracker.ListEnteredTracks()) > 0
		}
	}
	knownbug.ExpectFailure(t, "move-between-releases", func(t knownbug.T) { require.False(t, hasEntry) })
}
