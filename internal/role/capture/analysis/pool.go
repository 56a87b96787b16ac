package analysis

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

const (
	// dispatchDelay collects the frames that the substreams read at one shared tick.
	dispatchDelay = 500 * time.Microsecond
	// A frame times out after timeoutFactor times the median link's latency, within these bounds.
	// The lower bound leaves time for one resend within a 400 ms budget of which sampling takes 200.
	timeoutFactor   = 3
	minFrameTimeout = 80 * time.Millisecond
	maxFrameTimeout = 1500 * time.Millisecond
	// minOverloadTimeout applies under overload, when queues are longer and suspending a working
	// detector would waste capacity.
	minOverloadTimeout = 250 * time.Millisecond
	// connectionTimeout is the age of an unanswered request at which its connection is replaced.
	connectionTimeout = 5 * time.Second
	// errorAvoidance is how long a lane prefers other links after one returned an error.
	errorAvoidance = 10 * time.Second
)

// pool schedules the lanes of one detection method onto its links. The dispatcher's mutex protects it.
type pool struct {
	dispatcher   *Dispatcher
	detector     cluster.Detector
	scheduler    *fairqueue.Scheduler[*Lane]
	laneCounts   map[string]int // by camera, which can have two lanes while one is closing
	links        []*link
	shares       samplingShares
	isOverloaded bool
	saturatedAt  time.Time
	demandFPS    float64 // per usable link
	// lastHeader and lastFrame are those of the last request, which probes repeat.
	lastHeader detector.RequestHeader
	lastFrame  analysisFrame

	isDispatchScheduled bool
}

func newPool(dispatcher *Dispatcher, detector cluster.Detector) *pool {
	return &pool{
		dispatcher: dispatcher, detector: detector, laneCounts: map[string]int{},
		scheduler: fairqueue.NewScheduler[*Lane](fairqueue.Config{Policy: dispatcher.config.Scheduler}),
	}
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

// updateLinks keeps one link to each node. Draining nodes are used only when there is no other.
func (p *pool) updateLinks(nodes []cluster.Node) {
	active := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool {
		return node.State != cluster.NodeActive
	})
	if len(active) > 0 {
		nodes = active
	}
	p.links = slices.DeleteFunc(p.links, func(existing *link) bool {
		obsolete := !slices.ContainsFunc(nodes, existing.connectsTo)
		if obsolete {
			existing.stop()
		}
		return obsolete
	})
	for _, node := range nodes {
		if !slices.ContainsFunc(p.links, func(existing *link) bool { return existing.connectsTo(node) }) {
			p.links = append(p.links, startLink(p, node))
		}
	}
}

// scheduleDispatch calls dispatchFrames within dispatchDelay.
func (p *pool) scheduleDispatch() {
	if p.isDispatchScheduled {
		return
	}
	p.isDispatchScheduled = true
	time.AfterFunc(dispatchDelay, func() {
		p.dispatcher.mutex.Lock()
		defer p.dispatcher.mutex.Unlock()
		p.isDispatchScheduled = false
		p.dispatchFrames(time.Now())
	})
}

// dispatchFrames sends due mailboxes while any link has credit. Up to a batch of them goes to the same
// link, so that they share a write, the detector's cost per batch and a reply.
func (p *pool) dispatchFrames(now time.Time) {
	var target *link
	for frameCount := 0; p.scheduler.Len() > 0; frameCount++ {
		if frameCount%detector.MaxBatchSize == 0 || !target.hasCredit() {
			target, frameCount = p.chooseLink(now, nil), 0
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
		if target == lane.failedLink && now.Sub(lane.failedAt) < errorAvoidance {
			if other := p.chooseLink(now, target); other != nil {
				target = other
			}
		}
		target.sendRequest(p.takeMailbox(ticket, now))
	}
}

// takeMailbox makes the mailbox of the ticket's lane its request in flight.
func (p *pool) takeMailbox(ticket fairqueue.Ticket[*Lane], now time.Time) *request {
	lane := ticket.Item
	p.dispatcher.lastRequestID++
	p.lastHeader = detector.RequestHeader{
		ID: p.dispatcher.lastRequestID, Camera: lane.camera.ID, DemandFPS: p.demandFPS,
		Zones: lane.camera.Spec.Zones, Options: lane.camera.Spec.Detection,
	}
	if lane.mailbox.isPicture { // The lane tracks objects outside the zones too.
		p.lastHeader.Zones, p.lastHeader.Options = nil, tracking.MakeModelOptions(&lane.camera.Spec)
	}
	p.lastFrame.data.Release()
	p.lastFrame = lane.mailbox.retain()
	lane.inFlight = &request{header: p.lastHeader, frame: lane.mailbox, sentAt: now, lane: lane, ticket: ticket}
	lane.mailbox, lane.due, lane.queued, lane.dispatchedAt = analysisFrame{}, false, false, now
	return lane.inFlight
}

// sendProbes tests suspended links with a duplicate of the last frame, so that no camera waits for a probe.
func (p *pool) sendProbes(now time.Time) {
	for _, link := range p.links {
		if link.suspended && link.credit.Window > 0 && len(link.outstanding) == 0 && now.After(link.nextProbeAt) {
			p.lastFrame.data.Retain()
			link.sendRequest(&request{header: p.lastHeader, frame: p.lastFrame, sentAt: now})
		}
	}
}

// chooseLink returns the link with credit that is expected to answer first, or nil.
func (p *pool) chooseLink(now time.Time, excluded *link) (best *link) {
	bestScore := 0.0
	for _, link := range p.links {
		if link == excluded || !link.hasCredit() {
			continue
		}
		if score := link.estimateDelay(now); best == nil || score < bestScore {
			best, bestScore = link, score
		}
	}
	return best
}

// computeFrameTimeout also returns the number of usable links.
func (p *pool) computeFrameTimeout() (time.Duration, int) {
	latencies := make([]time.Duration, 0, 32)
	for _, link := range p.links {
		if link.isUsable() {
			latencies = append(latencies, link.latency)
		}
	}
	if len(latencies) == 0 {
		return maxFrameTimeout, 0
	}
	slices.Sort(latencies)
	timeout := max(timeoutFactor*latencies[(len(latencies)-1)/2], minFrameTimeout)
	if p.isOverloaded {
		timeout = max(timeout, minOverloadTimeout)
	}
	return min(timeout, maxFrameTimeout), len(latencies)
}

// checkTimeouts suspends each link that holds a frame past the timeout and resends its frames. The
// last usable link stays, because a late result is better than none, until a much faster one is resumed.
func (p *pool) checkTimeouts(now time.Time) {
	timeout, usableCount := p.computeFrameTimeout()
	for _, link := range p.links {
		switch age := link.getOldestAge(now); {
		case age > connectionTimeout:
			link.disconnect()
		case age > timeout && link.isUsable() && usableCount > 1:
			usableCount--
			p.dispatcher.metrics.suspensions.Inc()
			link.suspend(skipDetectorTimeout, now)
		case link.suspended && link.credit.Window > 0 && len(link.outstanding) == 0 &&
			!p.hasLinkWithin(max(timeout, timeoutFactor*link.latency), now):
			link.suspended = false
		}
	}
	p.dispatchFrames(now)
	p.sendProbes(now)
}

// hasLinkWithin reports whether a usable link holds no request older than maxAge.
func (p *pool) hasLinkWithin(maxAge time.Duration, now time.Time) bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return l.isUsable() && l.getOldestAge(now) <= maxAge })
}
