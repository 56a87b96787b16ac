package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestPreparedEpochIsClaimedOnceAndOnlyByItsProcess(t *testing.T) {
	newProcess := func(storesPlaintext bool) *preparedEpochs {
		return &preparedEpochs{token: newEpochToken(cluster.RoleCapture, storesPlaintext)}
	}
	process := newProcess(false)
	camera := cluster.Camera{ID: "a", Owner: "successor", Epochs: []cluster.Epoch{
		{Number: 1, Owner: "dead"}, {Number: 2, Owner: "successor", RequestID: process.token},
	}}
	_, found := newProcess(false).claimEpoch(&camera)
	require.False(t, found, "the node has restarted")
	moved := camera
	moved.Owner = "other"
	_, found = process.claimEpoch(&moved)
	require.False(t, found, "the camera has moved on")

	epoch, found := process.claimEpoch(&camera)
	require.True(t, found)
	require.EqualValues(t, 2, epoch.Number)
	_, found = process.claimEpoch(&camera)
	require.False(t, found, "a second writer would repeat its sequence numbers")

	camera.Epochs = append(camera.Epochs, cluster.Epoch{Number: 3, Owner: "successor"})
	_, found = newProcess(true).claimEpoch(&camera)
	require.False(t, found, "a node that stores plaintext has no token")
}
