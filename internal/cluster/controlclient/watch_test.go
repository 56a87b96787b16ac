package controlclient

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

// A scan of a long history at each attempt to watch would delay the heartbeats during an election.
func TestRecordNodeResumesItsWatchWithoutScanningItsView(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		env, control := network.NewEnv(t, "record-0", cluster.RoleRecord), network.NewEnv(t, "control-0", cluster.RoleControl)
		newCamera := func(id, member string) []*cluster.Camera {
			return []*cluster.Camera{{ID: id, Epochs: []cluster.Epoch{{Nodeset: []string{member}, Seal: &cluster.Seal{}}}}}
		}
		requests := make(chan WatchRequest)
		WatchStream.Handle(control.Server, rpc.FromAnyRole, func(ctx context.Context, request WatchRequest, send func(ViewUpdate) error) error {
			select {
			case requests <- request:
				return send(ViewUpdate{Revision: 2, Cameras: newCamera("updated", "record-updated")})
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		client := &Client{env: env.GetControlEnvironment(), role: cluster.RoleRecord, view: newView(), router: newRouter(t.Context(), "control-0")}
		client.lastReply.Store(&receivedReply{route: client.router.current.Load()})
		client.view.applyUpdate(&ViewUpdate{Revision: 1, Cameras: newCamera("persisted", "record-persisted")}, false)
		env.Clock.Adjust(0, 0)
		client.group.Go(func() { client.watchView(t.Context()) })
		t.Cleanup(client.group.Wait)

		require.Contains(t, (<-requests).ReferencedNodes, "record-persisted")
		synctest.Wait()
		client.view.applyUpdate(&ViewUpdate{Revision: 2, Cameras: newCamera("unwatched", "record-of-a-scan")}, false)
		require.ElementsMatch(t, []string{"", "record-persisted", "record-updated"}, (<-requests).ReferencedNodes)
	})
}
