package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// RecordReport is a record node's storage state.
type RecordReport struct {
	UsedBytes     int64 `cbor:"UsedBytes"`
	CapacityBytes int64 `cbor:"CapacityBytes"`
	// HeldBytes is the part of UsedBytes that remains only because of legal holds.
	HeldBytes int64 `cbor:"HeldBytes"`
	// OldestVideo is the earliest capture time outside HeldBytes, or zero when it is unknown.
	OldestVideo clock.Time `cbor:"OldestVideo"`
	// SyncLatency is the commit time of the slowest disk.
	SyncLatency time.Duration `cbor:"SyncLatency"`
	// IsSaturated is true while a disk has no spare write bandwidth, whatever the node's Capacity says.
	IsSaturated bool `cbor:"IsSaturated,omitempty"`
	// MeasuresBandwidth is true if the node measures its disks' sustained write rate on request.
	MeasuresBandwidth bool         `cbor:"MeasuresBandwidth,omitempty"`
	Alarms            []string     `cbor:"Alarms"`
	Repair            RepairReport `cbor:"Repair"`
}

// RepairReport is one record node's part of the cluster's repair. Each segment is counted by one node,
// so byte counts and rates add up over the nodes, and the cluster's time left is the largest TimeLeft.
type RepairReport struct {
	// SingleCopyBytes estimates the acknowledged video whose only reachable copy is on this node.
	SingleCopyBytes int64 `cbor:"SingleCopyBytes"`
	// PendingBytes estimates what this node has yet to copy: SingleCopyBytes, and the video that is
	// moving off decommissioning nodes.
	PendingBytes int64 `cbor:"PendingBytes"`
	// CopiedBytes counts from the time when PendingBytes last rose above zero.
	CopiedBytes    int64   `cbor:"CopiedBytes"`
	BytesPerSecond float64 `cbor:"BytesPerSecond"`
	// TimeLeft is zero when nothing is pending or nothing is being copied.
	TimeLeft time.Duration `cbor:"TimeLeft"`
}
