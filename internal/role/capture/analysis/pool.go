package analysis

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/parallelism"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

const (
	// A frame times out after timeoutFactor times the median connection's latency, within these bounds.
	// The lower bound leaves time for one resend within a 400 ms budget of which sampling takes 200.
	timeoutFactor   = 3
	minFrameTimeout = 80 * time.Millisecond
	maxFrameTimeout = 1500 * time.Millisecond
	// minOverloadTimeout applies under overload, when queues are longer and suspending a working
	// detector would waste capacity.
	minOverloadTimeout = 250 * time.Millisecond
	// connectionTimeout is the age of an unanswered request at which its connection is replaced.
	connectionTimeout = 5 * time.Second
	// errorAvoidance is how long a lane prefers other connections after one returned an error.
	errorAvoidance = 10 * time.Second
	// A pool is congested for congestionHoldTime after a guaranteed sample has waited congestionDelay for its result.
	// Its lanes then send fewer pixels, so that none loses that sample to the next.
	congestionDelay    = detector.GuaranteedInterval * 4 / 5
	congestionHoldTime = 5 * time.Second
	// A mosaic costs one for each costUnit pixels, which is the smallest crop. Any other frame costs one.
	costUnit = 64 * 64
	// costSmoothing is the number of requests over which their cost is averaged.
	costSmoothing = 64
)

// pool schedules the lanes of one detection method onto its connections. The dispatcher's mutex protects it.
type pool struct {
	dispatcher   *Dispatcher
	detector     cluster.Detector
	scheduler    *fairqueue.Scheduler[*Lane]
	laneCounts   map[string]int // by camera, which can have two lanes while one is closing
	connections  []*connection
	backlogs     []*backlog // in the order in which they are served
	shares       samplingShares
	isOverloaded bool
	saturatedAt  time.Time
	congestedAt  time.Time
	demandFPS    float64 // per usable connection
	meanCost     float64 // of the recent requests
	takesMosaics bool    // as of the last request
	// lastHeader and lastFrame are what probes repeat: the last request that succeeded, or else the first one.
	lastHeader detector.RequestHeader
	lastFrame  analysisFrame

	isDispatchScheduled bool
}

func newPool(dispatcher *Dispatcher, detector cluster.Detector) *pool {
	return &pool{
		dispatcher: dispatcher, detector: detector, laneCounts: map[string]int{}, meanCost: 1,
		scheduler: fairqueue.NewScheduler[*Lane](fairqueue.Config{Policy: dispatcher.config.Scheduler}),
	}
}

// getCost returns what DRR charges for a frame.
func (p *pool) getCost(frame analysisFrame) int64 {
	if frame.mosaic == nil || !p.takesMosaics {
		return 1
	}
	return int64(max(frame.mosaic.CountPixels()/costUnit, 1))
}

func (p *pool) configureFlow(camera cluster.Camera) {
	p.scheduler.Configure(camera.ID, fairqueue.FlowConfig{Weight: camera.Spec.Priority.Weight()})
}

func (p *pool) removeLane(cameraID string) {
	p.laneCounts[cameraID]--
	if p.laneCounts[cameraID] == 0 {
		delete(p.laneCounts, cameraID)
		p.scheduler.Remove(cameraID)
	}
}

// updateConnections keeps one connection to each node.
func (p *pool) updateConnections(nodes []cluster.Node) {
	p.connections = slices.DeleteFunc(p.connections, func(existing *connection) bool {
		obsolete := !slices.ContainsFunc(nodes, existing.connectsTo)
		if obsolete {
			existing.stop()
		}
		return obsolete
	})
	for _, node := range nodes {
		index := slices.IndexFunc(p.connections, func(existing *connection) bool { return existing.connectsTo(node) })
		if index < 0 {
			index, p.connections = len(p.connections), append(p.connections, startConnection(p, node))
		}
		p.connections[index].isDraining = node.State != cluster.NodeActive
	}
}

// scheduleDispatch calls dispatchFrames once the substreams have read the other frames of this tick.
func (p *pool) scheduleDispatch() {
	if p.isDispatchScheduled {
		return
	}
	p.isDispatchScheduled = true
	go func() {
		parallelism.WaitForRound()
		p.dispatcher.mutex.Lock()
		defer p.dispatcher.mutex.Unlock()
		p.isDispatchScheduled = false
		p.dispatchFrames(time.Now())
	}()
}

// dispatchFrames sends due mailboxes while any connection has credit. Up to a batch of them goes to the same
// connection, so that they share a write, the detector's cost per batch and a reply.
func (p *pool) dispatchFrames(now time.Time) {
	var target *connection
	for frameCount := 0; p.scheduler.Len() > 0; frameCount++ {
		if frameCount%detector.MaxBatchSize == 0 || !target.hasCredit() {
			target, frameCount = p.chooseConnection(now, nil), 0
		}
		if target == nil {
			return
		}
		ticket, found := p.scheduler.TryPop()
		if !found {
			return
		}
		lane := ticket.Item
		if lane.pool != p || !lane.queued {
			p.scheduler.Done(ticket, 0)
			continue
		}
		if now.Sub(lane.failedAt) >= errorAvoidance {
			lane.failedConnections = nil
		}
		if slices.Contains(lane.failedConnections, target) {
			if other := p.chooseConnection(now, lane.failedConnections); other != nil {
				target = other
			}
		}
		p.takesMosaics = target.credit.TakesMosaics
		p.meanCost += (float64(p.getCost(lane.mailbox)) - p.meanCost) / costSmoothing
		target.sendRequest(p.takeMailbox(ticket, now))
	}
	p.dispatchBacklog(now)
}

