package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// unmeasuredSubstreamCores applies to a capture node until it has measured a camera. It is the cost of 640x360 at
	// 1 Mbit/s if every frame must be decoded.
	unmeasuredSubstreamCores = 0.03
	// rateHeadroom lets every camera exceed its declared bitrate by half.
	rateHeadroom = 2.0 / 3
	// MaxCaptureShare is the largest share of any capture resource that admission reserves.
	MaxCaptureShare = 0.75
	// UsableDiskShare leaves space for uneven nodes, for holds and for repair.
	UsableDiskShare = 0.95
	// UsableDetectionShare is the part of the detect nodes' rate that the guaranteed samples may reserve.
	UsableDetectionShare = 0.9
)

// DiskBandwidth is the Name of the Limit on the record nodes' disk write rate.
const DiskBandwidth = "disk_bandwidth"

// DecodeCPU is the Name of the Limit on the substreams whose guaranteed samples the capture nodes can decode.
const DecodeCPU = "decode_cpu"

// resource is one dimension of admission.
type resource struct {
	name, unit  string
	role        cluster.Role
	usableShare float64
	getSupply   func(cluster.Capacity) float64
	getUsage    func(demand Demand, storage storageSettings) float64
}

// storageSettings has what the use of disk space depends on, besides the cameras.
type storageSettings struct {
	retention, segmentDuration time.Duration
	code                       Code
}

func getNetworkSupply(c cluster.Capacity) float64 { return c.NetworkBytesPerSecond }

func getReplicatedRate(d Demand, _ storageSettings) float64 {
	return cluster.WriteCopyCount * float64(d.MainBytesPerSecond)
}

var resources = []resource{
	{
		"capture_network", "B/s", cluster.RoleCapture, rateHeadroom, getNetworkSupply,
		func(d Demand, s storageSettings) float64 {
			return getReplicatedRate(d, s) + float64(d.SubBytesPerSecond)
		},
	},
	{
		"encoder_cpu", "B/s", cluster.RoleCapture, rateHeadroom,
		func(c cluster.Capacity) float64 { return c.EncodeBytesPerSecond },
		func(d Demand, _ storageSettings) float64 {
			return float64(d.MainBytesPerSecond + d.StandbyBytesPerSecond)
		},
	},
	{
		DecodeCPU, "substreams", cluster.RoleCapture, MaxCaptureShare,
		func(c cluster.Capacity) float64 {
			return c.Cores / cmp.Or(c.CoresPerSubstream, unmeasuredSubstreamCores)
		},
		func(d Demand, _ storageSettings) float64 { return float64(d.DecoderCount) },
	},
	{"record_network", "B/s", cluster.RoleRecord, rateHeadroom, getNetworkSupply, getReplicatedRate},
	{
		DiskBandwidth, "B/s", cluster.RoleRecord, 1, // A node's declared bandwidth already leaves the headroom.
		func(c cluster.Capacity) float64 { return c.DiskBytesPerSecond },
		func(d Demand, s storageSettings) float64 {
			return getReplicatedRate(d, s) + s.code.computeEncodingRate(d, s.retention)
		},
	},
	{
		"disk_space", "B", cluster.RoleRecord, UsableDiskShare,
		func(c cluster.Capacity) float64 { return float64(c.DiskBytes) },
		func(d Demand, s storageSettings) float64 {
			return s.code.ScaleRates(d.GetStoredRates(s.segmentDuration), d, s.retention).ComputeStoredBytes(s.retention)
		},
	},
	{
		"detection", "frames/s", cluster.RoleDetect, UsableDetectionShare,
		func(c cluster.Capacity) float64 { return c.FramesPerSecond },
		func(d Demand, _ storageSettings) float64 { return float64(d.LaneCount) }, // the 1 fps floor
	},
}

// Limit is how much of one resource admission may reserve.
type Limit struct {
	Name, Unit string
	Role       cluster.Role
	Amount     float64
	// MachineAmount is Amount with only a machine in reserve, and TotalAmount without a reserve.
	MachineAmount, TotalAmount float64
	// MinimalAmount is what the largest machines would have as a cluster of the role's minimum size, which has no reserve.
	MinimalAmount float64
	// Unlimited is true when no node declares a capacity for the resource.
	Unlimited bool
	// HasSlack is true when Amount remains after the failure of any one machine that is up.
	HasSlack bool
	// GetUsage returns the amount that a demand reserves.
	GetUsage func(Demand) float64
}

