package captureapi

import (
	"time"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// These are served by a camera's owner, from cluster.FormatVersion3 on.
const (
	// SteerCamera runs a PTZ command.
	SteerCamera rpc.Method[PTZRequest, PTZReply] = "capture.v1/SteerCamera"
	// TuneSubstream lowers the frame rate of the substream of the camera with the given ID.
	TuneSubstream rpc.Method[string, TuningReply] = "capture.v1/TuneSubstream"
)

// PTZAction is the kind of a PTZRequest.
type PTZAction string

// PTZ actions. PTZRead changes nothing, and also lists the presets.
const (
	PTZRead       PTZAction = "read"
	PTZMove       PTZAction = "move"
	PTZStop       PTZAction = "stop"
	PTZPreset     PTZAction = "preset"
	PTZSavePreset PTZAction = "save_preset"
	// PTZRelease ends the operator's turn, and returns the camera to its own preset.
	PTZRelease PTZAction = "release"
)

// Velocity has speeds from -1 to 1, which are positive to the right, upward and inward.
type Velocity struct {
	Pan  float64 `cbor:"Pan,omitempty"`
	Tilt float64 `cbor:"Tilt,omitempty"`
	Zoom float64 `cbor:"Zoom,omitempty"`
}

// PTZRequest is one operator's command.
type PTZRequest struct {
	Camera   string    `cbor:"Camera"`
	Operator string    `cbor:"Operator"`
	Action   PTZAction `cbor:"Action"`
	// Velocity and Duration are those of PTZMove.
	Velocity Velocity      `cbor:"Velocity,omitzero"`
	Duration time.Duration `cbor:"Duration,omitempty"`
	Preset   string        `cbor:"Preset,omitempty"`
}

// PTZReply is a camera's state after a command. At most one of Conflict and DeviceError says why that has failed.
type PTZReply struct {
	Conflict    string `cbor:"Conflict,omitempty"`
	DeviceError string `cbor:"DeviceError,omitempty"`
	// Operator is the only one who may steer the camera now, or empty.
	Operator string `cbor:"Operator,omitempty"`
	// IsAway is true while the camera may not show its preset. It starts back after ReturnDelay.
	IsAway      bool          `cbor:"IsAway,omitempty"`
	ReturnDelay time.Duration `cbor:"ReturnDelay,omitempty"`
	Presets     []string      `cbor:"Presets,omitempty"`
}

// EncoderSettings are those that a device reports.
type EncoderSettings struct {
	FPS       int `cbor:"FPS"`
	GOPLength int `cbor:"GOPLength"` // in frames
}

// TuningReply has the substream's new settings, unless DeviceError is set.
type TuningReply struct {
	Settings    EncoderSettings `cbor:"Settings"`
	DeviceError string          `cbor:"DeviceError,omitempty"`
}
