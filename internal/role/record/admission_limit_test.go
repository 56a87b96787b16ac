package record_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// findDiskQuota returns the --disk-quota at which the cameras of startCluster reserve a share of the disk_space limit.
func findDiskQuota(specs []launcher.NodeSpec, cameraCount int, meanMbps, share float64) int64 {
	var demand placement.Demand
	for index := range cameraCount {
		demand = demand.Add(placement.GetDemand(&cluster.CameraSpec{BitrateMbps: getCameraMbps(index, meanMbps)}), 1)
	}
	for diskBytes := int64(10e6); ; diskBytes += diskBytes / 500 {
		nodes := map[string]cluster.Node{}
		for _, spec := range specs {
			nodes[spec.Name] = cluster.Node{
				Name: spec.Name, Machine: spec.Name, Domain: spec.FailureDomain, Role: spec.Role, State: cluster.NodeActive,
				FormatVersion: cluster.FormatVersion, Capacity: cluster.Capacity{DiskBytes: volume.ComputeDefaultCapacity(diskBytes)},
			}
		}
		limits := placement.NewTopology(nodes).ComputeLimits(minCodedRetention)
		limit := limits[slices.IndexFunc(limits, func(limit placement.Limit) bool { return limit.Name == "disk_space" })]
		if limit.GetUsage(demand) <= share*limit.Amount {
			return diskBytes / 10 * 9
		}
	}
}

// BenchmarkFailureAtAdmissionLimit fills the disks at 98% of the admission limit, and erases an encoder or its rack, which
// return empty or stay down. No video may be evicted in the following retention. Each case takes five minutes and 4 GB.
func BenchmarkFailureAtAdmissionLimit(b *testing.B) {
	const cameraCount, meanMbps = 150, 1.0
	for _, shape := range []struct{ machineCount, rackCount int }{{14, 0}, {24, 6}} {
		for _, outcome := range []string{"replaced", "down"} {
			b.Run(fmt.Sprintf("%d_machines_%d_racks_%s", shape.machineCount, shape.rackCount, outcome), func(b *testing.B) {
				specs := launcher.NodeCounts{Control: 1, Capture: 2, Record: shape.machineCount, Detect: 1, Gateway: 1, Racks: shape.rackCount}.BuildSpecs()
				c := startCluster(b, launcher.Options{DiskQuota: 20e9, Retention: minCodedRetention, Nodes: specs}, 0, cameraCount, meanMbps,
					fmt.Sprint("--disk-quota=", findDiskQuota(specs, cameraCount, meanMbps, 0.98)), "--repair-delay=15s")
				time.Sleep(minCodedRetention + 8*time.Second)
				status, err := c.API.GetStatus(b.Context())
				require.NoError(b, err)
				space := status.Resources[slices.IndexFunc(status.Resources, func(resource api.Resource) bool { return resource.Name == "disk_space" })]
				b.ReportMetric(space.Reserved/space.Limit, "reserved-share")
				segments := c.listCodedSegments(b, time.Now())
				erased := c.listDomainMembers(segments[len(segments)-1].ParityMachines[0])
				c.eraseNodes(erased...)
				for _, name := range erased {
					if outcome == "replaced" {
						require.NoError(b, c.GetNode(name).Start())
					}
				}
				runningCount := shape.machineCount
				if outcome == "down" {
					runningCount -= len(erased)
				}
				var repairTime time.Duration
				for erasedAt := time.Now(); time.Since(erasedAt) < minCodedRetention; {
					time.Sleep(2 * time.Second)
					storage := c.getStorage(b)
					if repairTime == 0 && time.Since(erasedAt) > 5*time.Second && storage.Repair.PendingBytes < 1e6 {
						repairTime = time.Since(erasedAt)
					}
				}
				b.ReportMetric(repairTime.Seconds(), "repair-s")
				require.Zero(b, c.sumMetric("faircam_disk_evicted_bytes_total"))
				losses, err := c.API.ListLosses(b.Context())
				require.NoError(b, err)
				require.Empty(b, losses)
				require.Len(b, c.listMetric("faircam_disk_evicted_bytes_total"), runningCount, "no node has exited")
			})
		}
	}
}

// listDomainMembers returns the record nodes in the failure domain of one.
func (c *testCluster) listDomainMembers(name string) (members []string) {
	domain := c.GetNode(name).FailureDomain
	for _, node := range c.ListNodes(cluster.RoleRecord) {
		if node.Name == name || domain != "" && node.FailureDomain == domain {
			members = append(members, node.Name)
		}
	}
	return members
}
