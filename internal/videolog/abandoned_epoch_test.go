package videolog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
)

func (c *testCluster) updateCamera(update func(*cluster.Camera)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	camera := c.cameras[cameraID]
	camera.Epochs = slices.Clone(camera.Epochs)
	update(&camera)
	c.cameras[cameraID] = camera
}

func (c *testCluster) requireFirstEpochFinal(lastSequence uint64) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	camera, _ := c.GetCamera(cameraID)
	require.True(c.t, camera.Epochs[0].IsFinal())
	require.Equal(c.t, lastSequence, camera.Epochs[0].Seal.LastSequence)
}

func TestNewOwnerCompletesTheSealOfARemovedCamera(t *testing.T) {
	for _, seal := range []*cluster.Seal{nil, {LastSequence: 1, End: toTime(1), ExtendableUntil: toTime(5)}} {
		runCluster(t, 3, func(_ *testing.T, c *testCluster) {
			crashed, successor := c.startCapture(videolog.SenderConfig{}), c.startCapture(videolog.SenderConfig{})
			crashed.recordSeconds(0, 1, 2)
			crashed.crash()
			c.updateCamera(func(camera *cluster.Camera) {
				camera.RemovedAt, camera.Epochs[0].Owner, camera.Epochs[0].Seal = toTime(5), successor.env.Config.Name, seal
			})
			c.requireFirstEpochFinal(3)
		})
	}
}

func TestWriterSealsAnOpenEpochThatARecoveryAddsBelowItsOwn(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		crashed := c.startCapture(videolog.SenderConfig{})
		crashed.recordSeconds(0, 1, 2)
		crashed.crash()
		var lostEpochs []cluster.Epoch
		c.updateCamera(func(camera *cluster.Camera) { lostEpochs, camera.Epochs = camera.Epochs, nil })
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(5)
		c.updateCamera(func(camera *cluster.Camera) { camera.Epochs = slices.Concat(lostEpochs, camera.Epochs) })
		c.requireFirstEpochFinal(3)
		appendSeconds(c.t, writer, 6)
		c.requireSeconds(0, 1, 2, 5, 6)
	})
}

func TestSealAfterRestartsIncludesTheExpiredSegments(t *testing.T) {
	runCluster(t, 2, func(_ *testing.T, c *testCluster) {
		_, epoch, _ := c.startCapture(videolog.SenderConfig{}).OpenEpoch(t.Context(), cameraID)
		for _, record := range c.records {
			stored := buildSecond(cameraID, 8, 100)
			stored.Epoch, stored.Sequence = epoch.Number, 9
			record.Insert(stored)
			record.ExpireSegments(toTime(10))
		}
		c.startCapture(videolog.SenderConfig{}).recordSeconds(20)
		c.requireFirstEpochFinal(9)
	})
}
