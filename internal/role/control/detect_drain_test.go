package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestLastWorkingDetectNodeKeepsItsWork(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.NodeDraining, cluster.NodeDecommissioning} {
		runHarness(t, 1, 2, 3, func(t *testing.T, h *harness) {
			for id := range h.store.cameras {
				camera, _ := h.store.copyCamera(id)
				camera.Spec.SubURL, camera.Spec.Detector = "rtsp://camera/sub", cluster.DetectorInference
				h.store.storeCamera(camera)
			}
			getCameraCount := func() int {
				h.advanceTime(2 * time.Second)
				status, health := &statusBuilder{}, h.monitor.getHealth("detect-0")
				h.reporter.addNodeStatus(status, h.store.nodes["detect-0"], &health)
				return status.Nodes[0].CameraCount
			}
			h.startNode("detect-0", cluster.RoleDetect)
			require.Zero(t, getCameraCount())
			require.Nil(t, h.members.setNodeState(&controlclient.NodeStateRequest{Node: "detect-0", State: state, IsForced: true}))
			require.Equal(t, 3, getCameraCount())
			require.Len(t, h.store.getLayout().GetDetectSubset("capture-0"), 1)

			h.startNode("detect-1", cluster.RoleDetect)
			h.running["capture-0"].Report.Analysis = &cluster.AnalysisReport{
				UsableDetectCount: 1, SlowDetectNodes: []string{"detect-1"},
			}
			require.Equal(t, 3, getCameraCount())
			h.running["capture-0"].Report.Analysis = &cluster.AnalysisReport{UsableDetectCount: 2}
			require.Zero(t, getCameraCount())
			require.Equal(t, state == cluster.NodeDecommissioning, h.store.nodes["detect-0"].State == cluster.NodeRemoved)
		})
	}
}
