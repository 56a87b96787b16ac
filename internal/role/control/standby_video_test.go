package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestStatusNamesAStandbyWithoutVideo(t *testing.T) {
	runHarness(t, 2, 2, 0, func(t *testing.T, h *harness) {
		h.putCamera("platform", cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical})
		h.advanceTime(2 * stablePeriod)
		camera, _ := h.store.copyCamera("platform")
		require.NotEmpty(t, camera.Standby)
		hasWarning := func(ownerDelay, standbyDelay time.Duration) bool {
			for name, delay := range map[string]time.Duration{camera.Owner: ownerDelay, camera.Standby: standbyDelay} {
				h.running[name].Report.Capture = &cluster.CaptureReport{
					Sessions: []cluster.SessionReport{{Camera: camera.ID, ReceiveDelay: delay, IsRefused: delay > 0}},
				}
			}
			h.advanceTime(time.Second)
			return slices.Contains(h.listWarningCodes(), "standby_without_video")
		}
		require.False(t, hasWarning(0, 2*time.Second), "the session is being set up")
		require.True(t, hasWarning(0, time.Minute))
		require.False(t, hasWarning(0, 0))
		require.False(t, hasWarning(time.Minute, time.Minute), "the camera is offline")
	})
}
