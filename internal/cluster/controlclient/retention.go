package controlclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
)

// AccessCopyKind is the kind of the encrypted copies of users, tokens and revocations that record nodes keep for a
// restore. Only control nodes have the key.
const AccessCopyKind = "access_copy/1"

// ListInventoriesMethod is served by record nodes. The leader finds losses and prunable epochs with it.
const ListInventoriesMethod rpc.Method[[]InventoryQuery, []EpochInventory] = "record.v1/ListInventories"

// InventoryQuery asks for an EpochInventory.
type InventoryQuery struct {
	Camera string           `cbor:"1,keyasint"`
	Epoch  uint32           `cbor:"2,keyasint"`
	Holds  []clock.Interval `cbor:"3,keyasint,omitempty"`
	// Revived bounds EpochInventory.Revived.
	Revived clock.Interval `cbor:"4,keyasint,omitzero"`
	// LostTail bounds EpochInventory.StoredInLostTail.
	LostTail clock.Interval `cbor:"5,keyasint,omitzero"`
}

// EpochInventory is what one record node stores of an epoch, and what it has deleted of the epoch's camera.
type EpochInventory struct {
	Runs      []segment.Run `cbor:"1,keyasint,omitempty"` // readable copies
	Watermark uint64        `cbor:"2,keyasint,omitempty"`
	// HasSegments is also true for copies on a failed disk.
	HasSegments bool `cbor:"3,keyasint,omitempty"`
	// Deleted is the newest run that the node has deleted, with CauseExpired or CauseDiskFull.
	Deleted      segment.Run      `cbor:"4,keyasint,omitzero"`
	DeletedCause cluster.GapCause `cbor:"5,keyasint,omitempty"`
	// EvictedUntil is the end of the newest evicted segment, and EvictedAt the time of the latest eviction.
	EvictedUntil clock.Time `cbor:"6,keyasint,omitempty"`
	EvictedAt    clock.Time `cbor:"7,keyasint,omitempty"`
	// Held has, for each of InventoryQuery.Holds, its part from the first to the last stored frame, or zero. Runs
	// cannot tell that, because they span the times in which the camera sent nothing.
	Held []clock.Interval `cbor:"8,keyasint,omitempty"`
	// Announced is the prefix that the writer has announced as committed. Unlike Watermark, it covers the last segment.
	Announced segment.Run `cbor:"9,keyasint,omitzero"`
	// ExpiredSequence is the epoch's last segment that the node knows to have expired, or zero.
	ExpiredSequence uint64 `cbor:"10,keyasint,omitempty"`
	// EvictedFrom, unless zero, is the start of the evicted video that has not expired on the node since.
	EvictedFrom clock.Time `cbor:"11,keyasint,omitempty"`
	// Revived has the times within InventoryQuery.Revived of which the node stores every frame.
	Revived []clock.Interval `cbor:"12,keyasint,omitempty"`
	// StoredInLostTail has the times within InventoryQuery.LostTail of which the node stores every frame.
	StoredInLostTail []clock.Interval `cbor:"13,keyasint,omitempty"`
	// MeanSegmentBytes is the mean stored size of the node's CopyCount copies.
	MeanSegmentBytes int64  `cbor:"14,keyasint,omitempty"`
	CopyCount        uint64 `cbor:"15,keyasint,omitempty"`
}

// ControlSnapshot is the part of the control state that a record node keeps on its data disks.
type ControlSnapshot struct {
	Revision     int64             `cbor:"Revision"`
	Settings     cluster.Settings  `cbor:"Settings"`
	Cameras      []*cluster.Camera `cbor:"Cameras,omitempty"`
	AccessCopies []Document        `cbor:"AccessCopies,omitempty"`
	// HasMore is true in each part of a MergeControlSnapshot but the last.
	HasMore bool `cbor:"HasMore,omitempty"`
}

// RetentionRequest is an admin's decision about deletion. Exactly one of its pointers is set.
type RetentionRequest struct {
	// Set requests a retention. It fails with ErrConflict if it needs a confirmation and IsConfirmed is false.
	Set         *time.Duration `cbor:"Set,omitempty"`
	IsConfirmed bool           `cbor:"IsConfirmed,omitempty"`
	// ConfirmClock is the true time, according to the admin.
	ConfirmClock *clock.Time `cbor:"ConfirmClock,omitempty"`
	// AcknowledgeLosses covers the losses that were detected at or before it.
	AcknowledgeLosses *clock.Time `cbor:"AcknowledgeLosses,omitempty"`
}

