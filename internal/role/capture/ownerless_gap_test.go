package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// The camera stalls at 5 s, and its owner dies at 20 s.
func TestSuccessorEndsTheCamerasCauseWhereItsOwnerDied(t *testing.T) {
	for ownerlessDuration, isExpected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(5 * time.Second)
			nodes[0].isStalled.Store(true)
			time.Sleep(15 * time.Second)
			nodes[0].crash()
			time.Sleep(ownerlessDuration)
			c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
			time.Sleep(10 * time.Second)
			require.Equal(t, isExpected, c.hasGapEvent(cluster.CauseCaptureFailover, 20*time.Second))
		})
	}
}

func TestRestartedOwnerEndsTheCamerasCauseWhereItStopped(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, disk := startTestCluster(t, cluster.PriorityNormal, cameraModel{gopLength: 25}), vfs.NewMemory()
		require.NoError(t, disk.MakeDirectory("data"))
		earlier := c.startCapture("capture-0")
		earlier.runTime = openRunTimeFile(disk, "data/run-time")
		go earlier.saveRunTime(earlier.spool.remote.ctx)
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		earlier.isStalled.Store(true)
		time.Sleep(15500 * time.Millisecond)
		earlier.crash()
		time.Sleep(time.Minute)

		// A node's name is its address, so the new process has another, which the epoch gets too.
		c.startCapture("capture-1").runTime = openRunTimeFile(disk, "data/run-time")
		c.updateCamera(func(camera *cluster.Camera) {
			camera.Epochs = []cluster.Epoch{camera.Epochs[0]}
			camera.Owner, camera.Epochs[0].Owner = "capture-1", "capture-1"
		})
		time.Sleep(10 * time.Second)
		require.True(t, c.hasGapEvent(cluster.CauseCaptureFailover, 20*time.Second))
	})
}
