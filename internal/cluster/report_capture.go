package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// MaxOverdueStandbyCameras bounds the size of a CaptureReport.
const MaxOverdueStandbyCameras = 64

// CaptureReport is a capture node's progress.
type CaptureReport struct {
	StartedAt   clock.Time // of the process
	CameraCount int
	// StreamingCount cameras deliver main-stream frames, and UnreachableCount cannot be connected.
	StreamingCount   int
	UnreachableCount int
	// UnacknowledgedCount cameras hold video and have had no acknowledgement for 2 s. It is
	// CameraCount when video waits and no camera has had one for 750 ms.
	UnacknowledgedCount int
	// LaggingCount cameras have a finished segment that has waited 750 ms for its acknowledgement.
	LaggingCount         int
	MaxRecordingLag      time.Duration
	IngestBytesPerSecond float64
	SpoolBytes           int64
	// DeclaredMbps is the bitrate of the cameras that the node writes, also during their handover.
	DeclaredMbps float64 `cbor:",omitempty"`
	// AcknowledgedMbps is the video acknowledged in the last second, counted at the declared bitrates.
	AcknowledgedMbps float64 `cbor:",omitempty"`
	// IsUplinkSaturated means that half of the links to record nodes wait for their sockets.
	IsUplinkSaturated bool `cbor:",omitempty"`
	// OverdueStandbyCameras are up to MaxOverdueStandbyCameras cameras of which this node, as their
	// standby, holds video that the owner should have stored by now.
	OverdueStandbyCameras []string `cbor:",omitempty"`
	// ReadyStandbyCameras are up to as many cameras of which this node, their NextStandby, can become the standby.
	ReadyStandbyCameras []string `cbor:",omitempty"`
	// SlowRecordNodes are the record nodes that this node avoids.
	SlowRecordNodes []string
	// UnreachableRecordNodes refuse this node's connections or have not answered for 900 ms.
	UnreachableRecordNodes []string `cbor:",omitempty"`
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
)

// CameraStatus is the live state of one camera at its owner.
type CameraStatus struct {
	Camera            string
	State             CameraState
	Cause             GapCause   // set while no frames are recorded
	Message           string     // what failed and what to do; never contains credentials
	Since             clock.Time // start of the current state
	AcknowledgedUntil clock.Time
	ContiguousSince   clock.Time // the log has no gap from here to AcknowledgedUntil
	ReceivedUntil     clock.Time // end of the newest video accepted for recording, acknowledged or not
	RecordingLag      time.Duration
	MeasuredMbps      float64
	Stages            []StageStatus
	Analysis          LaneStatus
}

// StageStatus describes one camera's queue at one shared stage.
type StageStatus struct {
	Stage      string
	QueueDepth int
	InFlight   int
	// Wait is the age of the oldest queued item, or the last item's wait when the queue is empty.
	Wait  time.Duration
	Skips map[string]uint64 // by reason
}
