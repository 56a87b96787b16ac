package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestShortHoldsReserveTheVideoFromTheirKeyframes(t *testing.T) {
	camera := cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}
	for index := range time.Duration(100) {
		start := clock.Time(0).Add((index + 1) * time.Minute)
		camera.Holds = append(camera.Holds, cluster.Hold{Interval: clock.Interval{Start: start, End: start.Add(time.Second)}})
	}
	// With a GOP of 4 s, each hold keeps 7 s on average, in two copies of 0.5 MB/s.
	require.GreaterOrEqual(t, estimateHeldBytes(&camera), 700e6)
}

func TestHeldVideoAboveItsEstimateDoesNotReduceTheSpaceReservedForRecording(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(3.6e9, 30*time.Minute)
		expected := h.space.computeReservedBytes(time.Hour)["record-0"]
		require.Positive(t, expected)
		for _, report := range h.space.listRecordReports() {
			report.HeldBytes = 1e9
		}
		require.GreaterOrEqual(t, h.space.computeReservedBytes(time.Hour)["record-0"], expected)
	})
}

func TestAdmittedHoldsFitBesidePaddedVideoWithoutOneMachine(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(7.7e9, time.Hour)                                           // 7% above the cameras' rates
		_ = h.holds.putHold(&controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{ // A refusal keeps the promise too.
			ID: "hold", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(87 * time.Minute)},
		}})
		require.LessOrEqual(t, h.space.estimatePeakBytes(time.Hour), 50e9, "the disks of five record nodes")
	})
}

func TestAdmittedHoldsFitWhileARackStaysDown(t *testing.T) {
	runHarness(t, 1, 6, 8, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.assignThreeRacks()
		var heldBytes float64
		for index := range 8 {
			if h.holds.putHold(&controlclient.HoldRequest{Camera: fmt.Sprint(index), Hold: cluster.Hold{
				ID: "hold", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(time.Hour)},
			}}) == nil {
				heldBytes += 3.6e9
			}
		}
		require.Positive(t, heldBytes)
		require.LessOrEqual(t, 8*3.6e9+heldBytes, 40e9, "the disks of two racks")
	})
}
