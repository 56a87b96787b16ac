package placement

import (
	"maps"
	"slices"
	"time"
)

// RetentionDemand is the part of a Demand whose cameras have one value of cluster.CameraSpec.Retention.
type RetentionDemand struct {
	Retention                                time.Duration
	MainBytesPerSecond, SegmentOverheadBytes int64
}

// addRetentionDemands returns a + factor*b, and changes neither.
func addRetentionDemands(a, b []RetentionDemand, factor int64) []RetentionDemand {
	if len(b) == 0 {
		return a
	}
	sum := slices.Clone(a)
	for _, added := range b {
		index := slices.IndexFunc(sum, func(part RetentionDemand) bool { return part.Retention == added.Retention })
		if index < 0 {
			index, sum = len(sum), append(sum, RetentionDemand{Retention: added.Retention})
		}
		sum[index].MainBytesPerSecond += factor * added.MainBytesPerSecond
		sum[index].SegmentOverheadBytes += factor * added.SegmentOverheadBytes
	}
	return slices.DeleteFunc(sum, func(part RetentionDemand) bool { return part.MainBytesPerSecond == 0 })
}

// StoredRates has the rate at which one copy of the video fills disks, by cluster.CameraSpec.Retention.
type StoredRates map[time.Duration]float64

// GetStoredRates divides GetStoredBytesPerSecond by retention.
func (d Demand) GetStoredRates(segmentDuration time.Duration) StoredRates {
	rates := StoredRates{}
	for _, own := range d.OwnRetentions {
		part := Demand{MainBytesPerSecond: own.MainBytesPerSecond, SegmentOverheadBytes: own.SegmentOverheadBytes}
		rates[own.Retention], d = part.GetStoredBytesPerSecond(segmentDuration), d.Add(part, -1)
	}
	rates[0] = d.GetStoredBytesPerSecond(segmentDuration)
	return rates
}

// ComputeStoredBytes returns the size of one copy of the video that has a retention.
func (d Demand) ComputeStoredBytes(clusterRetention, segmentDuration time.Duration) (storedBytes float64) {
	rates := d.GetStoredRates(segmentDuration)
	for _, own := range d.OwnRetentions {
		storedBytes += rates[own.Retention] * ComputeStoredDuration(own.Retention).Seconds()
	}
	return storedBytes + rates[0]*ComputeStoredDuration(clusterRetention).Seconds()
}

// ListOwnRetentions returns the distinct nonzero values of cluster.CameraSpec.Retention in ascending order, including
// those of removed cameras.
func (l *Load) ListOwnRetentions() []time.Duration {
	return slices.Sorted(maps.Keys(l.ownRetentionCounts))
}

// GetOwnRetentionCount returns the number of cameras, removed or not, that have a value of ListOwnRetentions.
func (l *Load) GetOwnRetentionCount(retention time.Duration) int {
	return int(l.ownRetentionCounts[retention])
}
