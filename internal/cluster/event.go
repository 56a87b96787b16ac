package cluster

import (
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/segment"
)

// EventType selects the payload of an Event.
type EventType string

// Event types.
const (
	EventAlert       EventType = "alert"
	EventAlertUpdate EventType = "alert_update" // an operator's action; uses Data
	EventSegment     EventType = "segment"      // an acknowledgement; not stored
	EventGap         EventType = "gap"
	EventHealth      EventType = "health"    // uses Data; not stored
	EventAudit       EventType = "audit"     // uses Data; stored, but not on the feed
	EventAnalysis    EventType = "analysis"  // a capture node's analysis progress; uses Data; not stored
	EventIntrusion   EventType = "intrusion" // alert state for a successor; stored, but not on the feed
)

// IsStored reports whether events of this type are kept on record nodes.
func (t EventType) IsStored() bool { return t.IsResumable() || t == EventAudit || t == EventIntrusion }

// IsResumable reports whether a feed cursor replays events of this type.
func (t EventType) IsResumable() bool {
	return t == EventAlert || t == EventAlertUpdate || t == EventGap
}

// Event is an immutable fact. Type, Camera and ID identify it, so storing it twice has no effect.
type Event struct {
	Type   EventType
	ID     string
	Camera string
	// Time orders queries: an alert's capture time, a gap's start, a segment's start.
	Time      clock.Time
	Alert     *Alert        `cbor:",omitempty"`
	Gap       *Gap          `cbor:",omitempty"`
	Segment   *SegmentEvent `cbor:",omitempty"`
	Data      []byte        `cbor:",omitempty"` // JSON, defined by the gateway
	Intrusion *Intrusion    `cbor:",omitempty"`
	// Snapshot is an alert's JPEG image. It is stored apart, and is absent from feeds and queries.
	Snapshot []byte `cbor:",omitempty"`
}

// Alert reports one intrusion.
type Alert struct {
	Detector    Detector
	Zone        int
	Box         [4]float64 // x, y, width and height in 0..1
	Confidence  float64
	HasSnapshot bool
	Node        string // the capture node that raised the alert
	RaisedAt    clock.Time
}

// Intrusion is the state at Event.Time of an intrusion that has been alerted.
type Intrusion struct {
	AlertEvent Event // without its snapshot
	Open       bool
	// IsClaim marks a proposal of AlertEvent's ID. That alert is not published yet, and may never be.
	IsClaim bool `cbor:",omitempty"`
}

// Gap states that video missing from Event.Time onward, up to the next recorded frame or the next
// Gap event, has the given cause. A second event with End set announces that recording resumed.
type Gap struct {
	Cause   GapCause
	Message string
	End     clock.Time
	// IsConfirmed is true when a second capture node had the same gap, so it is not the owner's fault.
	IsConfirmed bool `cbor:",omitempty"`
}

// SegmentEvent reports that a segment is durable on two machines.
type SegmentEvent struct {
	Header         segment.Header
	Machines       []string
	AcknowledgedAt clock.Time
}
