package controlclient

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/fxamacker/cbor/v2"
)

// The types in this file are the wire protocol between Client and the control role. Other roles use
// Client's methods.

// Methods that control nodes serve.
const (
	ExecuteMethod   rpc.Method[Request, Response]         = "control.v1/Execute"
	HeartbeatMethod rpc.Method[Heartbeat, HeartbeatReply] = "control.v1/Heartbeat"
	WatchStream     rpc.Stream[WatchRequest, ViewUpdate]  = "control.v1/Watch"
	// SyncWatchMethod makes the caller's watch send an update with at least the given revision, even an empty one. It
	// returns the revision that the control node has applied. It is served from cluster.FormatVersion3 on.
	SyncWatchMethod rpc.Method[int64, int64] = "control.v1/SyncWatch"
)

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
	// ID is equal in the attempts of one administrative request.
	ID string `cbor:"ID,omitempty"`
	// The control node that receives the request sets the caller from its certificate.
	Caller                  string                `cbor:"Caller,omitempty"`
	CallerRole              cluster.Role          `cbor:"CallerRole,omitempty"`
	CallerCredentialVersion pki.CredentialVersion `cbor:"CallerGeneration,omitempty"`
	Forwarded               bool                  `cbor:"Forwarded,omitempty"` // a follower relayed it
	// Generation is the highest that the sender has seen.
	Generation cluster.ControlGeneration `cbor:"Generation,omitzero"`
	// isContinued means that the caller waits for its view only after a later request.
	isContinued bool

	FetchCameras         *FetchCamerasRequest `cbor:"FetchCameras,omitempty"`
	FetchNodes           bool                 `cbor:"FetchNodes,omitempty"`
	FetchRevision        bool                 `cbor:"FetchRevision,omitempty"`
	FetchRepairTargets   bool                 `cbor:"FetchRepairTargets,omitempty"`
	GetStatus            bool                 `cbor:"GetStatus,omitempty"`
	PutCameras           *PutCamerasRequest   `cbor:"PutCameras,omitempty"`
	RemoveCamera         *CameraRequest       `cbor:"RemoveCamera,omitempty"`
	PutHold              *HoldRequest         `cbor:"PutHold,omitempty"`
	ReleaseHold          *HoldRequest         `cbor:"ReleaseHold,omitempty"`
	DisarmZone           *DisarmRequest       `cbor:"DisarmZone,omitempty"`
	OpenEpoch            *OpenEpochRequest    `cbor:"OpenEpoch,omitempty"`
	CommitSeal           *SealRequest         `cbor:"CommitSeal,omitempty"`
	ExtendNodeset        *NodesetRequest      `cbor:"ExtendNodeset,omitempty"`
	ShrinkNodeset        *NodesetRequest      `cbor:"ShrinkNodeset,omitempty"`
	SetNodeState         *NodeStateRequest    `cbor:"SetNodeState,omitempty"`
	FetchDocument        *Document            `cbor:"FetchDocument,omitempty"`
	PutDocument          *Document            `cbor:"PutDocument,omitempty"`    // Revision is the expected revision
	DeleteDocument       *Document            `cbor:"DeleteDocument,omitempty"` // Revision is the expected revision
	Recover              *RecoverRequest      `cbor:"Recover,omitempty"`
	StageDocuments       *DocumentPage        `cbor:"StageDocuments,omitempty"`
	Retention            *RetentionRequest    `cbor:"Retention,omitempty"`
	MergeControlSnapshot *ControlSnapshot     `cbor:"MergeRecord,omitempty"`
	StoredRevision       int64                `cbor:"StoredRevision,omitempty"` // see ReportStoredRevision
	AcceptCredentials    bool                 `cbor:"AcceptCredentials,omitempty"`

	// AcceptsSharedStatus lets the leader answer GetStatus with Response.SharedStatus.
	AcceptsSharedStatus bool `cbor:"AcceptsSharedStatus,omitempty"`
	// AccessRevision makes FetchRevision also return Response.AccessCopies for that revision.
	AccessRevision int64 `cbor:"AccessRevision,omitempty"`
	// Guards are other documents that must have the given revisions for PutDocument or DeleteDocument to apply.
	Guards []Document `cbor:"Guards,omitempty"`
}

