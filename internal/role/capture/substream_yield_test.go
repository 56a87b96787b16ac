package capture

import (
	"testing"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// nodeDirectory is a view that has only nodes.
type nodeDirectory struct {
	controlClient
	nodes map[string]cluster.Node
}

func (d nodeDirectory) GetNode(name string) (cluster.Node, bool) {
	peer, found := d.nodes[name]
	return peer, found
}

// startSubstream runs the substream of camera on a node of its own, without the rest of the pipeline.
func startSubstream(t *testing.T, network *nodetest.MemoryNetwork, name string, camera cluster.Camera) *pipeline {
	env, control := network.NewEnv(t, name, cluster.RoleCapture), &eventlogtest.Control{}
	eventEnv := env.GetEventEnvironment()
	eventEnv.DataDir = t.TempDir()
	events := publisher.New(eventEnv, control)
	t.Cleanup(events.Close)
	dispatcher := analysis.NewDispatcher(analysis.Config{
		NodeName: name, Clock: env.Clock, Client: env.Client, Server: env.Server,
	}, control, events)
	t.Cleanup(dispatcher.Close)
	p := newIdlePipeline(env, camera)
	p.dialer.useConfiguredCredentials()
	p.sub.reception.setLane(dispatcher.OpenLane(camera))
	task := streamTask{run: p.sub.run}
	task.setSource(t.Context(), streamSource{url: camera.Spec.SubURL})
	t.Cleanup(task.stop)
	return p
}

func TestStandbyYieldsTheOnlySubstreamSessionToTheOwner(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network, source := nodetest.NewMemoryNetwork(t), startRTSPCamera(t, shortGOP, simulator.Behavior{SingleSession: true})
		camera := cluster.Camera{ID: testCameraID, Owner: "owner", Standby: "standby", Spec: cluster.CameraSpec{
			SubURL: source.SubURL, Detector: cluster.DetectorSynthetic,
		}}
		standby := startSubstream(t, network, "standby", camera)
		waitUntil(t, "the standby has the session", standby.sub.reception.getState().lane.HasKeyframe)
		owner := startSubstream(t, network, "owner", camera)
		captureapi.GetCameraStatus.Handle(owner.env.Server, rpc.FromCapture,
			(&supervisor{services: owner.services, pipelines: map[string]*pipeline{testCameraID: owner}}).getCameraStatus)
		standby.control = nodeDirectory{nodes: map[string]cluster.Node{"owner": {Address: owner.env.Config.Advertise}}}
		monitor := writerMonitor{services: standby.services}
		waitUntil(t, "the owner has the session", func() bool {
			monitor.pollWriter("owner", map[string]*pipeline{testCameraID: standby})
			return owner.sub.reception.getState().lane.HasKeyframe()
		})
	})
}
