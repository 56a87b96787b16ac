package placement

import (
	"fmt"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// MachineType describes the equal machines of one role in a planned cluster.
type MachineType struct {
	Role     cluster.Role
	Capacity cluster.Capacity
	// DomainCount is the number of named failure domains over which the machines are spread evenly, or zero.
	DomainCount int
}

// CountMachines returns the fewest machines that admit demand with a reserve for a failure, and the limit of which
// demand then takes the largest share. found is false if maxCount machines are too few.
func (m MachineType) CountMachines(demand Demand, retention time.Duration, maxCount int) (count int, tightest Limit,
	found bool) {
	minCount := GetMinMachineCount(m.Role) + 1
	count = minCount + sort.Search(maxCount-minCount+1, func(extraCount int) bool {
		limits, survivesDomain := m.computeLimits(minCount+extraCount, retention)
		_, isExhausted := limits.FindExhausted(Demand{}, demand)
		return !isExhausted && (survivesDomain || m.DomainCount < 2)
	})
	limits, _ := m.computeLimits(min(count, maxCount), retention)
	for _, limit := range limits {
		if tightest.GetUsage == nil || limit.GetUsage(demand)/limit.Amount > tightest.GetUsage(demand)/tightest.Amount {
			tightest = limit
		}
	}
	return count, tightest, count <= maxCount
}

// computeLimits returns the limits that count machines of the role set.
func (m MachineType) computeLimits(count int, retention time.Duration) (limits Limits, survivesDomain bool) {
	nodes := make(map[string]cluster.Node, count)
	for index := range count {
		name := fmt.Sprint(m.Role, "-", index)
		node := cluster.Node{Name: name, Machine: name, Role: m.Role, State: cluster.NodeActive, Capacity: m.Capacity}
		node.FormatVersion = cluster.FormatVersion
		if m.DomainCount > 0 {
			node.Domain = fmt.Sprint("rack-", index%m.DomainCount)
		}
		nodes[name] = node
	}
	topology := NewTopology(nodes)
	for _, limit := range topology.ComputeLimits(retention) {
		if limit.Role == m.Role && !limit.Unlimited {
			limits = append(limits, limit)
		}
	}
	return limits, topology.canSurviveDomain(m.Role)
}
