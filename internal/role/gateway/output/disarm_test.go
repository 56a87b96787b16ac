package output

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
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
