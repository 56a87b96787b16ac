// Package captureapi declares the calls that capture nodes serve.
package captureapi

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// GetCameraStatus returns the live state of those requested cameras that the node owns or still writes.
const GetCameraStatus rpc.Method[StatusRequest, []cluster.CameraStatus] = "capture.v1/GetCameraStatus"

// SummarizeCameras returns the statuses of all cameras, at a small part of the cost of GetCameraStatus. It is served from
// cluster.FormatVersion3 on.
const SummarizeCameras rpc.Method[rpc.Empty, CameraSummary] = "capture.v1/SummarizeCameras"

// ListNextKeyframes returns CameraStatus.NextKeyframes of the camera with the given ID, for as long as the node holds
// any of its video.
const ListNextKeyframes rpc.Method[string, []cluster.NextKeyframe] = "capture.v1/ListNextKeyframes"

// Probe connects to a stream from the capture node's network position.
const Probe rpc.Method[ProbeRequest, ProbeResult] = "capture.v1/Probe"

// StatusRequest selects cameras.
type StatusRequest struct {
	Cameras []string `cbor:"Cameras"` // empty selects all
	// IncludeStandbys also selects the cameras that the node receives without owning or writing them.
	IncludeStandbys bool `cbor:"IncludeStandbys,omitempty"`
	IncludeStages   bool `cbor:"IncludeStages"`
	// OnlyUnstored asks only for UnstoredIntervals, of the Cameras of which the node has video in any role.
	OnlyUnstored bool `cbor:"OnlyUnstored,omitempty"`
}

// ProbeRequest names a stream.
type ProbeRequest struct {
	URL            string              `cbor:"URL"`
	Username       string              `cbor:"Username"`
	Password       string              `cbor:"Password"`
	TLSFingerprint string              `cbor:"TLSFingerprint"`
	RefreshMode    cluster.RefreshMode `cbor:"RefreshMode,omitempty"`
}

// ProbeResult describes a stream, or why it does not work.
type ProbeResult struct {
	OK          bool             `cbor:"OK"`
	Cause       cluster.GapCause `cbor:"Cause"`
	Message     string           `cbor:"Message"`
	Codec       string           `cbor:"Codec"`
	Width       int              `cbor:"Width"`
	Height      int              `cbor:"Height"`
	FPS         float64          `cbor:"FPS"`
	BitrateMbps float64          `cbor:"BitrateMbps"`
}
