package api

import "time"

// Status is the state of the whole cluster, as one gateway sees it.
type Status struct {
	Time    time.Time `json:"time"`
	Gateway string    `json:"gateway" doc:"The node that replied."`
	Cell    string    `json:"cell,omitempty" doc:"The name of this cluster, if it is a cell."`
	Healthy bool      `json:"healthy" doc:"True when every problem is only a notice."`
	// ControlLeader is empty while the control nodes have no leader or cannot be reached. The lags, rates and
	// storage figures are then unknown, and zero.
	ControlLeader     string       `json:"control_leader" doc:"Empty without a leader. The lags, rates and storage figures are then unknown, and zero."`
	ClusterVersion    int          `json:"cluster_version" doc:"The format version that every node understands. It rises once every node runs a newer release."`
	Problems          []Health     `json:"problems"`
	Cameras           CameraCounts `json:"cameras"`
	MaxRecordingLagMS float64      `json:"max_recording_lag_ms"`
	MaxFrameAgeMS     float64      `json:"max_frame_age_ms"`
	IngestMbps        float64      `json:"ingest_mbps"`
	DetectionFPS      float64      `json:"detection_fps"`
	Storage           Storage      `json:"storage"`
	// SamplingFPS is the analysis rate of a camera with normal priority. It is below 5 under overload.
	SamplingFPS float64    `json:"sampling_fps"`
	Resources   []Resource `json:"resources"`
	Nodes       []Node     `json:"nodes"`
	ReportedAt  time.Time  `json:"reported_at" doc:"When this gateway last polled the leader for the nodes, problems and figures."`
}

// Resource is what admission has reserved of one resource.
type Resource struct {
	Name      string  `json:"name"`
	Unit      string  `json:"unit"`
	Reserved  float64 `json:"reserved"`
	Limit     float64 `json:"limit"`
	Unlimited bool    `json:"unlimited"`
	HasSlack  bool    `json:"has_slack" doc:"The limit leaves room for the failure of any one machine."`
}

// CameraCounts counts the admitted cameras that the caller may see.
type CameraCounts struct {
	Total     int `json:"total"`
	Recording int `json:"recording"`
	// Analyzable cameras have a substream, and Analyzed ones also have a healthy analysis lane.
	Analyzable  int `json:"analyzable"`
	Analyzed    int `json:"analyzed"`
	Unreachable int `json:"unreachable,omitempty" doc:"Cameras of cells or capture nodes that this gateway does not hear, of which it is unknown whether they are recorded."`
}

// Storage sums the record nodes.
type Storage struct {
	UsedBytes      int64      `json:"used_bytes"`
	CapacityBytes  int64      `json:"capacity_bytes"`
	OldestVideo    *time.Time `json:"oldest_video"`
	HeldBytes      int64      `json:"held_bytes"`
	CodedBytes     int64      `json:"coded_bytes,omitempty" doc:"Video with parity in place of its second copy. It survives any two machines."`
	ParityBytes    int64      `json:"parity_bytes,omitempty" doc:"The parity of that video."`
	ProtectedSince *time.Time `json:"protected_since,omitempty" doc:"Without a retention: older video is readable until its space is needed, but is not repaired and may have one copy."`
	// RetentionSeconds is the configured retention. Zero keeps whatever the disks hold.
	RetentionSeconds float64 `json:"retention_seconds"`
	// CapacitySeconds is how much video the disks hold at the cameras' declared rates, beside that of the cameras with their
	// own retention.
	CapacitySeconds float64 `json:"capacity_seconds"`
	// UnacknowledgedLossSeconds sums, by cause, the lost video of all cameras that no admin has acknowledged.
	UnacknowledgedLossSeconds map[string]float64 `json:"unacknowledged_loss_seconds,omitempty"`
	Repair                    Repair             `json:"repair"`
}

