package segment

import (
	"errors"

	"github.com/faircam/faircam/internal/base/clock"
)

// ErrDiskFull is wrapped by every error about a segment for which a store has no space.
var ErrDiskFull = errors.New("disk has no free or expired space")

// EvictionRequiredError is the ErrDiskFull of a store that will evict unexpired video if the segment is appended again.
type EvictionRequiredError struct {
	// OldestEvictable ranks the video that would be evicted, the lowest first, or is clock.MaxTime if there is none. It is
	// the end of that video if it has the cluster's retention and is within its cameras' budgets.
	OldestEvictable clock.Time
}

func (EvictionRequiredError) Error() string { return ErrDiskFull.Error() }

func (EvictionRequiredError) Unwrap() error { return ErrDiskFull }