// RetentionStatus lists what waits for an admin's decision.
type RetentionStatus struct {
	// Requested is the value of a changed --retention flag that needs a confirmation.
	Requested *time.Duration `cbor:"Requested,omitempty"`
	// IsFrozen is true from a restore until the retention is confirmed. Nothing expires meanwhile.
	IsFrozen bool `cbor:"IsFrozen,omitempty"`
	// UnconfirmedTime is the part of the stored video's age that no monotonic clock has measured.
	UnconfirmedTime time.Duration `cbor:"UnconfirmedTime,omitempty"`
	// PendingClockStep is by how much most machines' wall clocks are ahead of the cluster clock, or zero.
	PendingClockStep time.Duration `cbor:"PendingClockStep,omitempty"`
	// ClockStepBytes estimates the video, counting both copies, that a confirmation of the clock would expire.
	ClockStepBytes int64 `cbor:"ClockStepBytes,omitempty"`
	// OwnRetentionBytes is the disk space that the cameras with their own retention reserve. ClusterRetentionBytesPerSecond
	// is the rate at which the others fill disks.
	OwnRetentionBytes              float64 `cbor:"OwnRetentionBytes,omitempty"`
	ClusterRetentionBytesPerSecond float64 `cbor:"ClusterRetentionBytesPerSecond,omitempty"`
	// ShortageBytes is by how much the stored video and the admitted cameras will exceed all disks, or zero.
	ShortageBytes int64 `cbor:"ShortageBytes,omitempty"`
	// LostDurations sums the unacknowledged losses of all cameras, by cause.
	LostDurations map[cluster.GapCause]time.Duration `cbor:"LostDurations,omitempty"`
}

// SetRetention changes the retention, and withdraws a request that was made by flag. A change that can delete stored
// video sooner, and any value after a restore, fails with ErrConflict unless isConfirmed is true.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration, isConfirmed bool) error {
	_, err := c.call(ctx, Request{Retention: &RetentionRequest{Set: &retention, IsConfirmed: isConfirmed}})
	return err
}

// ConfirmClock takes the pending clock step and lets all earlier ones count toward the age of video. It fails with
// ErrConflict unless the resulting cluster time agrees with trueTime.
func (c *Client) ConfirmClock(ctx context.Context, trueTime clock.Time) error {
	_, err := c.call(ctx, Request{Retention: &RetentionRequest{ConfirmClock: &trueTime}})
	return err
}

// AcknowledgeLosses ends the critical problem of the losses that were detected at or before detectedUntil.
func (c *Client) AcknowledgeLosses(ctx context.Context, detectedUntil clock.Time) error {
	_, err := c.call(ctx, Request{Retention: &RetentionRequest{AcknowledgeLosses: &detectedUntil}})
	return err
}

// GetControlSnapshot returns a consistent copy of a record node's view. Its cameras are read-only.
func (c *Client) GetControlSnapshot() ControlSnapshot {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	snapshot := ControlSnapshot{
		Revision: c.revision, Settings: c.settings, Cameras: slices.Collect(maps.Values(c.cameras)),
	}
	for _, document := range c.documents {
		if document.Kind == AccessCopyKind {
			snapshot.AccessCopies = append(snapshot.AccessCopies, document)
		}
	}
	return snapshot
}

// MergeControlSnapshot gives control what a record node's disks have and its view lacks, and returns once the view has the
// result.
func (c *Client) MergeControlSnapshot(ctx context.Context, snapshot ControlSnapshot) error {
	isMerged := false
	for first := true; first || len(snapshot.Cameras)+len(snapshot.AccessCopies) > 0; first = false {
		part := snapshot
		cameraCount, copyCount := CountFirstPage(snapshot.Cameras[:min(len(snapshot.Cameras), camerasPerCall)], EstimateCameraBytes),
			CountFirstPage(snapshot.AccessCopies[:min(len(snapshot.AccessCopies), camerasPerCall)], EstimateDocumentBytes)
		part.Cameras, snapshot.Cameras = snapshot.Cameras[:cameraCount], snapshot.Cameras[cameraCount:]
		part.AccessCopies, snapshot.AccessCopies = snapshot.AccessCopies[:copyCount], snapshot.AccessCopies[copyCount:]
		part.HasMore = len(snapshot.Cameras)+len(snapshot.AccessCopies) > 0
		response, err := c.call(ctx, Request{MergeControlSnapshot: &part})
		if err != nil {
			return err
		}
		isMerged = isMerged || response.IsMerged
	}
	if !isMerged {
		return nil
	}
	return c.SyncView(ctx)
}

// WaitForHold returns a hold of the view once it is confirmed, or as it is when ctx ends.
func (c *Client) WaitForHold(ctx context.Context, cameraID, holdID string) (hold cluster.Hold, found bool) {
	_ = c.waitForView(ctx, func() bool { // The result says whether the hold is still pending.
		camera, _ := c.GetCamera(cameraID)
		index := slices.IndexFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.ID == holdID })
		if found = index >= 0; found {
			hold = camera.Holds[index]
		}
		return found && !hold.IsPending
	})
	return hold, found
}

// ReportStoredRevision sends RecordReport.StoredRevision ahead of the next heartbeat, to confirm holds sooner.
func (c *Client) ReportStoredRevision(ctx context.Context, revision int64) error {
	_, err := c.call(ctx, Request{StoredRevision: revision})
	return err
}
