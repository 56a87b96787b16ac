package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minColumnCount is the least at which two rows are smaller than a second copy.
	minColumnCount = cluster.ParityRowCount + 1
	// A column is at least as long as its largest camera, which may send maxCameraSkew times the mean.
	maxCameraSkew = 4
	// Padding and uncoded video add these to the space factor. Below these counts, a stripe has few machines or cameras to fill
	// its columns with (journal/parity.md).
	largeClusterOverhead, smallClusterOverhead      = 0.025, 0.07
	largeClusterMachineCount, largeGroupCameraCount = 24, 48
)

// Code is the parity that some record machines support. The zero value is none.
type Code struct {
	ColumnCount int
	// slotCount is the number of shards that the failure domains can take together.
	machineCount, slotCount int
	// sharesRowDomain means that both rows must be in one failure domain. The encoder's has no data, so a second row
	// elsewhere would cost a column.
	sharesRowDomain bool
	// minDiskBytes and minBandwidth are the least that a node declares, or zero. The second is of its disks or its network.
	minDiskBytes, minBandwidth float64
	// filledColumnCount is the number of equal columns whose parity takes as much space as that of these machines.
	filledColumnCount float64
}

// computeCode leaves a machine spare for repair, and gives no failure domain more shards than a stripe can lose.
func computeCode(nodes []cluster.Node) Code {
	machines, domainMachineCounts, slotCount, pairCount := map[string]bool{}, map[string]int{}, 0, 0
	var minDiskBytes, minBandwidth float64
	lower := func(least *float64, value float64) {
		if value > 0 {
			*least = min(cmp.Or(*least, value), value)
		}
	}
	for index := range nodes {
		node := &nodes[index]
		lower(&minDiskBytes, float64(node.Capacity.DiskBytes))
		lower(&minBandwidth, node.Capacity.DiskBytesPerSecond)
		lower(&minBandwidth, node.Capacity.NetworkBytesPerSecond)
		if node.FormatVersion < cluster.FormatVersion3 {
			return Code{}
		} else if machines[node.Machine] {
			continue
		}
		machines[node.Machine] = true
		domain := node.GetFailureDomain()
		if domainMachineCounts[domain]++; domainMachineCounts[domain] <= cluster.ParityRowCount {
			slotCount++
		}
		if domainMachineCounts[domain] == cluster.ParityRowCount {
			pairCount++
		}
	}
	columnCount := min(cluster.MaxParityColumnCount, len(machines)-cluster.ParityRowCount-1, slotCount-cluster.ParityRowCount)
	if columnCount < minColumnCount {
		return Code{}
	}
	// With a slot to spare, the columns could hardly be filled evenly.
	sharesRowDomain := pairCount > 0 && slotCount <= columnCount+2*cluster.ParityRowCount
	return Code{columnCount, len(machines), slotCount, sharesRowDomain, minDiskBytes, minBandwidth, countFilledColumns(nodes)}
}

// sumWeights returns the disk space of each group of record nodes.
func sumWeights(nodes []cluster.Node, getGroup func(*cluster.Node) string) map[string]float64 {
	weights := map[string]float64{}
	for index := range nodes {
		weights[getGroup(&nodes[index])] += getWeight(&nodes[index])
	}
	return weights
}

// countFilledColumns returns Code.filledColumnCount. A machine stores video in proportion to its space. Whatever the number of
// columns, the video must fit in what remains without the largest machines, or the largest domain, that a stripe can lose.
func countFilledColumns(nodes []cluster.Node) float64 {
	var totalBytes, parityBytes float64
	machines := slices.Sorted(maps.Values(sumWeights(nodes, getMachine)))
	for index, bytes := range machines {
		if totalBytes += bytes; index >= len(machines)-cluster.ParityRowCount {
			parityBytes += bytes
		}
	}
	for _, bytes := range sumWeights(nodes, (*cluster.Node).GetFailureDomain) {
		parityBytes = max(parityBytes, bytes)
	}
	return cluster.ParityRowCount * (totalBytes - parityBytes) / parityBytes
}

// GetCode returns the code of new epochs.
func (t *Topology) GetCode() Code { return t.code }

// GetReservedCode returns the code for which admission reserves space.
func (t *Topology) GetReservedCode() Code { return t.reservedCode }