// Repair is the progress of restoring two copies, or parity.
type Repair struct {
	SingleCopyBytes   int64   `json:"single_copy_bytes" doc:"Video that one more failure would lose: it has one copy, or its stripe lacks two shards."`
	PendingBytes      int64   `json:"pending_bytes" doc:"Still to copy, including the data of decommissioning nodes."`
	SingleDomainBytes int64   `json:"single_domain_bytes" doc:"Video whose two copies share a failure domain. It gets a third in another, as space allows. Also coded video that survives two machines and not every failure domain."`
	CopiedBytes       int64   `json:"copied_bytes"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	RemainingSeconds  float64 `json:"remaining_seconds"`
}

// Decommission is what remains until a record node's video has two copies on other nodes.
type Decommission struct {
	RemainingBytes int64    `json:"remaining_bytes"`
	WaitingFor     []string `json:"waiting_for,omitempty" doc:"Nodes that have yet to report that their part is complete."`
	DeclaredDead   bool     `json:"declared_dead" doc:"The node was down when it was decommissioned, so nothing waits for its data."`
}

// Node is one process of the cluster. Only the section of its role is set.
type Node struct {
	Name          string        `json:"name"`
	Role          string        `json:"role"`
	Machine       string        `json:"machine"`
	FailureDomain string        `json:"failure_domain,omitempty" doc:"Rack or room of the machine, if one is named."`
	Address       string        `json:"address"`
	State         string        `json:"state" doc:"active, draining, decommissioning or removed."`
	Alive         bool          `json:"alive" doc:"Without a control_leader, only the last known state, and false for control nodes."`
	Version       string        `json:"version,omitempty" doc:"Absent for a node that has not reported, or that runs the first release."`
	FormatVersion int           `json:"format_version" doc:"The highest cluster version that the node supports."`
	EventMember   bool          `json:"event_member,omitempty" doc:"The record node is in the group that stores all events. A new member is marked once the group has copied them."`
	Witness       bool          `json:"witness,omitempty" doc:"The record node stores events and no video."`
	Capture       *CaptureNode  `json:"capture,omitempty"`
	Record        *RecordNode   `json:"record,omitempty"`
	Detect        *DetectNode   `json:"detect,omitempty"`
	Decommission  *Decommission `json:"decommission,omitempty" doc:"Set while the state is decommissioning."`
	// CameraCount is the number of cameras that the node captures or takes writes for. A draining
	// node may be stopped once it is zero.
	CameraCount int `json:"camera_count"`
}

// CaptureNode is a capture node's load.
type CaptureNode struct {
	StreamingCount    int     `json:"streaming_count"`
	IngestMbps        float64 `json:"ingest_mbps"`
	MaxRecordingLagMS float64 `json:"max_recording_lag_ms"`
	MaxFrameAgeMS     float64 `json:"max_frame_age_ms"`
	SpoolBytes        int64   `json:"spool_bytes"`
}

// RecordNode is a record node's storage state.
type RecordNode struct {
	UsedBytes     int64      `json:"used_bytes"`
	CapacityBytes int64      `json:"capacity_bytes"`
	OldestVideo   *time.Time `json:"oldest_video"`
	SyncLatencyMS float64    `json:"sync_latency_ms"`
	Slow          bool       `json:"slow" doc:"At least one capture node avoids this node."`
	Alarms        []string   `json:"alarms,omitempty"`
}

// DetectNode is a detect node's load.
type DetectNode struct {
	WorkerCount int     `json:"worker_count"`
	FPS         float64 `json:"fps"`
	CapacityFPS float64 `json:"capacity_fps"`
	Slow        bool    `json:"slow" doc:"At least one capture node avoids this node."`
}

// StatusSample is one point of GET /status/history. It holds the worst values of its interval.
type StatusSample struct {
	Time              time.Time `json:"time"`
	MaxRecordingLagMS float64   `json:"max_recording_lag_ms"`
	MaxFrameAgeMS     float64   `json:"max_frame_age_ms"`
	IngestMbps        float64   `json:"ingest_mbps"`
	DetectionFPS      float64   `json:"detection_fps"`
}

// Coverage lists the cameras that are not recorded or not analyzed now.
type Coverage struct {
	Time             time.Time       `json:"time"`
	Cameras          CameraCounts    `json:"cameras"`
	Groups           []CoverageGroup `json:"groups" doc:"Recording problems first, then by descending camera count."`
	Sites            []SiteCoverage  `json:"sites" doc:"Every site, by name."`
	UnreachableCells []string        `json:"unreachable_cells,omitempty" doc:"A hub's cells whose state is unknown. Their cameras count as neither recording nor analyzed."`
}

// Values of CoverageGroup.Kind.
const (
	NotRecording = "not_recording"
	NotAnalyzed  = "not_analyzed"
	UnknownState = "unknown"
)

// CoverageGroup is the cameras of one site that have the same problem.
type CoverageGroup struct {
	Site    string     `json:"site"`
	Kind    string     `json:"kind" enum:"not_recording,unknown,not_analyzed"`
	Cause   string     `json:"cause"`
	Message string     `json:"message" doc:"The message of the first camera."`
	Since   *time.Time `json:"since" doc:"When the first camera entered this state."`
	Cameras []string   `json:"cameras"`
}

// SiteCoverage counts one site's cameras.
type SiteCoverage struct {
	Site string `json:"site"`
	CameraCounts
	Watched                       int      `json:"watched" doc:"Cameras that are analyzed, and whose zones are all armed now."`
	CamerasETag                   string   `json:"cameras_etag" doc:"Changes when a camera joins or leaves the site, or gets another name, URL, bitrate, priority or detector."`
	UnscheduledCameras            []string `json:"unscheduled_cameras,omitempty" doc:"Cameras with a zone that is outside its schedule now."`
	CamerasWithPendingCredentials []string `json:"cameras_with_pending_credentials,omitempty" doc:"Cameras that have not accepted their new credentials."`
	DisarmedCameras               []string `json:"disarmed_cameras,omitempty" doc:"Cameras with a zone that is disarmed now."`
	CamerasWithoutSubstream       []string `json:"cameras_without_substream,omitempty" doc:"Cameras that never raise alerts."`
}
