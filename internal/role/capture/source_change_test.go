package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestCutOffOwnerStoresNoVideoFromAfterARemovalOrAChangeOfURL(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt = c.origin })
			c.assignCamera("capture-0", "")
			time.Sleep(5 * time.Second)
			nodes[0].setPartitioned(true)
			nodes[1].isStalled.Store(true)
			c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
			time.Sleep(5 * time.Second)
			changeIndex := c.getFrameIndex()
			c.updateCamera(func(camera *cluster.Camera) {
				if isRemoved {
					camera.RemovedAt = c.clock.Now()
				} else {
					camera.MainURLChangedAt = c.clock.Now()
				}
			})
			time.Sleep(10 * time.Second)
			nodes[0].setPartitioned(false)
			nodes[1].isStalled.Store(false)
			time.Sleep(time.Minute)
			summary := c.requireValidLog()
			require.True(t, summary.isStored[changeIndex-1])
			require.False(t, summary.isStored[changeIndex+50])
		})
	}
}

func TestCutOffWriterThatNobodyFencedStoresNoVideoFromAfterAChangeOfURL(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt = c.origin })
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		nodes[0].setPartitioned(true)
		changeIndex := c.getFrameIndex()
		c.updateCamera(func(camera *cluster.Camera) { camera.MainURLChangedAt = c.clock.Now() })
		time.Sleep(10 * time.Second)
		nodes[0].setPartitioned(false)
		time.Sleep(30 * time.Second)
		summary := c.requireValidLog()
		knownbug.ExpectFailure(t, "unfenced-writer-keeps-old-source", func(t knownbug.T) {
			require.False(t, summary.isStored[changeIndex+50])
		})
	})
}
