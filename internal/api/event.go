package api

import "time"

// Event types of GET /events, with the type of each event's data.
const (
	EventAlert       = "alert"        // Alert
	EventAlertUpdate = "alert_update" // AlertUpdate
	EventEscalation  = "escalation"   // Escalation
	EventSegment     = "segment"      // Segment
	EventGap         = "gap"          // Gap
	EventHealth      = "health"       // Health
	EventAnalysis    = "analysis"     // AnalysisProgress; sent only when it is requested by name
)

// StaleAge is the age of an alert's frame above which a delivery marks the alert stale.
const StaleAge = 10 * time.Second

// Alert states, in the order in which an alert passes through them until it is reopened.
const (
	AlertOpen         = "open"
	AlertAcknowledged = "acknowledged"
	AlertResolved     = "resolved"
)

// Alert reports one intrusion.
type Alert struct {
	ID          string        `json:"id"`
	Camera      string        `json:"camera"`
	Cell        string        `json:"cell,omitempty" doc:"At a hub, the cell that raised the alert. The alert's times are on that cell's clock."`
	CaptureTime time.Time     `json:"capture_time"`
	Stale       bool          `json:"stale" doc:"The frame's age plus its time_error_ms was over 10 s at this delivery."`
	CameraName  string        `json:"camera_name"`
	Site        string        `json:"site"`
	Priority    string        `json:"priority"`
	Detector    string        `json:"detector"`
	Zone        int           `json:"zone" doc:"Index in the camera's zones."`
	Box         [4]float64    `json:"box" doc:"x, y, width and height in 0..1."`
	Confidence  float64       `json:"confidence"`
	Object      string        `json:"object,omitempty" doc:"What was seen: a class name such as person, or motion."`
	Class       *int          `json:"class,omitempty" doc:"The model's class index."`
	ZoneName    string        `json:"zone_name,omitempty"`
	Position    [2]float64    `json:"position" doc:"x and y in 0..1 of the middle of the box's bottom edge: a person's feet."`
	OnsetTime   *time.Time    `json:"onset_time,omitempty" doc:"When the object entered. Absent if it was in the zone when this analyzer started."`
	SnapshotURL string        `json:"snapshot_url,omitempty" doc:"Path of the JPEG snapshot, if there is one. Append it to the URL that precedes /api/v1, including a path prefix."`
	State       string        `json:"state" enum:"open,acknowledged,resolved"`
	ReopenCount int           `json:"reopen_count"`
	RaisedAt    time.Time     `json:"raised_at" doc:"When the analyzer raised the alert."`
	SameAs      []string      `json:"same_as,omitempty" doc:"IDs of the alerts that another analyzer raised for the same entry."`
	Updates     []AlertUpdate `json:"updates,omitempty" doc:"Oldest first, including those of the alerts in same_as."`

	PossiblySameAs []string `json:"possibly_same_as,omitempty" doc:"IDs of another analyzer's alerts at this position, where one of the two did not see the entry. Each can be another person, and has its own state."`

	EscalatedAt *time.Time `json:"escalated_at,omitempty" doc:"When the alert exceeded its site's escalate_after_seconds."`
	FalseAlarm  bool       `json:"false_alarm,omitempty" doc:"It was resolved as false, and not reopened since."`

	TimeErrorMillis int64 `json:"time_error_ms,omitempty" doc:"The frame was captured at capture_time, or up to this many milliseconds earlier. Absent if unknown."`
}

// AlertUpdate is an operator's action on an alert and on those in its same_as. The update with the highest
// ReopenCount, and among those the one with the latest State, decides an alert's state.
type AlertUpdate struct {
	ID          string    `json:"id"`
	SameAs      []string  `json:"same_as,omitempty" doc:"The alert's same_as when the update was made."`
	AlertID     string    `json:"alert_id"`
	Camera      string    `json:"camera"`
	State       string    `json:"state" enum:"open,acknowledged,resolved"`
	ReopenCount int       `json:"reopen_count" doc:"How often the alert had been reopened, including by this update."`
	Note        string    `json:"note,omitempty"`
	FalseAlarm  bool      `json:"false_alarm,omitempty"`
	User        string    `json:"user"`
	Time        time.Time `json:"time"`
}

// AlertNote is the body of POST /alerts/{alert_id}/acknowledge, /resolve and /reopen.
type AlertNote struct {
	Note           string `json:"note,omitempty" maxLength:"2000"`
	FalseAlarm     bool   `json:"false_alarm,omitempty" doc:"Only to resolve: nothing had entered the zone."`
	IdempotencyKey string `json:"idempotency_key,omitempty" maxLength:"64" doc:"A repeated request with the same key stores no second update."`
}

// Health reports that a problem of the cluster began or ended.
type Health struct {
	Time     time.Time `json:"time"`
	Kind     string    `json:"kind" doc:"Such as node_down, slow_record_node, slow_detector, storage_alarm or control_unavailable."`
	Node     string    `json:"node,omitempty"`
	Cell     string    `json:"cell,omitempty" doc:"At a hub, the cell that has the problem."`
	Healthy  bool      `json:"healthy" doc:"True when the problem has ended."`
	Critical bool      `json:"critical" doc:"True when acknowledged video is lost."`
	Notice   bool      `json:"notice" doc:"True when nothing has failed, but the cluster lacks redundancy."`
	Cause    string    `json:"cause,omitempty" doc:"For camera_blind: the cameras' blind_cause."`
	Site     string    `json:"site,omitempty" doc:"For camera_blind: the cameras' site."`
	Camera   string    `json:"camera,omitempty" doc:"For camera_blind: the camera, if there is only one."`
	Cameras  []string  `json:"cameras,omitempty" doc:"For camera_blind: the cameras of the site that became blind, or recovered, together."`
	Message  string    `json:"message"`
}

// AnalysisProgress is what one capture node reports every 100 ms. Frame age follows from it.
type AnalysisProgress struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
	// NewestAnalyzedMS maps a camera ID to the capture time of its newest analyzed frame, in Unix ms.
	NewestAnalyzedMS map[string]int64 `json:"newest_analyzed_ms"`
}
