package detect

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
)

// Server answers detection.Protocol. Each method has its own queue and workers, so that a hung
// model server does not delay cameras that use another method.
type Server struct {
	env           *node.Env
	stages        map[cluster.Detector]*stage
	meter         loadMeter
	fault         atomic.Pointer[detector.Fault]
	batchSizes    prometheus.Histogram
	batchDuration prometheus.Histogram
	ctx           context.Context
	cancel        context.CancelFunc
	workers       sync.WaitGroup
}

// NewServer starts workerCount workers for each detector. It reports capacityFPS until it has
// measured a batch.
func NewServer(env *node.Env, detectors map[cluster.Detector]detector.Detector, workerCount int,
	capacityFPS float64) *Server {
	metrics := promauto.With(env.Metrics)
	s := &Server{
		env: env, stages: map[cluster.Detector]*stage{}, meter: loadMeter{workerCount: workerCount, capacityFPS: capacityFPS},
		batchSizes: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "faircam_detect_batch_frames", Help: "Frames per detection batch.",
			Buckets: prometheus.LinearBuckets(1, 1, detector.MaxBatchSize)}),
		batchDuration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "faircam_detect_batch_seconds", Help: "Duration of a detection batch."}),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.fault.Store(&detector.Fault{})
	for name, detector := range detectors {
		stage := newStage(s, detector, workerCount)
		s.stages[name] = stage
		for range workerCount {
			s.workers.Go(func() { stage.runWorker(s.ctx) })
		}
	}
	node.RegisterFault(env, detector.FaultName, s.setFault)
	detector.Protocol.Handle(env.Server, rpc.FromCapture, s.serveConnection)
	return s
}

// GetReport returns the heartbeat's detect section.
func (s *Server) GetReport() *cluster.DetectReport { return s.meter.getReport(time.Now()) }

// Close ends all connections, upon which capture nodes resend their frames, and stops the workers.
func (s *Server) Close() {
	s.cancel()
	s.workers.Wait()
}

func (s *Server) serveConnection(ctx context.Context, conn *rpc.FrameConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	kind, payload, err := conn.ReadFrame()
	if err != nil || kind != detector.KindHello {
		return
	}
	name := cluster.Detector(payload.Bytes)
	payload.Release()
	stage := s.stages[name]
	if stage == nil {
		refusal := fmt.Sprintf("detector %q is not configured on %s; configure it there or choose another detector", name,
			s.env.Config.Name)
		if detector.WriteReply(conn, &detector.Reply{Refusal: refusal}) == nil {
			_, _, _ = conn.ReadFrame() // staying connected keeps the capture node from redialing
		}
		return
	}
	client := stage.addClient(ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		client.writeReplies(conn)
	})
	err = client.readRequests(conn)
	s.env.Logger.Debug("detection connection ended", "peer", conn.Peer().Name, "error", err)
	cancel()
	writer.Wait()
	stage.setDemand(client, 0)
}
