package retention

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// usageBucketCount makes a bucket about as large as a volume of a node with one disk.
const usageBucketCount = 32

// AddToReport sets the fields from which control computes the expiry time, confirms holds and starts audits. It is
// safe for concurrent use.
func (f *Follower) AddToReport(report *cluster.RecordReport) {
	report.NewestVideo, report.Usage = f.newestVideo, f.store.ListUsage(usageBucketCount)
	report.StoredRevision, report.RemovalCount = f.store.GetStoredRevision(), f.store.GetRemovalCount()
}

// ListInventories answers controlclient.ListInventoriesMethod. It is safe for concurrent use.
func (f *Follower) ListInventories(ids []controlclient.EpochID) []controlclient.EpochInventory {
	answers := make([]controlclient.EpochInventory, len(ids))
	for index, id := range ids {
		// In this order, a segment that is deleted meanwhile is covered by Deleted.
		inventory := f.store.GetInventory(id.Camera, id.Epoch)
		deleted, cause := f.store.GetHorizon(id.Camera)
		eviction := f.store.GetEviction(id.Camera)
		answers[index] = controlclient.EpochInventory{
			Runs: inventory.Runs, Watermark: inventory.Watermark,
			HasSegments: len(inventory.Runs) > 0 || inventory.MeanSegmentBytes > 0,
			Deleted:     deleted, DeletedCause: cause, EvictedUntil: eviction.End, EvictedAt: eviction.Time,
		}
	}
	return answers
}
