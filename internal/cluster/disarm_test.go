package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestExtendedDisarmKeepsItsStart(t *testing.T) {
	var camera Camera
	camera.DisarmZone(0, 100, 200)
	camera.DisarmZone(0, 150, 300)
	for captureTime, expected := range map[clock.Time]bool{99: false, 120: true, 299: true, 300: false} {
		require.Equal(t, expected, camera.IsDisarmedAt(0, captureTime), captureTime)
	}
	require.False(t, camera.IsDisarmedAt(1, 120))
	camera.DisarmedUntil = nil
	require.False(t, camera.IsDisarmedAt(0, 120))
}
