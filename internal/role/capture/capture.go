// Package capture is the role that pulls cameras. Each camera has a pipeline:
//
//	main stream -> segmenter -> encoder slot -> backlog (memory, then spool) -> join -> replication
//	substream   -> analysis lane
package capture

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/videolog"
)

// Config holds the flags of the capture role.
type Config struct {
	EncoderSlots    int           `help:"Concurrent encodings and session setups. Default: two thirds of --cores."`
	SpoolQuota      node.ByteSize `default:"10GB" help:"Disk space for video that waits for two record nodes."`
	SegmentDuration time.Duration `default:"1s" help:"Length of a segment, from 100ms to 1.5s. Segments end at keyframes if the GOP permits."`
	// StorePlaintext lets video be salvaged from a disk without the cluster's data key. It is off because
	// it exposes the disks and costs a TLS pass on every hop. Turn it on only where the disks are
	// encrypted underneath and recovery must not depend on a backup (journal/encrypt-once.md).
	StorePlaintext bool `help:"Store new segments unencrypted on the record nodes. They still cross the network inside TLS, which costs more CPU."`
}

const (
	minSegmentDuration = 100 * time.Millisecond
	// maxSegmentDuration leaves 500 ms for the last read and a hedged write, so that less than 2 s of
	// video is lost with a capture node (journal/segment-length.md).
	maxSegmentDuration = 1500 * time.Millisecond
	// maxAcceptedSegmentDuration keeps the configurations of earlier versions valid.
	maxAcceptedSegmentDuration = 2 * time.Second
)

func (c *Config) limitSegmentDuration(logger *slog.Logger) error {
	if c.SegmentDuration < minSegmentDuration || c.SegmentDuration > maxAcceptedSegmentDuration {
		return fmt.Errorf("--segment-duration is %s: use %s to %s", c.SegmentDuration, minSegmentDuration, maxSegmentDuration)
	}
	if c.SegmentDuration > maxSegmentDuration {
		logger.Warn("--segment-duration is lowered to its limit", "configured", c.SegmentDuration.String(), "limit",
			maxSegmentDuration.String())
		c.SegmentDuration = maxSegmentDuration
	}
	return nil
}

// controlClient is the part of *controlplane.Client that the pipelines use.
type controlClient interface {
	GetCamera(id string) (cluster.Camera, bool)
	FetchCamera(ctx context.Context, id string) (cluster.Camera, error)
	GetNode(name string) (cluster.Node, bool)
	HasSuccessor() bool
	HasClusterVersion(version int) bool
	GetSlowMachine() string
	GetMedianLateShare() float64
	GetDeviceContentions() cluster.DeviceContentions
	IsDiskSpaceShort() bool
	Subscribe() *controlclient.Subscription
}

// eventPublisher is the part of *eventpublisher.Publisher that the pipelines use.
type eventPublisher interface {
	HasSubscriber(eventType cluster.EventType) bool
	Publish(event cluster.Event)
	HasUnstoredEvents() bool
}

// services are the components that all pipelines of a node share.
type services struct {
	isDiskSpaceShort atomic.Bool // as of the last tick

	env        *node.Env
	config     Config
	control    controlClient
	sender     *videolog.Sender
	reader     *videolog.Reader
	publisher  eventPublisher
	dispatcher *analysis.Dispatcher
	encoder    *encoder
	spool      *spool
	importer   *importer
	pauses     pauseDetector
	peers      peerComparison
	devices    device.Registry
	replays    replaySlots
	gate       tickGate
	budget     memoryBudget
	counters   *counters
	runTime    runTimeFile
	// clusterTimeAdopted is closed once all video in the backlogs is dated by the cluster clock. None is stored before.
	clusterTimeAdopted chan struct{}
	// dialSocket, unless nil, replaces TCP for the connections to cameras.
	dialSocket func(ctx context.Context, address string) (rtsp.Socket, error)
}

