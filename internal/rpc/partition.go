package rpc

import (
	"slices"
	"sync/atomic"
)

type direction bool

const (
	inbound  direction = false
	outbound direction = true
)

// PartitionRules names the nodes whose traffic is blocked. The zero value blocks nothing.
type PartitionRules struct {
	BlockFrom []string
	BlockTo   []string
}

// Partition is an injected network fault. A nil Partition blocks nothing.
type Partition struct {
	rules atomic.Pointer[PartitionRules]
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
