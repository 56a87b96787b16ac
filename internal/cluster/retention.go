package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Settings are cluster-wide. Control commits them, and every view has them.
type Settings struct {
	// Retention is how long video is kept. Zero keeps the bytes that admission allows. It decides no deletion by
	// itself: ExpiryTime does.
	Retention time.Duration `cbor:"Retention"`
	// ExpiryTime is the capture time at or before which unheld video has expired. Zero expires nothing.
	ExpiryTime clock.Time `cbor:"ExpiryTime,omitempty"`
	// ConfirmedTime is a recent cluster time minus the clock steps that no admin has confirmed. An age that is
	// counted from it is never overstated. Zero expires nothing.
	ConfirmedTime clock.Time `cbor:"ConfirmedTime,omitempty"`
	// LeaderRevision is the first revision that the current leader wrote. It is zero under a leader that predates
	// ExpiryTime.
	LeaderRevision int64 `cbor:"LeaderRevision,omitempty"`
	// FlagChange is the latest change of a control node's --retention. Gateways write it to the audit log.
	FlagChange RetentionFlagChange `cbor:"FlagChange,omitzero"`
}

// RetentionFlagChange is a request for a retention that was made by restarting a control node.
type RetentionFlagChange struct {
	Time      clock.Time    `cbor:"Time"`
	Node      string        `cbor:"Node"`
	Retention time.Duration `cbor:"Retention"`
	IsApplied bool          `cbor:"IsApplied"` // false if it needs an admin's confirmation
}

// Hold keeps an interval of a camera's video past retention.
type Hold struct {
	ID        string         `cbor:"ID"`
	Interval  clock.Interval `cbor:"Interval"`
	Reason    string         `cbor:"Reason"`
	CreatedBy string         `cbor:"CreatedBy"`
	CreatedAt clock.Time     `cbor:"CreatedAt"`
	// PendingRevision is non-zero until every node that stores the hold's video has fsynced that revision.
	PendingRevision int64 `cbor:"PendingRevision,omitempty"`
	// ExpiryTime is Settings.ExpiryTime as of the hold's confirmation. Earlier video may have been deleted already.
	ExpiryTime clock.Time `cbor:"ExpiryTime,omitempty"`
}

// Loss is acknowledged video whose last copy was removed while it was held or unexpired.
type Loss struct {
	Interval   clock.Interval `cbor:"1,keyasint"`
	Cause      GapCause       `cbor:"2,keyasint"` // CauseDiskFull or CauseDataLost
	DetectedAt clock.Time     `cbor:"3,keyasint"`
	// AcknowledgedAt is zero while the loss is a critical problem.
	AcknowledgedAt clock.Time `cbor:"4,keyasint,omitempty"`
}
