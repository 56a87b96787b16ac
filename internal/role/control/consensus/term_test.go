package consensus

import (
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockLogWrites holds, until the test ends, the mutex that etcd takes to write its log. etcd has no hook for its files.
func blockLogWrites(t *testing.T, member *Member) {
	storage := reflect.ValueOf(member.server).Elem().FieldByName("r").FieldByName("storage").Elem().Elem()
	mutex := (*sync.RWMutex)(storage.FieldByName("mux").Addr().UnsafePointer())
	mutex.Lock()
	t.Cleanup(mutex.Unlock)
}

func TestLeaderWhoseDiskHangsLearnsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	sortLeaderFirst(t, nodes)
	hung, first, second := nodes[0].waitUntilVoting(t), nodes[1].waitUntilVoting(t), nodes[2].waitUntilVoting(t)
	blockLogWrites(t, hung)
	require.Eventually(t, func() bool {
		return first.IsLeader() || second.IsLeader()
	}, time.Minute, pollInterval, "another member leads")
	require.Eventually(t, func() bool { return !hung.IsLeader() }, time.Minute, pollInterval, "the hung member has stepped down")
	nodes[1].putKey(t, "during the hang")
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(nodes[1:], func(n *testNode) bool {
			return reflect.DeepEqual(n.stalledVoters.Load(), []string{nodes[0].name})
		})
	}, time.Minute, pollInterval, "the new leader reports the hung member")
}
