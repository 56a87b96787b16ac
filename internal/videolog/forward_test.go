package videolog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

func TestReplicaStoresAnEncryptedSegmentFromAnotherUnlessFenced(t *testing.T) {
	c := startCluster(t, 3)
	env := c.addNode(cluster.RoleCapture)
	client := transport.NewClient(env.Client, c)
	defer client.Close()
	callRecordNode := func(index int, request protocol.Request) protocol.Response {
		responses := make(chan protocol.Response, 1)
		client.Call(c.records[index].env.Config.Name, request, func(response protocol.Response) { responses <- response })
		return <-responses
	}
	requireStatus := func(expected protocol.Status, index int, request protocol.Request) {
		t.Helper()
		request.Camera, request.Epoch = cameraID, 1
		request.Incarnation = callRecordNode(index, protocol.Request{Kind: protocol.KindPing}).Incarnation
		response := callRecordNode(index, request)
		require.Equal(t, expected, response.Status, response.Message)
	}
	forward := protocol.Request{Kind: protocol.KindForward, Sequence: 1, Source: c.records[0].env.Config.Name}
	requireStatus(protocol.StatusNotFound, 1, forward)

	written := buildSecond(cameraID, 0, 40_000)
	written.Epoch, written.Sequence = 1, 1
	env.Cipher.Encrypt(&written)
	requireStatus(protocol.StatusOK, 0, protocol.Request{Kind: protocol.KindWrite, Segment: written})
	requireStatus(protocol.StatusOK, 1, forward)
	stored, err := c.records[1].Read(t.Context(), cameraID, 1, 1)
	require.NoError(t, err)
	require.NoError(t, env.Cipher.Decrypt(&stored))
	require.Equal(t, buildSecond(cameraID, 0, 40_000).Body.Bytes, stored.Body.Bytes)

	requireStatus(protocol.StatusOK, 2, protocol.Request{Kind: protocol.KindFence})
	requireStatus(protocol.StatusFenced, 2, forward)
	require.Zero(t, c.records[2].CountSegments())
}
