package placement

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// segmentOverheadBytes is what a stored segment adds to its video: a block of padding, which is the mean for a
	// large segment in a commit of its own, and its headers, frame headers and index entry. A camera reserves at most
	// a second of its video for it.
	segmentOverheadBytes = 5 << 10
	// DefaultSegmentDuration is assumed for a capture node that declares none.
	DefaultSegmentDuration = time.Second
	// ExpiryStepCount is how often the expiry time is committed per retention. Each commit makes every record node and
	// gateway write its view.
	ExpiryStepCount = 32
	// MaxExpiryInterval and minExpiryInterval bound the time between those commits.
	MaxExpiryInterval = 10 * time.Minute
	minExpiryInterval = time.Second
	// expiryDeliveryTime is how long a due expiry time waits for the leader's next maintenance.
	expiryDeliveryTime = time.Second
)

// GetStoredBytesPerSecond returns the rate at which one copy of the video fills disks.
func (d Demand) GetStoredBytesPerSecond(segmentDuration time.Duration) float64 {
	return float64(d.MainBytesPerSecond) + float64(d.SegmentOverheadBytes)/segmentDuration.Seconds()
}

// GetSegmentDuration returns the shortest segment duration of the capture nodes, and at most DefaultSegmentDuration.
func (t *Topology) GetSegmentDuration() time.Duration { return t.segmentDuration }

func findShortestSegmentDuration(nodes []cluster.Node) time.Duration {
	shortest := DefaultSegmentDuration
	for _, node := range nodes {
		shortest = min(shortest, cmp.Or(node.Capacity.SegmentDuration, shortest))
	}
	return shortest
}

// ComputeExpiryInterval returns the time between two commits of the expiry time.
func ComputeExpiryInterval(retention time.Duration) time.Duration {
	return min(max(retention/ExpiryStepCount, minExpiryInterval), MaxExpiryInterval)
}

// ComputeStoredDuration returns the age up to which video occupies disks, or zero without a retention. A record node's
// capacity already leaves out the volume that is partly expired.
func ComputeStoredDuration(retention time.Duration) time.Duration {
	if retention == 0 {
		return 0
	}
	return retention + ComputeExpiryInterval(retention) + expiryDeliveryTime + cluster.ComputeDeletionDelay(retention)
}
