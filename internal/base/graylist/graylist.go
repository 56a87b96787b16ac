// Package graylist finds the peers that answer much more slowly than the others, and decides when they
// have recovered. A peer is compared with the median of its group, so a slowdown of all peers graylists none
// below Limits.MaxSlowAge. The package reads no clock, starts no goroutine and is not safe for concurrent use.
package graylist

import (
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// A peer is slow when its oldest unanswered request is slowFactor times as old as the median delay.
	slowFactor = 1.8
	// A graylisted peer recovers after requiredFastProbes consecutive successes, probeInterval apart.
	requiredFastProbes = 3
	probeInterval      = 250 * time.Millisecond
	// The wait before the first probe doubles, up to maxProbeDelay, when a peer is graylisted again within
	// relapseWindow.
	minProbeDelay = 4 * probeInterval
	maxProbeDelay = 8 * minProbeDelay
	relapseWindow = 30 * minProbeDelay
	// latencyLifetime is how long the latency of a success predicts the next one.
	latencyLifetime = 2 * minProbeDelay
)

// Limits bound the request age above which a peer is slow.
type Limits struct{ MinSlowAge, MaxSlowAge time.Duration }

// Group is a set of peers that serve the same kind of request.
type Group struct {
	limits Limits
	getNow func() time.Duration
	peers  []*Peer
}

// NewGroup returns a group without peers. getNow returns monotonic time.
func NewGroup(limits Limits, getNow func() time.Duration) *Group {
	return &Group{limits: limits, getNow: getNow}
}

// Peer is the request history of one member of a Group.
type Peer struct {
	group       *Group
	isReachable func() bool
	// queuedTimes has the time at which each unanswered request was queued, in ascending order.
	queuedTimes                  []time.Duration
	lastLatency, lastSuccessTime time.Duration
	isGraylisted                 bool
	probeBackoff                 backoff.ExponentialBackOff
	recoveredAt, nextProbe       time.Duration
	fastProbeCount               int
}

// AddPeer adds a peer. Its delay counts toward the median only while isReachable returns true.
func (g *Group) AddPeer(isReachable func() bool) *Peer {
	peer := &Peer{group: g, isReachable: isReachable, probeBackoff: backoff.ExponentialBackOff{
		InitialInterval: minProbeDelay, MaxInterval: maxProbeDelay, Multiplier: 2,
	}}
	g.peers = append(g.peers, peer)
	return peer
}

// Remove takes the peer out of its group.
func (p *Peer) Remove() {
	p.group.peers = slices.DeleteFunc(p.group.peers, func(other *Peer) bool { return other == p })
}

// BeginRequest counts a request as unanswered. queuedAt may precede its wait in a local queue.
func (p *Peer) BeginRequest(queuedAt time.Duration) {
	index, _ := slices.BinarySearch(p.queuedTimes, queuedAt)
	p.queuedTimes = slices.Insert(p.queuedTimes, index, queuedAt)
}

// EndRequest undoes the BeginRequest with the same queuedAt, whatever the outcome of the request.
func (p *Peer) EndRequest(queuedAt time.Duration) {
	index := slices.Index(p.queuedTimes, queuedAt)
	p.queuedTimes = slices.Delete(p.queuedTimes, index, index+1)
}

// RecordSuccess follows the EndRequest of a successful request. It can end the graylisting.
func (p *Peer) RecordSuccess(queuedAt time.Duration) {
	now := p.group.getNow()
	p.lastLatency, p.lastSuccessTime = now-queuedAt, now
	if !p.isGraylisted {
		return
	}
	p.nextProbe = max(p.nextProbe, now+probeInterval)
	p.fastProbeCount++
	if p.EstimateDelay() > p.GetSlowAge()*3/4 {
		p.fastProbeCount = 0
	} else if p.fastProbeCount >= requiredFastProbes {
		p.isGraylisted, p.recoveredAt = false, now
	}
}

// GraylistIfSlow reports whether this call has graylisted the peer.
func (p *Peer) GraylistIfSlow() bool {
	age := p.GetOldestAge()
	return !p.isGraylisted && age > p.group.limits.MinSlowAge && age > p.GetSlowAge() && p.Graylist()
}

// Graylist is GraylistIfSlow for a peer that is known to have failed, however slow the others are.
func (p *Peer) Graylist() bool {
	if p.isGraylisted {
		return false
	}
	now := p.group.getNow()
	if now-p.recoveredAt > relapseWindow {
		p.probeBackoff.Reset()
	}
	p.isGraylisted, p.fastProbeCount, p.nextProbe = true, 0, now+p.probeBackoff.NextBackOff()
	return true
}

// IsGraylisted reports whether the peer should get only probes.
func (p *Peer) IsGraylisted() bool { return p.isGraylisted }

// IsProbeDue reports whether a graylisted peer should get a request that tests it.
func (p *Peer) IsProbeDue() bool { return p.isGraylisted && p.group.getNow() >= p.nextProbe }

// RecordProbe delays the next probe.
func (p *Peer) RecordProbe() { p.nextProbe = p.group.getNow() + probeInterval }

// IsIdle reports whether every request has ended.
func (p *Peer) IsIdle() bool { return len(p.queuedTimes) == 0 }

// GetLastSuccessTime returns the time of the last RecordSuccess, or zero.
func (p *Peer) GetLastSuccessTime() time.Duration { return p.lastSuccessTime }

// GetLastLatency returns the latency of the last success, or zero.
func (p *Peer) GetLastLatency() time.Duration { return p.lastLatency }

// HasRecentSuccess reports whether the last latency is recent enough to predict the next.
func (p *Peer) HasRecentSuccess() bool { return p.group.getNow()-p.lastSuccessTime <= latencyLifetime }

// GetOldestAge returns the age of the oldest unanswered request, or zero.
func (p *Peer) GetOldestAge() time.Duration {
	if p.IsIdle() {
		return 0
	}
	return p.group.getNow() - p.queuedTimes[0]
}

// EstimateDelay returns how long a request sent now is expected to take.
func (p *Peer) EstimateDelay() time.Duration {
	if p.HasRecentSuccess() {
		return max(p.GetOldestAge(), p.lastLatency)
	}
	return p.GetOldestAge()
}

// GetSlowAge returns the request age above which p is slow.
func (p *Peer) GetSlowAge() time.Duration {
	var delays []time.Duration
	for _, other := range p.group.peers {
		if other != p && !other.isGraylisted && other.isReachable() {
			delays = append(delays, other.EstimateDelay())
		}
	}
	limits := p.group.limits
	if len(delays) == 0 {
		return limits.MaxSlowAge
	}
	slices.Sort(delays)
	return min(max(limits.MinSlowAge, ScaleBySlowFactor(delays[(len(delays)-1)/2])), limits.MaxSlowAge)
}

// ScaleBySlowFactor returns the wait that is slow in comparison with delay.
func ScaleBySlowFactor(delay time.Duration) time.Duration {
	return time.Duration(slowFactor * float64(delay))
}
