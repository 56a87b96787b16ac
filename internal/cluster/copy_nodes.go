package cluster

import "slices"

// AddCopyNodes appends the first suitable candidates to holders, until there are count. It takes available record nodes that
// store video, on distinct machines, and in distinct failure domains if possible.
func AddCopyNodes(holders, candidates []Node, count int) []Node {
	for _, mayShareDomain := range []bool{false, true} {
		for _, node := range candidates {
			if len(holders) < count && node.IsAvailable() && !node.Capacity.IsWitness && !slices.ContainsFunc(holders, func(holder Node) bool {
				return holder.Machine == node.Machine || !mayShareDomain && holder.GetFailureDomain() == node.GetFailureDomain()
			}) {
				holders = append(holders, node)
			}
		}
	}
	return holders
}
