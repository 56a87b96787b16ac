package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// RetentionDemand is the part of a Demand whose cameras have one value of cluster.CameraSpec.Retention.
type RetentionDemand struct {
	Retention                                             time.Duration
	CameraCount, MainBytesPerSecond, SegmentOverheadBytes int64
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
		sum[index].CameraCount += factor * added.CameraCount
		sum[index].MainBytesPerSecond += factor * added.MainBytesPerSecond
		sum[index].SegmentOverheadBytes += factor * added.SegmentOverheadBytes
	}
	return slices.DeleteFunc(sum, func(part RetentionDemand) bool { return part.MainBytesPerSecond == 0 })
}

// listRetentionDemands returns the parts of d, and last that of the cameras with the cluster's retention.
func (d Demand) listRetentionDemands() []RetentionDemand {
	rest := RetentionDemand{0, d.CameraCount, d.MainBytesPerSecond, d.SegmentOverheadBytes}
	for _, own := range d.OwnRetentions {
		rest.CameraCount -= own.CameraCount
		rest.MainBytesPerSecond -= own.MainBytesPerSecond
		rest.SegmentOverheadBytes -= own.SegmentOverheadBytes
	}
	return append(slices.Clip(d.OwnRetentions), rest)
}

func (d Demand) getRetentionDemand(ownRetention time.Duration) RetentionDemand {
	for _, part := range d.listRetentionDemands() {
		if part.Retention == ownRetention {
			return part
		}
	}
	return RetentionDemand{Retention: ownRetention}
}

// StoredRates has the rate at which video fills disks, by cluster.CameraSpec.Retention.
type StoredRates map[time.Duration]float64

// GetStoredRates divides GetStoredBytesPerSecond by retention.
func (d Demand) GetStoredRates(segmentDuration time.Duration) StoredRates {
	rates := StoredRates{}
	for _, own := range d.listRetentionDemands() {
		part := Demand{MainBytesPerSecond: own.MainBytesPerSecond, SegmentOverheadBytes: own.SegmentOverheadBytes}
		rates[own.Retention] = part.GetStoredBytesPerSecond(segmentDuration)
	}
	return rates
}

// ComputeStoredBytes returns the size of the video that has a retention.
func (r StoredRates) ComputeStoredBytes(clusterRetention time.Duration) (storedBytes float64) {
	for _, ownRetention := range slices.Sorted(maps.Keys(r)) {
		storedBytes += r[ownRetention] * ComputeStoredDuration(cmp.Or(ownRetention, clusterRetention)).Seconds()
	}
	return storedBytes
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
