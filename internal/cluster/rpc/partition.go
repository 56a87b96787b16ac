package rpc

import (
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// uplinkQuantum is the number of bytes after which another connection gets a limited uplink.
const uplinkQuantum = 32 << 10

type direction bool

const (
	inbound  direction = false
	outbound direction = true
)

// PartitionRules names the nodes whose traffic is blocked. The zero value blocks nothing.
type PartitionRules struct {
	BlockFrom []string `cbor:"BlockFrom"`
	BlockTo   []string `cbor:"BlockTo"`
}

// Partition is an injected network fault. A nil Partition blocks nothing.
type Partition struct {
	rules  atomic.Pointer[PartitionRules]
	uplink atomic.Pointer[rate.Limiter] // nil without a limit
}

// SetRules replaces the rules, for open connections too.
func (p *Partition) SetRules(rules PartitionRules) { p.rules.Store(&rules) }

// Rules returns the rules in force.
func (p *Partition) Rules() PartitionRules {
	if p != nil {
		if rules := p.rules.Load(); rules != nil {
			return *rules
		}
	}
	return PartitionRules{}
}

func (p *Partition) isBlocked(peerName string, flow direction) bool {
	if flow == outbound {
		return slices.Contains(p.Rules().BlockTo, peerName)
	}
	return slices.Contains(p.Rules().BlockFrom, peerName)
}

// waitWhileBlocked delays bytes until the partition heals, as TCP retransmission does.
func (p *Partition) waitWhileBlocked(peerName string, flow direction, isClosed func() bool,
	deadline *atomic.Pointer[time.Time]) error {
	const pollInterval = 10 * time.Millisecond
	for p.isBlocked(peerName, flow) {
		if isClosed() {
			return net.ErrClosed
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Now().After(*limit) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// LimitUplink limits the total rate at which all connections send. Zero removes the limit.
func (p *Partition) LimitUplink(bytesPerSecond float64) {
	var limiter *rate.Limiter
	if bytesPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), 4*uplinkQuantum)
	}
	p.uplink.Store(limiter)
}

func (p *Partition) waitForUplink(byteCount int) {
	for ; p != nil && byteCount > 0; byteCount -= uplinkQuantum {
		limiter := p.uplink.Load()
		if limiter == nil {
			return
		}
		time.Sleep(limiter.ReserveN(time.Now(), min(byteCount, uplinkQuantum)).Delay())
	}
}

// HasInjectedPartition reports whether the node's traffic with any other is blocked.
func (s *Server) HasInjectedPartition() bool {
	rules := s.partition.Rules()
	return len(rules.BlockFrom)+len(rules.BlockTo) > 0
}

// IsPartitionedFrom reports whether the node's traffic with the named one is blocked in either direction.
func (s *Server) IsPartitionedFrom(peerName string) bool {
	return s.partition.isBlocked(peerName, inbound) || s.partition.isBlocked(peerName, outbound)
}
