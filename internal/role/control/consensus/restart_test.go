package consensus

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// newStoppedManager returns the manager of a node that has the leader's name, so that it counts as a voter.
func newStoppedManager(t *testing.T, leader *testNode) *Manager {
	manager := &Manager{env: nodetest.NewEnv(t, leader.name, cluster.RoleControl)}
	manager.addPeerAddresses([]string{leader.address})
	require.NoError(t, os.MkdirAll(getDataDirectory(manager.env), 0o700))
	return manager
}

func TestStopTokenIsConfirmedOnceAndOnlyIfItIsTheLatest(t *testing.T) {
	t.Parallel()
	leader := startNodes(t, 1)[0]
	stopped := newStoppedManager(t, leader)
	for name, interfere := range map[string]func(){
		"none":        func() {},
		"redeemed":    func() { require.True(t, stopped.redeemStopToken(t.Context(), leader.address)) },
		"replaced":    stopped.registerStop,
		"heard since": func() { leader.DeleteStopToken(leader.name) },
		"new address": func() { stopped.config.PeerAdvertise += "0" },
	} {
		stopped.registerStop()
		image, err := os.ReadFile(stopped.getStopTokenPath())
		require.NoError(t, err)
		interfere()
		require.NoError(t, os.WriteFile(stopped.getStopTokenPath(), image, 0o600))
		require.Equal(t, name == "none", stopped.redeemStopToken(t.Context(), leader.address), name)
	}
}

func sortLeaderFirst(t *testing.T, nodes []*testNode) {
	require.Eventually(t, func() bool {
		index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.waitUntilVoting(t).IsLeader() })
		nodes[0], nodes[max(index, 0)] = nodes[max(index, 0)], nodes[0]
		return index >= 0
	}, time.Minute, pollInterval)
}

func TestMemberKeepsItsVoteThroughAnOrderlyRestartUnlessThereWasAnElection(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	sortLeaderFirst(t, nodes)
	require.Eventually(t, func() bool { return !nodes[1].isLogIncomplete() }, time.Minute, pollInterval)
	before := nodes[1].waitUntilVoting(t).server
	nodes[1].stop()
	nodes[1].start(t)
	after := nodes[1].waitUntilVoting(t).server
	require.True(t, before.MemberID() == after.MemberID() || before.Term() != after.Term())
}

func TestNodeThatCannotWriteKeepsItsMembership(t *testing.T) {
	manager := &Manager{env: nodetest.NewMemoryNetwork(t).NewEnv(t, "full", cluster.RoleControl)}
	manager.env.Config.DataDir = filepath.Join(t.TempDir(), "unwritable")
	_, err := manager.joinLeader(t.Context(), "leader", startFacts{})
	require.ErrorContains(t, err, "--data-dir must be writable")
}

func TestQuorumSurvivesAFailureWhileACrashedMemberRejoins(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	crashed := nodes[2]
	crashed.stop()
	require.NoError(t, os.RemoveAll(crashed.getStopTokenPath()))
	client := nodetest.NewEnv(t, crashed.name, cluster.RoleControl).Client
	require.Eventually(t, func() bool { // Its first step after the crash.
		ctx, cancel := context.WithTimeout(t.Context(), joinTimeout)
		defer cancel()
		_, err := joinMethod.Call(ctx, client, nodes[0].address, crashed.config.PeerListen)
		return err == nil
	}, time.Minute, pollInterval)
	survivor := nodes[0].waitUntilVoting(t)
	nodes[1].stop()
	crashed.start(t)
	knownbug.ExpectFailure(t, "quorum-lost-during-rejoin", func(t knownbug.T) {
		require.Eventually(t, func() bool { return survivor.hasCaughtUp(context.Background()) }, electionTimeout, pollInterval)
	})
}

func TestThirdNodeJoinsAlthoughItKnowsOnlyTheLeader(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 2)
	sortLeaderFirst(t, nodes)
	third := &testNode{
		name: "control-2", address: loopbacktest.ReserveAddress(t), dataDirectory: t.TempDir(),
		config: Config{PeerListen: loopbacktest.ReserveAddress(t)}, controlAddresses: []string{nodes[0].address},
	}
	third.start(t)
	require.Len(t, third.waitUntilVoting(t).ListMembers(), 3)
}
