package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/graylist"
)

const (
	// A write is in flight until the replica answers, even after its segment has been acknowledged
	// through other replicas, so these limits also bound abandoned writes.
	maxInFlightBytesPerLink    = 32 << 20
	maxInFlightWritesPerCamera = 4
	// maxUnsentBytes bounds the FIFO between the link's scheduler and its socket, apart from the last write. Above
	// zero, it lets small segments share a system call.
	maxUnsentBytes = 64 << 10
	// linkQuantum is a quarter second of 1 Mbit/s. defaultFlowMbps applies to a camera outside the view.
	linkQuantum     = 32 << 10
	defaultFlowMbps = 4

	pingInterval = 500 * time.Millisecond
	pingTimeout  = 400 * time.Millisecond
)

// link is the path from the sender to one record node, shared by all cameras through DRR.
type link struct {
	sender      *Sender
	node        string
	memberCount int
	queue       *fairqueue.Scheduler[*write]

	// incarnation is the replica's, or zero while it is unreachable. generation increases with each
	// change of it. Only an answer to a request of the current generation counts.
	incarnation uint64
	generation  uint64

	inFlightBytes, unsentBytes int64
	unsentSince                time.Duration // when the socket was last idle
	isPinging                  bool
	pingedAt, nextPing         time.Duration
	health                     *graylist.Peer
}

func (s *Sender) getLink(node string) *link {
	if index := slices.IndexFunc(s.links, func(l *link) bool { return l.node == node }); index >= 0 {
		return s.links[index]
	}
	l := &link{sender: s, node: node, queue: fairqueue.NewScheduler[*write](fairqueue.Config{
		Policy: s.config.Policy, Quantum: linkQuantum, Now: s.runtime.GetUptime,
	})}
	l.health = s.peers.AddPeer(func() bool { return l.isReachable() && !l.isSilent() })
	s.links = append(s.links, l)
	l.pingIfIdle()
	return l
}

// buildFlowConfig weights a camera by its declared bitrate. On a saturated link all cameras then lag
// equally, whereas equal shares of bytes would leave the whole deficit to the largest ones.
func buildFlowConfig(bitrateMbps float64) fairqueue.FlowConfig {
	return fairqueue.FlowConfig{
		Weight: int(math.Ceil(cmp.Or(bitrateMbps, defaultFlowMbps))), MaxInFlight: maxInFlightWritesPerCamera,
	}
}

func (l *link) isReachable() bool { return l.incarnation != 0 }

// isSilent reports whether a ping, which waits for no disk, is overdue and nothing else was answered either.
func (l *link) isSilent() bool {
	return l.isPinging && l.sender.runtime.GetUptime() > max(l.pingedAt, l.nextPing)+pingTimeout
}

// closeIfUnused reports whether the link has no member and no unanswered request.
func (l *link) closeIfUnused() bool {
	isUnused := l.memberCount == 0 && l.health.IsIdle()
	if isUnused {
		l.health.Remove()
	}
	return isUnused
}

// pingIfIdle notices the restart of a replica that receives no writes, and the return of a failed one.
func (l *link) pingIfIdle() {
	if l.isPinging || l.sender.runtime.GetUptime() < l.nextPing {
		return
	}
	generation := l.generation
	l.isPinging, l.pingedAt = true, l.sender.runtime.GetUptime()
	l.health.BeginRequest(l.pingedAt)
	l.sender.runtime.Call(l.node, Request{Kind: KindPing}, func(response Response) {
		l.isPinging = false
		l.health.EndRequest(l.pingedAt)
		l.acceptResponse(generation, response)
	})
}

// acceptResponse reports whether response comes from the incarnation that its request addressed.
// When the incarnation has changed, the link's copies of unacknowledged segments no longer count.
func (l *link) acceptResponse(generation uint64, response Response) bool {
	if generation != l.generation {
		return false
	}
	l.nextPing = l.sender.runtime.GetUptime() + pingInterval
	if response.Status == StatusUnavailable {
		response.Incarnation = 0
		l.nextPing = l.sender.runtime.GetUptime() + retryInterval
	}
	if response.Incarnation == l.incarnation && l.generation > 0 {
		return l.isReachable()
	}
	l.incarnation = response.Incarnation
	l.generation++
	for _, w := range l.sender.writers {
		w.advance()
	}
	l.dispatchWrites()
	return false
}

// dispatchWrites sends queued writes while the link has credit.
func (l *link) dispatchWrites() {
	for l.inFlightBytes < maxInFlightBytesPerLink && l.unsentBytes < maxUnsentBytes {
		ticket, found := l.queue.TryPop()
		if !found {
			return
		}
		if ticket.Item.isObsolete() {
			l.queue.Done(ticket, 0)
		} else {
			l.sendWrite(ticket)
		}
	}
}

func (l *link) sendWrite(ticket fairqueue.Ticket[*write]) {
	if l.unsentBytes == 0 {
		l.unsentSince = l.sender.runtime.GetUptime()
	}
	l.inFlightBytes += ticket.Cost
	l.unsentBytes += ticket.Cost
	l.sender.counters.Writes++
	write := ticket.Item
	l.health.BeginRequest(write.queuedAt)
	onSent := func() {
		unsentSince := l.unsentSince
		l.unsentBytes -= ticket.Cost
		l.dispatchWrites()
		l.unsentSince = unsentSince // A write that follows at once has waited for the socket too.
	}
	l.sender.runtime.Send(l.node, write.buildRequest(), onSent, func(response Response) {
		l.inFlightBytes -= ticket.Cost
		l.queue.Done(ticket, ticket.Cost)
		l.finishWrite(write, response)
		l.dispatchWrites()
	})
}

func (l *link) finishWrite(write *write, response Response) {
	l.health.EndRequest(write.queuedAt)
	if l.acceptResponse(write.generation, response) {
		if response.Status == StatusOK {
			l.health.RecordSuccess(write.queuedAt)
		}
		write.applyStatus(response.Status)
	}
}
