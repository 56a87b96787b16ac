package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// newClusterWithEmptyNode returns 30 loaded nodes and one, named empty, without cameras.
func newClusterWithEmptyNode() (*State, map[string]Report) {
	state, reports := placeCameras(30, 1200)
	state.SetNode(cluster.Node{
		Name: "empty", Machine: "empty", Role: cluster.RoleCapture, State: cluster.NodeActive,
		Capacity: cluster.Capacity{Cores: 6, NetworkBytesPerSecond: 6e8, SetupSlotCount: 2},
	})
	reports["empty"] = reports["capture-0"]
	return state, reports
}

// reportUnreachableRecordNodes makes name report two record nodes, which the leader last heard silence ago.
func reportUnreachableRecordNodes(reports map[string]Report, name string, silence time.Duration) {
	report := reports[name]
	report.Capture = &cluster.CaptureReport{UnreachableRecordNodes: []string{"record-0", "record-1"}}
	report.RecordSilences = map[string]time.Duration{"record-0": silence, "record-1": silence}
	reports[name] = report
}

// failFirstNodes returns how many cameras each successor gets when nodeCount nodes are dead at 2 s.
func failFirstNodes(state *State, reports map[string]Report, nodeCount int) map[string]int {
	for index := range nodeCount {
		reports[fmt.Sprint("capture-", index)] = Report{Silence: time.Minute}
	}
	counts := map[string]int{}
	for _, change := range Plan(state, reports, toTime(2)) {
		if change.Move != nil {
			counts[change.Owner]++
		}
	}
	return counts
}

func requireEvenShare(t *testing.T, counts map[string]int, name string) {
	sorted := slices.Sorted(maps.Values(counts))
	require.Greater(t, len(sorted), 10, "successors: %v", counts)
	require.LessOrEqual(t, counts[name], 2*sorted[len(sorted)/2], "successors: %v", counts)
}

// A node without cameras has no link to the failed rack's record nodes, which are not yet down.
func TestFailedRecordNodesDoNotSendARackToTheNodeWithoutLinks(t *testing.T) {
	state, reports := newClusterWithEmptyNode()
	for index := range 30 {
		reportUnreachableRecordNodes(reports, fmt.Sprint("capture-", index), 3*time.Second)
	}
	requireEvenShare(t, failFirstNodes(state, reports, 10), "empty")
}

func TestNodeThatCannotReachWorkingRecordNodesGetsNoCameraInAFailover(t *testing.T) {
	state, reports := newClusterWithEmptyNode()
	reportUnreachableRecordNodes(reports, "empty", time.Second)
	counts := failFirstNodes(state, reports, 10)
	require.Greater(t, len(counts), 10)
	require.Zero(t, counts["empty"])
}

func TestOnlyHealthyNodeSharesAFailoverWithUnprovenOnes(t *testing.T) {
	state, reports := newClusterWithEmptyNode()
	for _, n := range state.nodes {
		n.isLimited = n.Name != "empty"
	}
	requireEvenShare(t, failFirstNodes(state, reports, 10), "empty")
}

func TestCriticalCamerasFailOverBeforeTheOthers(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		state, reports := placeCameras(6, 240)
		planMoves := func(seconds float64) (moves []Change) {
			reports["capture-0"] = Report{Silence: toDuration(seconds)}
			return slices.DeleteFunc(Plan(state, reports, toTime(10+seconds)), func(change Change) bool { return change.Move == nil })
		}
		require.Empty(t, planMoves(0.6))
		promotions := planMoves(1.1)
		require.NotEmpty(t, promotions)
		for _, move := range promotions {
			require.True(t, state.cameras[move.Camera].isCritical)
			camera := cluster.Camera{
				ID: move.Camera, Owner: move.Owner, Standby: move.Standby, Epochs: []cluster.Epoch{{Owner: "capture-0"}, {Owner: move.Owner}},
				Spec: cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical},
			}
			if isSealed {
				camera.Epochs[0].Seal = &cluster.Seal{}
			}
			state.SetCamera(&camera)
		}
		require.Equal(t, isSealed, len(planMoves(1.2)) > 0)
		planMoves(1.11 + maxPromotionWait.Seconds())
		require.Empty(t, state.nodesByName["capture-0"].cameras)
	}
}