// Limits has one Limit for each resource.
type Limits []Limit

// FindExhausted returns the first resource that a change from the current to the proposed demand would
// take further above its limit. A change that reserves no more than before always fits.
func (l Limits) FindExhausted(current, proposed Demand) (Limit, bool) {
	for _, limit := range l {
		if usage := limit.GetUsage(proposed); !limit.Unlimited && usage > limit.Amount && usage > limit.GetUsage(current) {
			return limit, true
		}
	}
	return Limit{}, false
}

// GetMinMachineCount returns the number of machines without which a data role cannot work.
func GetMinMachineCount(role cluster.Role) int {
	if role == cluster.RoleRecord {
		return cluster.GetRedundancy().GetMinMachineCount()
	}
	return 1
}

// ComputeLimits returns the limits of admission. Each is the capacity of the active nodes without the
// largest failure domain, or without the machines that are down if that is less. A role that cannot survive a domain
// reserves only the largest machine. A role that has only its minimum number
// of machines is admitted without slack.
func (t *Topology) ComputeLimits(retention time.Duration) Limits {
	limits, storage := make(Limits, len(resources)), storageSettings{retention, t.GetSegmentDuration(), t.GetReservedCode()}
	for index, resource := range resources {
		getMachine := func(node cluster.Node) string { return node.Machine }
		isActive := func(node cluster.Node) bool { return node.State == cluster.NodeActive }
		machines := t.listSupplies(resource, isActive, getMachine)
		available := t.listSupplies(resource, cluster.Node.IsAvailable, getMachine)
		domains := t.listSupplies(resource, isActive, cluster.Node.GetFailureDomain)
		minMachineCount := GetMinMachineCount(resource.role)
		limit := Limit{
			Name: resource.name, Unit: resource.unit, Role: resource.role, HasSlack: len(available) > minMachineCount,
			Unlimited: len(available) >= minMachineCount && slices.Max(machines) == 0,
			GetUsage:  func(demand Demand) float64 { return resource.getUsage(demand, storage) },
		}
		supply := sumSupplies(available, resource.role)
		if len(domains) > 1 {
			supply = min(supply, sumSupplies(domains, resource.role))
		}
		limit.TotalAmount = resource.usableShare * supply
		limit.MinimalAmount = resource.usableShare *
			min(supply, sumSupplies(machines[max(len(machines)-minMachineCount, 0):], resource.role))
		if len(machines) > minMachineCount {
			machines = machines[:len(machines)-1]
		}
		supply = min(supply, sumSupplies(machines, resource.role))
		limit.MachineAmount = resource.usableShare * supply
		if len(domains) > 1 && t.canSurviveDomain(resource.role) {
			// With one domain left, both copies are in it.
			remaining := domains[:len(domains)-1]
			if len(remaining) == 1 {
				supply = min(supply, remaining[0])
			} else {
				supply = min(supply, sumSupplies(remaining, resource.role))
			}
		}
		limit.Amount = resource.usableShare * supply
		limits[index] = limit
	}
	return limits
}

// listSupplies returns, in ascending order, the supply of each group of the included nodes.
func (t *Topology) listSupplies(resource resource, isIncluded func(cluster.Node) bool,
	getGroup func(cluster.Node) string) []float64 {
	supplies, sharingCounts := map[string]float64{}, map[string]float64{}
	for _, node := range t.byRole[resource.role] {
		if node.State == cluster.NodeActive && node.Capacity.UnprovenDevice != "" {
			sharingCounts[node.Capacity.UnprovenDevice]++
		}
	}
	for _, node := range t.byRole[resource.role] {
		if isIncluded(node) {
			node.Capacity.DiskBytesPerSecond /= max(sharingCounts[node.Capacity.UnprovenDevice], 1)
			supplies[getGroup(node)] += resource.getSupply(node.Capacity)
		}
	}
	return slices.Sorted(maps.Values(supplies))
}

// sumSupplies returns the usable sum of the supplies of machines or domains, in ascending order. A record
// machine or domain holds at most one copy, so it cannot contribute more than all the others together.
func sumSupplies(supplies []float64, role cluster.Role) float64 {
	var sum float64
	for index, supply := range supplies {
		if role == cluster.RoleRecord && index == len(supplies)-1 {
			supply = min(supply, sum)
		}
		sum += supply
	}
	return sum
}
