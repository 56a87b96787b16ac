package cluster

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// MaxOwnRetentionCount is the limit on distinct values of CameraSpec.Retention. Each has its own volumes on every disk.
const MaxOwnRetentionCount = 8

// OwnExpiry is the expiry time of the cameras whose CameraSpec.Retention has one value.
type OwnExpiry struct {
	Retention time.Duration `cbor:"1,keyasint,omitempty"`
	Time      clock.Time    `cbor:"2,keyasint,omitempty"`
}

// RetentionChange is the latest change of a camera's CameraSpec.Retention.
type RetentionChange struct {
	// Revision orders the values of CameraSpec.Retention when lost states are merged.
	Revision int64 `cbor:"1,keyasint,omitempty"`
	// ExpiryTime and LostExpiryTime are the camera's values of those Settings under its former retentions. They keep its
	// expiry time from moving back.
	ExpiryTime     clock.Time `cbor:"2,keyasint,omitempty"`
	LostExpiryTime clock.Time `cbor:"3,keyasint,omitempty"`
	// ClusterExpiryTime is Settings.ExpiryTime when the camera returned to the cluster's retention. It can be from a shorter
	// retention that the camera never had, so only a later one applies.
	ClusterExpiryTime clock.Time `cbor:"4,keyasint,omitempty"`
	// IsPending keeps the camera's expiry time at ExpiryTime, until no other video depends on the camera's through parity.
	IsPending bool `cbor:"5,keyasint,omitempty"`
}

// GetOwnExpiryTime returns the expiry time of the cameras with ownRetention, which is zero for the cluster's retention.
// It is zero, and expires nothing, for a retention for which control has not committed one yet.
func (s *Settings) GetOwnExpiryTime(ownRetention time.Duration) clock.Time {
	if ownRetention == 0 {
		return s.ExpiryTime
	}
	for _, own := range s.OwnExpiries {
		if own.Retention == ownRetention {
			return own.Time
		}
	}
	return 0
}

// ResolveCamera returns s with the retention and the expiry times that apply to camera.
func (s Settings) ResolveCamera(camera *Camera) Settings {
	if own := camera.Spec.Retention; own != 0 {
		s.Retention, s.ExpiryTime, s.LostExpiryTime, s.BudgetExpiryTime = own, s.GetOwnExpiryTime(own), 0, 0
	} else if s.ExpiryTime <= camera.RetentionChange.ClusterExpiryTime {
		s.ExpiryTime = 0
	}
	if camera.RetentionChange.IsPending {
		s.ExpiryTime = 0
	}
	s.ExpiryTime = max(s.ExpiryTime, camera.RetentionChange.ExpiryTime)
	s.LostExpiryTime = max(s.LostExpiryTime, camera.RetentionChange.LostExpiryTime)
	return s
}

// GetEventRetention returns how long events of a type are kept. They outlive the video of every camera.
func (s Settings) GetEventRetention(eventType EventType) time.Duration {
	retention := ComputeEventRetention(eventType, s.Retention)
	for _, own := range s.OwnExpiries {
		retention = max(retention, ComputeEventRetention(eventType, cmp.Or(own.Retention, s.Retention)))
	}
	return retention
}

// MayExpireSooner reports whether the next retention can delete any stored video sooner than the current one.
func MayExpireSooner(current, next time.Duration) bool {
	return next != current && (current == 0 || next < current)
}
