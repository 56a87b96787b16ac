package protocol

import (
	"time"

	"github.com/faircam/faircam/internal/base/graylist"
	"github.com/faircam/faircam/internal/cluster"
)

// writeLimits bound the age of the oldest unanswered write above which a connection is graylisted. A graylisted
// connection receives a third copy of a segment as a probe, one at a time.
var writeLimits = graylist.Limits{MinSlowAge: 400 * time.Millisecond, MaxSlowAge: 3 * time.Second}

const (
	minSaturationWait  = 100 * time.Millisecond
	saturationLifetime = time.Second
	probePauseFactor   = 10
	silentDelay        = time.Minute
	// minSlowAgeWithoutCPU replaces writeLimits.MinSlowAge while this node is short of CPU.
	minSlowAgeWithoutCPU = 1500 * time.Millisecond
)

// detectSaturation notes whether half of the connections wait for their sockets although they complete writes.
// This node's uplink is then the bottleneck, and a third copy would delay every other segment.
func (s *Sender) detectSaturation() {
	if s.isShortOfCPU {
		return
	}
	now, blockedCount := s.runtime.GetUptime(), 0
	for _, c := range s.connections {
		if c.unsentBytes > 0 && c.health.GetLastSuccessTime() > max(c.unsentSince+minSaturationWait, now-saturationLifetime) {
			blockedCount++
		}
	}
	if blockedCount >= max(cluster.WriteCopyCount, len(s.connections)/2) {
		s.saturatedUntil = now + saturationLifetime
		// The connections may be congested separately, so hedges continue without a burst.
		s.hedgeTokens = min(s.hedgeTokens, 1)
	}
	// First copies alone may block fewer connections.
	if blockedCount > 0 && (s.IsSaturated() || s.isForwarding()) {
		s.forwardingUntil = now + saturationLifetime
	}
}

// IsSaturated reports whether the node's uplink has limited its writes within saturationLifetime.
func (s *Sender) IsSaturated() bool { return s.runtime.GetUptime() < s.saturatedUntil }

func (s *Sender) graylistSlowConnections() {
	if s.config.DisableGraylisting {
		return
	}
	for _, c := range s.connections {
		isLimitedByUplink := s.IsSaturated() && c.unsentBytes > 0 && c.health.HasRecentSuccess()
		if !c.isReachable() || isLimitedByUplink || s.isShortOfCPU && c.health.GetOldestAge() <= minSlowAgeWithoutCPU {
			continue
		}
		if c.isSilent() && c.health.Graylist() || c.health.GraylistIfSlow() {
			s.counters.Graylistings++
		}
	}
}

// estimateDelay returns how long a write is expected to take. A graylisted node that is silent has probably lost power,
// so no write waits for it, although its requests may be younger than those of the nodes that answer.
func (c *connection) estimateDelay() time.Duration {
	if c.health.IsGraylisted() && c.isSilent() {
		return silentDelay
	}
	return c.health.EstimateDelay()
}

// SetSlowMachine makes the record nodes of machine the last choice, and stops their probes. "" selects none. A record
// node that answers quickly is not graylisted, although it may use the CPU that its machine's capture node lacks.
func (s *Sender) SetSlowMachine(machine string) { s.slowMachine = machine }

func (m *member) isOnSlowMachine() bool {
	return m.machine != "" && m.machine == m.writer.sender.slowMachine
}

// isProbeDue pauses in proportion to the last latency. A probe is a whole segment, so those of all capture nodes would
// otherwise keep the link of a slow machine full.
func (c *connection) isProbeDue() bool {
	pause := min(probePauseFactor*c.health.GetLastLatency(), writeLimits.MaxSlowAge)
	if c.sender.isShortOfCPU {
		pause = writeLimits.MaxSlowAge
	}
	return c.inFlightBytes == 0 && c.health.IsProbeDue() &&
		c.sender.runtime.GetUptime() >= c.health.GetLastSuccessTime()+pause
}

// SetShortOfCPU says whether this node lacks the CPU for optional work. Its own delays then make healthy peers look slow
// and its uplink full. So it sends no hedge, forwards nothing, graylists later and rarely probes.
func (s *Sender) SetShortOfCPU(isShort bool) { s.isShortOfCPU = isShort }
