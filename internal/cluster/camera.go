// Package cluster defines the plain data that roles exchange. The types travel as CBOR maps keyed by
// field name, so adding a field is compatible and renaming one is not.
package cluster

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Priority is a camera's importance for analysis and failover.
type Priority string

// Camera priorities. A critical camera also has a standby capture node.
const (
	PriorityNormal   Priority = "normal"
	PriorityHigh     Priority = "high"
	PriorityCritical Priority = "critical"
)

// Weight returns the priority's scheduling weight.
func (p Priority) Weight() int {
	switch p {
	case PriorityCritical:
		return 4
	case PriorityHigh:
		return 2
	default:
		return 1
	}
}

// Detector names an intrusion detection method.
type Detector string

// Detectors.
const (
	DetectorMotion    Detector = "motion"
	DetectorInference Detector = "inference"
	DetectorSynthetic Detector = "synthetic"
	// DetectorNone watches the picture only for blindness. It needs FormatVersion3.
	DetectorNone Detector = "none"
)

// UsesDetectNode is false for the methods that run on the capture node.
func (d Detector) UsesDetectNode() bool { return d != DetectorMotion && d != DetectorNone }

// Zone is a polygon of [x, y] points in 0..1.
type Zone [][2]float64

// DetectionOptions tunes a camera's detector. A zero field selects the detector's default.
type DetectionOptions struct {
	MinObjectArea float64 `cbor:"MinObjectArea"` // share of the frame, 0..1
	DwellMillis   int     `cbor:"DwellMillis"`
	Classes       []int   `cbor:"Classes"` // inference class indexes that count as an intrusion
	MinConfidence float64 `cbor:"MinConfidence"`
	// MaxObjectArea is the share of the frame above which an object is no intrusion. Zero is no limit.
	MaxObjectArea float64  `cbor:"MaxObjectArea,omitempty"`
	Rotation      Rotation `cbor:"Rotation,omitempty" since:"3" api:"detection.rotation"`
	// IgnoreRegions are polygons in which changes do not count.
	IgnoreRegions []Zone `cbor:"IgnoreRegions,omitempty" since:"3" api:"detection.ignore_regions"`
}

// CameraSpec is what an operator declares about a camera.
type CameraSpec struct {
	MainURL  string `cbor:"MainURL,omitzero"` // without credentials
	SubURL   string `cbor:"SubURL,omitzero"`  // without credentials; empty disables analysis
	Username string `cbor:"Username,omitzero"`
	Password string `cbor:"Password,omitzero"`
	// TLSFingerprint is the hex SHA-256 of an rtsps camera's certificate. Empty verifies the
	// certificate against the system roots.
	TLSFingerprint string           `cbor:"TLSFingerprint,omitzero"`
	Name           string           `cbor:"Name,omitzero"`
	Site           string           `cbor:"Site"`
	BitrateMbps    float64          `cbor:"BitrateMbps"`
	Priority       Priority         `cbor:"Priority,omitzero"`
	Detector       Detector         `cbor:"Detector,omitzero"`
	Zones          []Zone           `cbor:"Zones,omitzero"` // empty means one zone, index 0, that covers the frame
	Detection      DetectionOptions `cbor:"Detection,omitzero"`
	// IntraRefresh declares whether the streams use intra refresh without recovery points. See GetRefreshMode for nil.
	IntraRefresh *bool          `cbor:"IntraRefresh,omitempty" since:"3" api:"intra_refresh"`
	ZoneSettings []ZoneSettings `cbor:"ZoneSettings,omitempty"` // by zone index; may be shorter than Zones
	// Retention replaces Settings.Retention unless it is zero.
	Retention time.Duration `cbor:"Retention,omitempty" since:"3" api:"retention"`
	// ONVIFURL is the device service from which MainURL and SubURL were read, for the sensor with the number ONVIFSensor.
	// Zero is the first.
	ONVIFURL    string `cbor:"ONVIFURL,omitempty" since:"3" api:"onvif_url"`
	ONVIFSensor int    `cbor:"ONVIFSensor,omitempty" since:"3" api:"onvif_sensor"`
	// MaxSessions is the number of RTSP sessions that the device at MainURL serves for all of its channels, or zero if unknown.
	MaxSessions int `cbor:"MaxSessions,omitempty" since:"3" api:"max_sessions"`
	// PTZPreset names the position to which Zones belong, and to which the camera returns.
	PTZPreset string `cbor:"PTZPreset,omitempty" since:"3" api:"ptz_preset"`
	// HasSDCard declares that the device records the main stream itself, and replays it by ONVIF.
	HasSDCard bool `cbor:"HasSDCard,omitempty" since:"3" api:"sd_card"`
}

