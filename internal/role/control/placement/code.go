package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minColumnCount is the least at which two rows are smaller than a second copy.
	minColumnCount = cluster.ParityRowCount + 1
	// A column is at least as long as its largest camera, which may send maxCameraSkew times the mean.
	maxCameraSkew = 4
	// Padding and uncoded video add these to the space factor. Below largeClusterMachineCount, a stripe has few machines
	// to fill its columns with (journal/parity.md).
	largeClusterOverhead, smallClusterOverhead = 0.025, 0.07
	largeClusterMachineCount                   = 24
)

// Code is the parity that some record machines support. The zero value is none.
type Code struct {
	ColumnCount int
	// slotCount is the number of shards that the failure domains can take together.
	machineCount, slotCount int
	// sharesRowDomain means that both rows must be in one failure domain. The encoder's has no data, so a second row
	// elsewhere would cost a column.
	sharesRowDomain bool
}

// computeCode leaves a machine spare for repair, and gives no failure domain more shards than a stripe can lose.
func computeCode(nodes []cluster.Node) Code {
	machines, domainMachineCounts, slotCount, pairCount := map[string]bool{}, map[string]int{}, 0, 0
	for index := range nodes {
		node := &nodes[index]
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
	return Code{columnCount, len(machines), slotCount, pairCount > 0 && slotCount <= columnCount+2*cluster.ParityRowCount}
}

// GetCode returns the code of new epochs.
func (t *Topology) GetCode() Code { return t.code }

// GetReservedCode returns the code for which admission reserves space.
func (t *Topology) GetReservedCode() Code { return t.reservedCode }

// computeReservedCode returns the code that remains after the loss of the failure domain with the most machines, or that of
// the available machines if it is shorter.
func (t *Topology) computeReservedCode() Code {
	nodes, nodeCounts, largest := t.ListActiveNodes(cluster.RoleRecord), map[string]int{}, ""
	for index := range nodes {
		domain := nodes[index].GetFailureDomain()
		if nodeCounts[domain]++; nodeCounts[domain] > nodeCounts[largest] {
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

// GetSpaceFactor returns the bytes on disks for each byte of the video of cameraCount cameras with one retention.
func (c Code) GetSpaceFactor(retention time.Duration, cameraCount int64) float64 {
	copies, columnCount := cluster.GetRedundancy().GetSpaceFactor(), min(c.ColumnCount, int(cameraCount/maxCameraSkew))
	if c.GetWindow(retention, cameraCount) == 0 || columnCount < minColumnCount {
		return copies
	}
	overhead := smallClusterOverhead
	if c.machineCount >= largeClusterMachineCount && cameraCount >= 2*minCamerasPerGroup {
		overhead = largeClusterOverhead
	}
	coded := cluster.Redundancy{DataCount: columnCount, ParityCount: cluster.ParityRowCount}.GetSpaceFactor()
	return min(coded+overhead+computeJournalShare(retention), copies)
}

// ScaleRates returns the rates at which video with its redundancy fills disks. rates are those of one copy of demand.
func (c Code) ScaleRates(rates StoredRates, demand Demand, clusterRetention time.Duration) StoredRates {
	scaled := make(StoredRates, len(rates))
	for _, part := range demand.listRetentionDemands() {
		scaled[part.Retention] = rates[part.Retention] * c.GetSpaceFactor(cmp.Or(part.Retention, clusterRetention), part.CameraCount)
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
