package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestSlowSubscriberGetsEachChangedCameraOnce(t *testing.T) {
	client := &Client{view: newView()}
	client.view.applyUpdate(&ViewUpdate{Cameras: []*cluster.Camera{{ID: "deleted"}, {ID: "unchanged"}}}, true)
	subscription := client.Subscribe()
	require.Equal(t, []string{"deleted", "unchanged"}, subscription.TakeChanges().CameraIDs)
	for range 3 {
		client.view.applyUpdate(&ViewUpdate{Cameras: []*cluster.Camera{{ID: "added"}}}, true)
	}
	client.view.applyUpdate(&ViewUpdate{DeletedCameras: []string{"deleted"}}, true)
	<-subscription.Ready()
	require.Equal(t, Changes{CameraIDs: []string{"added", "deleted"}}, subscription.TakeChanges())

	subscription.Close()
	client.view.applyUpdate(&ViewUpdate{DeletedCameras: []string{"added"}}, true)
	require.Empty(t, subscription.Ready())
}

func TestNodeThatLeftTheViewStillResolves(t *testing.T) {
	client := &Client{view: newView()}
	client.view.applyUpdate(&ViewUpdate{Nodes: []cluster.Node{{Name: "record-0", Address: "host:1"}}}, true)
	client.view.applyUpdate(&ViewUpdate{DeletedNodes: []string{"record-0"}}, true)
	require.Empty(t, client.ListNodes(""))
	resolved, _ := client.GetNode("record-0")
	require.Equal(t, "host:1", resolved.Address)
}
