package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// The camera stops as it moves, so only its former owner has the last frames. Exports get 503 while those are unstored.
func TestLastFramesOfACameraThatFailsAtAMoveAreStoredPromptly(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, former := startRecording(t)
		successor := c.startCapture("capture-1")
		former.setPartitioned(true)
		time.Sleep(time.Second)
		former.isStalled.Store(true)
		successor.isStalled.Store(true)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(time.Second)
		former.setPartitioned(false)
		time.Sleep(6 * time.Second)
		unstored := former.listUnstoredIntervals()
		time.Sleep(30 * time.Second)
		require.Empty(t, former.listUnstoredIntervals())
		knownbug.ExpectFailure(t, "export-after-move-and-outage", func(t knownbug.T) { require.Empty(t, unstored) })
	})
}
