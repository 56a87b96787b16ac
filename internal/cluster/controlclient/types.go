package controlclient

import (
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// Limits of the control state.
const (
	MaxCameraCount    = 50_000 // removed cameras count until their video expires
	MaxNodeCount      = 4096
	MaxHoldsPerCamera = 1000
	MaxHoldCount      = 100_000
	// MaxHoldReasonBytes bounds the sum of all Hold.Reason lengths. Nodes rewrite all holds of their view for each
	// change, and one message of at most rpc.MaxMessageSize can have them all. See journal/deletion.md.
	MaxHoldReasonBytes = 10_000_000
	MaxDocumentCount   = 50_000
	MaxDocumentBytes   = 64 << 10
	// MaxTotalDocumentBytes includes the access copies. It lets one transaction restore all documents.
	MaxTotalDocumentBytes = 192 << 20
	MaxKeyBytes           = 256 // a camera ID, node name, document kind or document key
)

// CameraPut admits or updates one camera.
type CameraPut struct {
	ID   string             `cbor:"ID"`
	Spec cluster.CameraSpec `cbor:"Spec"`
	// KeepPassword retains an existing camera's password instead of Spec.Password.
	KeepPassword bool `cbor:"KeepPassword"`
	// KeepRetention does the same for Spec.Retention, which the sender's view may not have yet.
	KeepRetention bool `cbor:"KeepRetention,omitempty"`
	// IsConfirmed accepts a Spec.Retention that can delete stored video sooner. Without it that fails with ErrConflict.
	IsConfirmed bool `cbor:"IsConfirmed,omitempty"`
	// Expected, if set, makes the put fail with ErrPreconditionFailed unless the camera has that declaration.
	Expected *CameraDeclaration `cbor:"Expected,omitempty"`
}

// CameraDeclaration is the part of a camera that administrators change.
type CameraDeclaration struct {
	Exists    bool               `cbor:"Exists"`
	IsRemoved bool               `cbor:"IsRemoved"`
	Spec      cluster.CameraSpec `cbor:"Spec"`
}

// GetDeclaration returns the zero value for a camera without an ID, which does not exist.
func GetDeclaration(camera *cluster.Camera) CameraDeclaration {
	return CameraDeclaration{Exists: camera.ID != "", IsRemoved: camera.RemovedAt != 0, Spec: camera.Spec}
}

// PutResult is the outcome of one CameraPut. Either Err or Camera is set.
type PutResult struct {
	Camera  *cluster.Camera `cbor:"Camera"`  // without Epochs
	Created bool            `cbor:"Created"` // newly admitted, or admitted again after removal
	Changed bool            `cbor:"Changed"` // created or updated; false when the spec was already stored
	Err     *Error          `cbor:"Err"`
	// IsNotApplied marks the result of a dry run that stands for an atomic request in which another camera has failed.
	IsNotApplied bool `cbor:"IsNotApplied,omitempty"`
}

// HasFailure reports whether one of results has an Err.
func HasFailure(results []PutResult) bool {
	return slices.ContainsFunc(results, func(result PutResult) bool { return result.Err != nil })
}

// MarkNotApplied sets IsNotApplied in each of results, and returns them.
func MarkNotApplied(results []PutResult) []PutResult {
	for index := range results {
		results[index].IsNotApplied = true
	}
	return results
}

// Document is an opaque value that gateways share, such as a user, a token or an output.
type Document struct {
	Kind     string `cbor:"Kind"`
	Key      string `cbor:"Key"`
	Value    []byte `cbor:"Value"`
	Revision int64  `cbor:"Revision"`
	// OriginRevision is non-zero if Value was recovered, and is then the Revision at which the lost state stored it.
	OriginRevision int64 `cbor:"OriginRevision,omitempty"`
}

// AnyRevision as an expected revision makes a document write unconditional.
const AnyRevision int64 = -1

// Status is the leader's summary of the cluster.
type Status struct {
	Leader      string           `cbor:"Leader"`
	Time        clock.Time       `cbor:"Time"`
	Settings    cluster.Settings `cbor:"Settings"`
	Retention   RetentionStatus  `cbor:"Retention"`
	CameraCount int              `cbor:"CameraCount"` // admitted and not removed
	// UnassignedCount cameras have no running owner.
	UnassignedCount int `cbor:"UnassignedCount"`
	// SamplingShare is the value of Client.GetSamplingShare.
	SamplingShare float64          `cbor:"SamplingShare"`
	Nodes         []NodeStatus     `cbor:"Nodes"` // sorted by name
	Resources     []ResourceStatus `cbor:"Resources"`
	Warnings      []Warning        `cbor:"Warnings"`
	// IsShared means that the status can be older than the call that returned it.
	IsShared bool `cbor:"IsShared,omitempty"`
}

// NodeStatus is a node's registration and its last heartbeat.
type NodeStatus struct {
	Node          cluster.Node       `cbor:"Node"`
	Alive         bool               `cbor:"Alive"`
	LastHeartbeat clock.Time         `cbor:"LastHeartbeat"` // zero if this leader has received none
	Report        cluster.NodeReport `cbor:"Report"`
	// CameraCount is the number of cameras that a capture node owns or still writes, or whose open
	// epoch includes a record node. A drain is complete when it is zero.
	CameraCount int `cbor:"CameraCount"`
	// EpochCount is the number of epochs that include a record node. Decommissioning is complete when
	// it is zero.
	EpochCount    int  `cbor:"EpochCount"`
	IsEventMember bool `cbor:"IsEventMember,omitempty"`
	// WallClockOffset is the machine's wall clock minus the cluster clock.
	WallClockOffset time.Duration         `cbor:"WallClockOffset"`
	ClockErrorBound time.Duration         `cbor:"ClockErrorBound"`
	Decommission    *DecommissionProgress `cbor:"Decommission,omitempty"` // nil unless the node is decommissioning
}

// DecommissionProgress is what remains until a record node's video has two copies elsewhere.
type DecommissionProgress struct {
	RemainingBytes int64 `cbor:"RemainingBytes"`
	// WaitingFor lists the nodes that have yet to report that their part is complete.
	WaitingFor []string `cbor:"WaitingFor"`
}

// ResourceStatus is the admission state of one resource.
type ResourceStatus struct {
	Name     string  `cbor:"Name"`
	Unit     string  `cbor:"Unit"`
	Reserved float64 `cbor:"Reserved"`
	Limit    float64 `cbor:"Limit"` // what admission may reserve
	// Unlimited is true when the nodes declare no capacity for the resource; Limit is then zero.
	Unlimited bool `cbor:"Unlimited"`
	// HasSlack is true when Limit leaves room for the failure of any one machine.
	HasSlack bool `cbor:"HasSlack"`
}

// Warning is a condition that needs an operator's attention.
type Warning struct {
	Code    string `cbor:"Code"` // stable, such as "node_down"
	Node    string `cbor:"Node"` // empty for a cluster-wide condition
	Message string `cbor:"Message"`
}

// NewNodeDownWarning returns the warning about a node that has a DownSince.
func NewNodeDownWarning(node *cluster.Node) Warning {
	return Warning{Code: "node_down", Node: node.Name, Message: fmt.Sprintf("%s has been down since %s: restart or decommission it",
		node.Name, node.DownSince.Std().Format(time.RFC3339))}
}
