package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// runHalls runs test on three halls of three machines. The capture, record and detect nodes of machine N have the number
// N, and are in hall N modulo 3. With isDedicated each node has a machine of its own.
func runHalls(t *testing.T, isDedicated bool, test func(*testing.T, *harness)) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		for index := range 9 {
			for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
				node := h.startNode(fmt.Sprintf("%s-%d", role, index), role).Registration
				node.Domain = fmt.Sprint("hall-", index%3)
				if !isDedicated {
					node.Machine = fmt.Sprint("machine-", index)
				}
			}
		}
		h.advanceTime(time.Second)
		for index := range 90 {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4})
		}
		h.advanceTime(2 * stablePeriod)
		test(t, h)
	})
}

// stopNodes returns the names of the nodes for which isSelected is true, which send no more heartbeats.
func (h *harness) stopNodes(isSelected func(cluster.Node) bool) (names []string) {
	for name, node := range h.store.nodes {
		if isSelected(node) {
			names = append(names, name)
			delete(h.running, name)
		}
	}
	return names
}

func (h *harness) listDownNodes() (names []string) {
	for name, node := range h.store.nodes {
		if node.DownSince != 0 {
			names = append(names, name)
		}
	}
	return names
}

func TestNodesOfAFailedUnitAreDownTogetherAndGetNoEpoch(t *testing.T) {
	isInHall := func(node cluster.Node) bool { return node.Domain == "hall-0" }
	for name, test := range map[string]struct {
		isDedicated, hasElection bool
		isSelected               func(cluster.Node) bool
	}{
		"machine":             {isSelected: func(node cluster.Node) bool { return node.Machine == "machine-0" }},
		"hall":                {isSelected: isInHall},
		"hall with leader":    {isSelected: isInHall, hasElection: true},
		"dedicated machines":  {isSelected: isInHall, isDedicated: true},
		"dedicated, election": {isSelected: isInHall, isDedicated: true, hasElection: true},
	} {
		t.Run(name, func(t *testing.T) {
			runHalls(t, test.isDedicated, func(t *testing.T, h *harness) {
				stopped, failedAt := h.stopNodes(test.isSelected), h.clock.Now()
				if test.hasElection {
					h.electLeader(h.store.clone())
				}
				h.advanceTime(1500 * time.Millisecond)
				require.ElementsMatch(t, stopped, h.listDownNodes())
				var newEpochCount int
				for _, camera := range h.store.cameras {
					if epoch, _ := camera.GetLatestEpoch(); epoch.OpenedAt > failedAt {
						newEpochCount++
						require.Len(t, epoch.Nodeset, 4)
						for _, member := range epoch.Nodeset {
							require.NotContains(t, stopped, member)
						}
					}
				}
				require.Equal(t, len(stopped)/3*10, newEpochCount)
			})
		})
	}
}

func TestCrashOfCaptureProcessesShortensNoOtherTimeout(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		stopped := h.stopNodes(func(node cluster.Node) bool {
			return node.Domain == "hall-0" && node.Role == cluster.RoleCapture
		})
		h.advanceTime(5 * time.Second)
		require.ElementsMatch(t, stopped, h.listDownNodes())

		// A later pause has its usual timeout, also at a leader that finds the capture nodes dead.
		h.stopNodes(func(node cluster.Node) bool { return strings.HasPrefix(node.Name, "record-0") })
		h.advanceTime(3 * time.Second)
		h.electLeader(h.store.clone())
		h.advanceTime(3 * time.Second)
		require.ElementsMatch(t, stopped, h.listDownNodes())
	})
}

func TestSuccessorOfADeadNodeGetsItsEpochWithTheMove(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		const token, nodeWithoutToken = 77, "capture-1"
		for name, heartbeat := range h.running {
			if name != nodeWithoutToken {
				heartbeat.Report.EpochToken = token
			}
		}
		stopped, failedAt := h.stopNodes(func(node cluster.Node) bool { return node.Domain == "hall-0" }), h.clock.Now()
		h.advanceTime(1500 * time.Millisecond)
		var movedCount int
		for _, camera := range h.store.cameras {
			if epoch, _ := camera.GetLatestEpoch(); camera.LastMove.Time > failedAt {
				movedCount++
				require.Equal(t, camera.Owner, epoch.Owner)
				require.Equal(t, camera.Owner != nodeWithoutToken, epoch.RequestID == token)
				require.False(t, epoch.IsPlanned)
				require.NotSubset(t, stopped, epoch.Nodeset[:1])
			}
		}
		require.Equal(t, 30, movedCount)
	})
}

func TestSuccessorOfAnOwnerThatClosesFirstGetsItsEpochWithTheMove(t *testing.T) {
	runHarness(t, 2, 2, 1, func(t *testing.T, h *harness) {
		const token = 77
		owner := h.store.cameras["0"].Owner
		for name, heartbeat := range h.running {
			if heartbeat.Report.Capture != nil && name != owner {
				heartbeat.Report.EpochToken = token
				heartbeat.Report.Capture.Sessions = []cluster.SessionReport{{Camera: "0", IsRefused: true}}
			}
		}
		h.changeNodeState(owner, cluster.NodeDraining)
		h.advanceTime(5 * time.Second)
		camera := h.store.cameras["0"]
		epoch, _ := camera.GetLatestEpoch()
		require.True(t, camera.LastMove.ClosesFirst)
		require.NotEqual(t, owner, epoch.Owner)
		require.EqualValues(t, token, epoch.RequestID)
		require.True(t, epoch.IsPlanned)
	})
}
