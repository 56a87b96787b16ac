package simulator

import (
	"cmp"
	"fmt"
	"time"
)

// encoderArguments has the elements of both versions of SetVideoEncoderConfiguration.
type encoderArguments struct {
	Token       string  `xml:"token,attr"`
	GOPLength2  int     `xml:"GovLength,attr"`
	GOPLength1  int     `xml:"H264>GovLength"`
	FPS         float64 `xml:"http://www.onvif.org/ver10/schema RateControl>FrameRateLimit"`
	BitrateKbps float64 `xml:"RateControl>BitrateLimit"`
	Height      int     `xml:"Resolution>Height"`
}

// formatEncoder returns an element with the given name for a stream's encoder, whose token is that of its profile.
func formatEncoder(name, token string, stream StreamConfig, isMedia2 bool) string {
	format := `<%[1]s token="%[2]s">%[3]s<tt:Quality>5</tt:Quality><tt:RateControl><tt:FrameRateLimit>%[4]d</tt:FrameRateLimit>` +
		`<tt:EncodingInterval>1</tt:EncodingInterval><tt:BitrateLimit>%.0[5]f</tt:BitrateLimit></tt:RateControl>` +
		`<tt:H264><tt:GovLength>%[6]d</tt:GovLength><tt:H264Profile>Main</tt:H264Profile></tt:H264></%[1]s>`
	if isMedia2 {
		format = `<%[1]s token="%[2]s" GovLength="%[6]d">%[3]s<tt:RateControl><tt:FrameRateLimit>%[4]d</tt:FrameRateLimit>` +
			`<tt:BitrateLimit>%.0[5]f</tt:BitrateLimit></tt:RateControl><tt:Quality>5</tt:Quality></%[1]s>`
	}
	common := "<tt:Name>encoder</tt:Name><tt:UseCount>1</tt:UseCount><tt:Encoding>H264</tt:Encoding>" + formatResolution(stream)
	return fmt.Sprintf(format, name, token, common, stream.FPS, stream.BitrateMbps*1000, stream.getGOPLength())
}

// setEncoder replaces the camera, so both streams restart, as on many devices.
func (d *onvifDevice) setEncoder(arguments *encoderArguments) (isValid bool) {
	stream := d.findStream(arguments.Token)
	if stream == nil || arguments.FPS < 1 || arguments.BitrateKbps <= 0 || arguments.Height == 0 {
		return false
	}
	config := stream.camera.config
	changed := []*StreamConfig{&config.Main, &config.Sub}[stream.index]
	changed.FPS, changed.BitrateMbps, changed.Height = int(arguments.FPS), arguments.BitrateKbps/1000, arguments.Height
	changed.GOP = time.Duration(cmp.Or(arguments.GOPLength2, arguments.GOPLength1)) * time.Second / time.Duration(changed.FPS)
	_, err := stream.camera.simulator.putCameras([]CameraConfig{config})
	return err == nil
}

// findStream returns the stream of a profile or an encoder, or nil.
func (d *onvifDevice) findStream(token string) *videoStream {
	for _, sensor := range d.cameras {
		for _, stream := range sensor.streams {
			if token == sensor.config.ID+"/"+string(stream.name) {
				return stream
			}
		}
	}
	return nil
}
