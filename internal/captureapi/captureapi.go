// Package captureapi declares the calls that capture nodes serve.
package captureapi

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/rpc"
)

// GetCameraStatus returns the live state of those requested cameras that the node owns or still writes.
const GetCameraStatus rpc.Method[StatusRequest, []cluster.CameraStatus] = "capture.v1/GetCameraStatus"

// Probe connects to a stream from the capture node's network position.
const Probe rpc.Method[ProbeRequest, ProbeResult] = "capture.v1/Probe"

// StatusRequest selects cameras.
type StatusRequest struct {
	Cameras       []string // empty selects all
	IncludeStages bool
}

// ProbeRequest names a stream.
type ProbeRequest struct {
	URL, Username, Password, TLSFingerprint string
}

// ProbeResult describes a stream, or why it does not work.
type ProbeResult struct {
	OK            bool
	Cause         cluster.GapCause
	Message       string
	Codec         string
	Width, Height int
	FPS           float64
	BitrateMbps   float64
}
