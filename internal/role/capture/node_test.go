package capture

import (
	"context"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/videolog"
)

// testNode is a capture node whose pipelines receive modeled sessions instead of RTSP.
type testNode struct {
	*supervisor
	cluster *testCluster
	client  *testControl

	isStalled      atomic.Bool  // makes the camera discard the frames of this node's session
	mustReconnect  atomic.Bool  // makes the camera close this node's session
	receiveDelay   atomic.Int64 // of the camera's packets, in nanoseconds
	replyDelay     atomic.Int64 // of the replies to other capture nodes, in nanoseconds
	waitsForUplink atomic.Bool  // the memory network cannot saturate
	hasCrashed     atomic.Bool
	receivedFrames sync.Map // by index

	stopProcess context.CancelFunc
	stopSession func() // nil without a session
}

func (c *testCluster) startCapture(name string) *testNode {
	return c.startCaptureWithSpool(name, vfs.NewMemory())
}

func (c *testCluster) startCaptureWithSpool(name string, spoolDisk vfs.FS) *testNode {
	env, client := c.network.NewEnv(c.t, name, cluster.RoleCapture), &testControl{testCluster: c, name: name}
	client.view.Store(&cluster.Camera{})
	if env.Clock.AssumeWallOffset(-c.initialSkew); c.initialSkew == 0 {
		env.Clock.Adjust(0, 0)
	}
	shared := &services{
		env: env, config: Config{SegmentDuration: time.Second}, control: client, publisher: c,
		counters: newCounters(env.Metrics),
		reader:   videolog.NewReader(env.GetVideoEnvironment(), client),
		sender:   videolog.NewSender(env.GetVideoEnvironment(), client, videolog.SenderConfig{}),
		encoder:  newEncoder(2, env.Config.Scheduler, env.Work),
		spool:    newSpool(spoolDisk, "spool", 1<<30, env.Cipher, env.Logger),
	}
	shared.importer = newImporter(shared)
	recovered, err := recoverBacklogs(shared.spool, &shared.budget)
	require.NoError(c.t, err)
	processContext, stopProcess := context.WithCancel(c.t.Context())
	shared.spool.remote = remoteSpool{processContext, shared.sender}
	n := &testNode{supervisor: newSupervisor(shared, recovered), cluster: c, client: client, stopProcess: stopProcess}
	captureapi.GetCameraStatus.Handle(env.Server, rpc.FromCapture, delayReplies(n, n.getModeledStatus))
	captureapi.ListNextKeyframes.Handle(env.Server, rpc.FromCapture, delayReplies(n, n.listNextKeyframes))

	workerContext, stopWorkers := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { shared.encoder.run(workerContext) })
	group.Go(func() { shared.spool.run(workerContext) })
	group.Go(func() {
		defer stopWorkers()
		for _, b := range recovered {
			shared.importer.start(b)
		}
		n.supervisePipeline(processContext)
	})
	c.t.Cleanup(func() {
		group.Wait()
		n.setPartitioned(false)
		shared.sender.Close()
		shared.reader.Close()
		time.Sleep(time.Minute) // ends the last polls
	})
	return n
}

func (n *testNode) getModeledStatus(ctx context.Context, request captureapi.StatusRequest) ([]cluster.CameraStatus,
	error) {
	statuses, err := n.getCameraStatus(ctx, request)
	for index := range statuses {
		statuses[index].WaitsForUplink = statuses[index].WaitsForUplink || n.waitsForUplink.Load()
	}
	return statuses, err
}

func delayReplies[Request, Reply any](n *testNode,
	handle func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) {
		time.Sleep(time.Duration(n.replyDelay.Load()))
		return handle(ctx, request)
	}
}

// setPartitioned cuts the node off from every other node, but not from the camera.
func (n *testNode) setPartitioned(isPartitioned bool) {
	var rules rpc.PartitionRules
	if isPartitioned {
		rules.BlockTo = append(n.cluster.listCaptureNames(), testNodeset...)
		rules.BlockFrom = rules.BlockTo
	}
	n.env.Partition.SetRules(rules)
	n.client.isPartitioned.Store(isPartitioned)
	if isPartitioned {
		n.cluster.downNodes.LoadOrStore(n.env.Config.Name, n.cluster.clock.Now())
	} else {
		n.cluster.downNodes.Delete(n.env.Config.Name)
	}
}

// crash stops the node for good, and returns its spool as a new process would find it.
func (n *testNode) crash() vfs.FS {
	n.cluster.logStep("%s crashes", n.env.Config.Name)
	n.hasCrashed.Store(true)
	n.setPartitioned(true)
	synctest.Wait()
	disk := vfs.NewMemory()
	n.copySpoolDirectory(disk, "spool")
	n.stopProcess()
	return disk
}

func (n *testNode) copySpoolDirectory(disk vfs.FS, directory string) {
	require.NoError(n.cluster.t, disk.MakeDirectory(directory))
	names, _ := n.spool.fileSystem.ListDirectory(directory)
	for _, name := range names {
		path := directory + "/" + name
		if content, err := vfs.ReadFile(n.spool.fileSystem, path); err == nil {
			require.NoError(n.cluster.t, vfs.ReplaceFile(disk, path, content))
		} else {
			n.copySpoolDirectory(disk, path)
		}
	}
}

func (n *testNode) noteReceived(identity frameIdentity) {
	n.receivedFrames.Store(int(identity.Index), true)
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
			n.supervisePipelines(n.listPipelines(), n.env.Clock.Now())
			camera := n.cluster.getCamera()
			if !n.client.isPartitioned.Load() && camera.Revision != n.client.view.Load().Revision &&
				time.Since(viewUpdatedAt) >= n.cluster.latencies.Load().view {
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
		task := streamTask{run: func(ctx context.Context, _ streamSource) { n.receiveCamera(ctx, running) }}
		task.setSource(context.Background(), streamSource{url: "modeled"})
		n.stopSession = sync.OnceFunc(task.stop)
		stopSession, stopPipeline := n.stopSession, running.stop
		running.stop = func() { // The product's session ends before the final flush.
			stopSession()
			stopPipeline()
		}
	}
}

// newIdlePipeline returns a pipeline that runs no goroutine, on a node without storage.
func newIdlePipeline(env *node.Env, camera cluster.Camera) *pipeline {
	shared := &services{env: env, config: Config{SegmentDuration: time.Second}, encoder: &encoder{}, dialSocket: dialMemory}
	return newPipeline(shared, camera, newBacklog(camera.ID, nil, &shared.budget))
}
