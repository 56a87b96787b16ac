package cluster

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Settings are cluster-wide. Control commits them, and every view has them.
type Settings struct {
	// ClusterVersion is zero before FormatVersion3. Use GetClusterVersion or HasClusterVersion.
	ClusterVersion int `cbor:"ClusterVersion,omitempty"`
	// Retention is how long video is kept. Zero keeps the bytes that admission allows. It decides no deletion by
	// itself: ExpiryTime does.
	Retention time.Duration `cbor:"Retention"`
	// ExpiryTime is the capture time at or before which unheld video has expired. Zero expires nothing.
	ExpiryTime clock.Time `cbor:"ExpiryTime,omitempty"`
	// LostExpiryTime is the latest ExpiryTime of a control state that was lost, or from before ExpiryTime was lowered.
	// It deletes nothing, but video that is missing before it is not a Loss.
	LostExpiryTime clock.Time `cbor:"LostExpiryTime,omitempty"`
	// BudgetExpiryTime is the ExpiryTime before the last change from a retention of 0, which made stored video before it
	// unexpired again.
	BudgetExpiryTime clock.Time `cbor:"BudgetExpiryTime,omitempty"`
	// OwnExpiries replace ExpiryTime for the cameras with their own retention. Use ResolveCamera.
	OwnExpiries [MaxOwnRetentionCount]OwnExpiry `cbor:"OwnExpiries,omitzero"`
	// ConfirmedTime is a recent cluster time minus the clock steps that no admin has confirmed. An age that is
	// counted from it is never overstated. Zero expires nothing.
	ConfirmedTime clock.Time `cbor:"ConfirmedTime,omitempty"`
	// LeaderRevision is the first revision that the current leader wrote. It is zero under a leader that predates
	// ExpiryTime.
	LeaderRevision int64 `cbor:"LeaderRevision,omitempty"`
	// FlagChange is the latest change of a control node's --retention. Gateways write it to the audit log.
	FlagChange RetentionFlagChange `cbor:"FlagChange,omitzero"`
	// AreCredentialsSuspended is true while a restored state may lack revocations. Gateways then refuse every caller.
	AreCredentialsSuspended bool `cbor:"AreCredentialsSuspended,omitempty"`
	// MinCredentialVersion is, while AreCredentialsSuspended, the pki.CredentialVersion below which certificates may be revoked. Only
	// views have it.
	MinCredentialVersion int64 `cbor:"MinGeneration,omitempty"`
	// EpochsLostSince is the time from which the state may lack epochs. It is zero except from a restore or quorum
	// recovery until enough record nodes have returned theirs. Only gateways' views have it.
	EpochsLostSince clock.Time `cbor:"EpochsLostSince,omitempty"`
	// AreSnapshotsMerging means that the state may also lack imports from before EpochsLostSince, and that running record
	// nodes are about to return them. Only gateways' views have it.
	AreSnapshotsMerging bool `cbor:"AreRecordsMerging,omitempty"`
	// RecordNodeCount is the number of record nodes that are not leaving. It tells a restore how many to wait for. It is
	// zero before FormatVersion2.
	RecordNodeCount int `cbor:"RecordNodeCount,omitempty"`
	// Generation is the Number of the leader's ControlGeneration. It is zero before FormatVersion2.
	Generation int64 `cbor:"Generation,omitempty"`
	// ParentGeneration and ParentRevision identify the state or backup from which Generation began.
	ParentGeneration int64 `cbor:"ParentGeneration,omitempty"`
	ParentRevision   int64 `cbor:"ParentRevision,omitempty"`
	// MayBeTrialRestore is true from a restore until a record node of the lost state has joined. No node contacts the
	// backup's control nodes meanwhile, unless an admin decommissions them, because they would be superseded.
	MayBeTrialRestore bool `cbor:"MayBeTrialRestore,omitempty"`
	// RetentionRevision is when an admin last set Retention, or zero. A node before FormatVersion2 drops it.
	RetentionRevision int64 `cbor:"RetentionRevision,omitempty"`
}

