package scenario

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// Entry is one event of the timeline. Entries may overlap freely.
type Entry struct {
	Name  string        `yaml:"name"`
	Fault Fault         `yaml:"fault"`
	At    time.Duration `yaml:"at"`
	// Duration is the time until the fault is undone. Zero lasts until the end of the run.
	Duration time.Duration  `yaml:"duration"`
	Cameras  CameraSelector `yaml:"cameras"`
	Nodes    NodeSelector   `yaml:"nodes"`
	// Cells chooses the cells in each of which the fault occurs. With Hub it occurs at the hub, whose clients read those cells.
	Cells CellSelector `yaml:"cells"`
	Hub   bool         `yaml:"hub"`
	// Consoles applies a link fault to the first console machine instead of Nodes.
	Consoles bool `yaml:"consoles"`
	// Silent also disconnects the whole machines of a kill, power_loss or pause, as the loss of their power does.
	// Their peers then get no reset and no acknowledgement.
	Silent bool `yaml:"silent"`
	// ExemptsNoCamera denies the cameras of a slowed machine the allowance of a failed one. It is for a shortage
	// that leaves the machine enough for recording.
	ExemptsNoCamera bool `yaml:"exempts_no_camera"`
	// Cooldown adds to Chaos.Interval after this fault.
	Cooldown time.Duration `yaml:"cooldown"`

	// External leaves the fault to another program in an attached run, which may be early or late by
	// Tolerance. A local run performs the fault itself.
	External  bool          `yaml:"external"`
	Tolerance time.Duration `yaml:"tolerance"`

	Factor    float64       `yaml:"factor"`     // camera faults, slow_detector, lossy_link
	Count     int           `yaml:"count"`      // reader faults, offer_cameras, flip_bit, alert_backlog
	Spread    time.Duration `yaml:"spread"`     // camera faults end uniformly within this time
	Step      time.Duration `yaml:"step"`       // camera_clock_step, clock_step
	SyncDelay time.Duration `yaml:"sync_delay"` // slow_disk
	Pattern   string        `yaml:"pattern"`    // slow_disk
	IOPS      int           `yaml:"iops"`       // limit_iops
	Mbps      int           `yaml:"mbps"`       // limit_uplink, limit_link, limit_cell_link
	Cores     float64       `yaml:"cores"`      // limit_cpu
	Direction string        `yaml:"direction"`  // partition, link faults
	Peers     PeerSelector  `yaml:"peers"`      // partition
}

// End returns the time at which the fault is over for all of its targets.
func (e Entry) End() time.Duration { return e.At + e.Duration + e.Spread }

// CameraSelector chooses cameras. The zero value chooses all.
type CameraSelector struct {
	Class string  `yaml:"class"`
	Share float64 `yaml:"share"`
	Count int     `yaml:"count"`
	// Sites chooses all cameras of this many sites.
	Sites int `yaml:"sites"`
	// SameAs names an entry, earlier in the file, whose cameras are used instead.
	SameAs string `yaml:"same_as"`
}

// NodeSelector chooses nodes when the fault starts. Role, Name, Machine and Domain filter the candidates, and
// Select orders them.
type NodeSelector struct {
	Role    cluster.Role `yaml:"role"`
	Name    string       `yaml:"name"`
	Machine string       `yaml:"machine"`
	Domain  string       `yaml:"domain"`
	Select  string       `yaml:"select"`
	Count   int          `yaml:"count"`
	// WholeMachine adds every node that shares a machine with a chosen one.
	WholeMachine bool `yaml:"whole_machine"`
}

// PeerSelector limits the other side of a partition. The zero value is every other machine.
type PeerSelector struct {
	Role  cluster.Role `yaml:"role"`
	Share float64      `yaml:"share"`
}

// Values of NodeSelector.Select.
const (
	SelectRandom        = "random"
	SelectAll           = "all"
	SelectBusiestWriter = "busiest_writer" // the capture node that owns the most cameras
	SelectBusiestDisk   = "busiest_disk"   // the record node that acknowledges the most segments
	SelectControlLeader = "control_leader"
)

