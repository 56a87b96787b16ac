package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestEpochsThatADeadCaptureNodeLeftOpenGetARunningOwner(t *testing.T) {
	runHarness(t, 1, 2, 2, func(t *testing.T, h *harness) {
		importNumber, err := h.epochs.openEpoch("capture-0", &controlclient.OpenEpochRequest{Camera: "1", Import: true})
		require.Nil(t, err)
		delete(h.running, "capture-0")
		require.Nil(t, h.admission.removeCamera("0"))
		h.advanceTime(scanInterval)
		h.startNode("capture-1", cluster.RoleCapture)
		h.advanceTime(2 * scanInterval)

		removed, _ := h.store.cameras["0"].GetLatestEpoch()
		imported, _ := h.store.cameras["1"].GetEpoch(importNumber)
		require.Equal(t, []string{"capture-1", "capture-1"}, []string{removed.Owner, imported.Owner})
		require.NotNil(t, projectCamera(h.store.cameras["0"], "capture-1", cluster.RoleCapture))
	})
}
