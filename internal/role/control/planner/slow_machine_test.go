package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestMachineIsSlowWhileItsEvacuatedNodeHasVideoToStore(t *testing.T) {
	for _, storageWait := range []time.Duration{0, 2 * time.Second} {
		state, start := NewState(), toTime(10)
		for _, name := range []string{"a", "b", "c"} {
			state.SetNode(cluster.Node{
				Name: name, Machine: "machine-" + name, Role: cluster.RoleCapture, State: cluster.NodeActive,
				Capacity: cluster.Capacity{Cores: 4, SetupSlotCount: 1, NetworkBytesPerSecond: 1e9},
			})
		}
		state.SetCamera(&cluster.Camera{ID: "camera", Owner: "a", Spec: cluster.CameraSpec{BitrateMbps: 4}})
		last := &cluster.CaptureReport{Sessions: []cluster.SessionReport{{Camera: "camera", StorageWait: storageWait}}}
		findAfterSilence := func(silence time.Duration) string {
			now := start.Add(silence)
			healthy := Report{NodeReport: cluster.NodeReport{Capture: &cluster.CaptureReport{}}, ReceivedAt: now}
			silent := Report{NodeReport: cluster.NodeReport{Capture: last}, ReceivedAt: start, Silence: silence}
			Plan(state, map[string]Report{"a": silent, "b": healthy, "c": healthy}, now)
			return state.FindSlowMachine()
		}
		assert.Empty(t, findAfterSilence(0), "it still owns the camera")
		findAfterSilence(2 * time.Second)
		assert.Equal(t, storageWait > 0, findAfterSilence(3*time.Second) == "machine-a")
		assert.Empty(t, findAfterSilence(backlogReportLifetime))
	}
}