// Camera is the durable control state of an admitted camera. Values from a view are read-only.
type Camera struct {
	ID       string     `cbor:"ID"`
	Spec     CameraSpec `cbor:"Spec"`
	Revision int64      `cbor:"Revision"` // increases with every change
	// DeclaredRevision is that of an admin's latest change of Spec, RemovedAt or DisarmedUntil. Unlike Revision, a restore
	// keeps it. A node before FormatVersion2 drops it, so use GetDeclaredRevision.
	DeclaredRevision int64 `cbor:"DeclaredRevision,omitempty"`
	// RetentionChange is zero if Spec.Retention always was.
	RetentionChange RetentionChange `cbor:"RetentionChange,omitzero"`
	// AdmittedAt is the first admission. RemovedAt is non-zero while the camera is removed, and
	// Removals lists the earlier intervals in which it was.
	AdmittedAt clock.Time       `cbor:"AdmittedAt"`
	RemovedAt  clock.Time       `cbor:"RemovedAt,omitzero"`
	Removals   []clock.Interval `cbor:"Removals,omitzero"`
	// AdmissionVersion is the cluster version at AdmittedAt, or zero before FormatVersion3.
	AdmissionVersion int `cbor:"AdmissionVersion,omitempty"`
	// MainURLChanges has the times of the latest changes of Spec.MainURL, oldest first.
	MainURLChanges []clock.Time `cbor:"MainURLChanges,omitempty"`
	// BitrateHistory lists the rates before Spec.BitrateMbps, oldest first. IsOverBudget means that the record nodes
	// together have more of the camera's video than its rate for its retention. Both need FormatVersion3.
	BitrateHistory []FormerBitrate `cbor:"BitrateHistory,omitempty"`
	IsOverBudget   bool            `cbor:"IsOverBudget,omitempty"`
	// SiteHistory lists the sites before Spec.Site, oldest first.
	SiteHistory []FormerSite `cbor:"SiteHistory,omitempty"`
	// Owner is the capture node that should record the camera. It becomes the writer by opening an
	// epoch and fencing the earlier ones; the previous writer continues until then.
	Owner   string `cbor:"Owner,omitzero"`
	Standby string `cbor:"Standby,omitzero"`
	// Candidate is the capture node on trial. It opens a session and buffers, and neither opens an epoch nor
	// fences. A won trial makes it the Standby of a camera that has one, and otherwise the Owner. The CBOR key is stored.
	Candidate string `cbor:"NextStandby,omitempty"`
	// LastMove describes the latest change of Owner. It is zero until the camera has left its first owner.
	LastMove Move `cbor:"LastMove,omitzero"`
	// Epochs lists the epochs that may still have stored segments, in ascending order. Their numbers
	// need not be consecutive.
	Epochs []Epoch `cbor:"Epochs"`
	// LastEpoch is the highest epoch number ever allocated.
	LastEpoch uint32 `cbor:"LastEpoch,omitzero"`
	// PagedBefore is the epoch number below which control stores Epochs apart from the camera. No other role uses it.
	PagedBefore uint32 `cbor:"PagedBefore,omitempty"`
	// ExpiredBefore is the end of the newest epoch that was pruned from Epochs. Held epochs remain before it, between
	// PrunedIntervals. Use ListPrunedIntervals and RecordPruning.
	ExpiredBefore   clock.Time       `cbor:"ExpiredBefore,omitzero"`
	PrunedIntervals []clock.Interval `cbor:"PrunedIntervals,omitempty"`
	Holds           []Hold           `cbor:"Holds,omitzero"`
	// ReleasedHolds has the IDs of the latest released holds, so that no older copy of the state revives them.
	ReleasedHolds []string `cbor:"ReleasedHolds,omitempty"`
	// Losses is ordered and disjoint, and outlives the epochs of the lost video.
	Losses []Loss `cbor:"Losses,omitempty"`
	// Revived is used only by control, which notes it again if it is dropped.
	Revived RevivedVideo `cbor:"Revived,omitzero"`
	// DisarmedUntil maps a zone index to the time until which it raises no alerts.
	DisarmedUntil map[int]clock.Time `cbor:"DisarmedUntil,omitzero"`
	// Disarms adds the start of each disarm. An entry is valid only if its end is the zone's DisarmedUntil.
	Disarms map[int]clock.Interval `cbor:"Disarms,omitempty"`

	// packed precedes Epochs in a result of EpochPacker.PackCamera, and is otherwise nil.
	packed *packedEpochs
}