// computeReservedCode returns the code that remains after the loss of the failure domain with the most space, or that of the
// available machines if it is shorter.
func (t *Topology) computeReservedCode() Code {
	nodes, largest := t.ListActiveNodes(cluster.RoleRecord), ""
	weights := sumWeights(nodes, (*cluster.Node).GetFailureDomain)
	for index := range nodes {
		if domain := nodes[index].GetFailureDomain(); weights[domain] > weights[largest] {
			largest = domain
		}
	}
	reserved := computeCode(slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.GetFailureDomain() == largest }))
	if t.code.ColumnCount < reserved.ColumnCount {
		return t.code
	}
	return reserved
}

// GetWindow returns the cluster.ParityGroup.Window of cameraCount cameras with one retention, or zero if they are not coded.
func (c Code) GetWindow(retention time.Duration, cameraCount int64) time.Duration {
	if c.ColumnCount == 0 || cameraCount < minColumnCount {
		return 0
	}
	return cluster.ComputeParityWindow(retention)
}

// computeJournalShare returns the part of the video that still has its second copy.
func computeJournalShare(retention time.Duration) float64 {
	const processingTime = 2 * time.Second
	return (cluster.ComputeParityWindow(retention)*3/2 + cluster.ParityGracePeriod + processingTime).Seconds() / retention.Seconds()
}

// groupPlan is the parity groups of the cameras with one retention.
type groupPlan struct {
	count int
	// spaceFactor is the bytes on disks for each byte of video.
	spaceFactor float64
}

// planGroups returns the fewest groups, which fill their columns best, whose encoders have the space and the bandwidth.
func (c Code) planGroups(retention time.Duration, demand RetentionDemand) (plan groupPlan) {
	plan = groupPlan{1, cluster.GetRedundancy().GetSpaceFactor()}
	window := c.GetWindow(retention, demand.CameraCount)
	if window == 0 {
		return plan
	}
	count := max(demand.CameraCount/camerasPerGroup, 1)
	if c.minBandwidth > 0 {
		count = max(count, int64(math.Ceil(float64(demand.MainBytesPerSecond)/(maxJournalShare*c.minBandwidth))))
	}
	storedBytes := float64(demand.MainBytesPerSecond+demand.SegmentOverheadBytes) * ComputeStoredDuration(retention).Seconds()
	for count = min(count, int64(c.machineCount)); ; count++ {
		cameraCount := float64(demand.CameraCount) / float64(count)
		columnCount := min(float64(c.ColumnCount), cameraCount/maxCameraSkew)
		if plan.count = int(count); columnCount < minColumnCount {
			return plan // The space for two copies lets a full encoder's cameras do without parity.
		}
		// A column ends up to a large segment from the others.
		overhead := maxCameraSkew * columnCount / (cameraCount * window.Seconds()) / 2
		if c.machineCount >= largeClusterMachineCount && cameraCount >= largeGroupCameraCount {
			overhead += largeClusterOverhead
		} else {
			overhead += smallClusterOverhead
		}
		columnCount = min(columnCount, c.filledColumnCount)
		encoderShare := 1/columnCount + overhead + computeJournalShare(retention)
		if c.minDiskBytes == 0 || count == int64(c.machineCount) || encoderShare*storedBytes/float64(count) <= UsableDiskShare*c.minDiskBytes {
			plan.spaceFactor = min(1+1/columnCount+encoderShare, plan.spaceFactor)
			return plan
		}
	}
}

// ScaleRates returns the rates at which video with its redundancy fills disks. rates are those of one copy of demand.
func (c Code) ScaleRates(rates StoredRates, demand Demand, clusterRetention time.Duration) StoredRates {
	scaled := make(StoredRates, len(rates))
	for _, part := range demand.listRetentionDemands() {
		scaled[part.Retention] = rates[part.Retention] * c.planGroups(cmp.Or(part.Retention, clusterRetention), part).spaceFactor
	}
	return scaled
}

// computeEncodingRate returns the disk traffic that reads the journals and writes the rows.
func (c Code) computeEncodingRate(demand Demand, clusterRetention time.Duration) (bytesPerSecond float64) {
	for _, part := range demand.listRetentionDemands() {
		if c.GetWindow(cmp.Or(part.Retention, clusterRetention), part.CameraCount) != 0 {
			bytesPerSecond += float64(part.MainBytesPerSecond) * (1 + cluster.ParityRowCount/float64(c.ColumnCount))
		}
	}
	return bytesPerSecond
}
