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
			backup := h.clone()
			h.setAccessKey([]byte("secret"))
			require.Nil(t, h.removeCamera("0"))
			h.advanceTime(time.Second)
			if !isPrunedFirst {
				require.Nil(t, h.releaseHold(request))
			}
			pruned := *h.cameras["0"]
			pruned.Epochs = nil
			require.True(t, h.applyAudit(&inventoryAudit{revised: []cluster.Camera{pruned}}))
			require.Nil(t, h.releaseHold(request))
			record := h.buildRecord("record-0")
			record.AccessCopies = buildUpload(h.state).Documents

			h.restoreBackup(backup)
			h.setAccessKey([]byte("secret"))
			h.mergeRecord("record-0", record)
			require.Empty(t, h.cameras["0"].Holds)
			require.NotZero(t, h.cameras["0"].RemovedAt)
		})
	}
}
