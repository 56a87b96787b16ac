package control

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// harness drives a controller and its monitor on a fake clock, without etcd or a network.
type harness struct {
	*controller
	t       *testing.T
	monitor *monitor
	clock   *clock.Clock
	// running holds the heartbeat that each running node sends.
	running     map[string]*controlclient.Heartbeat
	commitCount int
	tickCount   int
	// earlySilences is that of the next leader's monitor.
	earlySilences map[string]time.Time
}

func runHarness(t *testing.T, captureCount, recordCount, cameraCount int, test func(*testing.T, *harness)) {
	clocktest.Run(t, func(t *testing.T) {
		h := &harness{t: t, running: map[string]*controlclient.Heartbeat{}}
		h.electLeader(newState())
		for role, count := range map[cluster.Role]int{cluster.RoleCapture: captureCount, cluster.RoleRecord: recordCount} {
			for index := range count {
				h.startNode(fmt.Sprintf("%s-%d", role, index), role)
			}
		}
		h.advanceTime(time.Second)
		for index := range cameraCount {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4})
		}
		h.advanceTime(2 * stablePeriod)
		test(t, h)
	})
}

func (h *harness) electLeader(loaded state) {
	clusterClock := clock.New()
	clusterClock.Adjust(0, 0)
	monitor := newMonitor("control-0", "control-0", clusterClock, slog.New(slog.DiscardHandler))
	metrics := newMetrics(&server{env: &node.Env{Metrics: prometheus.NewRegistry()}})
	h.monitor, h.clock, monitor.earlySilences = monitor, clusterClock, h.earlySilences
	h.controller = newController(loaded, Config{NodesetSize: 4}, monitor, metrics, func() map[string]bool { return nil })
}

func (h *harness) startNode(name string, role cluster.Role) *controlclient.Heartbeat {
	heartbeat := &controlclient.Heartbeat{
		Name: name, Incarnation: time.Now().String(),
		Registration: &cluster.Node{Name: name, Role: role, Machine: name, FormatVersion: cluster.FormatVersion},
	}
	if role == cluster.RoleCapture {
		heartbeat.Report.Capture = &cluster.CaptureReport{CameraCount: 10, StreamingCount: 10}
		heartbeat.Report.Evacuated = true // It has no unstored video.
	}
	h.running[name] = heartbeat
	return heartbeat
}

func (h *harness) putCamera(id string, spec cluster.CameraSpec) controlclient.PutResult {
	result := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{{ID: id, Spec: spec}}})[0]
	require.Nil(h.t, result.Err)
	return result
}

func (h *harness) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		for _, heartbeat := range h.running {
			heartbeat.Time = clock.FromStd(time.Now())
			h.monitor.recordHeartbeat(h.addTrialSessions(*heartbeat))
		}
		h.monitor.checkNodes()
		if len(h.monitor.changed) > 0 {
			<-h.monitor.changed
			h.members.reconcileNodes()
		}
		if len(h.monitor.checked) > 0 {
			<-h.monitor.checked
			h.owners.runPlanner()
		}
		h.tickCount++
		if h.tickCount%int(maintenanceInterval/tickInterval) == 0 {
			h.runMaintenance()
		}
		if len(h.store.changedKeys) > 0 {
			h.takeOverCameras()
			_, err := h.store.takeEntries()
			require.NoError(h.t, err)
			h.commitCount++
		}
	}
}

// takeOverCameras does what capture nodes do when they get a camera or its nodeset is outdated.
func (h *harness) takeOverCameras() {
	for id, camera := range h.store.cameras {
		previous, exists := camera.GetLatestEpoch()
		if h.running[camera.Owner] == nil || previous.Owner == camera.Owner && !previous.Outdated {
			continue
		}
		_, err := h.epochs.openEpoch(camera.Owner, &controlclient.OpenEpochRequest{
			Camera: id, RequestID: uint64(h.tickCount), Format: cluster.FormatEncrypted,
		})
		require.Nil(h.t, err)
		if exists {
			seal := cluster.Seal{LastSequence: 1, Start: previous.OpenedAt, End: h.clock.Now()}
			require.Nil(h.t, h.epochs.commitSeal(&controlclient.SealRequest{Camera: id, Epoch: previous.Number, Seal: seal}))
		}
	}
}

func (h *harness) changeNodeState(name string, state cluster.NodeState) {
	require.Nil(h.t, h.members.setNodeState(&controlclient.NodeStateRequest{Node: name, State: state}))
}

// addTrialSessions returns heartbeat with a timely session for each camera of which its node is the candidate or the
// standby, unless the test has set its sessions.
func (h *harness) addTrialSessions(heartbeat controlclient.Heartbeat) *controlclient.Heartbeat {
	if heartbeat.Report.Capture != nil && heartbeat.Report.Capture.Sessions == nil {
		report := *heartbeat.Report.Capture
		for id, camera := range h.store.cameras {
			if camera.Candidate == heartbeat.Name || camera.Standby == heartbeat.Name {
				report.Sessions = append(report.Sessions, cluster.SessionReport{Camera: id, IsConnected: true, FirstKeyframe: 1})
			}
		}
		heartbeat.Report.Capture = &report
	}
	return &heartbeat
}

func (c *controller) runMaintenance() {
	for _, step := range c.listMaintenanceSteps() {
		step()
	}
}