// Response is the result of a Request.
type Response struct {
	Err *Error `cbor:"Err,omitempty"`
	// Revision is the revision of the control state after the operation.
	Revision      int64                  `cbor:"Revision"`
	Cameras       []*cluster.Camera      `cbor:"Cameras,omitempty"`
	Nodes         []cluster.Node         `cbor:"Nodes,omitempty"` // requested, or referenced by Cameras
	EpochNumber   uint32                 `cbor:"EpochNumber,omitempty"`
	PutResults    []PutResult            `cbor:"PutResults,omitempty"`
	Document      *Document              `cbor:"Document,omitempty"`
	Status        *Status                `cbor:"Status,omitempty"`
	RepairTargets []cluster.RepairTarget `cbor:"RepairTargets,omitempty"`
	// SharedStatus replaces Status with the rpc.EncodeCompressed of a recent one, whose reports lack their long lists.
	SharedStatus []byte `cbor:"SharedStatus,omitempty"`
	// OmittedIDCount is the number of final FetchCamerasRequest.IDs that did not fit. It is zero before cluster.FormatVersion3.
	OmittedIDCount int `cbor:"OmittedIDCount,omitempty"`
	// IsMerged means that a MergeControlSnapshot may have changed the state.
	IsMerged     bool             `cbor:"IsMerged,omitempty"`
	AccessCopies AccessCopyCounts `cbor:"AccessCopies,omitzero"`
	// ListedRevision answers FetchNodes. It is the revision of the latest change of the retention or of the listed cameras,
	// holds and losses, some of which control makes without a gateway.
	ListedRevision int64 `cbor:"ListedRevision,omitempty"`
}

// FetchCamerasRequest reads cameras by ID.
type FetchCamerasRequest struct {
	IDs []string `cbor:"IDs"`
}

// PutCamerasRequest admits or updates cameras in order.
type PutCamerasRequest struct {
	Puts   []CameraPut `cbor:"Puts"`
	DryRun bool        `cbor:"DryRun"`
	// IsAtomic stores nothing if a dry run has a failure.
	IsAtomic bool `cbor:"IsAtomic,omitempty"`
}

// CameraRequest names a camera.
type CameraRequest struct {
	Camera string `cbor:"Camera"`
	// Expected is like CameraPut.Expected.
	Expected *CameraDeclaration `cbor:"Expected,omitempty"`
}

// HoldRequest adds or releases a hold.
type HoldRequest struct {
	Camera string       `cbor:"Camera"`
	Hold   cluster.Hold `cbor:"Hold"`
}

// DisarmRequest suspends the alerts of a zone.
type DisarmRequest struct {
	Camera   string             `cbor:"Camera"`
	Zone     int                `cbor:"Zone"`
	Until    clock.Time         `cbor:"Until"`
	Expected *CameraDeclaration `cbor:"Expected,omitempty"` // as in CameraRequest
}

// OpenEpochRequest opens an epoch for the caller.
type OpenEpochRequest struct {
	Camera    string              `cbor:"Camera"`
	Import    bool                `cbor:"Import"`
	RequestID uint64              `cbor:"RequestID"`
	Format    cluster.EpochFormat `cbor:"Format,omitempty"`
}

// SealRequest proposes the seal of an epoch.
type SealRequest struct {
	Camera string       `cbor:"Camera"`
	Epoch  uint32       `cbor:"Epoch"`
	Seal   cluster.Seal `cbor:"Seal"`
}

// NodesetRequest changes the nodeset of an epoch with a final seal.
type NodesetRequest struct {
	Camera string `cbor:"Camera"`
	Epoch  uint32 `cbor:"Epoch"`
	Member string `cbor:"Member"` // to add or to remove
}

// NodeStateRequest changes a node's administrative state.
type NodeStateRequest struct {
	Node  string            `cbor:"Node"`
	State cluster.NodeState `cbor:"State"`
	// IsForced decommissions the node although the others lack the capacity for the admitted cameras, or need it as their witness.
	IsForced bool `cbor:"IsForced,omitempty"`
	// RequiresAlive refuses a request that would declare the node dead.
	RequiresAlive bool `cbor:"RequiresAlive,omitempty"`
}

