package onvif

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

// runWithEachMediaVersion passes the spec of the last of three sensors, whose stored number is outdated.
func runWithEachMediaVersion(t *testing.T, behavior simulator.Behavior, test func(*testing.T, *simulator.Simulator, *cluster.CameraSpec)) {
	for name, isMedia1 := range map[string]bool{"Media": true, "Media2": false} {
		t.Run(name, func(t *testing.T) {
			behavior.ONVIFMedia1 = isMedia1
			server, request := startSimulator(t, 3, behavior)
			camera := server.ListCameras()[2]
			test(t, server, &cluster.CameraSpec{
				ONVIFURL: request.URL, ONVIFSensor: 2, Username: request.Username, Password: request.Password,
				MainURL: camera.MainURL, SubURL: camera.SubURL,
			})
		})
	}
}

func TestOnlyTheCamerasSensorMovesAndReturns(t *testing.T) {
	runWithEachMediaVersion(t, simulator.Behavior{PTZ: true}, func(t *testing.T, server *simulator.Simulator, spec *cluster.CameraSpec) {
		const name = "Gleis <1> & Süd"
		ctx := t.Context()
		sensor, err := OpenSensor(ctx, spec, nil)
		require.NoError(t, err)
		require.ErrorContains(t, sensor.GoToPreset(ctx, name), "save it first")
		for range 2 {
			require.NoError(t, sensor.SavePreset(ctx, name))
		}
		presets, err := sensor.ListPresets(ctx)
		require.NoError(t, err)
		require.Equal(t, []string{name}, presets)

		require.NoError(t, sensor.Move(ctx, captureapi.Velocity{Pan: -0.5, Tilt: 0.5, Zoom: 1}, time.Hour))
		require.False(t, sensor.IsAtRest(ctx))
		require.NoError(t, sensor.Stop(ctx))
		position, isMoving := server.GetPosition("cam-003")
		require.True(t, position[0] < 0 && position[1] > 0 && position[2] > 0 && !isMoving, "%v", position)
		other, _ := server.GetPosition("cam-002")
		require.Zero(t, other)

		require.NoError(t, sensor.GoToPreset(ctx, name))
		require.Eventually(t, func() bool { return sensor.IsAtRest(ctx) }, time.Minute, 50*time.Millisecond)
		position, _ = server.GetPosition("cam-003")
		require.InDeltaSlice(t, []float64{0, 0, 0}, position[:], 1e-5)

		spec.MainURL += "/other"
		_, err = OpenSensor(ctx, spec, nil)
		require.ErrorIs(t, err, errSensorUnknown)
	})
}

func TestTuningChangesOnlyTheSubstreamsRateAndGOP(t *testing.T) {
	runWithEachMediaVersion(t, simulator.Behavior{}, func(t *testing.T, server *simulator.Simulator, spec *cluster.CameraSpec) {
		expected := server.ListCameras()
		settings, err := TuneSubstream(t.Context(), spec)
		require.NoError(t, err)
		require.Equal(t, captureapi.EncoderSettings{FPS: 5, GOPLength: 5}, settings)
		expected[2].Config.Sub.FPS, expected[2].SubSchedule.FPS = 5, 5
		require.Equal(t, expected, server.ListCameras())

		spec.SubURL = spec.MainURL
		_, err = TuneSubstream(t.Context(), spec)
		require.ErrorContains(t, err, "one encoder")
		sensor, err := OpenSensor(t.Context(), spec, nil)
		require.NoError(t, err)
		require.ErrorContains(t, sensor.Stop(t.Context()), "cannot move")
	})
}
