package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAVoterThatStaysBehindWithoutProgressIsStalled(t *testing.T) {
	var progress logProgress
	for step, test := range []struct {
		leaderIndex, appliedIndex uint64
		expected                  []string
	}{
		{10, 10, nil}, {10, 10, nil}, {20, 10, nil}, {30, 10, []string{"voter"}}, {40, 11, nil}, {50, 50, nil},
	} {
		progress.observeStates(test.leaderIndex, map[string]peerState{
			"a": {Name: "voter", IsVoting: true, AppliedIndex: test.appliedIndex},
			"b": {Name: "learner", AppliedIndex: 1},
		})
		require.Equal(t, test.expected, progress.stalledVoters, "step %d", step)
	}
}