// RecoverRequest merges objects from a backup, or from a view that is newer than the control state.
type RecoverRequest struct {
	FromBackup bool  `cbor:"FromBackup"`
	LostAfter  int64 `cbor:"LostAfter"` // from ViewUpdate
	// Revision and Generation are those of the backup or view.
	Revision   int64 `cbor:"Revision,omitempty"`
	Generation int64 `cbor:"Generation,omitempty"`
	// ClusterVersion is that of the backup's or view's settings.
	ClusterVersion int `cbor:"ClusterVersion,omitempty"`
	// LeaderRevision is that of a backup's settings.
	LeaderRevision int64 `cbor:"LeaderRevision,omitempty"`
	// Retention is that of a backup's settings.
	Retention *time.Duration `cbor:"Retention,omitempty"`
	// ParentGeneration and ParentRevision are those of a view's settings.
	ParentGeneration int64 `cbor:"ParentGeneration,omitempty"`
	ParentRevision   int64 `cbor:"ParentRevision,omitempty"`
	// CameraIDs lists every camera of the view if HasAllDocuments and Revision are set.
	CameraIDs []string `cbor:"CameraIDs,omitempty"`
	// PageCount, unless zero, replaces Documents with the DocumentPage values of UploadID.
	PageCount int    `cbor:"PageCount,omitempty"`
	UploadID  uint64 `cbor:"UploadID,omitempty"`
	// HasAllDocuments means that a document which is absent from Documents was deleted.
	HasAllDocuments bool              `cbor:"HasAllDocuments"`
	Cameras         []*cluster.Camera `cbor:"Cameras"`
	Nodes           []cluster.Node    `cbor:"Nodes"`
	Documents       []Document        `cbor:"Documents"`
}

// Heartbeat registers a node and reports its progress.
type Heartbeat struct {
	// Generation is the highest that the sender has seen.
	Generation              cluster.ControlGeneration `cbor:"Generation,omitzero"`
	Name                    string                    `cbor:"Name,omitempty"`             // set by the receiver, from the certificate
	CallerRole              cluster.Role              `cbor:"CallerRole,omitempty"`       // like Name
	CallerCredentialVersion pki.CredentialVersion     `cbor:"CallerGeneration,omitempty"` // like Name
	Incarnation             string                    `cbor:"Incarnation"`
	Forwarded               bool                      `cbor:"Forwarded,omitempty"`
	// IsRetry means that the node got no reply to its previous heartbeat.
	IsRetry bool `cbor:"IsRetry,omitempty"`
	// Registration is set unless the previous reply confirmed it.
	Registration *cluster.Node      `cbor:"Registration,omitempty"`
	Report       cluster.NodeReport `cbor:"Report"`
	// Time is the node's estimate of the cluster clock, which is Synchronized once a leader has set it.
	Time            clock.Time    `cbor:"Time"`
	Synchronized    bool          `cbor:"Synchronized"`
	WallClockOffset time.Duration `cbor:"WallClockOffset"`
	ClockErrorBound time.Duration `cbor:"ClockErrorBound"`
	// LinkToken and Hosted belong to heartbeatProtocol; see hosted_heartbeats.go. Hosted has encoded values of this type.
	LinkToken string            `cbor:"LinkToken,omitempty"`
	Hosted    []cbor.RawMessage `cbor:"Hosted,omitempty"`
}

// HeartbeatReply is the leader's answer to a Heartbeat.
type HeartbeatReply struct {
	// Generation is the highest that the sender has seen.
	Generation        cluster.ControlGeneration `cbor:"Generation,omitzero"`
	Err               *Error                    `cbor:"Err,omitempty"`
	NeedsRegistration bool                      `cbor:"NeedsRegistration,omitempty"`
	LeaderAddress     string                    `cbor:"LeaderAddress,omitempty"` // set when a follower relayed the heartbeat
	IsLeader          bool                      `cbor:"IsLeader,omitempty"`      // the caller is the leader, whose clock is the reference
	// Time is the cluster clock, or zero while a cold cluster has not chosen it.
	Time          clock.Time `cbor:"Time"`
	SamplingShare float64    `cbor:"SamplingShare,omitempty"`
	HasSuccessor  bool       `cbor:"HasSuccessor,omitempty"`
	// MedianLateShare is the lower median of the capture nodes' CaptureReport.LateShare.
	MedianLateShare float64 `cbor:"MedianLateShare,omitempty"`
	// Devices has the sums over all capture nodes, for the devices that this node has reported and those with a claim.
	Devices cluster.DeviceContentions `cbor:"Devices,omitempty"`
	// SlowMachine needs its CPU and link for its own video, so capture nodes prefer other machines' record nodes.
	SlowMachine string `cbor:"SlowMachine,omitempty"`
	// IsDiskSpaceShort tells capture nodes that no space is spare for video above the cameras' rate contracts.
	// It tells record nodes that the disks will fill, so that they evict video above the declared bitrates.
	IsDiskSpaceShort bool `cbor:"IsDiskSpaceShort,omitempty"`
	// WatchAddress, if set, is the follower that should serve the node's watch. Revision is then the latest committed one.
	WatchAddress string `cbor:"WatchAddress,omitempty"`
	Revision     int64  `cbor:"Revision,omitempty"`
	// MeasureDisks asks a record node to measure its sustained write rate for DiskMeasurementDuration.
	MeasureDisks bool `cbor:"MeasureDisks,omitempty"`
	// Hosted has the encoded replies to Heartbeat.Hosted, if this node is the leader.
	Hosted []cbor.RawMessage `cbor:"Hosted,omitempty"`
}

