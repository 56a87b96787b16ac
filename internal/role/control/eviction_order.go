package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// findNodesWithOldestVideo returns the write quorum of record nodes with the oldest video, if every writable node is
// full and one of them is in no current nodeset. A writer evicts only within its nodeset, so placement counts them as
// having space.
func (p *nodesetPolicy) findNodesWithOldestVideo() []string {
	oldestEnds := map[string]clock.Time{}
	for _, node := range p.store.getLayout().ListWritableNodes() {
		if !node.Capacity.IsFull {
			return nil
		}
		if report := p.monitor.getHealth(node.Name).report.Record; report == nil {
			return nil
		} else if len(report.Usage) > 0 { // Otherwise all its video is held.
			oldestEnds[node.Name] = report.Usage[0].End
		}
	}
	names := slices.SortedFunc(maps.Keys(oldestEnds), func(a, b string) int {
		return cmp.Or(cmp.Compare(oldestEnds[a], oldestEnds[b]), cmp.Compare(a, b))
	})
	names = names[:min(len(names), cluster.WriteCopyCount)]
	if !slices.ContainsFunc(names, func(name string) bool { return p.store.load.GetCameraCount(name) == 0 }) {
		return nil
	}
	return names
}

// preferOldestVideo returns subset with the nodes of findNodesWithOldestVideo marked as having space.
func (p *nodesetPolicy) preferOldestVideo(subset []placement.Member) []placement.Member {
	names := p.findNodesWithOldestVideo()
	if len(names) == 0 {
		return subset
	}
	subset = slices.Clone(subset)
	for index := range subset {
		if member := &subset[index]; slices.Contains(names, member.Node.Name) {
			member.Node = new(*member.Node)
			member.Node.Capacity.IsFull = false
		}
	}
	return subset
}
