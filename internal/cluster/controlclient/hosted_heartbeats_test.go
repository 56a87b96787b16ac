package controlclient

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// hostedMachine is a leader, and the nodes of one process, which are named after their roles.
type hostedMachine struct {
	control  *node.Env
	envs     map[cluster.Role]*node.Env
	clients  map[cluster.Role]*Client
	stopHost context.CancelFunc

	mutex    sync.Mutex
	arrivals map[cluster.Role][]time.Time
}

func startHostedMachine(t *testing.T) *hostedMachine {
	network, shared := nodetest.NewMemoryNetwork(t), make(chan controlenv.HostedHeartbeat)
	m := &hostedMachine{
		control: network.NewEnv(t, "control", cluster.RoleControl), envs: map[cluster.Role]*node.Env{},
		clients: map[cluster.Role]*Client{}, arrivals: map[cluster.Role][]time.Time{},
	}
	ServeHeartbeats(m.control.Server, func(_ context.Context, peer rpc.Peer, heartbeat *Heartbeat) HeartbeatReply {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		require.Equal(t, peer.Name, heartbeat.Incarnation)
		m.arrivals[peer.Role] = append(m.arrivals[peer.Role], time.Now())
		return HeartbeatReply{Time: m.control.Clock.Now(), SlowMachine: peer.Name}
	})
	for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
		m.envs[role] = network.NewEnv(t, string(role), role)
		env := m.envs[role].GetControlEnvironment()
		env.ControlAddresses, env.Incarnation = []string{"control"}, env.Name
		env.HostedHeartbeats, env.IsHosted = shared, role != cluster.RoleCapture
		ctx, cancel := context.WithCancel(t.Context())
		client := &Client{env: env, role: role, view: newView(), router: newRouter(ctx, "control")}
		client.view.applyUpdate(&ViewUpdate{Revision: 1, Settings: cluster.Settings{ClusterVersion: cluster.FormatVersion3}}, false)
		client.lastReply.Store(&receivedReply{})
		client.SetCapacity(cluster.Capacity{})
		client.group.Go(func() { client.sendHeartbeats(ctx) })
		t.Cleanup(func() {
			cancel()
			client.group.Wait()
		})
		if m.clients[role] = client; !env.IsHosted {
			m.stopHost = cancel
		}
	}
	m.observeArrivals()
	return m
}

// observeArrivals returns the heartbeats of the next 10 s.
func (m *hostedMachine) observeArrivals() map[cluster.Role][]time.Time {
	m.mutex.Lock()
	clear(m.arrivals)
	m.mutex.Unlock()
	time.Sleep(10 * time.Second)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.arrivals)
}

func requireRegularHeartbeats(t *testing.T, role cluster.Role, times []time.Time) {
	require.InDelta(t, 10*time.Second/GetHeartbeatInterval(role), len(times), 2)
	for index := 1; index < len(times); index++ {
		require.LessOrEqual(t, times[index].Sub(times[index-1]), GetHeartbeatInterval(role)+hostTimeout)
	}
}

func TestNodesOfOneProcessShareTheFramesOfTheCaptureNode(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m := startHostedMachine(t)
		arrivals := m.observeArrivals()
		for role, client := range m.clients {
			requireRegularHeartbeats(t, role, arrivals[role])
			require.Subset(t, arrivals[cluster.RoleCapture], arrivals[role])
			require.EqualValues(t, role, client.GetSlowMachine(), "each node gets its own reply")
		}
	})
}

func TestHostedNodesSendTheirOwnHeartbeatsWithoutTheirHost(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m := startHostedMachine(t)
		m.stopHost()
		arrivals := m.observeArrivals()
		for _, role := range node.HostedRoles {
			requireRegularHeartbeats(t, role, arrivals[role])
		}
	})
}

func TestHostCarriesNoHeartbeatOfARevokedOrPartitionedNode(t *testing.T) {
	for name, cutOff := range map[string]func(*hostedMachine){
		"revoked": func(m *hostedMachine) {
			m.control.Server.Revocations.Revoke("record", 1<<62)
		},
		"blocked by control": func(m *hostedMachine) {
			m.control.Partition.SetRules(rpc.PartitionRules{BlockFrom: []string{"record"}})
		},
		"blocked by itself": func(m *hostedMachine) {
			m.envs[cluster.RoleRecord].Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"control"}})
		},
	} {
		clocktest.Run(t, func(t *testing.T) {
			m := startHostedMachine(t)
			cutOff(m)
			arrivals := m.observeArrivals()
			require.Empty(t, arrivals[cluster.RoleRecord], name)
			requireRegularHeartbeats(t, cluster.RoleDetect, arrivals[cluster.RoleDetect])
			m.control.Partition.SetRules(rpc.PartitionRules{})
			m.envs[cluster.RoleRecord].Partition.SetRules(rpc.PartitionRules{})
			time.Sleep(time.Second)
		})
	}
}

func TestHostedHeartbeatWithAnUnknownTokenIsRefused(t *testing.T) {
	for _, token := range []string{"", "guessed"} {
		forged, err := cbor.Marshal(Heartbeat{Name: "record", LinkToken: token})
		require.NoError(t, err)
		var reply HeartbeatReply
		require.NoError(t, Decoder.Unmarshal(new(linkServer).answerHosted(t.Context(), []cbor.RawMessage{forged})[0], &reply))
		require.ErrorIs(t, reply.Err, ErrUnavailable)
	}
}
