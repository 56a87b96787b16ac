package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestStandbyReplacesALateOwnerUnlessItCannotStoreEither(t *testing.T) {
	runHarness(t, 3, 2, 0, func(t *testing.T, h *harness) {
		h.putCamera("tunnel", cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical})
		before := *h.cameras["tunnel"]
		h.running[before.Owner].Report.Capture = &cluster.CaptureReport{}
		h.running[before.Standby].Report.Capture = &cluster.CaptureReport{OverdueStandbyCameras: []string{"tunnel"}}
		h.advanceTime(time.Second)
		assert.Equal(t, before.Owner, h.cameras["tunnel"].Owner, "only the standby's polls fail")
		h.running[before.Owner].Report.Capture = &cluster.CaptureReport{LaggingCount: 1}
		h.running[before.Standby].Report.Capture = &cluster.CaptureReport{
			OverdueStandbyCameras: []string{"tunnel"}, UnacknowledgedCount: 1,
		}
		h.advanceTime(time.Second)
		assert.Equal(t, before.Owner, h.cameras["tunnel"].Owner)
		h.running[before.Standby].Report.Capture = &cluster.CaptureReport{OverdueStandbyCameras: []string{"tunnel"}}
		h.advanceTime(time.Second)
		assert.Equal(t, before.Standby, h.cameras["tunnel"].Owner)

		promoted := *h.cameras["tunnel"]
		h.running[promoted.Owner].Report.Capture = &cluster.CaptureReport{LaggingCount: 1}
		h.running[promoted.Standby].Report.Capture = &cluster.CaptureReport{OverdueStandbyCameras: []string{"tunnel"}}
		h.advanceTime(minPromotionInterval - 2*time.Second)
		assert.Equal(t, promoted.Owner, h.cameras["tunnel"].Owner, "the next promotion waits for minPromotionInterval")
		h.advanceTime(3 * time.Second)
		assert.Equal(t, promoted.Standby, h.cameras["tunnel"].Owner)
	})
}

func TestDrainedStandbyStaysUntilItsReplacementHasVideo(t *testing.T) {
	runHarness(t, 3, 2, 0, func(t *testing.T, h *harness) {
		before := h.putCamera("tunnel", cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical}).Camera
		h.changeNodeState(before.Standby, cluster.NodeDraining)
		h.advanceTime(5 * time.Second)
		next := h.cameras["tunnel"].Candidate
		assert.Equal(t, before.Standby, h.cameras["tunnel"].Standby)
		assert.NotContains(t, []string{"", before.Owner, before.Standby}, next)
		h.running[next].Report.Capture = &cluster.CaptureReport{ReadyStandbyCameras: []string{"tunnel"}}
		h.advanceTime(time.Second)
		assert.Equal(t, next, h.cameras["tunnel"].Standby)
		assert.Empty(t, h.cameras["tunnel"].Candidate)
	})
}

func TestDrainedStandbySucceedsAFailedOwnerAndThenHandsOver(t *testing.T) {
	runHarness(t, 3, 2, 0, func(t *testing.T, h *harness) {
		before := h.putCamera("tunnel", cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical}).Camera
		h.changeNodeState(before.Standby, cluster.NodeDraining)
		h.advanceTime(2 * time.Second)
		expected := []string{before.Owner, before.Standby, h.cameras["tunnel"].Candidate}
		delete(h.running, before.Owner)
		h.advanceTime(3 * time.Second)
		var writers []string
		for _, epoch := range h.cameras["tunnel"].Epochs {
			writers = append(writers, epoch.Owner)
		}
		assert.Equal(t, expected, writers)
	})
}

func TestPromotionIsPendingUntilThePredecessorIsSealed(t *testing.T) {
	camera := &cluster.Camera{
		Owner: "standby", Spec: cluster.CameraSpec{Priority: cluster.PriorityCritical},
		Epochs: []cluster.Epoch{
			{Number: 1, Owner: "failed"}, {Number: 2, Owner: "standby"}, {Number: 3, Owner: "other", Import: true},
		},
	}
	assert.True(t, isPromotionPending(camera))
	camera.Epochs[0].Seal = &cluster.Seal{}
	assert.False(t, isPromotionPending(camera))
}
