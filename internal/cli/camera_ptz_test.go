package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestSteeredCameraIsUnwatchedUntilItIsBackAtItsPreset(t *testing.T) {
	t.Parallel()
	stream := simulator.StreamConfig{BitrateMbps: 0.1}
	device, err := simulator.Start(simulator.Options{ONVIFAddress: "127.0.0.1:0", Cameras: []simulator.CameraConfig{
		{ID: "dome", Main: stream, Sub: stream, Behavior: simulator.Behavior{PTZ: true}},
	}})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	_, admin := clitest.StartCluster(t, launcher.Options{})
	waitForAnalysis := func(state, blindCause string) {
		clitest.WaitUntil(t, "analysis is "+state, func() bool {
			camera := clitest.RunJSON[api.Camera](admin, "camera", "show", "dome")
			return camera.AnalysisState == state && camera.BlindCause == blindCause
		})
	}
	admin.Run("camera", "add", "dome", "--onvif", device.GetONVIFAddress(), "--detector", "synthetic")
	waitForAnalysis(api.AnalysisHealthy, "")
	require.Regexp(t, `dome +5 +5`, admin.Run("camera", "tune-substream", "dome"))
	require.Contains(t, admin.RunFailing("camera", "ptz", "dome", "--pan=-1"), "ptz_preset")
	require.Contains(t, admin.RunFailing("camera", "ptz", "dome", "--pan=2"), "pan")
	admin.Run("camera", "ptz", "dome", "--save-preset", "Platform")
	admin.Run("camera", "set", "dome", "--ptz-preset", "Platform")
	clitest.WaitUntil(t, "the owner has the preset", func() bool {
		_, _, err := admin.Try("camera", "ptz", "dome", "--pan=-1", "--for", "200ms")
		return err == nil
	})
	waitForAnalysis(api.AnalysisUnhealthy, "steered")
	clitest.WaitUntil(t, "the camera has stopped", func() bool {
		position, isMoving := device.GetPosition("dome")
		return position[0] < 0 && !isMoving
	})
	require.Regexp(t, `(?s)Unwatched.*Preset +Platform`, admin.Run("camera", "ptz", "dome"))

	admin.Run("camera", "ptz", "dome", "--release")
	waitForAnalysis(api.AnalysisHealthy, "")
	position, _ := device.GetPosition("dome")
	require.InDelta(t, 0, position[0], 1e-5)
}
