package control_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// startFirstReleaseRelay returns the address of a control node of the first release for the gateway gatewayName. It
// serves the cluster's state without the fields that this release does not know. The upgraded node stays reachable.
func (c *testCluster) startFirstReleaseRelay(gatewayName string) string {
	relay := c.NewEnv(c.t, "control-old", cluster.RoleControl)
	upstream, address := c.NewEnv(c.t, gatewayName, cluster.RoleGateway).Client, c.Addresses[0]
	controlclient.HeartbeatMethod.Handle(relay.Server, rpc.FromAnyRole,
		func(ctx context.Context, heartbeat controlclient.Heartbeat) (controlclient.HeartbeatReply, error) {
			return controlclient.HeartbeatMethod.Call(ctx, upstream, address, heartbeat)
		})
	controlclient.ExecuteMethod.Handle(relay.Server, rpc.FromAnyRole,
		func(ctx context.Context, request controlclient.Request) (controlclient.Response, error) {
			return controlclient.ExecuteMethod.Call(ctx, upstream, address, request)
		})
	controlclient.WatchStream.Handle(relay.Server, rpc.FromAnyRole,
		func(ctx context.Context, _ controlclient.WatchRequest, send func(controlclient.ViewUpdate) error) error {
			return controlclient.WatchStream.Receive(ctx, upstream, address, controlclient.WatchRequest{},
				func(update controlclient.ViewUpdate) error {
					update.Settings.LeaderRevision = 0
					for _, camera := range update.Cameras {
						camera.Losses, camera.DeclaredRevision = nil, 0
					}
					return send(update)
				})
		})
	return relay.Server.Address()
}

func TestGatewayThatWatchesAControlNodeOfTheFirstReleaseHasEveryLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 2)
	camera, recorder := c.PutCamera(t, "a"), c.clients["record-0"]
	interval := clock.Interval{Start: camera.AdmittedAt, End: camera.AdmittedAt + 1}
	camera.Losses = []cluster.Loss{{Interval: interval, Cause: cluster.CauseDataLost}}
	record := recorder.GetRecord() // A record from a lost revision returns its losses to the state.
	record.Revision, record.Cameras = record.Revision+1e9, []*cluster.Camera{&camera}
	require.NoError(t, recorder.MergeRecord(t.Context(), record))
	listLosses := func(gatewayName, address string) []cluster.Loss {
		gateway := c.addNode(gatewayName, cluster.RoleGateway, controlclient.Options{},
			func(config *node.Config) { config.Control = []string{address} })
		received, found := gateway.GetCamera("a")
		require.True(t, found)
		return received.Losses
	}
	require.Equal(t, camera.Losses, listLosses("gateway-0", c.Addresses[0]))
	losses := listLosses("gateway-1", c.startFirstReleaseRelay("gateway-1"))
	knownbug.ExpectFailure(t, "first-release-upgrade", func(t knownbug.T) { require.Equal(t, camera.Losses, losses) })
}
