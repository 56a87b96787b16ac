package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/graylist"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	// TickInterval is how often the driver calls Sender.Tick.
	TickInterval = 50 * time.Millisecond

	retryInterval    = 200 * time.Millisecond
	viewPollInterval = time.Second
)

// Errors that end a Writer.
var (
	ErrFenced = errors.New("another writer has taken over the camera")
	ErrClosed = errors.New("the writer is closed")
	// ErrRejected is wrapped by the failure of a control call that a retry cannot fix.
	ErrRejected = errors.New("control rejected the request")
)

// Runtime executes the work of a Sender. No method blocks. Every callback runs exactly once, after
// the method has returned and never concurrently with other code of the Sender.
type Runtime interface {
	Directory
	// GetUptime returns monotonic time.
	GetUptime() time.Duration
	GetClusterTime() clock.Time
	// Call sends a request to a node. It passes the zero Response to done when the connection fails.
	Call(node string, request Request, done func(Response))
	// Send is Call that also reports when the request has left the send queue.
	Send(node string, request Request, sent func(), done func(Response))
	// RunConcurrently runs work in parallel with the Sender, and then calls done.
	RunConcurrently(work, done func())
	OpenEpoch(camera string, isImport bool, done func(cluster.Camera, cluster.Epoch, error))
	// CommitSeal proposes a seal and passes the stored one to done.
	CommitSeal(camera string, epoch uint32, seal cluster.Seal, done func(cluster.Seal, error))
}

// SenderConfig configures a Sender.
type SenderConfig struct {
	Name   string // of this node
	Policy fairqueue.Policy
	// Cipher encrypts each segment once, when it is numbered. Nil leaves bodies as plaintext.
	Cipher             *segment.Cipher
	DisableHedging     bool
	DisableGraylisting bool
}

// Counters count events since the Sender started.
type Counters struct {
	Acknowledged, Writes, Forwards, Hedges, Probes, Graylistings, Rollovers, Yields, ProvisionalSeals uint64
}

// ConnectionStatus is the state of the connection to one record node.
type ConnectionStatus struct {
	Node                      string
	IsReachable, IsGraylisted bool
	InFlightBytes             int64
}

// Sender is the capture side of the protocol: one node's writers, the connections that they share, and
// the seals in progress. It is single-threaded.
type Sender struct {
	config    SenderConfig
	runtime   Runtime
	copyCount int // cluster.WriteCopyCount, except in the test that shows the second copy to be necessary
	counters  Counters
	peers     *graylist.Group

	// Iteration is over slices only, which keeps the order of work deterministic.
	writers         []*Writer
	writersByCamera map[string]*Writer // without imports
	connections     []*connection
	sealers         []*sealer
	saturatedUntil  time.Duration
	slowMachine     string
	isShortOfCPU    bool
	hedgeTokens     float64
	lastTick        time.Duration
	nextViewPoll    time.Duration
	// Second copies are forwarded from forwardingFrom to forwardingUntil.
	forwardingFrom, forwardingUntil time.Duration
}

// NewSender returns a sender without writers.
func NewSender(config SenderConfig, runtime Runtime) *Sender {
	return &Sender{
		config: config, runtime: runtime, copyCount: cluster.WriteCopyCount, peers: graylist.NewGroup(writeLimits, runtime.GetUptime),
		writersByCamera: map[string]*Writer{}, hedgeTokens: minHedgeBurst,
	}
}

// Tick runs the timeouts and retries.
func (s *Sender) Tick() {
	now := s.runtime.GetUptime()
	s.detectSaturation()
	// After a pause of this process, replies are waiting unread and every connection looks slow.
	if now-s.lastTick < hedgeDelay {
		s.graylistSlowConnections()
	}
	s.lastTick = now
	isPollDue := now >= s.nextViewPoll
	if isPollDue {
		s.nextViewPoll = now + viewPollInterval
		s.connections = slices.DeleteFunc(s.connections, (*connection).closeIfUnused)
	}
	for _, c := range s.connections {
		c.pingIfIdle()
	}
	for _, w := range s.writers {
		if isPollDue {
			w.pollView()
		}
		w.advance()
	}
	for _, job := range s.sealers {
		job.tick()
	}
	s.writers = slices.DeleteFunc(s.writers, func(w *Writer) bool { return w.state == stateStopped })
	s.sealers = slices.DeleteFunc(s.sealers, func(job *sealer) bool { return job.isFinished && now >= job.retainedUntil })
}

