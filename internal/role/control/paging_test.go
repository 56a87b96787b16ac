package control_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

// requireRestorable restores a backup of source into a new cluster, and returns a gateway that has just joined that.
func requireRestorable(t *testing.T, source *controltest.Cluster) *controlclient.Client {
	var backup bytes.Buffer
	require.NoError(t, source.Admin.WriteBackup(t.Context(), &backup))
	require.Greater(t, backup.Len(), rpc.MaxMessageSize)
	restored := controltest.Start(t)
	require.NoError(t, restored.Admin.RestoreBackup(t.Context(), &backup))
	_, gateway := restored.Connect(t, "gateway", cluster.RoleGateway, controlclient.Options{})
	return gateway
}

func TestDocumentsAboveTheMessageSizeAreWatchedAndRestored(t *testing.T) {
	const count = rpc.MaxMessageSize/controlclient.MaxDocumentBytes + 1
	source, value := controltest.Start(t), make([]byte, controlclient.MaxDocumentBytes)
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error {
			_, err := source.Admin.PutDocument(t.Context(), "layouts", fmt.Sprint(index), value, 0)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, requireRestorable(t, source).ListDocuments("layouts"), count)
}

func TestCamerasAboveTheMessageSizeAreWatchedFetchedAndRestored(t *testing.T) {
	const cameraCount, epochCount = 64, 850
	source, name := controltest.Start(t), strings.Repeat("n", controlclient.MaxKeyBytes)
	env := source.NewEnv(t, "uploader", cluster.RoleGateway)
	var ids []string
	for index := range cameraCount {
		camera := &cluster.Camera{ID: fmt.Sprint(index), Revision: 1, LastEpoch: epochCount}
		for number := range uint32(epochCount) {
			camera.Epochs = append(camera.Epochs, cluster.Epoch{
				Number: number + 1, Owner: name, Nodeset: []string{name, name, name, name}, Seal: &cluster.Seal{SealedAt: env.Clock.Now()},
			})
		}
		response, err := controlclient.ExecuteMethod.Call(t.Context(), env.Client, source.Addresses[0], controlclient.Request{
			Recover: &controlclient.RecoverRequest{FromBackup: true, Cameras: []*cluster.Camera{camera}},
		})
		require.NoError(t, err)
		require.Nil(t, response.Err)
		ids = append(ids, camera.ID, "absent")
	}
	gateway := requireRestorable(t, source)
	fetched, err := gateway.FetchCameras(t.Context(), ids)
	require.NoError(t, err)
	for _, cameras := range [][]cluster.Camera{fetched, gateway.ListCameras()} {
		require.Len(t, cameras, cameraCount)
		for _, camera := range cameras {
			require.Len(t, camera.Expand().Epochs, epochCount)
		}
	}
}
