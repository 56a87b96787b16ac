package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestHandoverWithoutAMissingFrameListsNoGap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.moveAtFirstKeyframe(nodes, 30*time.Second, latencies{})
		time.Sleep(30 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

// The two sessions have no frame in common, and the successor's frames before its next keyframe depend on a keyframe
// whose time the log already covers.
func TestFailoverOfACameraWithAnEncoderPerSessionStoresEveryReceivedFrame(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: perSessionEncoder, gopLength: 100})
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(14 * time.Second)
		nodes[0].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(30 * time.Second)
		lostCount := c.countLostFrames(c.requireValidLog(), nodes)
		knownbug.ExpectFailure(t, "unproved-joins", func(t knownbug.T) { require.Zero(t, lostCount) })
	})
}

func TestDrainOfACameraThatAllowsOneSessionLosesNoFrame(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 100})
		c.assignCamera("capture-0", "")
		time.Sleep(8 * time.Second)
		c.replaceOwner(nodes[1], c.runTrial(nodes[1], cluster.MoveDrain, time.Second))
		time.Sleep(10 * time.Second)
		summary := c.requireValidLog()
		knownbug.ExpectFailure(t, "one-session-camera-moves", func(t knownbug.T) { require.Zero(t, summary.gapCount) })
	})
}

// Without sender reports, the successor's session needs 6 s of video to show that its cached keyframe does not repeat.
// The log is too short for that, because it has a gap before that keyframe.
func TestImportWaitsUntilItsSessionIsLongEnoughForTheProof(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 100, omitsReports: true, cachesGOP: true})
		c.assignCamera("capture-0", "")
		time.Sleep(15 * time.Second)
		nodes[0].isStalled.Store(true)
		time.Sleep(4 * time.Second)
		nodes[0].isStalled.Store(false)
		time.Sleep(2 * time.Second)
		nodes[0].receiveDelay.Store(int64(3 * time.Second))
		c.replaceOwner(nodes[1], c.runTrial(nodes[1], cluster.MoveOwnerFailing, 3*time.Second))
		time.Sleep(time.Minute)
		require.Zero(t, c.countLostFrames(c.requireValidLog(), nodes))
		c.requireIdleNodes(nodes)
	})
}

// The owner's session stalls just before frame 200, the keyframe at which its successor starts.
func TestHandoverAfterAStallJustBeforeAKeyframeListsNoGap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(7500 * time.Millisecond)
		time.AfterFunc(490*time.Millisecond, func() { nodes[0].isStalled.Store(true) })
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveDrain, time.Minute))
		time.Sleep(30 * time.Second)
		summary := c.requireValidLog()
		require.Len(t, summary.isStored, summary.last-summary.first+1)
		knownbug.ExpectFailure(t, "unproved-joins", func(t knownbug.T) { require.Zero(t, summary.gapCount) })
	})
}
