package controlplane

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/rpc"
)

// The types in this file are the wire protocol between Client and the control role. Other roles use
// Client's methods.

// Methods that control nodes serve.
const (
	ExecuteMethod   rpc.Method[Request, Response]         = "control.v1/Execute"
	HeartbeatMethod rpc.Method[Heartbeat, HeartbeatReply] = "control.v1/Heartbeat"
	WatchStream     rpc.Stream[WatchRequest, ViewUpdate]  = "control.v1/Watch"
)

// Methods that a capture node's Client serves for the controller.
const (
	ListSilentCamerasMethod rpc.Method[rpc.Empty, []string] = "control.v1/ListSilentCameras"
	// ProbeCameraMethod reports whether the node reached the camera within ProbeTimeout.
	ProbeCameraMethod rpc.Method[cluster.CameraSpec, bool] = "control.v1/ProbeCamera"
)

// ProbeTimeout bounds one call of Options.ProbeCamera.
const ProbeTimeout = 500 * time.Millisecond

// DiskMeasurementDuration is how long record nodes write to measure their disks' sustained rate.
const DiskMeasurementDuration = time.Minute

// GetHeartbeatInterval returns the time between the heartbeats of a role. Only the failure of a
// capture node needs a fast reaction from the controller.
func GetHeartbeatInterval(role cluster.Role) time.Duration {
	switch role {
	case cluster.RoleCapture:
		return 250 * time.Millisecond
	case cluster.RoleDetect:
		return 500 * time.Millisecond
	default:
		return time.Second
	}
}

// Request is one linearizable operation. Exactly one operation field is set.
type Request struct {
	// The control node that receives the request sets the caller from its certificate.
	Caller     string       `cbor:",omitempty"`
	CallerRole cluster.Role `cbor:",omitempty"`
	Forwarded  bool         `cbor:",omitempty"` // a follower relayed it

	FetchCameras   *FetchCamerasRequest `cbor:",omitempty"`
	FetchNodes     bool                 `cbor:",omitempty"`
	FetchRevision  bool                 `cbor:",omitempty"`
	GetStatus      bool                 `cbor:",omitempty"`
	PutCameras     *PutCamerasRequest   `cbor:",omitempty"`
	RemoveCamera   *CameraRequest       `cbor:",omitempty"`
	PutHold        *HoldRequest         `cbor:",omitempty"`
	ReleaseHold    *HoldRequest         `cbor:",omitempty"`
	DisarmZone     *DisarmRequest       `cbor:",omitempty"`
	OpenEpoch      *OpenEpochRequest    `cbor:",omitempty"`
	CommitSeal     *SealRequest         `cbor:",omitempty"`
	ExtendNodeset  *NodesetRequest      `cbor:",omitempty"`
	ShrinkNodeset  *NodesetRequest      `cbor:",omitempty"`
	SetNodeState   *NodeStateRequest    `cbor:",omitempty"`
	FetchDocument  *Document            `cbor:",omitempty"`
	PutDocument    *Document            `cbor:",omitempty"` // Revision is the expected revision
	DeleteDocument *Document            `cbor:",omitempty"` // Revision is the expected revision
	Recover        *RecoverRequest      `cbor:",omitempty"`
}

// Response is the result of a Request.
type Response struct {
	Err *Error `cbor:",omitempty"`
	// Revision is the revision of the control state after the operation.
	Revision    int64
	Cameras     []*cluster.Camera `cbor:",omitempty"`
	Nodes       []cluster.Node    `cbor:",omitempty"` // requested, or referenced by Cameras
	EpochNumber uint32            `cbor:",omitempty"`
	PutResults  []PutResult       `cbor:",omitempty"`
	Document    *Document         `cbor:",omitempty"`
	Status      *Status           `cbor:",omitempty"`
}

// FetchCamerasRequest reads cameras by ID.
type FetchCamerasRequest struct{ IDs []string }

// PutCamerasRequest admits or updates cameras in order.
type PutCamerasRequest struct {
	Puts   []CameraPut
	DryRun bool
}

// CameraRequest names a camera.
type CameraRequest struct{ Camera string }

// HoldRequest adds or releases a hold.
type HoldRequest struct {
	Camera string
	Hold   cluster.Hold
}

