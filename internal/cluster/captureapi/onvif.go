package captureapi

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// These are served from cluster.FormatVersion3 on.
const (
	// ReadDevice reads the streams of an ONVIF device. It returns within 10 s.
	ReadDevice rpc.Method[DeviceRequest, Device] = "capture.v1/ReadDevice"
	// DiscoverDevices returns the devices on the node's networks that answer WS-Discovery, without their sensors.
	DiscoverDevices rpc.Method[rpc.Empty, []Device] = "capture.v1/DiscoverDevices"
)

// DeviceRequest names a device service.
type DeviceRequest struct {
	URL            string `cbor:"URL"`
	Username       string `cbor:"Username"`
	Password       string `cbor:"Password"`
	TLSFingerprint string `cbor:"TLSFingerprint"`
	// IsSearch says that URL may be any host's. It then gets the credentials only after a SOAP reply, and never by Basic.
	IsSearch bool `cbor:"IsSearch,omitempty"`
}

// NewDeviceRequest names the device of a camera.
func NewDeviceRequest(spec *cluster.CameraSpec) DeviceRequest {
	return DeviceRequest{URL: spec.ONVIFURL, Username: spec.Username, Password: spec.Password, TLSFingerprint: spec.TLSFingerprint}
}

// Device is what an ONVIF device offers, or why that is unknown.
type Device struct {
	URL     string   `cbor:"URL"`
	Name    string   `cbor:"Name,omitempty"`
	Sensors []Sensor `cbor:"Sensors,omitempty"`
	// Message is set if there are no Sensors. IsFound then says whether an ONVIF service has answered at all.
	Message string `cbor:"Message,omitempty"`
	IsFound bool   `cbor:"IsFound,omitempty"`
}

// Sensor is one video source. Its URLs have the host of Device.URL, and no user information.
type Sensor struct {
	MainURL     string  `cbor:"MainURL,omitempty"`
	SubURL      string  `cbor:"SubURL,omitempty"`
	BitrateMbps float64 `cbor:"BitrateMbps,omitempty"`
	// Message says why there is no MainURL.
	Message string `cbor:"Message,omitempty"`
}
