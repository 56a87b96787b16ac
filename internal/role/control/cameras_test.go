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

func TestLastingShortageOfCPURefusesOnlyNewDemand(t *testing.T) {
	runHarness(t, 3, 4, 0, func(t *testing.T, h *harness) {
		setShedFraction := func(node string, fraction float64, duration time.Duration) {
			h.running[node].Report.Capture.ShedFraction = fraction
			h.advanceTime(duration)
		}
		offerCamera := func(id string) *controlclient.Error {
			put := controlclient.CameraPut{ID: id, Spec: cluster.CameraSpec{BitrateMbps: 4}}
			return h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{put}})[0].Err
		}
		setShedFraction("capture-0", 1, 2*time.Minute)
		setShedFraction("capture-1", 1, 30*time.Second)
		require.Nil(t, offerCamera("admitted"))

		h.advanceTime(31 * time.Second)
		require.Equal(t, "capture_cpu", offerCamera("new").Resource)
		require.Nil(t, offerCamera("admitted"))

		setShedFraction("capture-0", 0, time.Second)
		require.Nil(t, offerCamera("new"))
	})
}
