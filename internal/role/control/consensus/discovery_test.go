package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestMemberDoesNotTrustItsLogWhileAPeerMayBeSlow(t *testing.T) {
	for _, test := range []struct {
		peers    []string
		elapsed  time.Duration
		expected startAction
	}{
		{[]string{"follower", "slow"}, 2 * time.Second, actionWait},
		{[]string{"follower", "slow"}, pendingPeerTimeout, actionResume},
		{[]string{"follower", "stopped"}, 2 * time.Second, actionResume},
		{[]string{"stopped"}, 2 * time.Second, actionWait},
		{nil, 2 * time.Second, actionResume},
	} {
		clocktest.Run(t, func(t *testing.T) {
			network := nodetest.NewMemoryNetwork(t)
			exchangeStateMethod.Handle(network.NewEnv(t, "follower", cluster.RoleControl).Server, rpc.FromControl,
				func(context.Context, []string) (peerState, error) {
					return peerState{Name: "follower", IsVoting: true, VoterCount: 3}, nil
				})
			exchangeStateMethod.Handle(network.NewEnv(t, "slow", cluster.RoleControl).Server, rpc.FromControl,
				func(context.Context, []string) (peerState, error) {
					<-t.Context().Done()
					return peerState{}, t.Context().Err()
				})
			manager := &Manager{
				env: network.NewEnv(t, "starting", cluster.RoleControl), config: Config{DiscoveryTimeout: time.Second},
			}
			manager.generation.Store(&cluster.ControlGeneration{})
			manager.addPeerAddresses(test.peers)
			facts := manager.collectFacts(t.Context(), time.Now().Add(-test.elapsed))
			facts.hasLog = true
			action, _ := facts.chooseAction()
			assert.Equal(t, test.expected, action, "%+v", test)
		})
	}
}
