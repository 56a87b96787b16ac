package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestFirstMachineCreatesAClusterOnlyOnce(t *testing.T) {
	t.Parallel()
	first := &testNode{
		name: "first", address: loopbacktest.ReserveAddress(t), dataDirectory: t.TempDir(),
		config: Config{PeerListen: loopbacktest.ReserveAddress(t)},
	}
	first.controlAddresses = []string{first.address}
	require.NoError(t, PermitBootstrap(first.dataDirectory))
	first.start(t)
	require.Eventually(t, func() bool { return !first.mayBootstrap() }, time.Minute, pollInterval)
	first.putKey(t, "key")
	first.stop()

	first.dataDirectory = t.TempDir()
	first.start(t)
	action, _ := first.collectFacts(t.Context(), time.Time{}).chooseAction()
	require.Equal(t, actionWait, action)
}

func TestNodeWithoutALogDoesNotRecoverBesideASurvivor(t *testing.T) {
	for name, test := range map[string]struct {
		survivor   peerState
		replyDelay time.Duration
		expected   string
	}{
		"running":                {peerState{IsVoting: true, VoterCount: 3, AppliedIndex: 9}, 0, "more recent state"},
		"between start attempts": {peerState{}, 0, "more recent state"},
		"slow leader":            {peerState{IsVoting: true, IsLeader: true}, 2 * queryTimeout, "leads"},
	} {
		clocktest.Run(t, func(t *testing.T) {
			network := nodetest.NewMemoryNetwork(t)
			test.survivor.Name, test.survivor.Generation = "survivor", cluster.ControlGeneration{Number: 1}
			exchangeStateMethod.Handle(network.NewEnv(t, "survivor", cluster.RoleControl).Server, rpc.FromControl,
				func(context.Context, []string) (peerState, error) {
					time.Sleep(test.replyDelay)
					return test.survivor, nil
				})
			manager := &Manager{env: network.NewEnv(t, "empty", cluster.RoleControl)}
			manager.generation.Store(&test.survivor.Generation)
			manager.addPeerAddresses([]string{"survivor"})
			require.ErrorContains(t, manager.checkQuorumIsLost(t.Context()), test.expected, name)
		})
	}
}