// Run captures the cameras that control assigns to this node, until ctx ends.
func Run(ctx context.Context, env *node.Env, config Config) error {
	if err := config.limitSegmentDuration(env.Logger); err != nil {
		return err
	}
	slotCount := max(cmp.Or(config.EncoderSlots, int(env.Config.Cores*2/3)), 1)
	shared := &services{
		env: env, config: config, counters: newCounters(env.Metrics),
		encoder: newEncoder(slotCount, env.Config.Scheduler, env.Work),
		spool: newSpool(vfs.OS{}, filepath.Join(env.Config.DataDir, "spool"), int64(config.SpoolQuota), env.Cipher,
			env.Logger),
	}
	shared.runTime = openRunTimeFile(vfs.OS{}, filepath.Join(env.Config.DataDir, "run-time"))
	shared.importer = newImporter(shared)
	recovered, err := recoverBacklogs(shared.spool, &shared.budget)
	if err != nil {
		return err
	}
	cameras := newSupervisor(shared, recovered)
	capacity := computeCapacity(env, slotCount, config.SegmentDuration)
	control, err := controlclient.Connect(ctx, env.GetControlEnvironment(), controlclient.Options{
		Capacity: capacity, Report: cameras.getReport,
		StoresPlaintext: config.StorePlaintext,
	})
	if err != nil {
		return err
	}
	defer control.Close()
	publisher := eventpublisher.New(env.GetEventEnvironment(), control)
	defer publisher.Close()
	shared.control, shared.publisher = control, publisher
	index := activity.StartWriter(env, control)
	defer index.Close()
	shared.dispatcher = analysis.NewDispatcher(analysis.Config{
		NodeName: env.Config.Name, Clock: env.Clock, Client: env.Client, Server: env.Server, Metrics: env.Metrics,
		Logger: env.Logger, Scheduler: env.Config.Scheduler, CoreCount: int(env.Config.Cores),
		ScenePath: filepath.Join(env.Config.DataDir, "scenes"), Index: index,
	}, control, publisher)
	defer shared.dispatcher.Close()
	shared.reader = videolog.NewReader(env.GetVideoEnvironment(), control)
	defer shared.reader.Close()
	shared.sender = videolog.NewSender(env.GetVideoEnvironment(), control,
		videolog.SenderConfig{StorePlaintext: config.StorePlaintext})
	defer shared.sender.Close()
	shared.spool.remote = remoteSpool{ctx, shared.sender}

	// The workers outlive ctx, because recording continues during the handover.
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	workers.Go(func() { shared.encoder.run(workerContext) })
	workers.Go(func() { shared.spool.run(workerContext) })
	workers.Go(func() { cameras.shedder.monitor.Run(workerContext) })
	workers.Go(func() { cameras.shedder.steal.Run(workerContext) })
	workers.Go(func() { shared.saveRunTime(workerContext) })
	workers.Go(func() { declareDecodingCost(workerContext, control, shared.dispatcher, capacity) })

	captureapi.GetCameraStatus.Handle(env.Server, rpc.FromGateway.Or(rpc.FromCapture), cameras.getCameraStatus)
	captureapi.SummarizeCameras.Handle(env.Server, rpc.FromGateway, cameras.summarizeCameras)
	captureapi.ListNextKeyframes.Handle(env.Server, rpc.FromCapture, cameras.listNextKeyframes)
	captureapi.ServeLive(env.Server, cameras.findLiveFeed)
	captureapi.Probe.Handle(env.Server, rpc.FromGateway, shared.probeStream)
	captureapi.ReadDevice.Handle(env.Server, rpc.FromGateway, readDevice)
	captureapi.DiscoverDevices.Handle(env.Server, rpc.FromGateway, discoverDevices)
	captureapi.SteerCamera.Handle(env.Server, rpc.FromGateway, cameras.steerCamera)
	captureapi.TuneSubstream.Handle(env.Server, rpc.FromGateway, cameras.tuneSubstream)
	cameras.registerMetrics()
	env.SetReady(true)
	cameras.run(ctx)
	return nil
}

// declareDecodingCost keeps admission informed of what this node's cameras cost on this machine.
func declareDecodingCost(ctx context.Context, control *controlclient.Client, dispatcher *analysis.Dispatcher, capacity cluster.Capacity) {
	for tick.Sleep(ctx, time.Second) {
		cost := dispatcher.ReviseCoresPerSubstream(capacity.CoresPerSubstream)
		if cost != capacity.CoresPerSubstream && control.HasClusterVersion(cluster.FormatVersion3) {
			capacity.CoresPerSubstream = cost
			control.SetCapacity(capacity)
		}
	}
}

// computeCapacity offers three quarters of the slots. Admission reserves 1.5 times each declared
// bitrate, so the declared bitrates fit in the half that session setups cannot take.
func computeCapacity(env *node.Env, slotCount int, segmentDuration time.Duration) cluster.Capacity {
	capacity := env.GetBaseCapacity()
	capacity.SetupSlotCount, capacity.SegmentDuration = max(slotCount/2, 1), segmentDuration
	if cost := env.Work.ScaleCost(cluster.EncodeCostPerMegabyte); cost > 0 {
		capacity.EncodeBytesPerSecond = float64(slotCount) * 0.75 * 1e6 / cost.Seconds()
	}
	return capacity
}
