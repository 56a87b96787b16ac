package api

// DefaultONVIFPath is the path of a device service that is given by its address alone.
const DefaultONVIFPath = "/onvif/device_service"

// MaxDeviceCount is the largest number of ONVIF devices that one request contacts.
const MaxDeviceCount = 1024

// DiscoveryRequest is the body of POST /discover.
type DiscoveryRequest struct {
	Targets  []string `json:"targets,omitempty" maxItems:"1024" doc:"Ranges such as 192.0.2.0/24, addresses or device services. Without any, WS-Discovery searches the capture node's own networks."`
	Port     int      `json:"port,omitempty" minimum:"0" maximum:"65535" doc:"HTTP port of the addresses in a range. Default 80."`
	Node     string   `json:"node,omitempty" doc:"The capture node that searches. Default: any."`
	Username string   `json:"username,omitempty" maxLength:"200"`
	Password string   `json:"password,omitempty" maxLength:"200" writeOnly:"true" doc:"With it, the sensors of each device are listed. It needs targets, and is sent to every ONVIF device among them."`
}

// Device is an ONVIF device that has answered.
type Device struct {
	ONVIFURL string   `json:"onvif_url"`
	Name     string   `json:"name,omitempty"`
	Sensors  []Sensor `json:"sensors,omitempty" doc:"In the order of onvif_sensor."`
	Message  string   `json:"message,omitempty" doc:"Why the sensors could not be read."`
}

// Sensor is a video source of a Device.
type Sensor struct {
	MainURL     string  `json:"main_url,omitempty"`
	SubURL      string  `json:"sub_url,omitempty"`
	BitrateMbps float64 `json:"bitrate_mbps,omitempty" doc:"The limit of the main stream's encoder."`
	Message     string  `json:"message,omitempty" doc:"Why the sensor has no main_url."`
}
