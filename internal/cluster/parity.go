package cluster

import (
	"math/bits"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// ParityRowCount is the number of shards that a stripe can lose.
	ParityRowCount = 2
	// MaxParityColumnCount bounds the reads that rebuild one segment.
	MaxParityColumnCount = 10
	// HeldCopyCount gives the held video of a coded epoch, which outlives its stripe, the tolerance of coded video.
	HeldCopyCount = ParityRowCount + 1
	// ParityGracePeriod is how long an encoder waits for the last segments of a window.
	ParityGracePeriod = 3 * time.Second

	minParityWindow = 4 * time.Second
	maxParityWindow = 256 * time.Second
	// WindowsPerRetention is the least number of windows in a retention.
	WindowsPerRetention = 32
)

// ParityGroup names the two members of a coded epoch that store the parity of its video.
type ParityGroup struct {
	// Encoder takes the second copies into its journal. It keeps the first row of each stripe, and gives Partner the second.
	Encoder string `cbor:"1,keyasint"`
	Partner string `cbor:"2,keyasint"`
	// ColumnCount limits the data shards of a stripe.
	ColumnCount int `cbor:"3,keyasint"`
	// Window is the capture time that one stripe covers.
	Window time.Duration `cbor:"4,keyasint"`
}

// ComputeParityWindow returns ParityGroup.Window, or zero for a retention that is too short for parity, or is zero. Windows
// are powers of two seconds, so the end of one is also the end of every shorter one.
func ComputeParityWindow(retention time.Duration) time.Duration {
	if retention < WindowsPerRetention*minParityWindow {
		return 0
	}
	return min(FloorToPowerOfTwoSeconds(retention/WindowsPerRetention), maxParityWindow)
}

// FloorToPowerOfTwoSeconds rounds down a duration of at least a second.
func FloorToPowerOfTwoSeconds(duration time.Duration) time.Duration {
	return time.Second << (bits.Len64(uint64(duration/time.Second)) - 1)
}

// GetWindowEnd returns the end of the window of a segment that ends at end.
func GetWindowEnd(end clock.Time, window time.Duration) clock.Time {
	return (end + clock.Time(window) - 1) / clock.Time(window) * clock.Time(window)
}

// HasCodedEpoch reports whether one of the camera's epochs has Epoch.Parity.
func (c *Camera) HasCodedEpoch() bool {
	return slices.ContainsFunc(c.Epochs, func(epoch Epoch) bool { return epoch.Parity != nil })
}

// ParityReport is the result of a record node's last assessment of the stripes of which it has a row.
type ParityReport struct {
	// Revision is that of the view at the start of the assessment.
	Revision int64 `cbor:"1,keyasint,omitempty"`
	// ExpiryLimits has, by camera, the latest expiry time that breaks no stripe on which video with a longer life depends.
	ExpiryLimits map[string]clock.Time `cbor:"2,keyasint,omitempty"`
	// CodedBytes is the video of the stripes that tolerate any two machines, and ParityBytes the size of their rows. One
	// node counts each stripe.
	CodedBytes  int64 `cbor:"3,keyasint,omitempty"`
	ParityBytes int64 `cbor:"4,keyasint,omitempty"`
}
