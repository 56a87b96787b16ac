package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/controltest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestAtomicBatchWithAnInvalidOrRefusedItemChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	valid := api.CameraInput{ID: "a", CameraSpec: api.CameraSpec{MainURL: cameraURL}}
	for _, failing := range []api.CameraSpec{{MainURL: "invalid"}, {MainURL: cameraURL, BitrateMbps: 90000}} {
		results, err := f.client.PutCamerasAtomically(t.Context(), []api.CameraInput{valid, {ID: "b", CameraSpec: failing}})
		require.NoError(t, err)
		require.Equal(t, api.CameraResult{ID: "a", Outcome: api.OutcomeCreated, NotApplied: true}, results[0])
		require.NotNil(t, results[1].Problem)
	}
	results, err := f.client.PutCamerasAtomically(t.Context(), []api.CameraInput{valid})
	require.NoError(t, err)
	require.Equal(t, []api.CameraResult{{ID: "a", Outcome: api.OutcomeCreated}}, results)
	results, err = f.client.PutCamerasAtomically(t.Context(), []api.CameraInput{})
	require.NoError(t, err)
	require.Empty(t, results)
}

// callObserver runs beforeCall when a call to the control leader derives its timeout.
type callObserver struct {
	context.Context
	beforeCall func()
}

func (o callObserver) Deadline() (time.Time, bool) {
	o.beforeCall()
	return o.Context.Deadline()
}

// countAppliedCameras creates count cameras atomically. Another client creates the last one just before the call to the
// leader that has conflictIndex, if there is such a call.
func countAppliedCameras(t *testing.T, count, conflictIndex int) (appliedCount int) {
	control := controltest.Start(t)
	control.Connect(t, "capture-0", cluster.RoleCapture, controlclient.Options{})
	control.Connect(t, "record-0", cluster.RoleRecord, controlclient.Options{})
	control.Connect(t, "record-1", cluster.RoleRecord, controlclient.Options{})
	puts := make([]controlclient.CameraPut, count)
	for index := range puts {
		puts[index] = controlclient.CameraPut{
			ID: fmt.Sprint(index), Spec: cluster.CameraSpec{Name: "imported", MainURL: cameraURL, BitrateMbps: 0.01},
			Expected: &controlclient.CameraDeclaration{},
		}
	}
	results, err := control.Admin.PutCamerasAtomically(callObserver{t.Context(), func() {
		if conflictIndex--; conflictIndex == -1 {
			control.PutCamera(t, puts[count-1].ID)
		}
	}}, puts)
	require.NoError(t, err)
	require.Len(t, results, count)
	for index, result := range results {
		camera, _ := control.Admin.GetCamera(puts[index].ID)
		require.Equal(t, result.Err == nil && !result.IsNotApplied, camera.Spec.Name == "imported")
		if camera.Spec.Name == "imported" {
			appliedCount++
		}
	}
	return appliedCount
}

func TestAtomicBatchThatMeetsAChangeAtTheLeaderChangesNothing(t *testing.T) {
	t.Parallel()
	require.Zero(t, countAppliedCameras(t, 250, 1))
	require.Zero(t, countAppliedCameras(t, 251, 0))
	require.Equal(t, 251, countAppliedCameras(t, 251, -1))
	appliedCount := countAppliedCameras(t, 251, 1)
	knownbug.ExpectFailure(t, "import-not-atomic", func(t knownbug.T) { require.Zero(t, appliedCount) })
}
