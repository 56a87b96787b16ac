package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// CaptureReport is a capture node's progress.
type CaptureReport struct {
	StartedAt   clock.Time `cbor:"StartedAt"` // of the process
	CameraCount int        `cbor:"CameraCount"`
	// Sessions has an entry for each camera of which the node is the Standby or the Candidate, and for each other
	// camera whose ReceiveDelay or StorageWait exceeds MaxTimelyDelay. An omitted camera is timely.
	Sessions []SessionReport `cbor:"Sessions,omitempty"`
	// LateShare is the share of the cameras that the node receives, in any role, whose ReceiveDelay exceeds
	// MaxTimelyDelay. It is nil without such cameras.
	LateShare *float64 `cbor:"LateShare,omitempty"`
	// StreamingCount cameras deliver main-stream frames.
	StreamingCount int `cbor:"StreamingCount"`
	// UnacknowledgedCount cameras hold video and have had no acknowledgement for 2 s. It is
	// CameraCount when video waits and no camera has had one for 750 ms.
	UnacknowledgedCount  int           `cbor:"UnacknowledgedCount"`
	MaxRecordingLag      time.Duration `cbor:"MaxRecordingLag"`
	IngestBytesPerSecond float64       `cbor:"IngestBytesPerSecond"`
	SpoolBytes           int64         `cbor:"SpoolBytes"`
	// CPUWait is the process's recent mean wait for a CPU, and ShedFraction the part of its optional work that it omits
	// for lack of one (package cpupressure).
	CPUWait      time.Duration `cbor:"CPUWait,omitempty"`
	ShedFraction float64       `cbor:"ShedFraction,omitempty"`
	// StolenShare is the part of the CPU time that the machine has recently asked for and its hypervisor has withheld.
	StolenShare float64 `cbor:"StolenShare,omitempty"`
	// SlowRecordNodes are the record nodes that this node avoids.
	SlowRecordNodes []string `cbor:"SlowRecordNodes"`
	// UnreachableRecordNodes refuse this node's connections or have not answered for 900 ms.
	UnreachableRecordNodes []string `cbor:"UnreachableRecordNodes,omitempty"`
	// Devices omits the devices whose counts are zero.
	Devices DeviceContentions `cbor:"Devices,omitempty"`
}

// DeviceContentions is keyed by the host and port of the devices' stream URLs.
type DeviceContentions map[string]DeviceContention

// DeviceContention counts what waits for one device, at one capture node or at all.
type DeviceContention struct {
	// ClaimCount main streams of owners are refused for a session limit, and ask other sessions to yield.
	ClaimCount int `cbor:"1,keyasint,omitempty"`
	// RejectedLoginCount and AcceptedLoginCount are results of credentials that were not known to work. Such an entry has
	// a key for those credentials, and its WaitingNodeCount nodes take turns to try them.
	RejectedLoginCount int `cbor:"2,keyasint,omitempty"`
	AcceptedLoginCount int `cbor:"4,keyasint,omitempty"`
	// FirstTicket is the lowest among those nodes, each of which reports its own. That node has the next turn.
	FirstTicket int64 `cbor:"5,keyasint,omitempty"`
	// WaitingNodeCount nodes have a handshake that the device has begun to answer and is slow to finish.
	WaitingNodeCount int `cbor:"3,keyasint,omitempty"`
}

// Add returns the contention of the nodes of c and other together.
func (c DeviceContention) Add(other DeviceContention) DeviceContention {
	c.ClaimCount += other.ClaimCount
	c.RejectedLoginCount += other.RejectedLoginCount
	c.AcceptedLoginCount += other.AcceptedLoginCount
	c.WaitingNodeCount += other.WaitingNodeCount
	if c.FirstTicket == 0 || other.FirstTicket != 0 && other.FirstTicket < c.FirstTicket {
		c.FirstTicket = other.FirstTicket
	}
	return c
}

// MaxTimelyDelay is the ReceiveDelay up to which a session is timely.
const MaxTimelyDelay = 250 * time.Millisecond

// SessionReport is the progress of one camera's main stream at one capture node.
type SessionReport struct {
	Camera string `cbor:"1,keyasint"`
	// ReceiveDelay is how far the session is behind the camera: the age of the newest received frame, keyframe or
	// not, minus the camera's usual frame interval. Before the first frame it is the time since the node was
	// assigned the camera. It keeps growing across reconnections and while the node applies backpressure.
	ReceiveDelay time.Duration `cbor:"2,keyasint,omitempty"`
	// StorageWait is how long the oldest finished segment that the node must store has been unacknowledged. It
	// includes the waits for an encoder slot, an epoch and a seal. It excludes the time before the node became the
	// Owner, and a successor's wait for its predecessor's log to reach its first keyframe. It is zero for a Standby
	// or a Candidate. A former owner reports the wait of the video that it still has to write or import.
	StorageWait time.Duration `cbor:"3,keyasint,omitempty"`
	// FirstKeyframe is the upper bound of the capture time from which the session has contiguous video. It is zero
	// until the session is set up and has received a keyframe, and after a disconnection.
	FirstKeyframe clock.Time `cbor:"4,keyasint,omitempty"`
	// IsConnected is true from the camera's answer to PLAY until the session ends.
	IsConnected bool `cbor:"5,keyasint,omitempty"`
	// IsRefused is true if the camera answered the latest attempt with an error or closed the connection, as one
	// does that allows a single session. It is false after a timeout.
	IsRefused bool `cbor:"6,keyasint,omitempty"`
	// IsSilent is true while the camera accepts sessions and sends no video, as some do until their next keyframe.
	IsSilent bool `cbor:"7,keyasint,omitempty"`
	// IsBackpressured is true if the node has recently stopped reading the camera because it could not store its video.
	IsBackpressured bool `cbor:"8,keyasint,omitempty"`
	// IsRefusedByCamera is IsRefused after the camera has accepted the connection, which shows that the node reaches it.
	IsRefusedByCamera bool `cbor:"9,keyasint,omitempty"`
	// WaitsForUplink is true if StorageWait is late because the node's uplink is full.
	WaitsForUplink bool `cbor:"10,keyasint,omitempty"`
}

