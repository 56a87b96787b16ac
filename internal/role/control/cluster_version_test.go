package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// loadStateOfVersion2 elects a leader on the state that bb87e2b would have stored.
func (h *harness) loadStateOfVersion2() {
	loaded := h.store.clone()
	loaded.header.Settings.ClusterVersion = 0
	for name, heartbeat := range h.running {
		node := loaded.nodes[name]
		node.FormatVersion, heartbeat.Registration.FormatVersion = cluster.FormatVersion2, cluster.FormatVersion2
		loaded.nodes[name] = node
	}
	h.electLeader(loaded)
}

func (h *harness) getHeaderFormat() byte {
	entry, err := h.store.encodeEntry(headerKey)
	require.NoError(h.t, err)
	return entry.Value[0]
}

func TestClusterVersionRisesOnceEveryNodeHasIt(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		require.Equal(t, cluster.FormatVersion, h.store.header.Settings.GetClusterVersion(), "a new cluster")
		h.loadStateOfVersion2()
		delete(h.running, "record-2")
		h.startNode("capture-0", cluster.RoleCapture)
		h.startNode("record-0", cluster.RoleRecord)
		h.startNode("record-1", cluster.RoleRecord)
		h.advanceTime(time.Minute)
		require.Equal(t, cluster.FormatVersion2, h.store.header.Settings.GetClusterVersion(), "record-2 is down and can return")
		require.EqualValues(t, formatVersion, h.getHeaderFormat(), "bb87e2b must read it")

		h.version.listMembers = func() map[string]bool { return map[string]bool{"control-1": true} }
		h.startNode("record-2", cluster.RoleRecord)
		h.advanceTime(2 * time.Second)
		require.Equal(t, cluster.FormatVersion2, h.store.header.Settings.GetClusterVersion(), "control-1 has not registered")
		h.startNode("control-1", cluster.RoleControl)
		h.advanceTime(2 * time.Second)
		for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleGateway} {
			require.True(t, projectSettings(h.store.header.Settings, role).HasClusterVersion(cluster.FormatVersion), role)
		}
		require.EqualValues(t, cluster.FormatVersion, h.getHeaderFormat(), "bb87e2b must refuse it")
	})
}

func TestRegistrationThatIsNotStoredYetKeepsTheClusterVersion(t *testing.T) {
	runHarness(t, 1, 0, 0, func(t *testing.T, h *harness) {
		h.loadStateOfVersion2()
		h.monitor.recordHeartbeat(h.startNode("capture-0", cluster.RoleCapture))
		h.members.reconcileNodes()
		heartbeat := h.startNode("gateway-0", cluster.RoleGateway)
		heartbeat.Registration.FormatVersion = cluster.FormatVersion2
		require.Nil(t, h.monitor.recordHeartbeat(heartbeat).Err)
		h.runMaintenance()
		require.Equal(t, cluster.FormatVersion2, h.store.header.Settings.GetClusterVersion())
	})
}

func TestNodeBelowTheClusterVersionIsRefusedByName(t *testing.T) {
	runHarness(t, 1, 0, 0, func(t *testing.T, h *harness) {
		register := func(version int) *controlclient.Error {
			heartbeat := h.startNode("gateway-0", cluster.RoleGateway)
			heartbeat.Registration.FormatVersion = version
			return h.monitor.recordHeartbeat(heartbeat).Err
		}
		require.ErrorContains(t, register(cluster.FormatVersion2), `node "gateway-0" has format version 2`)
		h.advanceTime(time.Second)
		require.NotContains(t, h.store.nodes, "gateway-0")
		require.Contains(t, h.listWarningCodes(), "node_outdated")

		delete(h.running, "gateway-0")
		h.loadStateOfVersion2()
		require.ErrorContains(t, register(cluster.FormatVersion1), `node "gateway-0" has format version 1`)
		require.Nil(t, register(cluster.FormatVersion2))
		require.NotContains(t, h.listWarningCodes(), "node_outdated")
	})
}

func TestRecoveredStateReturnsTheClusterVersion(t *testing.T) {
	for name, buildRequest := range map[string]func(version int) *controlclient.Request{
		"backup": func(version int) *controlclient.Request {
			return &controlclient.Request{
				CallerRole: cluster.RoleGateway, Recover: &controlclient.RecoverRequest{FromBackup: true, ClusterVersion: version},
			}
		},
		"record": func(version int) *controlclient.Request {
			return &controlclient.Request{
				CallerRole: cluster.RoleRecord, Caller: "record-0",
				MergeControlSnapshot: &controlclient.ControlSnapshot{Settings: cluster.Settings{ClusterVersion: version}},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
				h.loadStateOfVersion2()
				h.advanceTime(time.Second)
				require.ErrorIs(t, h.executeRequest(buildRequest(cluster.FormatVersion+1)).Err, controlclient.ErrConflict)
				for _, version := range []int{cluster.FormatVersion, 0} {
					require.Nil(t, h.executeRequest(buildRequest(version)).Err)
					require.Equal(t, cluster.FormatVersion, h.store.header.Settings.GetClusterVersion())
				}
				require.NotNil(t, h.monitor.recordHeartbeat(h.running["capture-0"]).Err)
			})
		})
	}
}
