package placement

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// SpreadDomainCount is the number of failure domains with which a nodeset keeps a write quorum after one fails.
const SpreadDomainCount = cluster.WriteCopyCount + 1

// CountDomains returns the number of failure domains of nodes.
func CountDomains(nodes []cluster.Node) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[node.GetFailureDomain()] = true
	}
	return len(domains)
}

// NumberDomains returns Epoch.Domains for a new nodeset. It is nil if no two members share a domain, or if
// the members that take writes are all in one.
func (t *Topology) NumberDomains(nodeset []string) []byte {
	var names []string
	var available []cluster.Node
	indexes := make([]byte, len(nodeset))
	for index, member := range nodeset {
		node := t.nodes[member]
		if !slices.Contains(names, node.GetFailureDomain()) {
			names = append(names, node.GetFailureDomain())
		}
		indexes[index] = byte(slices.Index(names, node.GetFailureDomain()))
		if node.CanTakeWork() {
			available = append(available, node)
		}
	}
	if len(names) == len(nodeset) || CountDomains(available) < cluster.WriteCopyCount {
		return nil
	}
	return indexes
}

// AllowsQuorumInOneDomain reports whether two members that now share a failure domain are a write quorum.
func (t *Topology) AllowsQuorumInOneDomain(epoch *cluster.Epoch) bool {
	for index, first := range epoch.Nodeset {
		domain := t.nodes[first].Domain
		for _, second := range epoch.Nodeset[index+1:] {
			if domain != "" && domain == t.nodes[second].Domain && epoch.HasWriteQuorum([]string{first, second}) {
				return true
			}
		}
	}
	return false
}

// FindCriticalDomain returns a named failure domain without which fewer than minCount machines of a role
// remain among nodes.
func FindCriticalDomain(nodes []cluster.Node, minCount int) (domain string, found bool) {
	machines, domainMachines := map[string]bool{}, map[string]int{}
	for _, node := range nodes {
		if !machines[node.Machine] {
			machines[node.Machine] = true
			domainMachines[node.Domain]++
		}
	}
	for _, node := range nodes {
		if node.Domain != "" && len(machines)-domainMachines[node.Domain] < minCount {
			return node.Domain, true
		}
	}
	return "", false
}

// ListActiveNodes returns the nodes of a role that are neither draining nor leaving.
func (t *Topology) ListActiveNodes(role cluster.Role) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(t.byRole[role]), func(node cluster.Node) bool {
		return node.State != cluster.NodeActive
	})
}

// canSurviveDomain reports whether a role has a named failure domain and works without any one of them.
func (t *Topology) canSurviveDomain(role cluster.Role) bool {
	nodes := t.ListActiveNodes(role)
	_, isCritical := FindCriticalDomain(nodes, GetMinMachineCount(role))
	return !isCritical && slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Domain != "" })
}
