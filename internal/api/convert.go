package api

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// ConvertOptionalTime returns nil for an unset time.
func ConvertOptionalTime(value clock.Time) *time.Time {
	if value == 0 {
		return nil
	}
	return new(value.Std())
}

// ConvertToMilliseconds returns the value of a field whose name ends in _ms.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
