package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// findIdleNodesWithOldestVideo returns, if every writable record node is full, up to a write quorum of those that are in
// no current nodeset and have older video than all that are. A writer evicts only within its nodeset, so placement counts
// them as having space.
func (c *controller) findIdleNodesWithOldestVideo() []string {
	idleEnds, oldestActiveEnd := map[string]clock.Time{}, clock.MaxTime
	for _, node := range c.getLayout().ListWritableNodes() {
		if !node.Capacity.IsFull {
			return nil
		}
		report := c.monitor.getHealth(node.Name).report.Record
		if report == nil {
			return nil
		} else if len(report.Usage) == 0 {
			continue // All its video is held.
		}
		if c.load.GetCameraCount(node.Name) == 0 {
			idleEnds[node.Name] = report.Usage[0].End
		} else {
			oldestActiveEnd = min(oldestActiveEnd, report.Usage[0].End)
		}
	}
	names := slices.DeleteFunc(slices.Collect(maps.Keys(idleEnds)), func(name string) bool {
		return idleEnds[name] >= oldestActiveEnd
	})
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(idleEnds[a], idleEnds[b]), cmp.Compare(a, b)) })
	return names[:min(len(names), placement.CopyCount)]
}

// preferOldestVideo returns subset with the nodes of findIdleNodesWithOldestVideo marked as having space.
func (c *controller) preferOldestVideo(subset []placement.Member) []placement.Member {
	names := c.findIdleNodesWithOldestVideo()
	if len(names) == 0 {
		return subset
	}
	subset = slices.Clone(subset)
	for index := range subset {
		capacity := &subset[index].Node.Capacity
		capacity.IsFull = capacity.IsFull && !slices.Contains(names, subset[index].Node.Name)
	}
	return subset
}
