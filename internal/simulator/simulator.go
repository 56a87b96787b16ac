package simulator

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/marker"
)

var errPending = errors.New("the simulator's RTSP server is not implemented yet")

type camera struct{}

// Simulator is a running RTSP server. Its methods are safe for concurrent use.
type Simulator struct {
	options Options
	log     entryLog
}

// Start opens the listeners and serves options.Cameras until Close.
func Start(options Options) (*Simulator, error) { return nil, errPending }

// Close stops the simulator and waits for its goroutines.
func (s *Simulator) Close() {}

// GetAddress returns the bound RTSP address. Pass it as ListenAddress after a restart.
func (s *Simulator) GetAddress() string { return "" }

// GetControlURL returns the base URL of the control API, or "" if it is disabled.
func (s *Simulator) GetControlURL() string { return "" }

// Now returns the time on the simulator's clock.
func (s *Simulator) Now() clock.Time { return 0 }

// PutCameras adds cameras, or replaces those with the same ID, and describes them in order.
func (s *Simulator) PutCameras(configs []CameraConfig) ([]CameraInfo, error) { return nil, errPending }

// ListCameras describes all cameras in the order in which they were added.
func (s *Simulator) ListCameras() []CameraInfo { return nil }

// Reset removes all cameras, sets the seed, clears MaxLateness and returns the log's end cursor.
func (s *Simulator) Reset(seed uint64) (logCursor uint64) { return 0 }

// InjectFault applies fault to the given cameras and returns the log entry of each.
func (s *Simulator) InjectFault(fault Fault, cameraIDs ...string) ([]Entry, error) {
	return nil, errPending
}

// GetStatus returns the current counters.
func (s *Simulator) GetStatus() Status { return Status{} }

// ReadLog returns the page of log entries that starts at cursor. The first cursor is 0.
func (s *Simulator) ReadLog(cursor uint64) (LogPage, error) { return s.log.readPage(cursor) }

func (s *Simulator) listCameras() []*camera                         { return nil }
func (s *Simulator) putCameras([]CameraConfig) ([]*camera, error)   { return nil, errPending }
func (s *Simulator) describeCameras([]*camera, string) []CameraInfo { return nil }

// Verifier checks recorded frames. It is safe for concurrent use.
type Verifier struct{}

// NewVerifier returns a verifier for the frames of simulators with the given seed.
func NewVerifier(seed uint64) *Verifier { return &Verifier{} }

// VerifyFrame checks that frameData, in the format of media.Frame.Data, is byte for byte a frame
// of the camera cameraID, and returns its marker. A keyframe's SPS and PPS may be absent.
func (v *Verifier) VerifyFrame(cameraID string, frameData []byte) (marker.Marker, error) {
	return marker.Marker{}, errPending
}

// Command is the `faircam simulate` subcommand.
type Command struct{}

// Run serves cameras until ctx ends.
func (c *Command) Run(ctx context.Context) error { return errPending }
