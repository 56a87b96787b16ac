package protocol

import "time"

const (
	// forwardTimeout bounds the delay when record nodes cannot reach each other, or their disks read slowly.
	forwardTimeout = time.Second
	// forwardBackoff is how long a sender sends every copy itself after a forward has failed.
	forwardBackoff = 10 * time.Second
)

func (s *Sender) isForwarding() bool {
	now := s.runtime.GetUptime()
	return now >= s.forwardingFrom && now < s.forwardingUntil
}

// isForwarding reports whether the writer sends one copy of each segment, which a second member then reads
// from the first. That halves the load on a saturated uplink (journal/slow-uplink.md).
func (w *Writer) isForwarding() bool {
	if w.isBackground() {
		return !w.hasFailedForward
	}
	return w.sender.isForwarding()
}

func (w *Writer) suspendForwarding() {
	w.hasFailedForward, w.sender.forwardingFrom = true, w.sender.runtime.GetUptime()+forwardBackoff
}

// findHolder returns a member with a durable copy of e, or nil.
func (e *entry) findHolder() *member {
	for _, w := range e.writes {
		if w.isDurable {
			return w.member
		}
	}
	return nil
}

func (w *Writer) cancelOverdueForwards(e *entry) {
	timeout := forwardTimeout
	if w.isBackground() {
		timeout = writeLimits.MaxSlowAge
	}
	for _, write := range e.writes {
		if write.isForwarded && !write.isDurable && w.sender.runtime.GetUptime()-write.queuedAt > timeout {
			write.isCancelled = true
			w.suspendForwarding()
		}
	}
}

// sendForward bypasses the connection's scheduler, because the request has no body. The writer's window bounds
// the requests in flight.
func (c *connection) sendForward(write *write, source string) {
	write.isForwarded = true
	c.sender.counters.Writes++
	c.sender.counters.Forwards++
	c.health.BeginRequest(write.queuedAt)
	request := write.member.buildRequest(KindForward)
	if write.member.writer.options.Import {
		request.Kind = KindForwardCopy
	}
	request.Source, request.Sequence, request.Provenance = source, write.entry.Sequence, write.entry.Provenance
	c.sender.runtime.Call(c.node, request, func(response Response) {
		if response.Status != StatusOK && response.Status != StatusFenced {
			write.member.writer.suspendForwarding()
		}
		c.finishWrite(write, response)
	})
}

// storeForwardedSegment applies every check of a write once it has the segment.
func (r *Replica) storeForwardedSegment(request Request, respond func(Response)) {
	read := Request{Kind: KindRead, Camera: request.Camera, Epoch: request.Epoch, Sequence: request.Sequence}
	r.config.Call(request.Source, read, func(response Response) {
		if response.Status != StatusOK || response.Segment.Sequence != request.Sequence {
			response.Segment.Body.Release()
			respond(Response{Status: StatusNotFound, Message: response.Message})
			return
		}
		kind := KindWrite
		if request.Kind == KindForwardCopy {
			kind = KindCopy
		}
		request.Kind, request.Segment = kind, response.Segment
		r.storeSegment(request, respond)
	})
}
