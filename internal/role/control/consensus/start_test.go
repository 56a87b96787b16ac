package consensus

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChooseAction(t *testing.T) {
	type peers = map[string]peerState
	fresh, starting := peerState{IsFresh: true}, peerState{}
	follower, leader := peerState{IsVoting: true, VoterCount: 3}, peerState{IsVoting: true, IsLeader: true, VoterCount: 3}
	for name, test := range map[string]struct {
		facts    startFacts
		expected startAction
	}{
		"first start":                {startFacts{peers: peers{"a": fresh}, isInitialMember: true}, actionBootstrap},
		"first start, alone":         {startFacts{isInitialMember: true}, actionWait},
		"new machine, fresh cluster": {startFacts{peers: peers{"a": fresh, "b": fresh}}, actionWait},
		"new machine":                {startFacts{peers: peers{"a": leader}}, actionRejoin},
		"empty disk, cold start": {
			startFacts{peers: peers{"a": starting, "b": fresh}, isInitialMember: true}, actionWait,
		},
		"restart":                    {startFacts{peers: peers{"a": leader, "b": follower}, hasLog: true}, actionRejoin},
		"restart during an election": {startFacts{peers: peers{"a": follower, "b": follower}, hasLog: true}, actionWait},
		"peers cannot reach each other": {
			startFacts{peers: peers{"a": follower, "b": follower}, hasLog: true, electionOverdue: true}, actionResume,
		},
		"the quorum needs this node": {startFacts{peers: peers{"a": follower}, hasLog: true}, actionResume},
		"cold start":                 {startFacts{peers: peers{"a": starting}, hasLog: true}, actionResume},
	} {
		test.facts.initialMemberCount, test.facts.hasDiscovered = 3, true
		action, _ := test.facts.chooseAction()
		assert.Equal(t, test.expected, action, name)
	}
}

func TestConfigErrorsNameTheFlag(t *testing.T) {
	for expected, config := range map[string]Config{
		`--initial-cluster entry "a"`:     {InitialCluster: []string{"a"}},
		`--initial-cluster entry "a=h:2"`: {InitialCluster: []string{"a=h:1", "a=h:2"}},
		`--peer-advertise "0.0.0.0:7380"`: {PeerListen: "0.0.0.0:7380"},
	} {
		_, err := config.resolve("a", false)
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzResolveConfig(f *testing.F) {
	f.Add("a=127.0.0.1:1", " b=[::1]:2")
	f.Fuzz(func(t *testing.T, first, second string) {
		config := Config{PeerListen: "127.0.0.1:7380", InitialCluster: []string{first, second}}
		if members, err := config.resolve("a", false); err == nil {
			require.Len(t, members, 2)
			require.NotEmpty(t, config.PeerAdvertise)
		}
	})
}
