package protocol_test

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	timeOrigin  = clock.Time(1000 * time.Second)
	controlName = "control"
)

// simulation is a cluster on a virtual clock. Every choice comes from random, so a seed replays it.
type simulation struct {
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount uint64
	trace      io.Writer // nil unless a seed is replayed
	mutation   mutation

	processes   map[string]*process // the latest incarnation of each node
	records     []*recordNode
	captures    []*captureNode
	cameraIDs   []string
	cameras     map[string]cluster.Camera // the control state
	nodesetSize int
	domainCount int
	// yieldShare is the probability that a takeover asks the previous writer to yield.
	yieldShare float64
	// segmentPadding is appended to the payload of each segment.
	segmentPadding []byte

	faultRates
	blockedUntil map[[2]string]time.Duration // by source and destination
	oracle
}

// faultRates are probabilities per message or per disk write.
type faultRates struct {
	loss, longDelay, diskError, crashAfterReply float64
}

type event struct {
	at     time.Duration
	order  uint64
	action func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *simulation) scheduleEvent(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, action})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end && s.violation == nil {
		next := heap.Pop(&s.events).(*event)
		s.now = next.at
		next.action()
	}
	s.now = end
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

func drawItem[T any](s *simulation, items []T) T { return items[s.random.IntN(len(items))] }

func (s *simulation) GetClusterTime() clock.Time { return timeOrigin.Add(s.now) }

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%9.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// process is one incarnation of a node.
type process struct {
	*simulation
	name          string
	startedAt     time.Duration
	pausedUntil   time.Duration
	hasCrashed    bool
	handleRequest func(protocol.Request, func(protocol.Response))
	// Each write occupies the link to this process for receiveDuration.
	receiveDuration, receivingUntil time.Duration
	// Each write occupies this process's uplink for sendDuration.
	sendDuration, sendingUntil time.Duration
}

func (s *simulation) startProcess(name string) *process {
	s.writeTrace("%s starts", name)
	s.processes[name] = &process{simulation: s, name: name, startedAt: s.now}
	return s.processes[name]
}

func (p *process) GetUptime() time.Duration { return p.now - p.startedAt }

// scheduleAction runs action after delay and after any pause, unless the process has crashed.
func (p *process) scheduleAction(delay time.Duration, action func()) {
	p.scheduleEvent(delay, func() {
		if p.now < p.pausedUntil {
			p.scheduleAction(p.pausedUntil-p.now, action)
		} else if !p.hasCrashed {
			action()
		}
	})
}

func (p *process) repeatAction(interval time.Duration, action func()) {
	p.scheduleAction(interval, func() {
		action()
		p.repeatAction(interval, action)
	})
}

func (p *process) sendMessage(destination *process, deliver func()) {
	if p.hasCrashed || p.drawBool(p.loss) {
		return
	}
	delay := p.drawDuration(5 * time.Millisecond)
	if p.drawBool(p.longDelay) {
		delay = p.drawDuration(2 * time.Second)
	}
	// A partition either drops a message or, as TCP does, delivers it after the heal.
	if blocked := p.blockedUntil[[2]string{p.name, destination.name}] - p.now; blocked <= 0 || p.drawBool(0.5) {
		destination.scheduleAction(max(blocked, 0)+delay, deliver)
	}
}

// callProcess runs handle on destination and passes its result to done. After a timeout, done gets
// failure instead, and the request can still take effect.
func callProcess[T any](source, destination *process, failure T, handle func(reply func(T)), done func(T)) {
	isDone := false
	finish := func(result T) {
		if !isDone {
			isDone = true
			done(result)
		}
	}
	timeout := 3*time.Second + source.drawDuration(3*time.Second)
	if destination.hasCrashed && source.drawBool(0.8) || source.drawBool(source.loss) {
		timeout = time.Millisecond
	}
	source.scheduleAction(timeout, func() { finish(failure) })
	source.sendMessage(destination, func() {
		handle(func(result T) { destination.sendMessage(source, func() { finish(result) }) })
	})
}

func (p *process) Call(node string, request protocol.Request, done func(protocol.Response)) {
	destination := p.processes[node]
	p.mutation.changeRequest(&request)
	callProcess(p, destination, protocol.Response{}, func(reply func(protocol.Response)) {
		destination.handleRequest(request, func(response protocol.Response) {
			response.Reconciled = response.Reconciled || p.mutation == withoutReconciliation
			response.IsFinal = response.IsFinal || response.IsYielding && p.mutation == withoutDrain
			if p.trace != nil && request.Kind != protocol.KindPing {
				p.writeTrace("%s -> %s: kind %d, %s epoch %d sequence %d: status %d, watermark %d, %d headers, reconciled %t",
					p.name, node, request.Kind, request.Camera, request.Epoch, max(request.Sequence, request.Segment.Sequence),
					response.Status, response.Watermark.Sequence, len(response.Headers), response.Reconciled)
			}
			reply(response)
		})
	}, done)
}

func (p *process) Send(node string, request protocol.Request, sent func(), done func(protocol.Response)) {
	destination := p.processes[node]
	p.sendingUntil = max(p.sendingUntil, p.now) + p.sendDuration
	destination.receivingUntil = max(destination.receivingUntil, p.now) + destination.receiveDuration
	delay := max(destination.receivingUntil, p.sendingUntil) - p.now
	p.scheduleAction(delay, sent)
	if delay == 0 {
		p.Call(node, request, done)
	} else {
		p.scheduleAction(delay, func() { p.Call(node, request, done) })
	}
}