// WatchRequest subscribes to the part of the control state that a node needs.
type WatchRequest struct {
	// Generation is the highest that the sender has seen.
	Generation cluster.ControlGeneration `cbor:"Generation,omitzero"`
	// Revision is that of the caller's view. Cameras that have not changed since are sent by ID only, if the
	// control state continues the history of the view's LeaderRevision.
	Revision       int64 `cbor:"Revision"`
	LeaderRevision int64 `cbor:"LeaderRevision,omitempty"`
	ViewGeneration int64 `cbor:"ViewGeneration,omitempty"` // its Settings.Generation
	// ReferencedNodes has the nodes that the cameras of a record node's view refer to. It saves control from reading the epochs
	// of those that are unchanged.
	ReferencedNodes []string `cbor:"ReferencedNodes,omitempty"`
	// ViewNodes has the names of the view's nodes, from cluster.FormatVersion3 on. It allows ViewUpdate.KeepsNodes.
	ViewNodes []string `cbor:"ViewNodes,omitempty"`
}

// ViewUpdate is one message of a watch. A message with More carries only Cameras of the next one or, from
// cluster.FormatVersion3 on, Documents.
type ViewUpdate struct {
	More bool `cbor:"More,omitempty"`
	// Snapshot marks an update that lists the whole view. Objects that it omits are deleted.
	Snapshot bool `cbor:"Snapshot,omitempty"`
	// KeepsNodes exempts the nodes from Snapshot: the update has only their changes since WatchRequest.Revision.
	KeepsNodes bool `cbor:"KeepsNodes,omitempty"`
	// NeedsRecovery means that the control state has lost changes made after revision LostAfter, and
	// that the caller's view contains some.
	NeedsRecovery bool  `cbor:"NeedsRecovery,omitempty"`
	LostAfter     int64 `cbor:"LostAfter,omitempty"`

	Revision         int64             `cbor:"Revision"`
	Settings         cluster.Settings  `cbor:"Settings"`
	Cameras          []*cluster.Camera `cbor:"Cameras,omitempty"`
	UnchangedCameras []string          `cbor:"UnchangedCameras,omitempty"`
	DeletedCameras   []string          `cbor:"DeletedCameras,omitempty"`
	Nodes            []cluster.Node    `cbor:"Nodes,omitempty"`
	DeletedNodes     []string          `cbor:"DeletedNodes,omitempty"`
	Documents        []Document        `cbor:"Documents,omitempty"`
	DeletedDocuments []Document        `cbor:"DeletedDocuments,omitempty"` // Kind and Key only
	Subset           *Subset           `cbor:"Subset,omitempty"`           // nil when unchanged
	// RetainedEpochCounts has, by camera ID, the number of leading epochs that Cameras omits because the view has them.
	RetainedEpochCounts map[string]int `cbor:"RetainedEpochCounts,omitempty"`
	// RetainedHoldCounts is the same for holds.
	RetainedHoldCounts map[string]int `cbor:"RetainedHoldCounts,omitempty"`
}

// Subset is the bounded set of nodes to which a node sends new work.
type Subset struct {
	RecordNodes []string `cbor:"RecordNodes"`
	DetectNodes []string `cbor:"DetectNodes"`
}
