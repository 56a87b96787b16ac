package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// registerRecordNodes restarts the first count record nodes with changed registrations.
func (h *harness) registerRecordNodes(count int, change func(index int, node *cluster.Node)) {
	for index := range count {
		change(index, h.startNode(fmt.Sprint("record-", index), cluster.RoleRecord).Registration)
	}
	h.advanceTime(2 * stablePeriod)
}

// requireQuorums checks, for every open epoch, that the members that are up can acknowledge, and whether the
// members of one rack can.
func (h *harness) requireQuorums(isSpanning bool) {
	h.t.Helper()
	for _, camera := range h.store.cameras {
		epoch, _ := camera.GetLatestEpoch()
		running := slices.DeleteFunc(slices.Clone(epoch.Nodeset), func(name string) bool { return h.running[name] == nil })
		require.True(h.t, epoch.HasWriteQuorum(running), "%+v", epoch)
		require.Equal(h.t, isSpanning, !h.store.getLayout().AllowsQuorumInOneDomain(&epoch), "%+v", epoch)
	}
}

func (h *harness) listWarningCodes() (codes []string) {
	for _, warning := range h.reporter.buildStatus().Warnings {
		codes = append(codes, warning.Code)
	}
	return codes
}

func TestEpochsSpanDomainsExceptWhileOnlyOneIsUp(t *testing.T) {
	runHarness(t, 2, 6, 300, func(t *testing.T, h *harness) {
		nameDomain := func(index int, node *cluster.Node) { node.Domain = fmt.Sprint("rack-", index%2) }
		h.registerRecordNodes(6, nameDomain)
		h.advanceTime(time.Minute)
		h.requireQuorums(true)
		require.Contains(t, h.listWarningCodes(), "failure_domain_unnamed")

		for _, name := range []string{"record-1", "record-3", "record-5"} {
			delete(h.running, name)
		}
		h.advanceTime(missedHeartbeatLimit*controlclient.GetHeartbeatInterval(cluster.RoleRecord) + time.Second)
		h.requireQuorums(false)

		h.registerRecordNodes(6, nameDomain)
		h.advanceTime(2 * time.Minute)
		h.requireQuorums(true)
		expectedCommitCount := h.commitCount
		h.advanceTime(2 * time.Minute)
		require.Equal(t, expectedCommitCount, h.commitCount, "the nodesets have converged")

		h.registerRecordNodes(6, func(index int, node *cluster.Node) { node.Domain = fmt.Sprint("rack-", min(index, 1)) })
		require.Contains(t, h.listWarningCodes(), "failure_domain_critical")
	})
}

func TestDecommissionThatOvercommitsNeedsForce(t *testing.T) {
	runHarness(t, 2, 4, 98, func(t *testing.T, h *harness) {
		h.registerRecordNodes(4, func(_ int, node *cluster.Node) { node.Capacity.NetworkBytesPerSecond = 50e6 })
		request := &controlclient.NodeStateRequest{Node: "record-0", State: cluster.NodeDecommissioning}
		require.ErrorContains(t, h.members.setNodeState(request), "--force")
		require.Equal(t, cluster.NodeActive, h.store.nodes["record-0"].State)
		request.IsForced = true
		require.Nil(t, h.members.setNodeState(request))
	})
}

func TestDeadNodeIsRemovedOnceEveryPartnerHasReported(t *testing.T) {
	runHarness(t, 2, 4, 20, func(t *testing.T, h *harness) {
		reportRemaining := func(name string, size int64) {
			h.running[name].Report.Record = &cluster.RecordReport{
				Repair: cluster.RepairReport{EvacuationBytes: map[string]int64{"record-0": size}},
			}
			h.advanceTime(time.Second)
		}
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		delete(h.running, "record-0")
		h.advanceTime(10 * time.Second)
		require.False(t, h.store.nodes["record-0"].IsDeclaredDead(), "it was running when the admin decided")
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		reportRemaining("record-1", 500)
		require.EqualValues(t, 500, h.members.getDecommissionProgress(h.store.nodes["record-0"]).RemainingBytes)
		reportRemaining("record-1", 0)
		reportRemaining("record-2", 0)
		require.Equal(t, []string{"record-3"}, h.members.getDecommissionProgress(h.store.nodes["record-0"]).WaitingFor)
		require.Equal(t, cluster.NodeDecommissioning, h.store.nodes["record-0"].State)
		reportRemaining("record-3", 0)
		require.Equal(t, cluster.NodeRemoved, h.store.nodes["record-0"].State)
	})
}

func TestFailedDiskOfTheOnlyMachineOfADomainStopsNoCamera(t *testing.T) {
	for _, diskBytes := range []int64{100e6, 10e12} {
		runHarness(t, 1, 3, 8, func(t *testing.T, h *harness) {
			register := func(loneCapacity cluster.Capacity) {
				h.registerRecordNodes(3, func(index int, node *cluster.Node) {
					node.Domain, node.Capacity = "rack-a", cluster.Capacity{DiskBytes: diskBytes}
					if index == 2 {
						node.Domain, node.Capacity = "rack-b", loneCapacity
					}
				})
				h.advanceTime(scanInterval)
			}
			register(cluster.Capacity{DiskBytes: diskBytes})
			h.requireQuorums(true)

			register(cluster.Capacity{DiskBytes: 1, HasFailedDisk: true})
			expectedEpoch := h.store.cameras["0"].LastEpoch
			h.advanceTime(time.Minute)
			require.Equal(t, expectedEpoch, h.store.cameras["0"].LastEpoch, "the nodesets have converged")
			for _, camera := range h.store.cameras {
				epoch, _ := camera.GetLatestEpoch()
				require.True(t, epoch.HasWriteQuorum([]string{"record-0", "record-1"}), "%+v", epoch)
			}

			register(cluster.Capacity{DiskBytes: diskBytes})
			h.requireQuorums(true)
		})
	}
}

func TestNodesetsHaveSpaceOnRunningNodesAsSoonAsARackIsDown(t *testing.T) {
	runHarness(t, 2, 6, 60, func(t *testing.T, h *harness) {
		h.registerRecordNodes(6, func(index int, node *cluster.Node) {
			node.Domain, node.Capacity.IsFull = fmt.Sprint("rack-", index/2), index == 2
		})
		h.advanceTime(time.Minute)
		delete(h.running, "record-0")
		delete(h.running, "record-1")
		h.advanceTime(memberDownTimeout / 4)
		for _, camera := range h.store.cameras {
			epoch, _ := camera.GetLatestEpoch()
			withSpace := epoch.ListOtherMembers([]string{"record-0", "record-1", "record-2"})
			require.True(t, epoch.HasWriteQuorum(withSpace), "%+v", epoch)
		}
	})
}
