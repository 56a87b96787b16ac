package checker

import (
	"fmt"
	"time"
)

// Kind names one way to break a promise.
type Kind string

// Kinds of violation. docs/design/testing.md describes each.
const (
	SegmentLost    Kind = "segment_lost"
	SegmentChanged Kind = "segment_changed"
	FrameChanged   Kind = "frame_changed"
	SingleCopy     Kind = "single_copy"
	ExpiredEarly   Kind = "expired_early"

	OutOfOrder     Kind = "out_of_order"
	DuplicateFrame Kind = "duplicate_frame"
	SilentHole     Kind = "silent_hole"
	FalseGap       Kind = "false_gap"
	WrongGapCause  Kind = "wrong_gap_cause"
	GapShownLate   Kind = "gap_shown_late"
	WrongTimestamp Kind = "wrong_timestamp"

	MissedIntrusion   Kind = "missed_intrusion"
	LateAlert         Kind = "late_alert"
	AlertNotDelivered Kind = "alert_not_delivered"
	AlertNotStored    Kind = "alert_not_stored"
	DuplicateAlert    Kind = "duplicate_alert"
	FalseAlert        Kind = "false_alert"
	WrongStaleMark    Kind = "wrong_stale_mark"
	UncountedSkips    Kind = "uncounted_skips"

	RecordingLag Kind = "recording_lag"
	FrameAge     Kind = "frame_age"
	MemoryGrowth Kind = "memory_growth"

	FramesLost     Kind = "frames_lost"
	UnclearRefusal Kind = "unclear_refusal"
)

// Kinds that single out the README's known issues.
const (
	UnprovedJoin           Kind = "unproved_join"             // a FalseGap at a fault
	CongestionBlamedOnMove Kind = "congestion_blamed_on_move" // a WrongGapCause at a congested camera's move
	LateWithoutRTCP        Kind = "late_without_rtcp"         // a WrongTimestamp within the stated error, during a fault
	StandbySecondAlert     Kind = "standby_second_alert"      // a linked DuplicateAlert while the standby is cut off
	OneSessionMove         Kind = "one_session_move"          // FramesLost at a move of a camera that allows one session
	LoginBackoff           Kind = "login_backoff"             // FramesLost until the next login after rejected ones
)

var promises = map[Kind]string{
	SegmentLost: "P1", SegmentChanged: "P1", FrameChanged: "P1", SingleCopy: "P1", ExpiredEarly: "P1",
	OutOfOrder: "P2", DuplicateFrame: "P2", SilentHole: "P2", FalseGap: "P2", WrongGapCause: "P2",
	GapShownLate: "P2", WrongTimestamp: "P2",
	MissedIntrusion: "P3", LateAlert: "P3", AlertNotDelivered: "P3", AlertNotStored: "P3",
	DuplicateAlert: "P3", FalseAlert: "P3", WrongStaleMark: "P3", UncountedSkips: "P3",
	RecordingLag: "P4", FrameAge: "P4", MemoryGrowth: "P4",
	FramesLost: "P5", UnclearRefusal: "P5",
	UnprovedJoin: "P2", CongestionBlamedOnMove: "P2", LateWithoutRTCP: "P2", StandbySecondAlert: "P3",
	OneSessionMove: "P5", LoginBackoff: "P5",
	LateAtHub: "P3", NotDeliveredAtHub: "P3", NotStoredAtHub: "P3", NotSentToWebhook: "P3", WrongCellState: "P3",
	WrongCompletionTime: "P3",
}

// Violation is one broken promise.
type Violation struct {
	Promise string  `json:"promise"`
	Kind    Kind    `json:"kind"`
	Camera  string  `json:"camera,omitempty"`
	Seconds float64 `json:"time_s"` // since the start of the run
	Message string  `json:"message"`
	// Faults names the timeline entries that were active at that time or shortly before it.
	Faults []string `json:"faults,omitempty"`
}

// NewViolation returns a violation with a formatted message.
func NewViolation(kind Kind, camera string, at time.Duration, format string, arguments ...any) Violation {
	return Violation{
		Promise: promises[kind], Kind: kind, Camera: camera,
		Seconds: float64(at.Milliseconds()) / 1000, Message: fmt.Sprintf(format, arguments...),
	}
}

func (v Violation) getTime() time.Duration { return time.Duration(v.Seconds * float64(time.Second)) }
