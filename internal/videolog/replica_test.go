package videolog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

// partialView is the view of a record node that is only in the nodeset of the first epoch.
type partialView struct{ *captureNode }

func (v partialView) ListCameras() []cluster.Camera {
	camera, _ := v.GetCamera(cameraID)
	camera.Epochs = camera.Epochs[:1]
	return []cluster.Camera{camera}
}

func TestRestartedReplicaRefusesEpochWithSuccessorOnOtherNodes(t *testing.T) {
	runCluster(t, 0, func(t *testing.T, c *testCluster) {
		c.cameras[cameraID] = cluster.Camera{ID: cameraID, Epochs: []cluster.Epoch{{Number: 1}, {Number: 2}}}
		env := c.addNode(cluster.RoleRecord)
		replica := videolog.NewReplica(env.GetVideoEnvironment(), partialView{&captureNode{testCluster: c}}, &recordNode{}, nil)
		go replica.Run(t.Context())
		<-replica.Ready()

		client := transport.NewClient(c.addNode(cluster.RoleCapture).Client, c)
		defer client.Close()
		responses := make(chan protocol.Response, 1)
		onResponse := func(response protocol.Response) { responses <- response }
		client.Call(env.Config.Name, protocol.Request{Kind: protocol.KindPing}, onResponse)
		announcement := protocol.Request{
			Kind: protocol.KindAnnounce, Camera: cameraID, Epoch: 1, Incarnation: (<-responses).Incarnation,
		}
		client.Call(env.Config.Name, announcement, onResponse)
		require.Equal(t, protocol.StatusUnknownFences, (<-responses).Status)
	})
}
