package api

import "time"

// Availability is how much of an interval one camera has recorded while it was in one site.
type Availability struct {
	Camera          string             `json:"camera"`
	Cell            string             `json:"cell,omitempty" doc:"At a hub, the camera's cell."`
	Site            string             `json:"site"`
	RecordedSeconds float64            `json:"recorded_seconds"`
	GapSeconds      map[string]float64 `json:"gap_seconds" doc:"By cause. expired is time about which nothing is known any more."`
}

// Escalation reports that an alert has stayed open beyond the limit of its site.
type Escalation struct {
	ID                   string    `json:"id"`
	AlertID              string    `json:"alert_id"`
	Camera               string    `json:"camera"`
	CameraName           string    `json:"camera_name"`
	Site                 string    `json:"site"`
	Priority             string    `json:"priority"`
	RaisedAt             time.Time `json:"raised_at"`
	Time                 time.Time `json:"time" doc:"When the limit ended."`
	EscalateAfterSeconds int       `json:"escalate_after_seconds"`
}

// ResponseTime is how operators have handled one alert.
type ResponseTime struct {
	ID                 string    `json:"id"`
	Camera             string    `json:"camera"`
	Site               string    `json:"site"`
	RaisedAt           time.Time `json:"raised_at"`
	State              string    `json:"state" enum:"open,acknowledged,resolved"`
	FirstActionSeconds *float64  `json:"first_action_seconds,omitempty" doc:"From raised_at to the first acknowledgement or resolution. Absent without one."`
	FirstActionUser    string    `json:"first_action_user,omitempty"`
	Escalated          bool      `json:"escalated"`
	FalseAlarm         bool      `json:"false_alarm"`
}

// ResponseSummary groups the ResponseTime of an interval's alerts. An entry that two analyzers reported counts once.
type ResponseSummary struct {
	Sites           []ResponseGroup `json:"sites" nullable:"false"`
	Users           []ResponseGroup `json:"users" nullable:"false" doc:"By first_action_user."`
	Cameras         []ResponseGroup `json:"cameras" nullable:"false" doc:"Up to 100 cameras with false alarms, the one with the most first."`
	IncompleteCells []string        `json:"incomplete_cells,omitempty" doc:"The cells of which a hub may lack alerts."`
}

// ResponseGroup has the alerts of one site, user or camera.
type ResponseGroup struct {
	Name            string   `json:"name"`
	AlertCount      int      `json:"alert_count"`
	UnhandledCount  int      `json:"unhandled_count" doc:"Alerts without an action, which the durations omit."`
	EscalatedCount  int      `json:"escalated_count"`
	FalseAlarmCount int      `json:"false_alarm_count"`
	MedianSeconds   *float64 `json:"median_seconds,omitempty"`
	P95Seconds      *float64 `json:"p95_seconds,omitempty"`
	MaxSeconds      *float64 `json:"max_seconds,omitempty"`
}
