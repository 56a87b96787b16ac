package videolog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node/videoenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const (
	abandonedEpochInterval = 2 * time.Second
	closeTimeout           = 2 * time.Second
)

// SenderConfig has the switches of a Sender. The zero value is the default.
type SenderConfig struct {
	// DisableHedging and DisableGraylisting gain nothing in production: each one raises the recording
	// lag under a slow disk. They exist to measure that (journal/replica-selection.md).
	DisableHedging     bool
	DisableGraylisting bool
	// StorePlaintext sends bodies inside TLS instead of encrypting them once. See capture.Config.
	StorePlaintext bool
}

// SenderStatus describes the connections to the record nodes that the sender uses.
type SenderStatus struct {
	SlowNodes        []string
	UnreachableNodes []string
	ReachableCount   int
}

// Sender writes the logs of one capture node's cameras. It is safe for concurrent use.
type Sender struct {
	env             videoenv.Environment
	control         Control
	client          *transport.Client
	reader          *Reader
	startedAt       time.Time
	ctx             context.Context
	cancel          context.CancelFunc
	group           sync.WaitGroup
	logLimit        rate.Sometimes
	failureCount    atomic.Uint64
	takeoverSeconds *prometheus.HistogramVec

	remoteSpools sync.Map // *remoteSpool by camera
	// unproposedImports has the epoch number of each camera's newest import, until startProposal.
	unproposedImports sync.Map

	mutex sync.Mutex
	core  *protocol.Sender
	// callbacks are the users' callbacks, which one goroutine at a time runs in order without the mutex.
	callbacks          []func()
	isRunningCallbacks bool
}

// NewSender starts a sender, which also serves its writers' watermarks to readers.
func NewSender(env videoenv.Environment, control Control, config SenderConfig) *Sender {
	s := &Sender{
		env: env, control: control, reader: NewReader(env, control), startedAt: time.Now(),
		logLimit: rate.Sometimes{Interval: 5 * time.Second}, takeoverSeconds: newTakeoverHistogram(env.Metrics),
	}
	s.client, s.reader.listsForImports = s.reader.client, true
	s.ctx, s.cancel = context.WithCancel(context.Background())
	coreConfig := protocol.SenderConfig{
		Name: env.Name, Policy: env.Scheduler,
		DisableHedging:     config.DisableHedging,
		DisableGraylisting: config.DisableGraylisting,
	}
	if !config.StorePlaintext {
		coreConfig.Cipher = env.Cipher
	}
	s.core = protocol.NewSender(coreConfig, senderRuntime{s, control})
	env.Metrics.MustRegister(senderCollector{s})
	transport.Serve(env.Server, s.handleRequest)
	s.group.Go(s.runTimers)
	return s
}

// GetStatus returns the state of the connections.
func (s *Sender) GetStatus() (status SenderStatus) {
	s.runCore(func() {
		for _, connection := range s.core.ListConnections() {
			if !connection.IsReachable {
				status.UnreachableNodes = append(status.UnreachableNodes, connection.Node)
				continue
			}
			status.ReachableCount++
			if connection.IsGraylisted {
				status.SlowNodes = append(status.SlowNodes, connection.Node)
			}
		}
	})
	return status
}

// SetSlowMachine calls protocol.Sender.SetSlowMachine.
func (s *Sender) SetSlowMachine(machine string) { s.runCore(func() { s.core.SetSlowMachine(machine) }) }

// SetShortOfCPU calls protocol.Sender.SetShortOfCPU.
func (s *Sender) SetShortOfCPU(isShort bool) { s.runCore(func() { s.core.SetShortOfCPU(isShort) }) }

// Close stops the sender. It first waits up to 2 s for the seals of closed writers to be committed.
func (s *Sender) Close() {
	for deadline := time.Now().Add(closeTimeout); s.ctx.Err() == nil &&
		time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		var isSealing bool
		s.runCore(func() { isSealing = s.core.HasUncommittedSeals() })
		if !isSealing {
			break
		}
	}
	s.runCore(s.cancel)
	s.group.Wait()
	s.reader.Close()
}

// runCore runs action with exclusive access to the core, and then the callbacks that it has queued.
func (s *Sender) runCore(action func()) {
	s.mutex.Lock()
	action()
	for !s.isRunningCallbacks && len(s.callbacks) > 0 {
		callbacks := s.callbacks
		s.callbacks, s.isRunningCallbacks = nil, true
		s.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
		s.mutex.Lock()
		s.isRunningCallbacks = false
	}
	s.mutex.Unlock()
}

func (s *Sender) runTimers() {
	ticks, scans := time.NewTimer(tick.GetDelay(protocol.TickInterval)), time.Tick(abandonedEpochInterval)
	for {
		select {
		case <-ticks.C:
			ticks.Reset(tick.GetDelay(protocol.TickInterval))
			s.runCore(s.core.Tick)
		case <-scans:
			for _, camera := range s.control.ListCameras() {
				s.runCore(func() { s.core.SealAbandonedEpochs(camera) })
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Sender) handleRequest(_ context.Context, peer rpc.Peer, request protocol.Request,
	reply func(protocol.Response)) {
	isReadOnly := request.ImportFloor == 0 && !request.RequestsYield
	if request.Kind == protocol.KindGetWatermark && (isReadOnly || peer.Role == cluster.RoleCapture) {
		s.runCore(func() {
			response := s.core.GetWatermark(request)
			response.IsImportUnproposed = s.isImportUnproposed(request.Camera, request.Epoch)
			reply(response)
		})
	} else {
		rejectRequest(peer, request, reply)
	}
}
