package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestSaturatedDisksRefuseOnlyNewDemand(t *testing.T) {
	runHarness(t, 2, 4, 0, func(t *testing.T, h *harness) {
		spec := cluster.CameraSpec{BitrateMbps: 4}
		setSaturated := func(node string, isSaturated bool) {
			h.running[node].Report.Record = &cluster.RecordReport{IsSaturated: isSaturated}
			h.advanceTime(time.Second)
		}
		offerCamera := func(id string) *controlclient.Error {
			return h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{{ID: id, Spec: spec}}})[0].Err
		}
		setSaturated("record-0", true)
		require.Nil(t, offerCamera("admitted"))

		setSaturated("record-1", true)
		require.ErrorIs(t, offerCamera("new"), controlclient.ErrRefused)
		require.Equal(t, "disk_bandwidth", offerCamera("new").Resource)
		require.Nil(t, offerCamera("admitted"))

		setSaturated("record-0", false)
		require.Nil(t, offerCamera("new"))
	})
}
