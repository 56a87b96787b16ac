package segment

import (
	"errors"

	"github.com/faircam/faircam/internal/base/clock"
)

// ErrDiskFull is wrapped by every error about a segment for which a store has no space.
var ErrDiskFull = errors.New("disk has no free or expired space")

// EvictionRequiredError is the ErrDiskFull of a store that will evict unexpired video if the segment is appended again.
type EvictionRequiredError struct {
	// OldestEvictable is the end of the video that would be evicted, or clock.MaxTime if there is none.
	OldestEvictable clock.Time
}

func (EvictionRequiredError) Error() string { return ErrDiskFull.Error() }

func (EvictionRequiredError) Unwrap() error { return ErrDiskFull }
