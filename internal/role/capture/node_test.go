package capture

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog"
)

// testFrameSize gives 1 Mbit/s.
const testFrameSize = 5000

// testNode is a capture node whose pipelines receive modeled sessions instead of RTSP.
type testNode struct {
	*supervisor
	cluster *testCluster
	client  *testControl
	// sessionOffset is the error of the capture times of this node's sessions.
	sessionOffset time.Duration
	isStalled     atomic.Bool // makes the camera discard the frames of this node's session
	stopSession   func()      // nil without a session
}

func (c *testCluster) startCapture(name string, sessionOffset time.Duration) *testNode {
	env, client := c.network.NewEnv(c.t, name, cluster.RoleCapture), &testControl{testCluster: c, name: name}
	client.view.Store(&cluster.Camera{})
	shared := &services{
		env: env, config: Config{SegmentDuration: time.Second}, control: client, publisher: c,
		counters: newCounters(env.Metrics),
		reader:   videolog.NewReader(env, client),
		encoder:  newEncoder(2, env.Config.Scheduler, env.Work),
		spool:    newSpool(vfs.NewMemory(), "spool", 1<<30, env.Cipher, env.Logger),
	}
	shared.importer = newImporter(shared)
	shared.sender = videolog.NewSender(env, client, videolog.SenderConfig{OnImport: shared.importer.handleImport})
	_, err := shared.spool.recoverBacklogs()
	require.NoError(c.t, err)
	n := &testNode{supervisor: newSupervisor(shared), cluster: c, client: client, sessionOffset: sessionOffset}
	captureapi.GetCameraStatus.Handle(env.Server, rpc.FromGateway.Or(rpc.FromCapture), n.getCameraStatus)

	workerContext, stopWorkers := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { shared.encoder.run(workerContext) })
	group.Go(func() { shared.spool.run(workerContext) })
	group.Go(func() {
		defer stopWorkers()
		n.supervisePipeline(c.t.Context())
	})
	c.t.Cleanup(func() {
		group.Wait()
		shared.sender.Close()
		shared.reader.Close()
		time.Sleep(time.Minute) // ends the last polls
	})
	return n
}

// supervisePipeline is supervisor.run with a view that is polled.
func (n *testNode) supervisePipeline(ctx context.Context) {
	var viewUpdatedAt time.Time
	for ticks := time.Tick(tickInterval); ctx.Err() == nil; {
		select {
		case finished := <-n.finished:
			n.finishPipeline(finished)
			n.reconcileSession()
		case <-ticks:
			n.standbys.pollOwners(n.listPipelines())
			camera := n.cluster.getCamera()
			if camera.Revision != n.client.view.Load().Revision && time.Since(viewUpdatedAt) >= n.cluster.latencies.Load().view {
				viewUpdatedAt = time.Now()
				n.client.view.Store(&camera)
				n.reconcileSession()
			}
		}
	}
	if running := n.getPipeline(testCameraID); running != nil {
		running.stop()
		n.finishPipeline(<-n.finished)
	}
	n.finishImports()
}

func (n *testNode) finishPipeline(finished *pipeline) {
	n.stopSession()
	n.stopSession = nil
	n.removePipeline(finished)
}

func (n *testNode) reconcileSession() {
	n.reconcileCamera(testCameraID)
	if running := n.getPipeline(testCameraID); running != nil && n.stopSession == nil {
		task := streamTask{run: func(ctx context.Context, _ streamSource) { n.sendFrames(ctx, running) }}
		task.setSource(context.Background(), streamSource{url: "modeled"})
		n.stopSession = task.stop
	}
}

// sendFrames models a session of a camera that discards the frames which wait for cameraBufferDuration.
func (n *testNode) sendFrames(ctx context.Context, receiver *pipeline) {
	defer receiver.segmenter.markDiscontinuity()
	c := n.cluster
	concurrency.Sleep(ctx, c.latencies.Load().connect)
	var lossBefore cluster.GapCause
	for index := c.getFrameIndex(); ; index++ {
		age := c.clock.Now().Sub(c.getFrameTime(index))
		if age > cameraBufferDuration {
			lossBefore = cluster.CauseCameraStalled
			continue
		}
		if !concurrency.Sleep(ctx, -age) || ctx.Err() != nil {
			return
		}
		if n.isStalled.Load() {
			lossBefore = cluster.CauseCameraStalled
			receiver.recordLoss(cluster.Gap{Cause: lossBefore})
			continue
		}
		if lossBefore != "" {
			c.logStep("%s has not read the frames before %d", n.env.Config.Name, index)
		}
		payload := make([]byte, testFrameSize)
		binary.BigEndian.PutUint32(payload, uint32(index))
		_ = receiver.receiveFrame(ctx, media.Frame{
			Time: c.getFrameTime(index).Add(n.sessionOffset), Keyframe: index%c.gopLength == 0,
			Data: media.AppendNALUnit(nil, payload), Parameters: testParameters,
		}, lossBefore)
		lossBefore = ""
	}
}

func (c *testCluster) getFrameIndex() int {
	return int(c.clock.Now().Sub(c.origin) / defaultFrameInterval)
}

func (c *testCluster) getFrameTime(index int) clock.Time {
	return c.origin.Add(time.Duration(index) * defaultFrameInterval)
}
