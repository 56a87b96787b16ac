package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// RecordReport is a record node's storage state.
type RecordReport struct {
	UsedBytes     int64 `cbor:"UsedBytes"`
	CapacityBytes int64 `cbor:"CapacityBytes"`
	// AvailableBytes is the free and expired space of the working disks: what repair can write without an eviction.
	AvailableBytes int64 `cbor:"AvailableBytes,omitempty"`
	// HeldBytes is the part of UsedBytes that remains only because of legal holds.
	HeldBytes int64 `cbor:"HeldBytes"`
	// OldestVideo is the earliest capture time outside HeldBytes, or zero when it is unknown.
	OldestVideo clock.Time `cbor:"OldestVideo"`
	// NewestVideo is the latest time that the node found on its disks when it started. The cluster clock is
	// never set below it.
	NewestVideo clock.Time `cbor:"NewestVideo,omitempty"`
	// Usage divides the video outside HeldBytes by age. No bucket has both expired and unexpired video.
	Usage []UsageBucket `cbor:"Usage,omitempty"`
	// StoredRevision is the revision of the control state that the node enforces and has fsynced on its disks.
	StoredRevision int64 `cbor:"StoredRevision,omitempty"`
	// ExpiryTime is the latest that the node has obeyed. After a restore it can be later than control's.
	ExpiryTime clock.Time `cbor:"ExpiryTime,omitempty"`
	// RemovalCount rises whenever copies leave the node for a reason other than expiry.
	RemovalCount int64 `cbor:"RemovalCount,omitempty"`
	// SyncLatency is the commit time of the slowest disk.
	SyncLatency time.Duration `cbor:"SyncLatency"`
	// IsSaturated is true while a disk has no spare write bandwidth, whatever the node's Capacity says.
	IsSaturated bool `cbor:"IsSaturated,omitempty"`
	// MeasuresBandwidth is true if the node measures its disks' sustained write rate on request.
	MeasuresBandwidth bool `cbor:"MeasuresBandwidth,omitempty"`
	// Events is nil until the event store has started.
	Events *EventStoreReport `cbor:"Events,omitempty"`
	Alarms []string          `cbor:"Alarms"`
	Repair RepairReport      `cbor:"Repair"`
}

// UsageBucket is the size of the volumes that end after the previous bucket's End, and at or before its own.
type UsageBucket struct {
	End   clock.Time `cbor:"1,keyasint"`
	Bytes int64      `cbor:"2,keyasint"`
	// OwnRetention is that of the video's cameras, or zero for the cluster's. Each value has its own series of buckets.
	OwnRetention time.Duration `cbor:"3,keyasint,omitempty"`
}

// RepairReport is one record node's part of the cluster's repair. Each segment is counted by one node,
// so byte counts and rates add up over the nodes, and the cluster's time left is the largest TimeLeft.
type RepairReport struct {
	// SingleCopyBytes estimates the acknowledged video whose only reachable copy is on this node.
	SingleCopyBytes int64 `cbor:"SingleCopyBytes"`
	// PendingBytes estimates what this node has yet to copy: SingleCopyBytes, and the video that is
	// moving off decommissioning nodes.
	PendingBytes int64 `cbor:"PendingBytes"`
	// SingleDomainBytes estimates the video whose copies share a failure domain although the cluster has another.
	SingleDomainBytes int64 `cbor:"SingleDomainBytes,omitempty"`
	// EvacuationBytes has an entry for each decommissioning node that shares an epoch with this one. It is zero
	// once none of this node's segments in those epochs depends on it.
	EvacuationBytes map[string]int64 `cbor:"EvacuationBytes,omitempty"`
	// Failure describes the newest error if rounds keep failing, or why nothing can be copied.
	Failure string `cbor:"Failure,omitempty"`
	// CopiedBytes counts from the time when PendingBytes last rose above zero.
	CopiedBytes    int64   `cbor:"CopiedBytes"`
	BytesPerSecond float64 `cbor:"BytesPerSecond"`
	// RoundStartedAt is the start of the comparison that found this backlog. LossAnnouncedAt is when the node last started
	// or lost copies, which a comparison that began earlier on any node can have missed.
	RoundStartedAt  clock.Time `cbor:"RoundStartedAt,omitempty"`
	LossAnnouncedAt clock.Time `cbor:"LossAnnouncedAt,omitempty"`
	// TimeLeft is zero when nothing is pending or nothing is being copied.
	TimeLeft time.Duration `cbor:"TimeLeft"`
	// Parity is nil on a node without coded epochs.
	Parity *ParityReport `cbor:"Parity,omitempty"`
}

// RepairTarget is an available record node that can take copies.
type RepairTarget struct {
	Name    string `cbor:"1,keyasint"`
	Machine string `cbor:"2,keyasint"`
	Domain  string `cbor:"3,keyasint"` // Node.GetFailureDomain
	// AvailableBytes is the free and expired part of CapacityBytes.
	AvailableBytes int64  `cbor:"4,keyasint"`
	CapacityBytes  int64  `cbor:"5,keyasint"`
	Address        string `cbor:"6,keyasint"`
	// ReservedBytes must stay available for admitted recording. Only held video and decommissions may take it.
	ReservedBytes int64 `cbor:"7,keyasint,omitempty"`
}
