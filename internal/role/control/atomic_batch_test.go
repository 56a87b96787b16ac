package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func newPuts(count int, spec cluster.CameraSpec) (puts []controlclient.CameraPut) {
	for index := range count {
		puts = append(puts, controlclient.CameraPut{ID: fmt.Sprint("new-", index), Spec: spec})
	}
	return puts
}

func listErrors(results []controlclient.PutResult) (failures []*controlclient.Error) {
	for _, result := range results {
		failures = append(failures, result.Err)
	}
	return failures
}

// Each of the 10 nodes has room for 1.9 cameras, and the cluster without its reserve for 11.
func TestBatchWhoseLastCamerasFitNoCaptureNodeIsRefusedBeforehand(t *testing.T) {
	runHarness(t, 10, 3, 0, func(t *testing.T, h *harness) {
		for _, heartbeat := range h.running {
			if registration := *heartbeat.Registration; registration.Role == cluster.RoleCapture {
				registration.Capacity.EncodeBytesPerSecond = 1.9e6
				heartbeat.Registration, heartbeat.Incarnation = &registration, "with a capacity"
			}
		}
		h.advanceTime(2 * stablePeriod)
		puts := newPuts(11, cluster.CameraSpec{BitrateMbps: 8})
		checked := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts, DryRun: true})
		atomic := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts, IsAtomic: true})
		require.Empty(t, h.store.cameras)
		require.True(t, atomic[0].IsNotApplied)
		applied := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts})
		require.Len(t, h.store.cameras, 10)
		require.ErrorContains(t, applied[10].Err, "no single capture node")
		require.Equal(t, listErrors(applied), listErrors(checked))
	})
}

func TestDryRunLeavesNoLoadAndNoCameraToPlan(t *testing.T) {
	runHarness(t, 3, 3, 6, func(t *testing.T, h *harness) {
		require.Nil(t, h.admission.removeCamera("0"))
		spec := cluster.CameraSpec{BitrateMbps: 8, Priority: cluster.PriorityCritical}
		puts := append(newPuts(20, spec), controlclient.CameraPut{ID: "0", Spec: spec}, controlclient.CameraPut{ID: "1", Spec: spec})
		total, ownedCount := h.store.load.Total, h.store.load.GetOwnedCount("capture-0")
		require.False(t, controlclient.HasFailure(h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts, DryRun: true})))
		require.Equal(t, total, h.store.load.Total)
		require.Equal(t, ownedCount, h.store.load.GetOwnedCount("capture-0"))
		delete(h.running, "capture-0")
		h.advanceTime(time.Minute)
		require.Len(t, h.store.cameras, 6)
		require.Empty(t, h.store.cameras["0"].Owner)
		require.Equal(t, 5, h.store.load.GetOwnedCount("capture-1")+h.store.load.GetOwnedCount("capture-2"))
	})
}

func TestAtomicBatchStoresAllCamerasOrNone(t *testing.T) {
	runHarness(t, 2, 3, 1, func(t *testing.T, h *harness) {
		spec := cluster.CameraSpec{BitrateMbps: 1}
		stale := controlclient.CameraPut{ID: "0", Spec: spec, Expected: &controlclient.CameraDeclaration{}}
		results := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: append(newPuts(2, spec), stale), IsAtomic: true})
		require.ErrorIs(t, results[2].Err, controlclient.ErrPreconditionFailed)
		require.Len(t, h.store.cameras, 1)
		results = h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: newPuts(2, spec), IsAtomic: true})
		require.False(t, results[0].IsNotApplied)
		require.Len(t, h.store.cameras, 3)
	})
}
