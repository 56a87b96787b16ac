package output

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestOnlyAlertsWithinALastingDisarmAreSilenced(t *testing.T) {
	var camera cluster.Camera
	camera.DisarmZone(0, 100, 300)
	for captureTime, expected := range map[clock.Time]bool{99: false, 105: false, 120: true} {
		event := &cluster.Event{Time: captureTime, Alert: &cluster.Alert{TimeError: 10}}
		require.Equal(t, expected, isSilenced(&camera, event, 200), captureTime)
		require.False(t, isSilenced(&camera, event, 300), captureTime)
	}
}

// An object alerts once for all zones, so an alert in a disarmed zone can be the only one for an entry into another.
func TestAlertIsNotSilencedWhileAnotherZoneWasArmed(t *testing.T) {
	camera := cluster.Camera{Spec: cluster.CameraSpec{Zones: []cluster.Zone{
		{{0, 0}, {0.5, 0}, {0.5, 1}, {0, 1}}, {{0.5, 0}, {1, 0}, {1, 1}, {0.5, 1}},
	}}}
	event := &cluster.Event{Time: 120, Alert: &cluster.Alert{Box: [4]float64{0.1, 0.4, 0.1, 0.3}}}
	camera.DisarmZone(0, 100, 300)
	require.False(t, isSilenced(&camera, event, 200))
	camera.DisarmZone(1, 150, 300)
	require.False(t, isSilenced(&camera, event, 200))

	camera.Disarms, camera.DisarmedUntil = nil, nil
	camera.DisarmZone(0, 100, 300)
	camera.DisarmZone(1, 100, 300)
	require.True(t, isSilenced(&camera, event, 200))
}

func TestAlertOfObjectThatStaysInTheDisarmedZoneIsSilenced(t *testing.T) {
	camera := cluster.Camera{Spec: cluster.CameraSpec{Zones: []cluster.Zone{
		{{0, 0}, {0.3, 0}, {0.3, 1}, {0, 1}}, {{0.7, 0}, {1, 0}, {1, 1}, {0.7, 1}},
	}}}
	camera.DisarmZone(0, 100, 300)
	isOmitted := isSilenced(&camera, &cluster.Event{Time: 120, Alert: &cluster.Alert{Box: [4]float64{0.1, 0.4, 0.1, 0.3}}}, 200)
	knownbug.ExpectFailure(t, "disarmed-alert-listed", func(t knownbug.T) { require.True(t, isOmitted) })
}
