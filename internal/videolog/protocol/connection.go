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
	baseInFlightBytes          = 16 << 20
	maxInFlightWritesPerCamera = 4
	// maxUnsentBytes bounds the FIFO between the connection's scheduler and its socket, apart from the last write. Above
	// zero, it lets small segments share a system call.
	maxUnsentBytes = 64 << 10
	// connectionQuantum is a quarter second of 1 Mbit/s. defaultFlowMbps applies to a camera outside the view.
	connectionQuantum = 32 << 10
	defaultFlowMbps   = 4

	pingInterval = 500 * time.Millisecond
	pingTimeout  = 400 * time.Millisecond
)

// connection is the path from the sender to one record node, shared by all cameras through DRR.
type connection struct {
	sender      *Sender
	node        string
	memberCount int
	// declaredBytesPerSecond is the rate of the cameras whose steady pair includes the node.
	declaredBytesPerSecond int64
	queue                  *fairqueue.Scheduler[*write]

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

func (s *Sender) getConnection(node string) *connection {
	if index := slices.IndexFunc(s.connections, func(c *connection) bool { return c.node == node }); index >= 0 {
		return s.connections[index]
	}
	c := &connection{sender: s, node: node, queue: fairqueue.NewScheduler[*write](fairqueue.Config{
		Policy: s.config.Policy, Quantum: connectionQuantum, Now: s.runtime.GetUptime,
	})}
	c.health = s.peers.AddPeer(func() bool { return c.isReachable() && !c.isSilent() })
	s.connections = append(s.connections, c)
	c.pingIfIdle()
	return c
}

// buildFlowConfig weights a camera by its declared bitrate. On a saturated connection all cameras then lag
// equally, whereas equal shares of bytes would leave the whole deficit to the largest ones.
func buildFlowConfig(bitrateMbps float64) fairqueue.FlowConfig {
	return fairqueue.FlowConfig{
		Weight: int(math.Ceil(cmp.Or(bitrateMbps, defaultFlowMbps))), MaxInFlight: maxInFlightWritesPerCamera,
	}
}

func (c *connection) isReachable() bool { return c.incarnation != 0 }

// isSilent reports whether a ping, which waits for no disk, is overdue and nothing else was answered either.
func (c *connection) isSilent() bool {
	return c.isPinging && c.sender.runtime.GetUptime() > max(c.pingedAt, c.nextPing)+pingTimeout
}

// closeIfUnused reports whether the connection has no member and no unanswered request.
func (c *connection) closeIfUnused() bool {
	isUnused := c.memberCount == 0 && c.health.IsIdle()
	if isUnused {
		c.health.Remove()
	}
	return isUnused
}

// pingIfIdle notices the restart of a replica that receives no writes, and the return of a failed one.
func (c *connection) pingIfIdle() {
	if c.isPinging || c.sender.runtime.GetUptime() < c.nextPing {
		return
	}
	generation := c.generation
	c.isPinging, c.pingedAt = true, c.sender.runtime.GetUptime()
	c.health.BeginRequest(c.pingedAt)
	c.sender.runtime.Call(c.node, Request{Kind: KindPing}, func(response Response) {
		c.isPinging = false
		c.health.EndRequest(c.pingedAt)
		c.acceptResponse(generation, response)
	})
}

// acceptResponse reports whether response comes from the incarnation that its request addressed.
// When the incarnation has changed, the connection's copies of unacknowledged segments no longer count.
func (c *connection) acceptResponse(generation uint64, response Response) bool {
	if generation != c.generation {
		return false
	}
	c.nextPing = c.sender.runtime.GetUptime() + pingInterval
	if response.Status == StatusUnavailable {
		response.Incarnation = 0
		c.nextPing = c.sender.runtime.GetUptime() + retryInterval
	}
	if response.Incarnation == c.incarnation && c.generation > 0 {
		return c.isReachable()
	}
	c.incarnation = response.Incarnation
	c.generation++
	for _, w := range c.sender.writers {
		w.advance()
	}
	c.dispatchWrites()
	return false
}

// hasCredit lets the window grow to twice the bandwidth-delay product at a latency that the other record nodes share.
// A fixed window would cap the throughput when every disk is slow (journal/slow-fsync.md).
func (c *connection) hasCredit() bool {
	return c.inFlightBytes < baseInFlightBytes ||
		float64(c.inFlightBytes) < 2*float64(c.declaredBytesPerSecond)*c.health.GetSlowAge().Seconds()
}

// dispatchWrites sends queued writes while the connection has credit.
func (c *connection) dispatchWrites() {
	for c.hasCredit() && c.unsentBytes < maxUnsentBytes {
		ticket, found := c.queue.TryPop()
		if !found {
			return
		}
		if ticket.Item.isObsolete() {
			c.queue.Done(ticket, 0)
		} else {
			c.sendWrite(ticket)
		}
	}
}

func (c *connection) sendWrite(ticket fairqueue.Ticket[*write]) {
	if c.unsentBytes == 0 {
		c.unsentSince = c.sender.runtime.GetUptime()
	}
	c.inFlightBytes += ticket.Cost
	c.unsentBytes += ticket.Cost
	c.sender.counters.Writes++
	write := ticket.Item
	c.health.BeginRequest(write.queuedAt)
	onSent := func() {
		unsentSince := c.unsentSince
		c.unsentBytes -= ticket.Cost
		c.dispatchWrites()
		c.unsentSince = unsentSince // A write that follows at once has waited for the socket too.
	}
	c.sender.runtime.Send(c.node, write.buildRequest(), onSent, func(response Response) {
		c.inFlightBytes -= ticket.Cost
		c.queue.Done(ticket, ticket.Cost)
		c.finishWrite(write, response)
		c.dispatchWrites()
	})
}

func (c *connection) finishWrite(write *write, response Response) {
	c.health.EndRequest(write.queuedAt)
	if c.acceptResponse(write.generation, response) {
		if response.Status == StatusOK {
			c.health.RecordSuccess(write.queuedAt)
		}
		write.applyResponse(response)
	}
}
