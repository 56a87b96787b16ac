package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestReleasedHoldOfAPrunedCameraThatIsNotForgottenYetDoesNotReturn(t *testing.T) {
	for _, isPrunedFirst := range []bool{false, true} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			request := &controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{ID: "hold", Interval: clock.Interval{End: 1}}}
			require.Nil(t, h.administer(controlclient.Request{PutHold: request}).Err)
			backup := h.store.clone()
			h.access.setAccessKey([]byte("secret"))
			require.Nil(t, h.admission.removeCamera("0"))
			h.advanceTime(time.Second)
			if !isPrunedFirst {
				require.Nil(t, h.holds.releaseHold(request))
			}
			pruned := *h.store.cameras["0"]
			pruned.Epochs = nil
			require.True(t, h.auditor.applyAudit(&inventoryAudit{revised: []cluster.Camera{pruned}}))
			require.Nil(t, h.holds.releaseHold(request))
			snapshot := h.buildControlSnapshot("record-0")
			snapshot.AccessCopies = buildUpload(h.store.state).Documents

			h.restoreBackup(backup)
			h.access.setAccessKey([]byte("secret"))
			h.merger.mergeControlSnapshot("record-0", snapshot)
			require.Empty(t, h.store.cameras["0"].Holds)
			require.NotZero(t, h.store.cameras["0"].RemovedAt)
		})
	}
}