// GetLatestExpiryTime returns the time up to which control has ever allowed video to be deleted.
func (s Settings) GetLatestExpiryTime() clock.Time { return max(s.ExpiryTime, s.LostExpiryTime) }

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
	// Revision is that of the hold's creation. It is zero for a hold that a leader of the first release stored.
	Revision int64 `cbor:"Revision,omitempty"`
	// IsInline marks a hold that was stored inside its camera's entry during an upgrade from 62b128f.
	IsInline bool `cbor:"IsInline,omitempty"`
	// IsPending is true until every node that stores the hold's video has fsynced Revision.
	IsPending bool `cbor:"IsPending,omitempty"`
	// Stored is the part of Interval in which control has seen every acknowledged segment stored. A segment that is
	// missing there later is a Loss, whatever its age.
	Stored clock.Interval `cbor:"Stored,omitzero"`
	// IsEmpty means that Interval has passed, and that control has asked every member and seen no video in it.
	IsEmpty bool `cbor:"IsEmpty,omitempty"`
}

// Loss is acknowledged video whose last copy was removed while it was held or unexpired.
type Loss struct {
	Interval   clock.Interval `cbor:"1,keyasint"`
	Cause      GapCause       `cbor:"2,keyasint"` // CauseDiskFull or CauseDataLost
	DetectedAt clock.Time     `cbor:"3,keyasint"`
	// AcknowledgedAt is zero while the loss is a critical problem.
	AcknowledgedAt clock.Time `cbor:"4,keyasint,omitempty"`
	// IsAfterSeal means that the loss follows a seal with IsTailLost, so no epoch accounts for its time.
	IsAfterSeal bool `cbor:"5,keyasint,omitempty"`
	// SilentMembers makes the loss provisional: one copy is gone, and these nodes may have the other. The names are
	// separated by spaces, which keeps Loss comparable.
	SilentMembers string `cbor:"6,keyasint,omitempty"`
}

// MaxRetention is the longest Settings.Retention.
const MaxRetention = Retention(3660 * day)

const day = 24 * time.Hour

const (
	// minEventRetention applies to alerts, their updates and gap causes however short video retention is.
	minEventRetention = 30 * day
	// longEventRetention applies to audit entries and availability, and to all events when only the disks bound the video.
	longEventRetention = 400 * day
)

// ComputeEventRetention returns how long events of a type are kept, given the video retention.
func ComputeEventRetention(eventType EventType, videoRetention time.Duration) time.Duration {
	if eventType == EventAudit || eventType == EventAvailability || videoRetention == 0 {
		return max(longEventRetention, videoRetention+day)
	}
	return max(minEventRetention, videoRetention+day)
}

var retentionPattern = regexp.MustCompile(`^(?:(\d{1,5}(?:\.\d+)?)d)?(\d.*)?$`)

// Retention is a flag or API value such as "14d", "1d12h" or "36h".
type Retention time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Retention) UnmarshalText(text []byte) error {
	if match := retentionPattern.FindStringSubmatch(strings.ToLower(string(text))); match != nil && len(text) > 0 {
		days, _ := strconv.ParseFloat(cmp.Or(match[1], "0"), 64) // The pattern admits only valid numbers.
		remainder, err := time.ParseDuration(cmp.Or(match[2], "0"))
		total := days*float64(day) + float64(remainder)
		if err == nil && (total == 0 || float64(time.Second) <= total && total <= float64(MaxRetention)) {
			*r = Retention(time.Duration(days*float64(day)) + remainder)
			return nil
		}
	}
	return fmt.Errorf("retention %.40q is invalid: use 1s to %s with a unit, such as 14d or 36h, or 0 to keep what "+
		"the disks hold", text, MaxRetention)
}

// MarshalText implements encoding.TextMarshaler.
func (r Retention) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// String returns whole days as "14d", and other values like time.Duration.
func (r Retention) String() string {
	if r > 0 && time.Duration(r)%day == 0 {
		return fmt.Sprintf("%dd", time.Duration(r)/day)
	}
	return time.Duration(r).String()
}