// GetEpoch returns the epoch with the given number.
func (c *Camera) GetEpoch(number uint32) (Epoch, bool) {
	for _, epoch := range slices.Backward(c.Epochs) {
		if epoch.Number == number {
			return epoch, true
		}
	}
	if c.packed != nil {
		return c.Expand().GetEpoch(number)
	}
	return Epoch{}, false
}

// GetLatestEpoch returns the newest epoch that is not an import.
func (c *Camera) GetLatestEpoch() (Epoch, bool) {
	for _, epoch := range slices.Backward(c.Epochs) {
		if !epoch.Import {
			return epoch, true
		}
	}
	return Epoch{}, false
}

// Epoch is the part of a camera's log that one writer appends. Epochs dominate the size of the control state, so
// their fields have integer keys.
// Control holds millions, so the fields are ordered to need no padding.
type Epoch struct {
	Number uint32 `cbor:"1,keyasint"`
	// Import marks an epoch that fills gaps with video that a fenced owner still held. It neither
	// fences nor is fenced by other epochs, and readers ignore it until it is sealed.
	Import bool `cbor:"5,keyasint,omitempty"`
	// Outdated asks the writer to continue in a new epoch, which gets a better nodeset.
	Outdated bool `cbor:"7,keyasint,omitempty"`
	// MoveReason is that of the unplanned move by which the previous writer lost the camera to Owner. It is empty for any
	// other epoch, and before FormatVersion3.
	MoveReason MoveReason `cbor:"15,keyasint,omitempty"`
	// IsPlanned is true when the previous writer was running and not isolated, as in a drain.
	IsPlanned bool        `cbor:"9,keyasint,omitempty"`
	Format    EpochFormat `cbor:"11,keyasint,omitempty"`
	Owner     string      `cbor:"2,keyasint"`
	// Nodeset lists record nodes on distinct machines, in order of preference: record load is even
	// when writers use the first two.
	Nodeset  []string   `cbor:"3,keyasint"`
	OpenedAt clock.Time `cbor:"4,keyasint"`
	Seal     *Seal      `cbor:"6,keyasint,omitempty"` // nil while the epoch is open
	// RequestID identifies the call that opened the epoch, so that its retry opens no second one.
	RequestID uint64 `cbor:"8,keyasint,omitempty"`
	// Domains numbers the failure domain of each member, and the write quorum is then two domains. Without
	// it, the write quorum is any two members.
	Domains []byte `cbor:"10,keyasint,omitempty"`
	// Parity is set for a coded epoch, whose second copies are replaced by parity. It needs FormatVersion3, and is read-only.
	Parity *ParityGroup `cbor:"30,keyasint,omitempty"`
}

// IsFinal reports whether the epoch has a seal that cannot change.
func (e *Epoch) IsFinal() bool { return e.Seal != nil && e.Seal.ExtendableUntil == 0 }

// Seal is the write-once end of an epoch.
type Seal struct {
	LastSequence uint64     `cbor:"1,keyasint"` // zero for an epoch without segments
	Start        clock.Time `cbor:"2,keyasint"` // the first segment's Start, or zero when unknown
	End          clock.Time `cbor:"3,keyasint"` // the last segment's End
	SealedAt     clock.Time `cbor:"4,keyasint"`
	// ExtendableUntil is non-zero while the seal is provisional: an unreachable record node may hold
	// acknowledged segments after End, up to this time. A final seal in that range replaces it once.
	ExtendableUntil clock.Time `cbor:"5,keyasint,omitempty"`
	// IsTailLost means that members that are declared dead may hold acknowledged segments after End.
	IsTailLost bool `cbor:"6,keyasint,omitempty"`
}

// FindPredecessor returns the latest owner of an unsealed epoch other than nodeName. It may still be writing the log.
func (c *Camera) FindPredecessor(nodeName string) (name string, found bool) {
	for _, epoch := range c.Epochs {
		if epoch.Seal == nil && !epoch.Import && epoch.Owner != nodeName {
			name, found = epoch.Owner, true
		}
	}
	return name, found
}
