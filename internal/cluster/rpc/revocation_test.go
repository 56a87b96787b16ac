package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestRevocationClosesAndRefusesConnections(t *testing.T) {
	const (
		ping rpc.Method[rpc.Empty, rpc.Empty] = "test.v1/Ping"
		idle rpc.Protocol                     = "idle/1"
	)
	for _, revoked := range []string{"caller", "callee"} {
		clocktest.Run(t, func(t *testing.T) {
			network := nodetest.NewMemoryNetwork(t)
			server, caller := network.NewEnv(t, "callee", cluster.RoleRecord).Server,
				network.NewEnv(t, "caller", cluster.RoleCapture).Client
			other := network.NewEnv(t, "other", cluster.RoleCapture).Client
			clone := caller.Clone()
			defer clone.Close()
			ping.Handle(server, rpc.FromAnyRole, func(context.Context, rpc.Empty) (rpc.Empty, error) { return rpc.Empty{}, nil })
			idle.Handle(server, rpc.FromAnyRole, func(ctx context.Context, _ *rpc.FrameConn) { <-ctx.Done() })
			sendPing := func(client *rpc.Client) error {
				_, err := ping.Call(t.Context(), client, "callee", rpc.Empty{})
				return err
			}
			require.NoError(t, sendPing(clone))
			conn, err := idle.Dial(t.Context(), caller, "callee")
			require.NoError(t, err)
			defer conn.Close()

			for _, revocations := range []*rpc.Revocations{&server.Revocations, caller.Revocations} {
				revocations.Revoke(revoked, 1)
				revocations.Revoke(revoked, 0)
			}
			_, _, err = conn.ReadFrame()
			require.Error(t, err, revoked)
			synctest.Wait()
			require.Error(t, sendPing(clone), revoked)
			require.Error(t, sendPing(caller), revoked)
			require.NoError(t, sendPing(other), revoked)
		})
	}
}
