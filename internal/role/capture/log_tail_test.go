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
		require.Empty(t, former.listUnstoredIntervals())
	})
}

// Only the standby has the camera's last frames. An export that omitted them would grow when the camera returns.
func TestLastFramesThatOnlyTheStandbyHasAreReportedAndStored(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25})
		owner, standby := c.startCapture("capture-0"), c.startCapture("capture-1")
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(15 * time.Second)
		owner.isStalled.Store(true)
		time.Sleep(8 * time.Second)
		require.NotEmpty(t, standby.listUnstoredIntervals())
		standby.isStalled.Store(true)
		time.Sleep(15 * time.Second)
		require.Empty(t, standby.listUnstoredIntervals())
		require.NotZero(t, standby.getPipeline(testCameraID).counters.importedSegments.Load())
	})
}

// Without RTCP, the standby's last frames are within their time error of the log's end.
func TestLastFramesOfTheStandbyWithinTheirTimeErrorAreReportedOrStored(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25, omitsReports: true})
		owner, standby := c.startCapture("capture-0"), c.startCapture("capture-1")
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(15300 * time.Millisecond)
		owner.isStalled.Store(true)
		time.Sleep(300 * time.Millisecond)
		standby.isStalled.Store(true)
		time.Sleep(15 * time.Second)
		importCount := &standby.getPipeline(testCameraID).counters.importedSegments
		isReportedOrStored := len(standby.listUnstoredIntervals()) > 0 || importCount.Load() > 0
		owner.isStalled.Store(false)
		standby.isStalled.Store(false)
		time.Sleep(30 * time.Second)
		require.NotZero(t, importCount.Load(), "the log lacked frames of the standby")
		knownbug.ExpectFailure(t, "export-omits-standby-frames", func(t knownbug.T) {
			require.True(t, isReportedOrStored, "the frames are neither reported as unstored nor imported during the outage")
		})
	})
}
