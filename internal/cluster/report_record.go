package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// RecordReport is a record node's storage state.
type RecordReport struct {
	UsedBytes     int64
	CapacityBytes int64
	// HeldBytes is the part of UsedBytes that remains only because of legal holds.
	HeldBytes int64
	// OldestVideo is the earliest capture time outside HeldBytes, or zero when it is unknown.
	OldestVideo clock.Time
	// SyncLatency is the commit time of the slowest disk.
	SyncLatency time.Duration
	// IsSaturated is true while a disk has no spare write bandwidth, whatever the node's Capacity says.
	IsSaturated bool `cbor:",omitempty"`
	// MeasuresBandwidth is true if the node measures its disks' sustained write rate on request.
	MeasuresBandwidth bool `cbor:",omitempty"`
	Alarms            []string
	Repair            RepairReport
}

// RepairReport is one record node's part of the cluster's repair. Each segment is counted by one node,
// so byte counts and rates add up over the nodes, and the cluster's time left is the largest TimeLeft.
type RepairReport struct {
	// SingleCopyBytes estimates the acknowledged video whose only reachable copy is on this node.
	SingleCopyBytes int64
	// PendingBytes estimates what this node has yet to copy: SingleCopyBytes, and the video that is
	// moving off decommissioning nodes.
	PendingBytes int64
	// CopiedBytes counts from the time when PendingBytes last rose above zero.
	CopiedBytes    int64
	BytesPerSecond float64
	// TimeLeft is zero when nothing is pending or nothing is being copied.
	TimeLeft time.Duration
}
