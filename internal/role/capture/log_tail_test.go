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

// failCriticalCamera stops a camera without RTCP for 15 s, standbyLead later in the standby's session than in the owner's,
// whose packets take ownerDelay longer. It reports whether the standby's last frames were always unstored or imported.
func failCriticalCamera(t *testing.T, ownerDelay, standbyLead time.Duration) (isReportedOrStored bool) {
	c := startTestCluster(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25, omitsReports: true})
	owner, standby := c.startCapture("capture-0"), c.startCapture("capture-1")
	owner.receiveDelay.Store(int64(ownerDelay))
	c.assignCamera("capture-0", "capture-1")
	time.Sleep(15300 * time.Millisecond)
	owner.isStalled.Store(true)
	time.Sleep(standbyLead)
	standby.isStalled.Store(true)
	importCount := &standby.getPipeline(testCameraID).counters.importedSegments
	isReportedOrStored = true
	for range 30 {
		time.Sleep(500 * time.Millisecond)
		isReportedOrStored = isReportedOrStored && (len(standby.listUnstoredIntervals()) > 0 || importCount.Load() > 0)
	}
	require.Empty(t, standby.listUnstoredIntervals())
	owner.isStalled.Store(false)
	standby.isStalled.Store(false)
	time.Sleep(30 * time.Second)
	require.NotZero(t, importCount.Load(), "the log lacked frames of the standby")
	c.requireValidLog()
	return isReportedOrStored
}

// Without RTCP, the standby's last frames are within their time error of the log's end.
func TestLastFramesOfTheStandbyWithinTheirTimeErrorAreReportedOrStored(t *testing.T) {
	for _, standbyLead := range []time.Duration{120 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond} {
		clocktest.Run(t, func(t *testing.T) { require.True(t, failCriticalCamera(t, 0, standbyLead), standbyLead) })
	}
}

func TestLastFramesOfTheStandbyOfADelayedOwnerAreReportedOrStored(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		isReportedOrStored := failCriticalCamera(t, 300*time.Millisecond, 0)
		knownbug.ExpectFailure(t, "export-omits-standby-frames", func(t knownbug.T) { require.True(t, isReportedOrStored) })
	})
}

// The standby's packets take longer, so its copy of the log's last frame has a later time.
func TestOutageOfBothSessionsAtOnceLeavesNoUnstoredVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25, omitsReports: true})
		owner, standby := c.startCapture("capture-0"), c.startCapture("capture-1")
		standby.receiveDelay.Store(int64(200 * time.Millisecond))
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(15300 * time.Millisecond)
		owner.isStalled.Store(true)
		standby.isStalled.Store(true)
		time.Sleep(6 * time.Second)
		require.Empty(t, standby.listUnstoredIntervals())
	})
}
