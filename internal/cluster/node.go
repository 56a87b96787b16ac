package cluster

import (
	"time"

	"cmp"

	"github.com/faircam/faircam/internal/base/clock"
)

// Role is the job of one process.
type Role string

// Roles.
const (
	RoleControl Role = "control"
	RoleCapture Role = "capture"
	RoleRecord  Role = "record"
	RoleDetect  Role = "detect"
	RoleGateway Role = "gateway"
)

// NodeState is a node's durable administrative state.
type NodeState string

// Node states.
const (
	NodeActive          NodeState = "active"
	NodeDraining        NodeState = "draining"        // takes no new work and keeps its data
	NodeDecommissioning NodeState = "decommissioning" // its data is being copied to other nodes
	NodeRemoved         NodeState = "removed"         // gone for good; it holds no data
)

// Node is the durable registration of a process.
type Node struct {
	Name    string `cbor:"Name"`
	Role    Role   `cbor:"Role"`
	Machine string `cbor:"Machine"`
	// Domain names the rack or room of the machine. It is empty if the machine is its own failure domain.
	Domain   string    `cbor:"Domain,omitempty"`
	Address  string    `cbor:"Address"` // host:port of the node's RPC listener
	State    NodeState `cbor:"State"`
	Capacity Capacity  `cbor:"Capacity"`
	// FormatVersion is that of the node's build.
	FormatVersion int `cbor:"FormatVersion,omitempty"`
	// Settings are the flags of a control node, from which the leader derives the cluster's settings.
	Settings Settings   `cbor:"Settings,omitzero"`
	JoinedAt clock.Time `cbor:"JoinedAt"` // the first registration of this name; increases in commit order
	// DownSince is non-zero while the controller receives no heartbeats from the node. It is a hint:
	// it does not change while the control nodes have no quorum.
	DownSince clock.Time `cbor:"DownSince"`
	// DeclaredDeadSince is the DownSince of the outage during which an admin decommissioned the node.
	DeclaredDeadSince clock.Time `cbor:"DeclaredDeadSince,omitempty"`
	Revision          int64      `cbor:"Revision"` // increases with every change
	// IsAbsentSinceRestore marks a node that a restored state has from a backup or a view, until the node registers.
	// After a trial restore it belongs to the production cluster.
	IsAbsentSinceRestore bool `cbor:"IsAbsentSinceRestore,omitempty"`
	// StateRevision is to State what Camera.DeclaredRevision is to a camera. Use GetStateRevision.
	StateRevision int64 `cbor:"StateRevision,omitempty"`
}

// IsAvailable reports whether the node is up and takes new work.
func (n Node) IsAvailable() bool { return n.State == NodeActive && n.DownSince == 0 }

// IsLeaving reports whether the node is decommissioning or removed.
func (n Node) IsLeaving() bool { return n.State == NodeDecommissioning || n.State == NodeRemoved }

// IsDeclaredDead reports whether an admin has given up the node's data: it is removed, or was decommissioned
// during its current outage. Seals and reads do not wait for it.
func (n Node) IsDeclaredDead() bool {
	return n.State == NodeRemoved || n.State == NodeDecommissioning && n.DownSince != 0 &&
		n.DownSince == n.DeclaredDeadSince
}

// GetFailureDomain returns a name that is equal for nodes that one rack's or one machine's failure stops together.
func (n Node) GetFailureDomain() string { return cmp.Or(n.Domain, n.Machine) }

// HasRegistration reports whether the fields that a node declares about itself equal those of other.
func (n Node) HasRegistration(other Node) bool {
	return n.Role == other.Role && n.Machine == other.Machine && n.Domain == other.Domain && n.Address == other.Address &&
		n.Capacity == other.Capacity && n.Settings == other.Settings
}

// Capacity is what a node measured or was configured to offer. Admission reserves against it. A zero
// field sets no limit.
type Capacity struct {
	Cores                 float64 `cbor:"Cores"`
	NetworkBytesPerSecond float64 `cbor:"NetworkBytesPerSecond"`
	EncodeBytesPerSecond  float64 `cbor:"EncodeBytesPerSecond"` // capture; zero means unlimited (passthrough)
	DiskBytesPerSecond    float64 `cbor:"DiskBytesPerSecond"`   // record
	DiskBytes             int64   `cbor:"DiskBytes"`            // record
	FramesPerSecond       float64 `cbor:"FramesPerSecond"`      // detect
	// SetupSlotCount is the number of session setups that a capture node runs at once.
	SetupSlotCount int `cbor:"SetupSlotCount,omitempty"`
	// SegmentDuration is a capture node's. Each segment has padding on disk, so shorter ones need more space.
	SegmentDuration time.Duration `cbor:"SegmentDuration,omitempty"`
	// UnprovenDevice identifies the device of a record node whose DiskBytesPerSecond rests on a short measurement. The
	// nodes with equal values share that rate.
	UnprovenDevice string `cbor:"UnprovenDevice,omitempty"`
	// IsFull is true while a record node has neither free nor expired space. It then refuses repair writes, and
	// evicts video only for a live write that no other member of the nodeset has taken.
	IsFull bool `cbor:"IsFull,omitempty"`
	// HasFailedDisk is true while DiskBytes leaves out a failed or missing disk.
	HasFailedDisk bool `cbor:"HasFailedDisk,omitempty"`
	// IsWitness is true for a record node that stores events and control snapshots, and no video. It needs FormatVersion3.
	IsWitness bool `cbor:"IsWitness,omitempty"`
	// HasModel is true for a detect node with a model of its own. CoresPerSubstream is what a capture node has measured
	// for the guaranteed samples of its mean camera, or zero. Both need FormatVersion3.
	HasModel          bool    `cbor:"HasModel,omitempty"`
	CoresPerSubstream float64 `cbor:"CoresPerSubstream,omitempty"`
	// ClassCount is that of the model which a detect node runs, or zero if it is unknown. It needs FormatVersion3.
	ClassCount int `cbor:"ClassCount,omitempty"`
}

// NodeReport is the volatile status that a node sends with each heartbeat. Only the section
// of the node's role is set.
type NodeReport struct {
	// Version names the build.
	Version string `cbor:"Version,omitempty"`
	// EpochToken lets the leader open epochs for this capture process, with it as their RequestID. It may be zero.
	EpochToken uint64 `cbor:"EpochToken,omitempty"`
	// Stopping is true after SIGTERM: the node asks for its work to be moved.
	Stopping bool `cbor:"Stopping"`
	// Evacuated is true once a decommissioning record node's events have two copies elsewhere, or a decommissioning
	// capture node or gateway has stored all its video and events.
	Evacuated bool `cbor:"Evacuated,omitempty"`
	// UnstoredBytes is a decommissioning capture node's video, in memory and spooled, that the logs may lack.
	UnstoredBytes int64           `cbor:"UnstoredBytes,omitempty"`
	Capture       *CaptureReport  `cbor:"Capture"`
	Analysis      *AnalysisReport `cbor:"Analysis"` // capture nodes
	Record        *RecordReport   `cbor:"Record"`
	Detect        *DetectReport   `cbor:"Detect"`
	Gateway       *GatewayReport  `cbor:"Gateway,omitempty"`
}

// GatewayReport is a gateway's section of NodeReport.
type GatewayReport struct {
	// HasUnstoredEvents means that the gateway may have the only copy of an event, such as an audit entry.
	HasUnstoredEvents bool `cbor:"HasUnstoredEvents,omitempty"`
}
