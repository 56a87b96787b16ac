package capture

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// yieldTestDuration covers the first yield of a refusal several times.
const yieldTestDuration = 20 * time.Second

// runUntilYield calls shouldYield at the camera's frame rate for yieldTestDuration, and reports whether it was ever true.
func runUntilYield(shouldYield func() bool) bool {
	for range yieldTestDuration / defaultFrameInterval {
		if time.Sleep(defaultFrameInterval); shouldYield() {
			return true
		}
	}
	return false
}

// receiveSubstream models the frames of the substream session that began at firstArrival, and reports whether p yielded it.
func receiveSubstream(p *pipeline, firstArrival clock.Time) bool {
	return runUntilYield(func() bool {
		p.arbiter.observeConcurrentSessions(firstArrival)
		return p.arbiter.checkSubstreamYield() != nil
	})
}

func TestOwnerYieldsASubstreamSessionThatNeverRanBesideItsMainStream(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 25})
		node := c.startCapture("capture-0")
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		owner, firstArrival := node.getPipeline(testCameraID), c.clock.Now()
		require.False(t, receiveSubstream(owner, firstArrival))

		c.sessionCount.Add(1) // Another client has a session, so the camera refuses the next main stream.
		node.mustReconnect.Store(true)
		require.False(t, receiveSubstream(owner, firstArrival), "this session has run beside the main stream")
		require.True(t, receiveSubstream(owner, c.clock.Now()), "this one has not, as after a reboot of the camera")
	})
}

// startCriticalCamera returns the owner and the standby of a camera that records.
func startCriticalCamera(t *testing.T) (owner, standby *testNode) {
	c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25})
	c.assignCamera("capture-0", "capture-1")
	time.Sleep(10 * time.Second)
	return nodes[0], nodes[1]
}

func refuseSubstreams(owner, standby *testNode) {
	owner.isSubstreamRefused.Store(true)
	standby.getPipeline(testCameraID).sub.reception.setError(io.EOF)
}

func TestStandbyYieldsAMainSessionThatNeverRanBesideASubstream(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		owner, node := startCriticalCamera(t)
		standby := node.getPipeline(testCameraID)
		require.False(t, receiveSubstream(standby, owner.cluster.clock.Now()))

		refuseSubstreams(owner, node)
		require.False(t, runUntilYield(standby.arbiter.shouldYieldMainStream), "this session has been one of three")
		node.mustReconnect.Store(true)
		require.True(t, runUntilYield(standby.arbiter.shouldYieldMainStream), "this one has not, as after a reboot of the camera")
	})
}

func TestStandbyKeepsTheMainStreamOfACameraThatRefusesItsSubstreamFromTheStart(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		owner, standby := startCriticalCamera(t)
		refuseSubstreams(owner, standby)
		hasYielded := runUntilYield(standby.getPipeline(testCameraID).arbiter.shouldYieldMainStream)
		knownbug.ExpectFailure(t, "one-stream-refused", func(t knownbug.T) { require.False(t, hasYielded) })
	})
}