// Values of Entry.Pattern.
const (
	PatternConstant     = "constant"
	PatternGradual      = "gradual"
	PatternIntermittent = "intermittent"
)

// Values of Entry.Direction, as seen from the selected nodes.
const (
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// Fault is the type of a timeline entry.
type Fault string

// Faults. docs/design/testing.md describes each.
const (
	Vanish          Fault = "vanish"
	Disconnect      Fault = "disconnect"
	Reboot          Fault = "reboot"
	Freeze          Fault = "freeze"
	FreezeVideo     Fault = "freeze_video"
	PacketLoss      Fault = "packet_loss"
	EndlessFrame    Fault = "endless_frame"
	Resolution      Fault = "resolution"
	Burst           Fault = "burst"
	Trickle         Fault = "trickle"
	Congest         Fault = "congest"
	SharedUplink    Fault = "shared_uplink"
	Flap            Fault = "flap"
	HangHandshake   Fault = "hang_handshake"
	Malformed       Fault = "malformed"
	ResendOld       Fault = "resend_old"
	CameraClockStep Fault = "camera_clock_step"
	Backlog         Fault = "backlog"
	RejectAuth      Fault = "reject_auth"
	BitrateIncrease Fault = "bitrate_increase"
	Intrusion       Fault = "intrusion"

	Kill           Fault = "kill"
	Terminate      Fault = "terminate"
	Pause          Fault = "pause"
	PowerLoss      Fault = "power_loss"
	OldDisk        Fault = "old_disk"
	EmptyDisk      Fault = "empty_disk"
	RollingRestart Fault = "rolling_restart"
	ColdRestart    Fault = "cold_restart"

	Partition   Fault = "partition"
	LimitUplink Fault = "limit_uplink"
	Drain       Fault = "drain"
	ClockStep   Fault = "clock_step"

	LimitLink Fault = "limit_link"
	LossyLink Fault = "lossy_link"
	LimitCPU  Fault = "limit_cpu"

	CutCell       Fault = "cut_cell"
	LimitCellLink Fault = "limit_cell_link"
	AlertBacklog  Fault = "alert_backlog"

	SlowDisk  Fault = "slow_disk"
	HangDisk  Fault = "hang_disk"
	SyncError Fault = "sync_error"
	FullDisk  Fault = "full_disk"
	LimitIOPS Fault = "limit_iops"
	FlipBit   Fault = "flip_bit"

	SlowDetector  Fault = "slow_detector"
	HangDetector  Fault = "hang_detector"
	CrashDetector Fault = "crash_detector"

	StalledConsumers Fault = "stalled_consumers"
	EventReaders     Fault = "event_readers"
	StalledPlayers   Fault = "stalled_players"
	UnpacedExports   Fault = "unpaced_exports"
	IncidentPlayback Fault = "incident_playback"
	OfferCameras     Fault = "offer_cameras"
	Observe          Fault = "observe"
)

// Category groups faults by what they act on.
type Category int

// Categories.
const (
	CategoryCamera   Category = iota + 1 // performed by the simulator
	CategoryProcess                      // needs control of the node's process
	CategoryNode                         // injected into a running node of any role
	CategoryMachine                      // slows a machine of any role
	CategoryDisk                         // injected into a record node
	CategoryDetector                     // injected into a detect node
	CategoryClient                       // performed through the public API
	CategoryCell                         // acts on a cell as a whole
)

var categories = map[Fault]Category{
	Vanish: CategoryCamera, Freeze: CategoryCamera, Burst: CategoryCamera, Trickle: CategoryCamera,
	Flap: CategoryCamera, HangHandshake: CategoryCamera, Malformed: CategoryCamera, ResendOld: CategoryCamera,
	CameraClockStep: CategoryCamera, Backlog: CategoryCamera, RejectAuth: CategoryCamera,
	BitrateIncrease: CategoryCamera, Intrusion: CategoryCamera, Disconnect: CategoryCamera, Reboot: CategoryCamera,
	FreezeVideo: CategoryCamera, PacketLoss: CategoryCamera, EndlessFrame: CategoryCamera, Resolution: CategoryCamera,
	Congest: CategoryCamera, SharedUplink: CategoryCamera,

	LimitLink: CategoryMachine, LossyLink: CategoryMachine, LimitCPU: CategoryMachine,

	Kill: CategoryProcess, Terminate: CategoryProcess, Pause: CategoryProcess, PowerLoss: CategoryProcess,
	OldDisk: CategoryProcess, EmptyDisk: CategoryProcess, RollingRestart: CategoryProcess, ColdRestart: CategoryProcess,

	Partition: CategoryNode, LimitUplink: CategoryNode, Drain: CategoryNode, ClockStep: CategoryNode,

	CutCell: CategoryCell, LimitCellLink: CategoryCell, AlertBacklog: CategoryCell,

	SlowDisk: CategoryDisk, HangDisk: CategoryDisk, SyncError: CategoryDisk, FullDisk: CategoryDisk,
	LimitIOPS: CategoryDisk, FlipBit: CategoryDisk,

	SlowDetector: CategoryDetector, HangDetector: CategoryDetector, CrashDetector: CategoryDetector,

	StalledConsumers: CategoryClient, StalledPlayers: CategoryClient, UnpacedExports: CategoryClient,
	IncidentPlayback: CategoryClient, OfferCameras: CategoryClient, Observe: CategoryClient,
	EventReaders: CategoryClient,
}

// Category returns the fault's category, or zero for an unknown fault.
func (f Fault) Category() Category { return categories[f] }

// IsLinkFault reports whether the fault acts on a machine's network link.
func (f Fault) IsLinkFault() bool { return f == LimitLink || f == LossyLink }

// TargetsNodes reports whether the fault uses Entry.Nodes.
func (f Fault) TargetsNodes() bool {
	return f.Category() != CategoryCamera && f.Category() != CategoryClient && f.Category() != CategoryCell
}

// getRequiredRole returns the only role that the entry can act on, or "" when any role will do.
func (e Entry) getRequiredRole() cluster.Role {
	switch {
	case e.Fault.Category() == CategoryDetector:
		return cluster.RoleDetect
	case e.Fault.Category() == CategoryDisk || e.Nodes.Select == SelectBusiestDisk:
		return cluster.RoleRecord
	case e.Nodes.Select == SelectBusiestWriter:
		return cluster.RoleCapture
	case e.Nodes.Select == SelectControlLeader:
		return cluster.RoleControl
	}
	return ""
}

func (e *Entry) setDefaults() {
	if e.Fault == SlowDetector {
		setDefault(&e.Factor, 20)
	}
	if e.Fault == LossyLink {
		setDefault(&e.Factor, 0.05)
	}
	// All nodes of a machine share its link and its CPUs.
	e.Nodes.WholeMachine = e.Nodes.WholeMachine || e.Silent || e.Fault.Category() == CategoryMachine
	setDefault(&e.Cores, 0.3)
	setDefault(&e.Count, 1)
	setDefault(&e.Step, time.Minute)
	setDefault(&e.SyncDelay, 2*time.Second)
	setDefault(&e.Pattern, PatternConstant)
	setDefault(&e.IOPS, 150)
	setDefault(&e.Mbps, 100)
	setDefault(&e.Direction, DirectionBoth)
	setDefault(&e.Tolerance, 2*time.Second)
	if e.Fault == RollingRestart || e.Fault == ColdRestart || e.Nodes.Machine != "" || e.Nodes.Domain != "" {
		setDefault(&e.Nodes.Select, SelectAll)
	}
	setDefault(&e.Nodes.Select, SelectRandom)
	setDefault(&e.Nodes.Role, e.getRequiredRole())
	setDefault(&e.Nodes.Count, 1)
}