// takeMailbox makes the mailbox of the ticket's lane its request in flight.
func (p *pool) takeMailbox(ticket fairqueue.Ticket[*Lane], now time.Time) *request {
	lane := ticket.Item
	lane.inFlight = &request{header: p.makeHeader(lane, lane.mailbox), frame: lane.mailbox, sentAt: now, lane: lane, ticket: ticket}
	lane.mailbox, lane.due, lane.queued, lane.dispatchedAt = analysisFrame{}, false, false, now
	if p.lastFrame.data == nil {
		p.setProbe(lane.inFlight)
	}
	return lane.inFlight
}

func (p *pool) makeHeader(lane *Lane, frame analysisFrame) detector.RequestHeader {
	p.dispatcher.lastRequestID++
	header := detector.RequestHeader{
		ID: p.dispatcher.lastRequestID, Camera: lane.camera.ID, DemandFPS: p.demandFPS,
		Zones: lane.camera.Spec.Zones, Options: lane.camera.Spec.Detection,
		FillTime: p.getFillTime(),
	}
	if frame.isPicture { // The lane tracks objects outside the zones too.
		header.Zones, header.Options = nil, tracking.MakeModelOptions(&lane.camera.Spec)
	}
	return header
}

func (p *pool) getFillTime() time.Duration {
	return time.Duration(p.dispatcher.cpuShortage * float64(detector.MaxFillTime))
}

func (p *pool) setProbe(sent *request) {
	p.lastFrame.data.Release()
	p.lastHeader, p.lastFrame = sent.header, sent.frame.retain()
}

// sendProbes tests suspended connections with a duplicate of the last frame, so that no camera waits for a probe.
func (p *pool) sendProbes(now time.Time) {
	for _, connection := range p.connections {
		if connection.suspended && connection.credit.Window > 0 && len(connection.outstanding) == 0 &&
			now.After(connection.nextProbeAt) {
			p.lastFrame.data.Retain()
			connection.sendRequest(&request{header: p.lastHeader, frame: p.lastFrame, sentAt: now})
		}
	}
}

// chooseConnection returns the connection with credit that is expected to answer first, or nil. It returns a draining
// node only if no other is usable.
func (p *pool) chooseConnection(now time.Time, excluded []*connection) (best *connection) {
	bestScore, hasActive := 0.0, slices.ContainsFunc(p.connections, func(c *connection) bool {
		return !c.isDraining && c.isUsable() && !slices.Contains(excluded, c)
	})
	discountPeriod := idleDiscountPeriod
	if slices.ContainsFunc(p.connections, func(c *connection) bool { return c.isLocal && c.hasCredit() && !c.isDraining }) {
		discountPeriod = localIdleDiscountPeriod
	}
	for _, connection := range p.connections {
		if slices.Contains(excluded, connection) || !connection.hasCredit() || connection.isDraining && hasActive {
			continue
		}
		score := connection.estimateDelay(now, discountPeriod)
		if connection.isLocal {
			score -= localPreference.Seconds()
		}
		if best == nil || score < bestScore {
			best, bestScore = connection, score
		}
	}
	return best
}

// computeFrameTimeout also returns the number of usable connections.
func (p *pool) computeFrameTimeout() (time.Duration, int) {
	latencies, usableCount := make([]time.Duration, 0, 32), 0
	for _, connection := range p.connections {
		if !connection.isUsable() {
			continue
		}
		if usableCount++; !connection.hasError && (!connection.isDraining || len(connection.outstanding) > 0) {
			latencies = append(latencies, connection.latency)
		}
	}
	if len(latencies) == 0 || p.dispatcher.cpuShortage == 1 {
		return maxFrameTimeout, usableCount
	}
	slices.Sort(latencies)
	timeout := max(timeoutFactor*latencies[(len(latencies)-1)/2], minFrameTimeout)
	if p.isOverloaded {
		timeout = max(timeout, minOverloadTimeout)
	}
	return min(timeout+p.getFillTime(), maxFrameTimeout), usableCount
}

// checkTimeouts suspends each connection that holds a frame past the timeout and resends its frames. The
// last usable connection stays, because a late result is better than none, until a much faster one is resumed.
func (p *pool) checkTimeouts(now time.Time) {
	timeout, usableCount := p.computeFrameTimeout()
	for _, connection := range p.connections {
		switch age := connection.getOldestAge(now); {
		case age > connectionTimeout:
			connection.disconnect()
		case age > timeout && connection.isUsable() && usableCount > 1:
			usableCount--
			p.dispatcher.metrics.suspensions.Inc()
			connection.suspend(skipDetectorTimeout, now)
		case connection.suspended && connection.credit.Window > 0 && len(connection.outstanding) == 0 &&
			(!connection.hasError || usableCount == 0) &&
			!p.hasConnectionWithin(max(timeout, timeoutFactor*connection.latency), now):
			connection.suspended = false
		}
	}
	p.dispatchFrames(now)
	p.sendProbes(now)
}

// hasConnectionWithin reports whether a usable connection without an error holds no request older than maxAge.
func (p *pool) hasConnectionWithin(maxAge time.Duration, now time.Time) bool {
	return slices.ContainsFunc(p.connections, func(c *connection) bool {
		return c.isUsable() && !c.hasError && c.getOldestAge(now) <= maxAge
	})
}
