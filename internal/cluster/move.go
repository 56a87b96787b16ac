package cluster

import "github.com/faircam/faircam/internal/base/clock"

// MoveReason says why a camera changed its owner.
type MoveReason string

// Move reasons.
const (
	MoveOwnerDead      MoveReason = "owner_dead"      // the owner's heartbeats stopped
	MoveOwnerRestarted MoveReason = "owner_restarted" // only the standby has the video since the owner's crash
	MoveOwnerFailing   MoveReason = "owner_failing"   // far more of the owner's video was late than of other nodes'
	MoveReceiveLate    MoveReason = "receive_late"    // the candidate received the camera sooner than the owner
	MoveStorageLate    MoveReason = "storage_late"    // the camera's segments waited too long at the owner
	MoveDrain          MoveReason = "drain"           // the owner is drained, decommissioned or stopping
	MoveRebalance      MoveReason = "rebalance"       // the new owner had less than its share of the load
)

// IsPlanned reports whether the previous owner was working. After any other move, a gap that ends at the new
// owner's first frame has its cause in the cluster and not in the camera.
func (r MoveReason) IsPlanned() bool { return r == MoveDrain || r == MoveRebalance }

// IsSlowOwner reports whether the previous owner was running, and too slow for its cameras.
func (r MoveReason) IsSlowOwner() bool { return r == MoveOwnerFailing || r == MoveStorageLate }

// IsLateSession reports whether the previous owner was running, and received the camera late.
func (r MoveReason) IsLateSession() bool { return r == MoveReceiveLate || r == MoveOwnerFailing }

// Move is one change of a camera's owner.
type Move struct {
	From   string     `cbor:"1,keyasint"`
	Reason MoveReason `cbor:"2,keyasint"`
	Time   clock.Time `cbor:"3,keyasint"`
	// FirstKeyframe is the new owner's SessionReport.FirstKeyframe at Time, or zero if it had none. From closes
	// its session once it has received the video up to that time.
	FirstKeyframe clock.Time `cbor:"4,keyasint,omitempty"`
	// ClosesFirst is true if the camera refused the new owner's session. From closes its own at once.
	ClosesFirst bool `cbor:"5,keyasint,omitempty"`
}
