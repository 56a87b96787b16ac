package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestAdmissionReservesEncodingAndDecodingForStandbys(t *testing.T) {
	for _, capacity := range []cluster.Capacity{{EncodeBytesPerSecond: 7.6e6}, {Cores: 0.81, CoresPerSubstream: 0.06}} {
		for priority, expectedCount := range map[cluster.Priority]int{
			cluster.PriorityHigh: 20, cluster.PriorityCritical: 10,
		} {
			runHarness(t, 0, 3, 0, func(t *testing.T, h *harness) {
				h.startNode("detect-0", cluster.RoleDetect)
				for index := range 3 {
					h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Capacity = capacity
				}
				h.advanceTime(10 * time.Second)
				spec := cluster.CameraSpec{BitrateMbps: 4, SubURL: "sub", Detector: cluster.DetectorMotion, Priority: priority}
				for index := range 30 {
					puts := []controlclient.CameraPut{{ID: fmt.Sprint(index), Spec: spec}}
					h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts})
				}
				require.Len(t, h.store.cameras, expectedCount)
			})
		}
	}
}
