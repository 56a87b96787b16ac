package controlplane

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// Limits of the control state.
const (
	MaxCameraCount    = 50_000 // removed cameras count until their video expires
	MaxNodeCount      = 4096
	MaxHoldsPerCamera = 1000
	MaxDocumentCount  = 50_000
	MaxDocumentBytes  = 64 << 10
	MaxKeyBytes       = 256 // a camera ID, node name, document kind or document key
)

// CameraPut admits or updates one camera.
type CameraPut struct {
	ID   string
	Spec cluster.CameraSpec
	// KeepPassword retains an existing camera's password instead of Spec.Password.
	KeepPassword bool
}

// PutResult is the outcome of one CameraPut. Either Err or Camera is set.
type PutResult struct {
	Camera  *cluster.Camera // without Epochs
	Created bool            // newly admitted, or admitted again after removal
	Changed bool            // created or updated; false when the spec was already stored
	Err     *Error
}

// Document is an opaque value that gateways share, such as a user, a token or an output.
type Document struct {
	Kind     string
	Key      string
	Value    []byte
	Revision int64
}

// AnyRevision as an expected revision makes a document write unconditional.
const AnyRevision int64 = -1

// Status is the leader's summary of the cluster.
type Status struct {
	Leader      string
	Time        clock.Time
	Settings    cluster.Settings
	CameraCount int // admitted and not removed
	// UnassignedCount cameras have no running owner.
	UnassignedCount int
	// SamplingShare is the value of Client.GetSamplingShare.
	SamplingShare float64
	Nodes         []NodeStatus // sorted by name
	Resources     []ResourceStatus
	Warnings      []Warning
}

// NodeStatus is a node's registration and its last heartbeat.
type NodeStatus struct {
	Node          cluster.Node
	Alive         bool
	LastHeartbeat clock.Time // zero if this leader has received none
	Report        cluster.NodeReport
	// CameraCount is the number of cameras that a capture node owns or still writes, or whose open
	// epoch includes a record node. A drain is complete when it is zero.
	CameraCount int
	// EpochCount is the number of epochs that include a record node. Decommissioning is complete when
	// it is zero.
	EpochCount int
	// WallClockOffset is the machine's wall clock minus the cluster clock.
	WallClockOffset time.Duration
	ClockErrorBound time.Duration
}

// ResourceStatus is the admission state of one resource.
type ResourceStatus struct {
	Name     string
	Unit     string
	Reserved float64
	Limit    float64 // what admission may reserve
	// Unlimited is true when the nodes declare no capacity for the resource; Limit is then zero.
	Unlimited bool
	// HasSlack is true when Limit leaves room for the failure of any one machine.
	HasSlack bool
}

// Warning is a condition that needs an operator's attention.
type Warning struct {
	Code    string // stable, such as "node_down"
	Node    string // empty for a cluster-wide condition
	Message string
}