// DisarmRequest suspends the alerts of a zone.
type DisarmRequest struct {
	Camera string
	Zone   int
	Until  clock.Time
}

// OpenEpochRequest opens an epoch for the caller.
type OpenEpochRequest struct {
	Camera    string
	Import    bool
	RequestID uint64
}

// SealRequest proposes the seal of an epoch.
type SealRequest struct {
	Camera string
	Epoch  uint32
	Seal   cluster.Seal
}

// NodesetRequest changes the nodeset of a sealed epoch.
type NodesetRequest struct {
	Camera   string
	Epoch    uint32
	Member   string // to remove
	Unusable []string
}

// NodeStateRequest changes a node's administrative state.
type NodeStateRequest struct {
	Node  string
	State cluster.NodeState
}

// RecoverRequest merges objects from a backup, or from a view that is newer than the control state.
type RecoverRequest struct {
	FromBackup bool
	LostAfter  int64 // from ViewUpdate
	// HasAllDocuments means that a document which is absent from Documents was deleted.
	HasAllDocuments bool
	Cameras         []*cluster.Camera
	Nodes           []cluster.Node
	Documents       []Document
}

// Heartbeat registers a node and reports its progress.
type Heartbeat struct {
	Name        string `cbor:",omitempty"` // set by the receiver, from the certificate
	Incarnation string
	Forwarded   bool `cbor:",omitempty"`
	// IsRetry means that the node got no reply to its previous heartbeat.
	IsRetry bool `cbor:",omitempty"`
	// Registration is set unless the previous reply confirmed it.
	Registration *cluster.Node `cbor:",omitempty"`
	Report       cluster.NodeReport
	// Time is the node's estimate of the cluster clock, which is Synchronized once a leader has set it.
	Time            clock.Time
	Synchronized    bool
	WallClockOffset time.Duration
	ClockErrorBound time.Duration
}

// HeartbeatReply is the leader's answer to a Heartbeat.
type HeartbeatReply struct {
	Err               *Error `cbor:",omitempty"`
	NeedsRegistration bool   `cbor:",omitempty"`
	LeaderAddress     string `cbor:",omitempty"` // set when a follower relayed the heartbeat
	IsLeader          bool   `cbor:",omitempty"` // the caller is the leader, whose clock is the reference
	// Time is the cluster clock, or zero while a cold cluster has not chosen it.
	Time          clock.Time
	SamplingShare float64 `cbor:",omitempty"`
	HasSuccessor  bool    `cbor:",omitempty"`
	// MeasureDisks asks a record node to measure its sustained write rate for DiskMeasurementDuration.
	MeasureDisks bool `cbor:",omitempty"`
}

// WatchRequest subscribes to the part of the control state that a node needs.
type WatchRequest struct {
	// Revision is that of the caller's view. Cameras that have not changed since are sent by ID only.
	Revision int64
}

// ViewUpdate is one message of a watch. A message with More carries only Cameras of the next one.
type ViewUpdate struct {
	More bool `cbor:",omitempty"`
	// Snapshot marks an update that lists the whole view. Objects that it omits are deleted.
	Snapshot bool `cbor:",omitempty"`
	// NeedsRecovery means that the control state has lost changes made after revision LostAfter, and
	// that the caller's view contains some.
	NeedsRecovery bool  `cbor:",omitempty"`
	LostAfter     int64 `cbor:",omitempty"`

	Revision         int64
	Settings         cluster.Settings
	Cameras          []*cluster.Camera `cbor:",omitempty"`
	UnchangedCameras []string          `cbor:",omitempty"`
	DeletedCameras   []string          `cbor:",omitempty"`
	Nodes            []cluster.Node    `cbor:",omitempty"`
	DeletedNodes     []string          `cbor:",omitempty"`
	Documents        []Document        `cbor:",omitempty"`
	DeletedDocuments []Document        `cbor:",omitempty"` // Kind and Key only
	Subset           *Subset           `cbor:",omitempty"` // nil when unchanged
}

// Subset is the bounded set of nodes to which a node sends new work.
type Subset struct {
	RecordNodes []string
	DetectNodes []string
}
