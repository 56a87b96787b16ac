package parity

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// HeldCopyCount gives held video, which outlives its stripe, the tolerance of coded video.
	HeldCopyCount = RowCount + 1

	maxWindow           = 5 * time.Minute
	windowsPerRetention = 32
)

// ComputeWindow returns the capture time that one stripe covers. A retention of zero keeps whatever the disks hold.
func ComputeWindow(retention time.Duration) time.Duration {
	if retention == 0 {
		return maxWindow
	}
	return min(maxWindow, retention/windowsPerRetention)
}

// GetWindowEnd returns the end of the window of a segment that ends at end.
func GetWindowEnd(end clock.Time, window time.Duration) clock.Time {
	return (end + clock.Time(window) - 1) / clock.Time(window) * clock.Time(window)
}

// ComputeReclaimTime returns the latest end of a window that may be deleted under expiryTime. A node that deleted by
// segment would weaken the unexpired segments of the same stripe on other nodes.
func ComputeReclaimTime(expiryTime clock.Time, retention, window time.Duration) clock.Time {
	return max(expiryTime.Add(-cluster.ComputeDeletionDelay(retention)), 0) / clock.Time(window) * clock.Time(window)
}

// CountRequiredCopies returns how many whole copies of an acknowledged segment repair keeps. More than one must span two
// failure domains. A journal copy counts only for unheld video.
func CountRequiredCopies(isHeld, isCoded bool) int {
	switch {
	case isHeld:
		return HeldCopyCount
	case isCoded:
		return 1
	default:
		return cluster.WriteCopyCount
	}
}
