package controlclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// connectWithStalledView returns a gateway's client whose leader answers requests and serves no watch.
func connectWithStalledView(t *testing.T, respond func(Request) Response) *Client {
	network := nodetest.NewMemoryNetwork(t)
	ExecuteMethod.Handle(network.NewEnv(t, "leader", cluster.RoleControl).Server, rpc.FromAnyRole,
		func(_ context.Context, request Request) (Response, error) { return respond(request), nil })
	client := ConnectAdministrator(network.NewEnv(t, "gateway", cluster.RoleGateway).GetControlEnvironment(), "leader")
	t.Cleanup(client.Close)
	return client
}

func TestChangeThatTheViewDoesNotShowIsNotConfirmed(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var ids []string
		client := connectWithStalledView(t, func(request Request) Response {
			if ids = append(ids, request.ID); len(ids) == 1 {
				return Response{Err: ErrUnavailable}
			}
			return Response{Revision: 1}
		})
		err := client.RemoveCamera(t.Context(), "camera", nil)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "the change is stored")
		_, err = client.FetchNodes(t.Context())
		require.NoError(t, err, "a read has its own result")
		require.Equal(t, ids[0], ids[1], "the ID of a retry")
		require.NotEqual(t, ids[0], ids[2])
	})
}

func TestRevocationIsNotConfirmedAgainstAStaleView(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		requestCount := 0
		client := connectWithStalledView(t, func(Request) Response {
			if requestCount++; requestCount == 1 { // SyncView fails, and leaves time for the next call.
				return Response{Err: ErrInvalid}
			}
			return Response{AccessCopies: AccessCopyCounts{RecordNodeCount: 3}}
		})
		require.ErrorIs(t, client.WaitForAccessCopies(t.Context()), ErrUnavailable)
		require.NoError(t, client.WaitForAccessCopies(t.Context()))
	})
}
