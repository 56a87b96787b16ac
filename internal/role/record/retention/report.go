package retention

import (
	"cmp"
	"context"
	"math"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

// usageBucketCount makes a bucket about as large as a volume of a node with one disk.
const usageBucketCount = 32

// maxStoredPartCount bounds the answer for a camera with packet loss.
const maxStoredPartCount = 1000

// AddToReport sets the fields from which control computes the expiry time, confirms holds and starts audits. It is
// safe for concurrent use.
func (f *Follower) AddToReport(report *cluster.RecordReport) {
	report.NewestVideo, report.Usage = f.newestVideo, f.store.ListUsage(usageBucketCount)
	report.ExpiryTime = f.GetSettings().GetLatestExpiryTime()
	report.StoredRevision, report.RemovalCount = f.store.GetStoredRevision(), f.store.GetRemovalCount()
}

// ListInventories answers controlclient.ListInventoriesMethod. It is safe for concurrent use.
func (f *Follower) ListInventories(queries []controlclient.InventoryQuery) []controlclient.EpochInventory {
	answers := make([]controlclient.EpochInventory, len(queries))
	for index, query := range queries {
		// In this order, a segment that is deleted meanwhile is covered by Deleted.
		inventory, copyCount := f.store.GetInventory(query.Camera, query.Epoch), uint64(0)
		for _, run := range inventory.Runs {
			copyCount += run.Last - run.First + 1
		}
		if codedRuns := f.stripes.ListRecoverableRuns(query.Camera, query.Epoch); len(codedRuns) > 0 {
			inventory.Runs = segment.MergeRuns(append(codedRuns, inventory.Runs...))
			inventory.Watermark = max(inventory.Watermark, f.stripes.GetWatermark(query.Camera, query.Epoch).Sequence)
		}
		deleted, cause := f.store.GetLastDeletion(query.Camera)
		eviction := f.store.GetEviction(query.Camera)
		answers[index] = controlclient.EpochInventory{
			Runs: inventory.Runs, Watermark: inventory.Watermark,
			ExpiredSequence: f.store.GetExpiredRun(query.Camera, query.Epoch).Last,
			HasSegments:     len(inventory.Runs) > 0 || inventory.MeanSegmentBytes > 0,
			Deleted:         deleted, DeletedCause: cause, EvictedUntil: eviction.End, EvictedAt: eviction.Time,
			EvictedFrom: eviction.Start, MeanSegmentBytes: inventory.MeanSegmentBytes, CopyCount: copyCount,
		}
		answers[index].Revived = f.listStoredParts(query, query.Revived)
		answers[index].StoredInLostTail = f.listStoredParts(query, query.LostTail)
		for _, hold := range query.Holds {
			answers[index].Held = append(answers[index].Held, f.findStoredPart(query, hold))
		}
	}
	return answers
}

func (f *Follower) listStoredParts(query controlclient.InventoryQuery, bounds clock.Interval) (parts []clock.Interval) {
	if bounds.End == 0 {
		return nil
	}
	for _, run := range f.listRuns(query, bounds, maxStoredPartCount) {
		if run.Interval().Overlaps(bounds) {
			parts = append(parts, clock.Interval{Start: max(run.Start, bounds.Start), End: min(run.End, bounds.End)})
		}
	}
	return parts
}

func (f *Follower) findStoredPart(query controlclient.InventoryQuery, hold clock.Interval) (stored clock.Interval) {
	for _, run := range f.listRuns(query, hold, math.MaxInt32) {
		if run.Interval().Overlaps(hold) {
			stored = clock.Interval{Start: cmp.Or(stored.Start, max(run.Start, hold.Start)), End: min(run.End, hold.End)}
		}
	}
	return stored
}

// listRuns is volume.Store.ListRuns with the coded segments.
func (f *Follower) listRuns(query controlclient.InventoryQuery, interval clock.Interval, limit int) []segment.Run {
	runs, _ := f.store.ListRuns(context.Background(), query.Camera, query.Epoch, interval, limit) // It never fails.
	return segment.MergeRuns(append(runs, f.stripes.ListRuns(query.Camera, query.Epoch, interval, limit)...))
}
