package videolog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
)

func TestRemoteSpoolIsReadFromTheCopiesThatADecommissionMade(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0)
		// The epoch's second segment stands for a spooled one, whose holders have both left the nodeset.
		stored := buildSecond(cameraID, 1, 40_000)
		stored.Epoch, stored.Sequence = 1, 2
		capture.env.Cipher.Encrypt(&stored)
		c.records[3].Insert(stored)
		handle := videolog.RemoteHandle{Epoch: 1, Sequence: 2, Nodes: []string{"record-0", "record-1"}}
		c.updateCamera(func(camera *cluster.Camera) { camera.Epochs[0].Nodeset = []string{"record-2", "record-3"} })

		loaded, err := capture.LoadRemotely(t.Context(), cameraID, handle)
		require.NoError(t, err)
		require.Equal(t, buildSecond(cameraID, 1, 40_000).Body.Bytes, loaded.Body.Bytes)
	})
}
