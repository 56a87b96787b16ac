package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

func TestLimitOfAProvisionalSealIsNotShownAsAcknowledged(t *testing.T) {
	f := newFixture(t)
	for _, isProvisional := range []bool{false, true} {
		status := cluster.CameraStatus{AcknowledgedUntil: clock.New().Now(), IsProvisional: isProvisional}
		camera := f.server.cameraAdmin.convertCamera(monitor.Camera{Camera: &cluster.Camera{}, Status: &status})
		require.Equal(t, isProvisional, camera.AcknowledgedUntil == nil)
	}
}
