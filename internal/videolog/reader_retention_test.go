package videolog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
)

func TestSilentMembersMayHaveHeldOrUnexpiredVideoThatAnotherHasDeleted(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1, 2, 3)
		c.records[0].env.Close()
		c.records[1].env.Close()
		appendSeconds(t, writer, 4, 5)
		c.records[2].ExpireSegments(toTime(5))
		requireRead := func(expected error) {
			_, err := c.reader.ReadSegment(t.Context(), cameraID, 1, 2)
			require.ErrorIs(t, err, expected)
		}
		c.requireMissing(toInterval(0, 6), videolog.MissingRange{Interval: toInterval(0, 4), Cause: cluster.CauseExpired})
		requireRead(videolog.ErrExpired)

		c.updateCamera(func(camera *cluster.Camera) { camera.Holds = []cluster.Hold{{Interval: toInterval(0, 2)}} })
		c.reader.GetSettings = func() cluster.Settings {
			return cluster.Settings{ExpiryTime: toTime(3), LostExpiryTime: toTime(5)}
		}
		c.requireMissing(toInterval(0, 6),
			videolog.MissingRange{Interval: toInterval(0, 2), Cause: cluster.CauseUnavailable},
			videolog.MissingRange{Interval: toInterval(2, 3), Cause: cluster.CauseExpired},
			videolog.MissingRange{Interval: toInterval(3, 4), Cause: cluster.CauseUnavailable})
		requireRead(videolog.ErrUnavailable)
	})
}
