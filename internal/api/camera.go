package api

import "time"

// MaxBatchSize is the largest number of cameras in one CameraBatch.
const MaxBatchSize = 25000

// CameraSpec is what an administrator declares about a camera.
type CameraSpec struct {
	MainURL  string `json:"main_url" required:"false" doc:"RTSP URL of the recorded stream. Credentials in it are moved to username and password. Required without onvif_url."`
	SubURL   string `json:"sub_url" required:"false" doc:"RTSP URL of the analyzed stream. Without it there is no analysis."`
	Username string `json:"username" required:"false"`
	// Password is nil in every reply. In a request, nil keeps the stored password.
	Password     *string           `json:"password,omitempty" writeOnly:"true" doc:"When omitted, the stored password is kept, provided that username and the hosts are unchanged."`
	Name         string            `json:"name" required:"false"`
	Site         string            `json:"site" required:"false"`
	BitrateMbps  float64           `json:"bitrate_mbps,omitempty" exclusiveMinimum:"0" doc:"The main stream's average rate. Default 4."`
	Priority     string            `json:"priority,omitempty" doc:"normal (default), high or critical."`
	Detector     string            `json:"detector,omitempty" doc:"motion, inference, none or synthetic. Default: a stored camera's; for a new one inference if the cluster has a model, and otherwise motion."`
	Zones        []Zone            `json:"zones" required:"false" doc:"Polygons of [x, y] in 0..1. An empty list is the whole frame."`
	Detection    *DetectionOptions `json:"detection,omitempty"`
	ZoneSettings []ZoneSettings    `json:"zone_settings,omitempty" doc:"Names and schedules, by zone index."`
	Retention    *string           `json:"retention,omitempty" doc:"How long the camera's video is kept, such as 90d. An empty string is the cluster's retention, which is the default. When omitted, the stored value is kept."`
	Confirm      bool              `json:"confirm,omitempty" writeOnly:"true" doc:"Accept the shorter retention that the 409 reply to the same request describes."`
	// TLSFingerprint pins a self-signed certificate.
	TLSFingerprint string `json:"tls_fingerprint,omitempty" doc:"Hex SHA-256 of an rtsps camera's certificate. Without it the certificate must be trusted by the system."`
	IntraRefresh   *bool  `json:"intra_refresh,omitempty" doc:"True if the camera uses intra refresh without recovery points, and so sends no keyframes. Default false."`
	ONVIFURL       string `json:"onvif_url,omitempty" doc:"The device's ONVIF service, or its address. main_url and sub_url are read from it if main_url is empty, or if only the device or the sensor changes."`
	ONVIFSensor    int    `json:"onvif_sensor,omitempty" minimum:"0" maximum:"256" doc:"The number of the device's video source, from 1. Default 1."`
	MaxSessions    int    `json:"max_sessions,omitempty" minimum:"0" maximum:"10000" doc:"How many RTSP sessions the device serves, for both streams of all its channels. Default: unknown."`
	PTZPreset      string `json:"ptz_preset,omitempty" maxLength:"200" doc:"The name of the PTZ preset to which the zones belong. The camera returns to it, and raises no alerts elsewhere. Needs onvif_url."`
	SDCard         bool   `json:"sd_card,omitempty" doc:"Fill gaps from the device's own recording of the main stream. Needs onvif_url."`
}

// Zone is a polygon of [x, y] points in 0..1.
type Zone [][2]float64

// DetectionOptions tunes a camera's detector. A zero field selects the detector's default.
type DetectionOptions struct {
	MinObjectArea float64 `json:"min_object_area,omitempty" minimum:"0" maximum:"1" doc:"Share of the frame."`
	DwellMillis   int     `json:"dwell_ms,omitempty" minimum:"0" maximum:"60000"`
	Classes       []int   `json:"classes,omitempty" maxItems:"256" doc:"Inference class indexes that count as an intrusion."`
	MinConfidence float64 `json:"min_confidence,omitempty" minimum:"0" maximum:"1"`
	MaxObjectArea float64 `json:"max_object_area,omitempty" minimum:"0" maximum:"1" doc:"Share of the frame above which an object, such as a train, is no intrusion. Default: no limit."`
	Rotation      int     `json:"rotation,omitempty" doc:"Clockwise degrees by which the picture is turned from upright: 0, 90, 180 or 270."`
	IgnoreRegions []Zone  `json:"ignore_regions,omitempty" doc:"Polygons of [x, y] in 0..1 in which changes do not count."`
}

