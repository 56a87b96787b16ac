package capture

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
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

func TestStandbyRarelyYieldsToAnOwnerThatStaysRefused(t *testing.T) {
	var yield substreamYield
	start := time.Now()
	countYields := func(isOwnerRefused bool, duration time.Duration) (count int) {
		for end := start.Add(duration); start.Before(end); start = start.Add(writerPollInterval) {
			if yield.setOwnerRefused(isOwnerRefused); yield.isDue(start) {
				count++
			}
		}
		return count
	}
	require.Zero(t, countYields(true, 2*redialInterval), "both nodes reconnect to a camera without a limit")
	require.Zero(t, countYields(false, time.Minute))
	require.Equal(t, 4, countYields(true, time.Hour))
	require.Zero(t, countYields(false, time.Second))
	require.Equal(t, 1, countYields(true, 2*time.Second))
}

func TestStandbyOpensNoSessionOfEitherStreamDuringAYield(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network, source := nodetest.NewMemoryNetwork(t), startRTSPCamera(t, shortGOP, simulator.Behavior{})
		standby := startSubstream(t, network, "standby", cluster.Camera{ID: testCameraID, Owner: "owner", Standby: "standby",
			Spec: cluster.CameraSpec{SubURL: source.SubURL, Detector: cluster.DetectorSynthetic}})
		start := time.Now()
		standby.arbiter.substreamYield.setOwnerRefused(true)
		waitUntil(t, "the standby yields", func() bool {
			return errors.Is(standby.sub.reception.getState().err, errSubstreamYielded)
		})
		client := rtsp.NewClient(standby.buildClientOptions(streamSource{url: source.MainURL}))
		defer client.Close()
		session, err := standby.dialer.dialCamera(t.Context(), client,
			standby.devices.OpenStream(device.StreamOptions{}))
		require.NoError(t, err)
		session.Close()
		require.GreaterOrEqual(t, time.Since(start), 2*yieldDuration, "the wait before the yield, and the yield")
	})
}
