package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// EventType selects the payload of an Event.
type EventType string

// Event types.
const (
	EventAlert       EventType = "alert"
	EventAlertUpdate EventType = "alert_update" // an operator's action; uses Data
	EventSegment     EventType = "segment"      // an acknowledgement; not stored
	EventGap         EventType = "gap"
	EventHealth      EventType = "health"  // uses Data; not stored
	EventAudit       EventType = "audit"   // uses Data; stored, but not on the feed
	EventRefusal     EventType = "refusal" // an event that an output refused; uses Data; stored, but not on the feed
	// EventEscalation and EventAvailability use Data, and exist since FormatVersion3. The latter is not on the feed.
	EventEscalation   EventType = "escalation"
	EventAvailability EventType = "availability"
	// EventCellAudit is a copy of an audit entry that a cell keeps for its hub. Only the hub's stream reads it.
	EventCellAudit EventType = "cell_audit"
	EventAnalysis  EventType = "analysis" // a capture node's analysis progress; uses Data; not stored
)

// IsStored reports whether events of this type are kept on record nodes.
func (t EventType) IsStored() bool {
	return t.IsResumable() || t == EventAudit || t == EventRefusal || t == EventAvailability
}

// IsResumable reports whether a feed cursor replays events of this type.
func (t EventType) IsResumable() bool {
	return t == EventAlert || t == EventAlertUpdate || t == EventGap || t == EventCellAudit || t == EventEscalation
}

// Event is an immutable fact. Type, Camera and ID identify it, so storing it twice has no effect.
type Event struct {
	Type   EventType `cbor:"Type"`
	ID     string    `cbor:"ID"`
	Camera string    `cbor:"Camera"`
	// Time orders queries: an alert's capture time, a gap's start, a segment's start.
	Time    clock.Time    `cbor:"Time"`
	Alert   *Alert        `cbor:"Alert,omitempty"`
	Gap     *Gap          `cbor:"Gap,omitempty"`
	Segment *SegmentEvent `cbor:"Segment,omitempty"`
	Data    []byte        `cbor:"Data,omitempty"` // JSON, defined by the gateway
	// Snapshot is an alert's JPEG image. It is stored apart, and is absent from feeds and queries.
	Snapshot []byte `cbor:"Snapshot,omitempty"`
	// Origin is set for alerts, their updates and audit entries of a camera, unless the first release stored them.
	Origin *EventOrigin `cbor:"Origin,omitempty"`
	// Import is set if the event came from a cell to its hub, or the reverse.
	Import *EventImport `cbor:"Import,omitempty"`
	// StreamPosition orders the segment events of one publisher. It is zero from a publisher that replays none.
	StreamPosition clock.Time `cbor:"StreamPosition,omitempty"`
	// Cameras are those that the Data of an analysis event names. Only its publisher has them.
	Cameras []string `cbor:"-"`
}

// EventOrigin is the state of an event's camera at the time of the event.
type EventOrigin struct {
	Site       string   `cbor:"Site"`
	CameraName string   `cbor:"CameraName,omitempty"`
	Priority   Priority `cbor:"Priority,omitempty"`
}

// Alert reports one intrusion.
type Alert struct {
	Detector    Detector   `cbor:"Detector"`
	Zone        int        `cbor:"Zone"`
	Box         [4]float64 `cbor:"Box"` // x, y, width and height in 0..1
	Confidence  float64    `cbor:"Confidence"`
	HasSnapshot bool       `cbor:"HasSnapshot"`
	Node        string     `cbor:"Node"` // the capture node that raised the alert
	RaisedAt    clock.Time `cbor:"RaisedAt"`
	// AnalyzerStart tells apart the analyzers that Node runs before and after a restart or a move of the camera.
	AnalyzerStart clock.Time `cbor:"AnalyzerStart,omitempty"`
	// TimeError is how much earlier than Event.Time the frame may have been captured, or zero if that is unknown.
	TimeError time.Duration `cbor:"TimeError,omitempty"`
	// Onset is the capture time of the object's first detection. It is zero if the object may have been
	// there before the analyzer started. OnsetBox is the box of that detection in either case.
	Onset    clock.Time `cbor:"Onset,omitempty"`
	OnsetBox [4]float64 `cbor:"OnsetBox,omitzero"`
	// OnsetUncertainty is the duration of the samples that the analyzer skipped right before Onset.
	OnsetUncertainty time.Duration `cbor:"OnsetUncertainty,omitempty"`
	// IsAdditional marks an object without Onset in whose frame another object has an alert. Of the objects that an
	// analyzer finds when it starts, only one can therefore be linked by its position alone.
	IsAdditional bool `cbor:"IsAdditional,omitempty"`
	// Object names what was seen, and Class is a model's class index.
	Object   string `cbor:"Object,omitempty"`
	Class    *int   `cbor:"Class,omitempty"`
	ZoneName string `cbor:"ZoneName,omitempty"`
	// Rotation is the camera's. The boxes are in its turned picture.
	Rotation Rotation `cbor:"Rotation,omitempty"`
	// SnapshotNodes are the record nodes to which the snapshot was sent first.
	SnapshotNodes []string `cbor:"SnapshotNodes,omitempty"`
	// SameAs is the ID of an alert that the first release delivered instead of this one.
	SameAs string `cbor:"SameAs,omitempty"`
	// PossiblySameAs is the ID of an alert whose object was in a zone when analysis stopped, before this one was found.
	PossiblySameAs string `cbor:"PossiblySameAs,omitempty"`
}

// Gap states that video missing from Event.Time onward, up to the next recorded frame or the next
// Gap event, has the given cause. A second event with End set announces that recording resumed.
type Gap struct {
	Cause   GapCause   `cbor:"Cause"`
	Message string     `cbor:"Message"`
	End     clock.Time `cbor:"End"`
	// IsConfirmed is true if the gap is not the fault of the node that observed it: that node received its other cameras
	// as well as its peers did, the camera answered it, or a second node had the same gap.
	IsConfirmed bool `cbor:"IsConfirmed,omitempty"`
	// Node is the capture node whose session had the gap, or empty if that is unknown.
	Node string `cbor:"Node,omitempty"`
}

// SegmentEvent reports that a segment is durable on two machines.
type SegmentEvent struct {
	Header         segment.Header `cbor:"Header"`
	Machines       []string       `cbor:"Machines"`
	AcknowledgedAt clock.Time     `cbor:"AcknowledgedAt"`
}