// Camera is a camera's declaration and live state. A reply can be edited and sent back to
// PUT /cameras/{id}, which ignores the read-only fields.
type Camera struct {
	ID string `json:"id" readOnly:"true"`
	CameraSpec
	Cell               string         `json:"cell,omitempty" readOnly:"true" doc:"The cell that records the camera."`
	ETag               string         `json:"etag" readOnly:"true" doc:"The value for If-Match. It changes when the camera is edited or removed."`
	State              string         `json:"state" readOnly:"true" doc:"connecting, recording, spooling, offline, removed, or unknown if this gateway cannot ask the capture node that may be recording it."`
	Cause              string         `json:"cause,omitempty" readOnly:"true" doc:"The gap cause while the camera is not recorded."`
	Message            string         `json:"message,omitempty" readOnly:"true"`
	Warnings           []string       `json:"warnings,omitempty" readOnly:"true" doc:"Faults of the camera that cost no video, such as a wrong RTP clock."`
	CredentialsPending bool           `json:"credentials_pending,omitempty" readOnly:"true" doc:"True while recording continues with the previous username and password, because the camera has not accepted the new ones yet."`
	StateSince         *time.Time     `json:"state_since" readOnly:"true"`
	Owner              string         `json:"owner" readOnly:"true"`
	Standby            string         `json:"standby,omitempty" readOnly:"true"`
	LastMove           *CameraMove    `json:"last_move,omitempty" readOnly:"true"`
	AdmittedAt         time.Time      `json:"admitted_at" readOnly:"true"`
	AcknowledgedUntil  *time.Time     `json:"acknowledged_until" readOnly:"true"`
	RecordingLagMS     float64        `json:"recording_lag_ms" readOnly:"true"`
	MeasuredMbps       float64        `json:"measured_mbps" readOnly:"true"`
	AnalysisState      string         `json:"analysis_state" readOnly:"true" doc:"healthy, unhealthy or disabled."`
	AnalysisMessage    string         `json:"analysis_message,omitempty" readOnly:"true"`
	SamplingFPS        float64        `json:"sampling_fps" readOnly:"true"`
	FramesAnalyzed     uint64         `json:"frames_analyzed" readOnly:"true"`
	FramesSkipped      uint64         `json:"frames_skipped" readOnly:"true"`
	NewestAnalyzed     *time.Time     `json:"newest_analyzed" readOnly:"true" doc:"Capture time of the newest analyzed frame."`
	DisarmedZones      []DisarmedZone `json:"disarmed_zones,omitempty" readOnly:"true"`
	UnscheduledZones   []int          `json:"unscheduled_zones,omitempty" readOnly:"true" doc:"Indexes of the zones that are outside their schedule now."`
	BlindCause         string         `json:"blind_cause,omitempty" readOnly:"true" doc:"covered, dark, defocused, frozen, turned_away, steered or no_substream."`
	// Stages is set by GET /cameras/{id}, and by GET /cameras with stages=true.
	Stages []Stage `json:"stages,omitempty" readOnly:"true"`
}

// Values of Camera.AnalysisState.
const (
	AnalysisHealthy   = "healthy"
	AnalysisUnhealthy = "unhealthy"
	AnalysisDisabled  = "disabled"
)

// Stage describes one camera's queue at one shared stage.
type Stage struct {
	Stage      string            `json:"stage"`
	QueueDepth int               `json:"queue_depth"`
	InFlight   int               `json:"in_flight"`
	WaitMS     float64           `json:"wait_ms"`
	Skips      map[string]uint64 `json:"skips,omitempty" doc:"Skipped frames by reason."`
}

// DisarmedZone is a zone that raises no alerts until the given time.
type DisarmedZone struct {
	Zone  int       `json:"zone"`
	Until time.Time `json:"until"`
}

// DisarmRequest is the body of PUT /cameras/{id}/zones/{zone}/disarm.
type DisarmRequest struct {
	DurationSeconds float64 `json:"duration_seconds" exclusiveMinimum:"0" maximum:"28800"`
}

// CameraBatch is the body of PUT /cameras.
type CameraBatch struct {
	Items []CameraInput `json:"items" maxItems:"25000"`
}

// CameraInput is one camera of a CameraBatch.
type CameraInput struct {
	ID string `json:"id"`
	CameraSpec
	IfMatch string `json:"if_match,omitempty" doc:"The etag on which the item is based. If it is not current, the item fails with 412."`
}

// Values of CameraResult.Outcome.
const (
	OutcomeCreated   = "created"
	OutcomeUpdated   = "updated"
	OutcomeUnchanged = "unchanged"
	OutcomeFailed    = "failed"
)

// CameraResult is the outcome for one camera of a CameraBatch, at the same index.
type CameraResult struct {
	ID      string `json:"id"`
	Outcome string `json:"outcome" enum:"created,updated,unchanged,failed"`
	// Problem is what PUT /cameras/{id} would have replied. It is set when Outcome is failed.
	Problem  *Problem `json:"problem,omitempty"`
	Warnings []string `json:"warnings,omitempty" doc:"What the camera's ONVIF device has shown, such as no substream."`
	MainURL  string   `json:"main_url,omitempty" doc:"The URL that was read from the ONVIF device, unless it has a secret parameter."`
	// NotApplied is true if an atomic batch has changed nothing, so that Outcome is that of a dry run.
	NotApplied bool `json:"not_applied,omitempty" doc:"True if an atomic batch changed nothing; outcome is then that of a dry run."`
}

// ProbeResult describes one stream of a camera, or says why it does not work.
type ProbeResult struct {
	Stream  string  `json:"stream" enum:"main,sub"`
	URL     string  `json:"url"`
	Node    string  `json:"node" doc:"The capture node that connected."`
	OK      bool    `json:"ok"`
	Cause   string  `json:"cause,omitempty"`
	Message string  `json:"message,omitempty"`
	Codec   string  `json:"codec,omitempty"`
	Width   int     `json:"width,omitempty"`
	Height  int     `json:"height,omitempty"`
	FPS     float64 `json:"fps,omitempty"`
}
