package cameraspec

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

func TestStreamsAreReadAgainOnlyForAnotherSensorOrDevice(t *testing.T) {
	stored := cluster.CameraSpec{
		ONVIFURL: "http://192.0.2.1" + api.DefaultONVIFPath, MainURL: "rtsp://192.0.2.1/1", SubURL: "rtsp://192.0.2.1/2",
		Username: "user", Password: "secret",
	}
	parse := func(deviceURL string, sensor int) (cluster.CameraSpec, []api.FieldError) {
		input := api.CameraInput{ID: "a", CameraSpec: Format(stored)}
		input.ONVIFURL, input.ONVIFSensor = deviceURL, sensor
		return Parse(input, stored)
	}
	spec, fieldErrors := parse("192.0.2.1", 1)
	require.Empty(t, fieldErrors)
	assert.Equal(t, []string{stored.MainURL, stored.SubURL}, []string{spec.MainURL, spec.SubURL})
	spec, fieldErrors = parse(stored.ONVIFURL, 2)
	require.Empty(t, fieldErrors)
	assert.Equal(t, []string{"", "", "secret"}, []string{spec.MainURL, spec.SubURL, spec.Password})

	for deviceURL, location := range map[string]string{
		"192.0.2.2": "body.password", "http://user:hunter2@192.0.2.1": "body.onvif_url", "rtsp://192.0.2.1": "body.onvif_url",
		"192.0.2.1:0": "body.onvif_url", "": "body.onvif_sensor",
	} {
		_, fieldErrors = parse(deviceURL, 1)
		require.Len(t, fieldErrors, 1, deviceURL)
		assert.Equal(t, location, fieldErrors[0].Location)
		assert.NotContains(t, fmt.Sprint(fieldErrors), "hunter2")
	}
}

func TestTargetsAreExpandedUpToTheLimit(t *testing.T) {
	urls, fieldError := ExpandTargets([]string{"192.0.2.5/30", "192.0.2.6", "2001:db8::1", "https://camera.test/service"}, 8000)
	require.Nil(t, fieldError)
	assert.Equal(t, []string{
		"http://192.0.2.5:8000/onvif/device_service", "http://192.0.2.6:8000/onvif/device_service",
		"http://[2001:db8::1]:8000/onvif/device_service", "https://camera.test/service",
	}, urls)
	urls, _ = ExpandTargets([]string{"10.0.0.0/22"}, 0)
	assert.Len(t, urls, 1022)
	for _, target := range []string{"10.0.0.0/21", "0.0.0.0/0", "::/0", "10.0.0.0/33", "10.0.0.1-20"} {
		_, fieldError = ExpandTargets([]string{target}, 0)
		assert.NotNil(t, fieldError, target)
	}
}
