package onvif

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestStreamThatGo2RTCReportsHasItsVideo(t *testing.T) {
	t.Parallel()
	clip := mediatest.EncodeClip(t, "testsrc2=duration=30:size=256x144", mediatest.H264)
	url := mediatest.RelayWithGo2RTC(t, mediatest.ServeWithGStreamer(t, clip))
	device := ReadDevice(t.Context(), captureapi.DeviceRequest{URL: url})
	require.Len(t, device.Sensors, 1, device.Message)
	picture := mediatest.RunFFmpeg(t, "-loglevel", "fatal", "-rtsp_transport", "tcp", "-i", device.Sensors[0].MainURL, "-frames:v", "1",
		"-pix_fmt", "gray", "-f", "rawvideo", "-")
	require.Len(t, picture, 256*144)
}
