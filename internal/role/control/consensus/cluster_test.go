package consensus

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const guardKey = "guard"

// testNode runs a Manager as the control role does: it restarts a member that stops, and maintains one that leads.
type testNode struct {
	stalledVoters atomic.Value // the latest result of Maintain
	*Manager
	name, address, dataDirectory string
	config                       Config
	controlAddresses             []string
	stop                         func()
}

func startNodes(t *testing.T, count int) (nodes []*testNode) {
	var addresses, initialCluster []string
	for index := range count {
		added := &testNode{
			name: fmt.Sprint("control-", index), address: loopbacktest.ReserveAddress(t), dataDirectory: t.TempDir(),
			config: Config{PeerListen: loopbacktest.ReserveAddress(t)},
		}
		nodes, addresses = append(nodes, added), append(addresses, added.address)
		initialCluster = append(initialCluster, added.name+"="+added.config.PeerListen)
	}
	for _, n := range nodes {
		n.controlAddresses, n.config.InitialCluster = addresses, initialCluster
		n.start(t)
	}
	for _, n := range nodes {
		n.waitUntilVoting(t)
	}
	return nodes
}

func (n *testNode) start(t *testing.T) {
	env := nodetest.NewEnv(t, n.name, cluster.RoleControl, func(config *node.Config) {
		config.DataDir, config.Listen, config.Control = n.dataDirectory, n.address, n.controlAddresses
	})
	manager, err := NewManager(env, n.config, func(string) bool { return true })
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			member, err := manager.Start(ctx)
			assert.True(t, err == nil || ctx.Err() != nil, "Start returned %v", err)
			for err == nil && !isClosed(member.Stopped()) && !isClosed(member.Superseded()) &&
				concurrency.Sleep(ctx, pollInterval) {
				if member.IsLeader() {
					n.stalledVoters.Store(manager.Maintain(ctx, n.controlAddresses))
				}
			}
			manager.Stop()
		}
	})
	n.Manager, n.stop = manager, sync.OnceFunc(func() {
		cancel()
		group.Wait()
		env.Close()
	})
	t.Cleanup(n.stop)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (n *testNode) waitUntilVoting(t *testing.T) (member *Member) {
	require.Eventually(t, func() bool {
		member = n.member.Load()
		return member != nil && member.generation == n.GetGeneration().Number && member.isVoting() &&
			member.hasCaughtUp(t.Context())
	}, time.Minute, pollInterval, "%s votes", n.name)
	return member
}

// putKey repeats the commit during an election.
func (n *testNode) putKey(t *testing.T, key string) {
	member := n.waitUntilVoting(t)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := member.Commit(ctx, guardKey, 0, []Entry{{Key: key, Value: []byte(key)}})
		return err == nil
	}, time.Minute, pollInterval)
}

func (n *testNode) listKeys(t *testing.T) (keys []string) {
	_, err := n.waitUntilVoting(t).readAll(t.Context(), func(changes Changes) error {
		for _, entry := range changes.Entries {
			keys = append(keys, entry.Key)
		}
		return nil
	})
	require.NoError(t, err)
	return keys
}

func TestCommitIsAtomicGuardedAndWatched(t *testing.T) {
	t.Parallel()
	member := startNodes(t, 1)[0].waitUntilVoting(t)
	first, err := member.Commit(t.Context(), guardKey, 0, []Entry{{guardKey, []byte("1")}, {"a", []byte("1")}})
	require.NoError(t, err)
	watched := make(chan Changes, 2)
	go func() {
		_ = member.Watch(t.Context(), func(changes Changes) error { watched <- changes; return nil })
	}()
	assert.Equal(t, Changes{[]Entry{{"a", []byte("1")}, {guardKey, []byte("1")}}, first}, <-watched)

	for _, entries := range [][]Entry{nil, {{"b", []byte("2")}}} {
		_, err = member.Commit(t.Context(), guardKey, first-1, entries)
		require.ErrorIs(t, err, ErrGuardChanged)
	}
	entries := []Entry{{guardKey, []byte("2")}, {Key: "a"}}
	second, err := member.Commit(t.Context(), guardKey, first, entries)
	require.NoError(t, err)
	assert.Equal(t, Changes{entries, second}, <-watched)
	revision, err := member.GetModRevision(t.Context(), guardKey)
	require.NoError(t, err)
	assert.Equal(t, second, revision)
}

func TestRolledBackMemberRejoinsUnderANewID(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	rolledBack := nodes[0]
	rolledBack.stop()
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(rolledBack.dataDirectory)))
	rolledBack.start(t)
	previousID := rolledBack.waitUntilVoting(t).server.MemberID()
	rolledBack.putKey(t, "after-the-image")

	rolledBack.stop()
	rolledBack.dataDirectory = image
	rolledBack.start(t)
	member := rolledBack.waitUntilVoting(t)
	assert.NotEqual(t, previousID, member.server.MemberID())
	assert.Len(t, member.ListMembers(), 3)
	assert.Equal(t, []string{"after-the-image"}, rolledBack.listKeys(t))
}

func TestRepeatedRecoveriesKeepTheLogAndSurviveRestarts(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	var expected []string
	for round, survivor := range nodes[:2] {
		expected = append(expected, fmt.Sprint("key-", round))
		survivor.putKey(t, expected[round])
		lost := slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n == survivor })
		for _, n := range lost {
			n.stop()
		}
		require.Eventually(t, func() bool {
			_, err := survivor.recoverQuorum(t.Context(), rpc.Empty{})
			return err == nil
		}, time.Minute, pollInterval)
		assert.Equal(t, []string{survivor.name}, slices.Collect(maps.Keys(survivor.waitUntilVoting(t).ListMembers())))

		survivor.stop()
		for _, n := range slices.Concat([]*testNode{survivor}, lost) {
			n.start(t)
		}
		for _, n := range nodes {
			require.Eventually(t, func() bool {
				return n.GetGeneration() == survivor.GetGeneration()
			}, time.Minute, pollInterval)
			assert.Equal(t, expected, n.listKeys(t), n.name)
		}
	}
}

// net/http reads the proxy variables once, so the test runs in a new process. It sends no request.
func TestPeerTransportIgnoresTheProxyVariables(t *testing.T) {
	const proxy = "http://127.0.0.1:1"
	if os.Getenv("HTTPS_PROXY") != proxy {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "HTTPS_PROXY="+proxy, "NO_PROXY=", "no_proxy=")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	_, err := NewManager(nodetest.NewEnv(t, "control", cluster.RoleControl), Config{PeerListen: "127.0.0.1:7380"}, nil)
	require.NoError(t, err)
	peerTransport, err := transport.NewTransport(transport.TLSInfo{}, time.Second)
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodGet, "https://control.invalid:7380/raft", nil)
	require.NoError(t, err)
	selected, err := peerTransport.Proxy(request)
	require.NoError(t, err)
	assert.Nil(t, selected)
}

func TestMinorityNeitherCommitsNorConfirmsItsGuard(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	nodes[0].putKey(t, "before")
	member := nodes[0].waitUntilVoting(t)
	nodes[1].stop()
	nodes[2].stop()
	for _, entries := range [][]Entry{nil, {{"uncertain", []byte("1")}}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := member.Commit(ctx, guardKey, 0, entries)
		cancel()
		require.Error(t, err)
	}
	nodes[1].start(t)
	nodes[2].start(t)
	for _, n := range nodes {
		assert.Contains(t, n.listKeys(t), "before")
	}
}
