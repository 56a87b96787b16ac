// Package simulator serves simulated RTSP cameras with valid H.264, injects camera-side faults, and
// logs the ground truth against which a checker verifies recordings and alerts.
//
// A frame is a pure function of the seed, the camera's configuration, its sequence number and the
// faults injected before its capture time. Nothing is stored per frame: a session's buffer is a
// cursor, every session gets the same bytes, and a Verifier regenerates any frame.
package simulator

import (
	"fmt"
	"net"
	"time"
)

const (
	// MaxCameraCount is the largest number of cameras in one simulator.
	MaxCameraCount = 50_000
	// DefaultLatenessLimit is the default of Options.LatenessLimit.
	DefaultLatenessLimit = 250 * time.Millisecond

	// maxFrameSize caps the size of a frame in bytes, with faults, below media.MaxFrameSize.
	maxFrameSize = 7 << 20
)

// Options configures a simulator. The zero value serves no cameras on a free loopback port.
type Options struct {
	// Seed determines the padding bytes, the frame phases and the random intrusions.
	Seed uint64
	// ListenAddress is the shared RTSP and RTSPS address. The default is 127.0.0.1:0. With the same
	// address, seed and cameras, URLs and sequence numbers stay valid across a restart.
	ListenAddress string
	// Listener, if set, is served instead of ListenAddress. Its address must be a *net.TCPAddr.
	Listener net.Listener
	// AdvertiseHost is the host in camera URLs. The default is the host of ListenAddress.
	AdvertiseHost string
	// ControlAddress is the address of the HTTP control API. Empty disables the API.
	ControlAddress string
	// ONVIFAddress, unless empty, serves each camera as a device at /ID/onvif/device_service, and all of them as the sensors
	// of one device at /onvif/device_service, which behaves like the first camera.
	ONVIFAddress string
	// ONVIFListener, if set, is served instead of ONVIFAddress.
	ONVIFListener net.Listener
	// ControlToken is the API's bearer token. It is required unless ControlAddress is loopback.
	ControlToken string
	// LatenessLimit is the lateness above which the simulator reports that it fell behind.
	LatenessLimit time.Duration
	Cameras       []CameraConfig
}

// NewDemoCameras returns cameraCount default cameras named cam-001, cam-002 and so on, with an
// intrusion on one of them about every 3 s.
func NewDemoCameras(cameraCount int) []CameraConfig {
	configs := make([]CameraConfig, cameraCount)
	for index := range configs {
		configs[index] = CameraConfig{
			ID:         fmt.Sprintf("cam-%03d", index+1),
			Intrusions: IntrusionConfig{MeanInterval: time.Duration(cameraCount) * 3 * time.Second},
		}
	}
	return configs
}
