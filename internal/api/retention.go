package api

import "time"

// Retention is the reply of GET /retention: what is deleted, and what waits for an admin's confirmation.
type Retention struct {
	RetentionSeconds float64    `json:"retention_seconds" doc:"Zero keeps whatever the disks hold."`
	ExpiryTime       *time.Time `json:"expiry_time" doc:"Unheld video up to this time has expired."`
	RequestedSeconds *float64   `json:"requested_seconds" doc:"A changed --retention flag that is not confirmed."`
	Frozen           bool       `json:"frozen" doc:"After a restore, nothing expires until the retention is confirmed."`
	ShortageBytes    int64      `json:"shortage_bytes" doc:"What the disks lack for the retentions. If it is not zero, video will be evicted early."`
	Clock            Clock      `json:"clock"`
}

// Clock describes the time that does not count toward the age of video until POST /clock/confirm.
type Clock struct {
	Time               time.Time `json:"time" doc:"The cluster clock."`
	PendingStepSeconds float64   `json:"pending_step_seconds" doc:"By how much most machines' clocks are ahead of it."`
	UnconfirmedSeconds float64   `json:"unconfirmed_seconds" doc:"Time that passed while no node was running."`
	ExpiringBytes      int64     `json:"expiring_bytes" doc:"Stored video, with both copies, that a confirmation expires."`
}

// RetentionRequest is the body of PUT /retention.
type RetentionRequest struct {
	Retention string `json:"retention" maxLength:"40" doc:"Such as 14d or 36h. 0 keeps whatever the disks hold."`
	Confirm   bool   `json:"confirm" required:"false" doc:"Accept the deletion that the 409 reply to the same request describes."`
}

// ClockConfirmation is the body of POST /clock/confirm.
type ClockConfirmation struct {
	Time time.Time `json:"time" doc:"The true time, from a source other than the cluster's time server."`
}

// Loss is acknowledged video whose last copy was removed while it was held or unexpired.
type Loss struct {
	Camera string `json:"camera"`
	Interval
	Cause          string     `json:"cause" doc:"disk_full or data_lost."`
	DetectedAt     time.Time  `json:"detected_at"`
	AcknowledgedAt *time.Time `json:"acknowledged_at"`
	Holds          []string   `json:"holds,omitempty" doc:"IDs of the holds that cover some of this video."`
}

// LossAcknowledgement is the body of POST /losses/acknowledge.
type LossAcknowledgement struct {
	DetectedUntil *time.Time `json:"detected_until,omitempty" doc:"Leave later losses unacknowledged. Default: now."`
	Note          string     `json:"note,omitempty" maxLength:"1000" doc:"For the audit log."`
}
