package protocol

import (
	"time"

	"github.com/faircam/faircam/internal/base/graylist"
)

// writeLimits bound the age of the oldest unanswered write above which a link is graylisted. A graylisted
// link receives a third copy of a segment as a probe, one at a time.
var writeLimits = graylist.Limits{MinSlowAge: 400 * time.Millisecond, MaxSlowAge: 3 * time.Second}

const (
	minSaturationWait  = 100 * time.Millisecond
	saturationLifetime = time.Second
)

// detectSaturation notes whether half of the links wait for their sockets although they complete writes.
// This node's uplink is then the bottleneck, and a third copy would delay every other segment.
func (s *Sender) detectSaturation() {
	now, blockedCount := s.runtime.GetUptime(), 0
	for _, l := range s.links {
		if l.unsentBytes > 0 && l.health.GetLastSuccessTime() > max(l.unsentSince+minSaturationWait, now-saturationLifetime) {
			blockedCount++
		}
	}
	if blockedCount >= max(CopyCount, len(s.links)/2) {
		s.saturatedUntil = now + saturationLifetime
		s.hedgeTokens = min(s.hedgeTokens, 1) // The links may be congested separately, so hedges continue without a burst.
	}
	// First copies alone may block fewer links.
	if blockedCount > 0 && (s.IsSaturated() || s.isForwarding()) {
		s.forwardingUntil = now + saturationLifetime
	}
}

// IsSaturated reports whether the node's uplink has limited its writes within saturationLifetime.
func (s *Sender) IsSaturated() bool { return s.runtime.GetUptime() < s.saturatedUntil }

func (s *Sender) graylistSlowLinks() {
	if s.config.DisableGraylisting {
		return
	}
	for _, l := range s.links {
		isLimitedByUplink := s.IsSaturated() && l.unsentBytes > 0 && l.health.HasRecentSuccess()
		if l.isReachable() && !isLimitedByUplink && l.health.GraylistIfSlow() {
			s.counters.Graylistings++
		}
	}
}

func (l *link) isProbeDue() bool { return l.inFlightBytes == 0 && l.health.IsProbeDue() }
