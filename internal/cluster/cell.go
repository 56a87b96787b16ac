package cluster

import (
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// GetCellPrefix returns the part of a camera ID before its first dot, or "". It names the camera's cell, if a cell has
// that name.
func GetCellPrefix(cameraID string) string {
	if prefix, _, hasDot := strings.Cut(cameraID, "."); hasDot {
		return prefix
	}
	return ""
}

// EventImport marks the copy of another cluster's event, which is never exported again. It needs FormatVersion3.
type EventImport struct {
	// ClockOffset is the most by which the clock of Event.Time was ahead of this cluster's at the import.
	ClockOffset time.Duration `cbor:"ClockOffset,omitempty"`
}

// GetLocalTime returns Time on this cluster's clock or, for an imported event, the earliest that it can be.
func (e *Event) GetLocalTime() clock.Time {
	if e.Import == nil {
		return e.Time
	}
	return e.Time.Add(-e.Import.ClockOffset)
}