// CameraState summarizes whether a camera is being recorded.
type CameraState string

// Camera states.
const (
	CameraConnecting CameraState = "connecting"
	CameraRecording  CameraState = "recording"
	CameraSpooling   CameraState = "spooling" // frames arrive and wait for storage
	CameraOffline    CameraState = "offline"  // CameraStatus.Cause says why
	CameraRemoved    CameraState = "removed"
	// CameraUnknown is a gateway's state for a camera that a node beyond its reach may be recording.
	CameraUnknown CameraState = "unknown"
)

// CameraStatus is the live state of one camera at its owner.
type CameraStatus struct {
	Camera            string        `cbor:"Camera"`
	State             CameraState   `cbor:"State"`
	Cause             GapCause      `cbor:"Cause"`   // set while no frames are recorded
	Message           string        `cbor:"Message"` // what failed and what to do; never contains credentials
	Since             clock.Time    `cbor:"Since"`   // start of the current state
	AcknowledgedUntil clock.Time    `cbor:"AcknowledgedUntil"`
	ContiguousSince   clock.Time    `cbor:"ContiguousSince"` // the log has no gap from here to AcknowledgedUntil
	ReceivedUntil     clock.Time    `cbor:"ReceivedUntil"`   // end of the newest video accepted for recording, acknowledged or not
	RecordingLag      time.Duration `cbor:"RecordingLag"`
	MeasuredMbps      float64       `cbor:"MeasuredMbps"`
	Stages            []StageStatus `cbor:"Stages"`
	Analysis          LaneStatus    `cbor:"Analysis"`
	// IsProvisional means that AcknowledgedUntil is only the ExtendableUntil of a seal, and no segment's end, or that
	// it is from an earlier epoch of this node, which another writer has passed.
	IsProvisional bool `cbor:"IsProvisional,omitempty"`
	// IsGapTentative means that Cause has no gap event, because the session is late and still receives data.
	IsGapTentative bool `cbor:"IsGapTentative,omitempty"`
	// IsGapConfirmed is the Gap.IsConfirmed of Cause. Without a Cause, it says that the node is not at fault for a late session.
	IsGapConfirmed bool `cbor:"IsGapConfirmed,omitempty"`
	// AssignedAt is when the node's current process began to run the camera, or zero from a release before cluster version 3.
	AssignedAt clock.Time `cbor:"AssignedAt,omitempty"`
	// RecurringCause is the cause of the latest gap while gaps keep recurring, also between them. They began at RecurringSince.
	RecurringCause GapCause   `cbor:"RecurringCause,omitempty"`
	RecurringSince clock.Time `cbor:"RecurringSince,omitempty"`
	// TimeError is that of the segment that ends at AcknowledgedUntil, or zero if it is unknown.
	TimeError time.Duration `cbor:"TimeError,omitempty"`
	// LastAcknowledgement is when the writer last had a segment acknowledged, or zero.
	LastAcknowledgement clock.Time `cbor:"LastAcknowledgement,omitempty"`
	// WaitsForUplink is true while the camera's segments queue for a full uplink that completes other writes.
	WaitsForUplink bool `cbor:"WaitsForUplink,omitempty"`
	// NextKeyframes follow the segments at which a seal can end the log: the last acknowledged one and later ones.
	NextKeyframes []NextKeyframe `cbor:"NextKeyframes,omitempty"`
	// DiscardedIntervals are between AcknowledgedUntil and ReceivedUntil, and the node has no video of them.
	// The first starts at zero if the node does not know the end of the log.
	DiscardedIntervals []clock.Interval `cbor:"UnheldIntervals,omitempty"`
	// UnstoredIntervals are the times of the video that the node may still add to the log. See StatusRequest.OnlyUnstored.
	UnstoredIntervals []clock.Interval `cbor:"UnstoredIntervals,omitempty"`
	// HasPendingCredentials is true while the sessions use earlier credentials than the camera's spec has.
	HasPendingCredentials bool `cbor:"HasPendingCredentials,omitempty"`
	// IsAwayFromPreset is true while an operator has the camera show something else than its PTZPreset.
	IsAwayFromPreset bool `cbor:"IsAwayFromPreset,omitempty"`
	// IsRefusedByCamera is true while the node reaches the camera, which refuses it the main stream.
	IsRefusedByCamera bool `cbor:"IsRefusedByCamera,omitempty"`
	// IsSubstreamRefused is true while the camera refuses the node's substream session, as it does at its session limit.
	IsSubstreamRefused bool `cbor:"IsSubstreamRefused,omitempty"`
	// Warnings describe faults of the camera that cost no video.
	Warnings []string `cbor:"Warnings,omitempty"`
}

// StageStatus describes one camera's queue at one shared stage.
type StageStatus struct {
	Stage      string `cbor:"Stage"`
	QueueDepth int    `cbor:"QueueDepth"`
	InFlight   int    `cbor:"InFlight"`
	// Wait is the age of the oldest queued item, or the last item's wait when the queue is empty.
	Wait  time.Duration     `cbor:"Wait"`
	Skips map[string]uint64 `cbor:"Skips"` // by reason
}