// GetWatermark answers KindGetWatermark. With StatusOK nothing beyond the watermark is acknowledged
// in this or any later epoch of this node; with StatusFenced the watermark is a lower bound.
func (s *Sender) GetWatermark(request Request) Response {
	w := s.writersByCamera[request.Camera]
	isYielding := w != nil && request.RequestsYield && w.yieldEpoch(request.Epoch)
	isLatestEpoch := w != nil && w.epoch.Number == request.Epoch
	if isLatestEpoch && w.isWriting() {
		return Response{
			Status: StatusOK, Watermark: w.acknowledged, Committed: w.watermark,
			ImportFloor: w.raiseImportFloor(request.ImportFloor), IsYielding: isYielding,
		}
	}
	if final, found := s.findUniqueSeal(request.Camera, request.Epoch); found {
		return Response{Status: StatusFenced, Watermark: final, Committed: final, IsFinal: true}
	}
	if isLatestEpoch {
		return Response{Status: StatusFenced, Watermark: w.acknowledged, Committed: w.watermark}
	}
	if job := s.findSealer(request.Camera, request.Epoch); job != nil && job.recovery == nil {
		return Response{Status: StatusFenced, Committed: GetSealWatermark(*job.proposal)}
	}
	return Response{Status: StatusNotFound, IsYielding: isYielding}
}

// SealAbandonedEpochs seals the epochs of camera that no takeover will seal: the imports and the epochs of a removed
// camera that this node owns and does not write, and those that a recovery of control has added below its writer's.
func (s *Sender) SealAbandonedEpochs(camera cluster.Camera) {
	for _, epoch := range camera.Epochs {
		if epoch.IsFinal() {
			continue
		}
		if w := s.writersByCamera[camera.ID]; w != nil && w.isWriting() && !epoch.Import && epoch.Number < w.epoch.Number &&
			!w.hasJustSealed(epoch.Number) {
			s.sealForeignEpoch(camera.ID, epoch, w.epoch, false)
		}
		if epoch.Owner != s.config.Name || !epoch.Import && camera.RemovedAt == 0 {
			continue
		}
		isInUse := slices.ContainsFunc(s.writers, func(w *Writer) bool {
			return w.camera == camera.ID && w.options.Import == epoch.Import && w.state != stateStopped
		})
		if !isInUse {
			s.sealForeignEpoch(camera.ID, epoch, cluster.Epoch{}, false)
		}
	}
}

// FindBlockedEpoch returns the number of the epoch that camera's writer has opened and cannot enter, because an
// earlier epoch has no seal yet, although a write quorum of its members has answered.
func (s *Sender) FindBlockedEpoch(camera string) (number uint32, found bool) {
	w := s.writersByCamera[camera]
	if w == nil || w.state != stateSealing {
		return 0, false
	}
	return w.newestEpoch.Number, slices.ContainsFunc(s.sealers, func(job *sealer) bool {
		return job.camera == camera && job.recovery != nil && w.newestEpoch.HasWriteQuorum(job.recovery.reachableNodes)
	})
}

// HasUncommittedSeals reports whether a decided seal is still on its way to control.
func (s *Sender) HasUncommittedSeals() bool {
	return slices.ContainsFunc(s.sealers, func(job *sealer) bool { return job.proposal != nil && !job.isFinished })
}

// GetCounters returns the event counts.
func (s *Sender) GetCounters() Counters { return s.counters }

// ListConnections returns the state of every connection in use whose first ping has ended or is overdue.
func (s *Sender) ListConnections() []ConnectionStatus {
	var statuses []ConnectionStatus
	for _, c := range s.connections {
		if c.generation > 0 || c.isSilent() {
			statuses = append(statuses, ConnectionStatus{
				c.node, c.isReachable() && !c.isSilent(), c.health.IsGraylisted(), c.inFlightBytes,
			})
		}
	}
	return statuses
}
