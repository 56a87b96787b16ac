package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/cluster"
)

// describeIndex returns what SetCamera and SetNode derive, without the order of the cameras.
func describeIndex(s *State) map[string]string {
	lines := map[string]string{}
	for id, c := range s.cameras {
		lines[id] = fmt.Sprint(c.getAssignment(), c.demand, c.site.name, c.site.bitrate, c.site.cameraCounts[c.owner], c.isCritical,
			c.trial != nil, c.trial != nil && c.trial.replacesStandby)
	}
	for _, n := range s.nodes {
		lines[n.Name] = fmt.Sprint(len(n.cameras), n.demand, n.reserved, n.utilization, n.standbyCount, n.standbyDemand,
			len(n.standbyCounts), n.isDead, n.rank)
	}
	return lines
}

func TestFollowedStateEqualsOneThatIsBuiltAtTheElection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeNames, followed, stored := []string{"a", "b", "c"}, NewState(), map[string]*cluster.Camera{}
		for range rapid.IntRange(1, 20).Draw(t, "change count") {
			names := rapid.Permutation(append(nodeNames, "", "")).Draw(t, "nodes")
			next := &cluster.Camera{ID: fmt.Sprint(rapid.IntRange(0, 2).Draw(t, "id")), Owner: names[0], Standby: names[1], Candidate: names[2]}
			next.Spec = cluster.CameraSpec{
				BitrateMbps: float64(rapid.IntRange(1, 8).Draw(t, "bitrate")), Site: rapid.SampledFrom([]string{"north", "south"}).Draw(t, "site"),
				Priority: rapid.SampledFrom([]cluster.Priority{cluster.PriorityNormal, cluster.PriorityCritical}).Draw(t, "priority"),
			}
			if stored[next.ID] = next; rapid.IntRange(0, 5).Draw(t, "deletion") == 0 {
				delete(stored, next.ID)
			}
			followed.FollowCamera(next.ID, stored[next.ID])
		}
		built := NewState()
		for _, name := range nodeNames {
			added := cluster.Node{Name: name, Role: cluster.RoleCapture, State: cluster.NodeActive, Capacity: cluster.Capacity{Cores: 2}}
			built.SetNode(added)
			followed.SetNode(added)
		}
		for _, camera := range stored {
			built.SetCamera(camera)
		}
		require.Equal(t, describeIndex(built), describeIndex(followed))
	})
}
