package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// addDomainWarnings says why a cluster with named failure domains would not survive the loss of one.
func (r *statusReporter) addDomainWarnings(status *statusBuilder) {
	var unnamed []string
	var hasNamedDomain bool
	for _, node := range r.store.listNodes() {
		if node.IsLeaving() {
			continue
		}
		hasNamedDomain = hasNamedDomain || node.Domain != ""
		if node.Domain == "" {
			unnamed = append(unnamed, node.Name)
		}
	}
	if !hasNamedDomain {
		return
	}
	if len(unnamed) > 0 {
		status.addWarning("failure_domain_unnamed", unnamed[0],
			"%d nodes, such as %s, name no failure domain and may share a rack with any other: set --failure-domain",
			len(unnamed), unnamed[0])
	}
	for _, role := range []cluster.Role{
		cluster.RoleControl, cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleGateway,
	} {
		nodes := slices.DeleteFunc(slices.Clone(r.store.getLayout().ListNodes(role)), cluster.Node.IsLeaving)
		minCount := placement.GetMinMachineCount(role)
		if role == cluster.RoleControl {
			minCount = len(nodes)/2 + 1
		}
		domain, found := placement.FindCriticalDomain(nodes, minCount)
		if found && role == cluster.RoleControl {
			status.addWarning("failure_domain_critical", "",
				"the control role would stop if failure domain %s failed, so that its cameras get no new owner and the others may "+
					"only spool: keep most control machines outside each domain, such as with --witness in a third one", domain)
		} else if found {
			status.addWarning("failure_domain_critical", "",
				"the %s role would stop if failure domain %s failed, because fewer than its minimum machine count of %d "+
					"would remain: add or move %s machines to another domain", role, domain, minCount, role)
		}
	}
}
