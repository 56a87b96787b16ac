package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func (n *testNode) listUnstoredIntervals() (intervals []clock.Interval) {
	statuses, err := n.getCameraStatus(n.cluster.t.Context(),
		captureapi.StatusRequest{Cameras: []string{testCameraID}, OnlyUnstored: true})
	require.NoError(n.cluster.t, err)
	for _, status := range statuses {
		intervals = append(intervals, status.UnstoredIntervals...)
	}
	return intervals
}

func TestFormerOwnerReportsItsVideoUntilItIsImported(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, former := startRecording(t)
		c.startCapture("capture-1")
		former.setPartitioned(true)
		time.Sleep(2 * time.Second)
		unstoredTime := c.clock.Now()
		hasUnstoredTime := func(n *testNode) bool {
			return slices.ContainsFunc(n.listUnstoredIntervals(), func(interval clock.Interval) bool { return interval.Contains(unstoredTime) })
		}
		time.Sleep(10 * time.Second)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerFailing})
		time.Sleep(30 * time.Second)
		require.True(t, hasUnstoredTime(former))
		restarted := c.startCaptureWithSpool("capture-2", former.crash())
		time.Sleep(time.Minute)
		require.Empty(t, restarted.listUnstoredIntervals())
	})
}

func TestStandbyReportsNoUnstoredVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, _ := startRecording(t)
		standby := c.startCapture("capture-1")
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(30 * time.Second)
		require.NotNil(t, standby.getPipeline(testCameraID).backlog.findSegment(0, hasState(statePending)))
		require.Empty(t, standby.listUnstoredIntervals())
	})
}
