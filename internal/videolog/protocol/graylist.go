package protocol

import (
	"slices"
	"time"
)

const (
	// A link is slow when its oldest outstanding request is older than minSlowAge and slowFactor
	// times the delay of the typical other link in use, so a slowdown of all nodes graylists none.
	minSlowAge = 400 * time.Millisecond
	maxSlowAge = 3 * time.Second
	slowFactor = 1.8

	// A graylisted link receives a third copy of a segment as a probe, one at a time.
	requiredFastProbes = 3
	probeInterval      = 250 * time.Millisecond
	// The wait before the first probe doubles when a link is graylisted again within relapseWindow.
	minGraylistDuration = time.Second
	maxGraylistDuration = 8 * time.Second
	relapseWindow       = 30 * time.Second

	latencyLifetime = 2 * time.Second

	minSaturationWait  = 100 * time.Millisecond
	saturationLifetime = time.Second
)

type linkHealth struct {
	lastLatency      time.Duration
	lastLatencyAt    time.Duration
	isGraylisted     bool
	graylistDuration time.Duration
	recoveredAt      time.Duration
	nextProbe        time.Duration
	fastProbeCount   int
}

func (l *link) getOldestAge() time.Duration {
	if len(l.outstandingSince) == 0 {
		return 0
	}
	return l.sender.runtime.GetUptime() - l.outstandingSince[0]
}

// estimateDelay returns how long a write sent now is expected to take.
func (l *link) estimateDelay() time.Duration {
	if l.sender.runtime.GetUptime()-l.lastLatencyAt > latencyLifetime {
		return l.getOldestAge()
	}
	return max(l.getOldestAge(), l.lastLatency)
}

// getSlowAge returns the request age above which l is slow.
func (l *link) getSlowAge() time.Duration {
	var delays []time.Duration
	for _, other := range l.sender.links {
		if other != l && other.isReachable() && !other.isSilent() && !other.isGraylisted {
			delays = append(delays, other.estimateDelay())
		}
	}
	if len(delays) == 0 {
		return maxSlowAge
	}
	slices.Sort(delays)
	return min(max(minSlowAge, scaleBySlowFactor(delays[(len(delays)-1)/2])), maxSlowAge)
}

func scaleBySlowFactor(delay time.Duration) time.Duration {
	return time.Duration(slowFactor * float64(delay))
}

// detectSaturation notes whether half of the links wait for their sockets although they complete writes.
// This node's uplink is then the bottleneck, and a third copy would delay every other segment.
func (s *Sender) detectSaturation() {
	now, blockedCount := s.runtime.GetUptime(), 0
	for _, l := range s.links {
		if l.unsentBytes > 0 && l.lastLatencyAt > max(l.unsentSince+minSaturationWait, now-saturationLifetime) {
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
	now := s.runtime.GetUptime()
	for _, l := range s.links {
		if age := l.getOldestAge(); l.isGraylisted || !l.isReachable() || age <= minSlowAge || age <= l.getSlowAge() {
			continue
		}
		if s.IsSaturated() && l.unsentBytes > 0 && now-l.lastLatencyAt < latencyLifetime {
			continue
		}
		if now-l.recoveredAt > relapseWindow {
			l.graylistDuration = 0
		}
		l.graylistDuration = min(max(2*l.graylistDuration, minGraylistDuration), maxGraylistDuration)
		l.isGraylisted, l.fastProbeCount, l.nextProbe = true, 0, now+l.graylistDuration
		s.counters.Graylistings++
	}
}

func (l *link) isProbeDue() bool {
	return l.isGraylisted && l.inFlightBytes == 0 && l.sender.runtime.GetUptime() >= l.nextProbe
}

// recordLatency accounts for a successful write.
func (l *link) recordLatency(queuedAt time.Duration) {
	now := l.sender.runtime.GetUptime()
	l.lastLatency, l.lastLatencyAt = now-queuedAt, now
	if !l.isGraylisted {
		return
	}
	l.nextProbe = max(l.nextProbe, now+probeInterval)
	if l.estimateDelay() > l.getSlowAge()*3/4 {
		l.fastProbeCount = 0
	} else if l.fastProbeCount++; l.fastProbeCount >= requiredFastProbes {
		l.isGraylisted, l.recoveredAt = false, now
	}
}
