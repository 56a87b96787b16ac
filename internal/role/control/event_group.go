package control

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog/membership"
)

var eventGroupID = getDocumentID(&controlclient.Document{
	Kind: controlclient.EventGroupKind, Key: controlclient.EventGroupKey,
})

// eventGroupService chooses the record nodes that store events.
type eventGroupService struct {
	store   *stateStore
	monitor *monitor
	clock   *clock.Clock
	logger  *slog.Logger
}

// updateEventGroup forms the event group, and keeps its members current.
func (e *eventGroupService) updateEventGroup() {
	if e.store.header.isRestoring() {
		return // A record node that has yet to return may have a newer group.
	}
	current := controlclient.DecodeEventGroup(e.store.documents[eventGroupID])
	var candidates []membership.Candidate
	for _, node := range e.store.listNodes() {
		isRunning := node.DownSince == 0 && node.State != cluster.NodeRemoved
		if node.Role != cluster.RoleRecord {
			continue
		}
		candidate := membership.Candidate{Node: node}
		if report := e.monitor.getHealth(node.Name).report.Record; isRunning && report != nil {
			candidate.Report = report.Events
		} else if isRunning {
			return // It may have a newer group than a restored control state.
		}
		candidates = append(candidates, candidate)
	}
	next, isChanged := membership.Plan(current, candidates, e.clock.Now())
	if !isChanged {
		return
	}
	value, _ := cbor.Marshal(next) // It has only strings and integers.
	e.store.storeDocument(controlclient.Document{
		Kind: controlclient.EventGroupKind, Key: controlclient.EventGroupKey, Value: value,
	})
	e.logger.Info("event group changed", "members", listMemberNames(&next.Current), "is_copying", next.Previous != nil)
}

// listPendingEventMembers returns the nodes for which the decommission of the running record node leavingName waits,
// because a removed node counts in no read of events.
func (e *eventGroupService) listPendingEventMembers(leavingName string) []string {
	group := controlclient.DecodeEventGroup(e.store.documents[eventGroupID])
	if !group.HasMember(leavingName) {
		return nil
	}
	names := slices.DeleteFunc(listMemberNames(&group.Current), func(name string) bool {
		report := e.monitor.getHealth(name).report.Record
		return report != nil && report.Events != nil && report.Events.CopiedVersion == group.Version
	})
	if len(names) == 0 {
		return []string{leavingName}
	}
	return names
}

func listMemberNames(quorum *cluster.EventQuorum) (names []string) {
	for _, member := range quorum.Members {
		names = append(names, member.Name)
	}
	return names
}

// addEventGroupStatus marks the members, and warns when events cannot be stored or would not survive a domain.
func (e *eventGroupService) addEventGroupStatus(status *statusBuilder) {
	group := controlclient.DecodeEventGroup(e.store.documents[eventGroupID])
	if group.Version == 0 {
		return
	}
	working, domains, hasNamedDomain := map[string]bool{}, map[string]int{}, false
	for index := range status.Nodes {
		entry := &status.Nodes[index]
		entry.IsEventMember = group.HasEstablishedMember(entry.Node.Name)
		if report := entry.Report.Record; entry.Alive && (report == nil || report.Events == nil || !report.Events.HasFailed) {
			working[entry.Node.Name] = true
		}
		if group.Current.HasMember(entry.Node.Name) {
			domains[entry.Node.GetFailureDomain()]++
			hasNamedDomain = hasNamedDomain || entry.Node.Domain != ""
		}
	}
	if !group.IsStored(working) {
		status.addWarning("event_group_unavailable", "", "too few members of the event group %q work, so alerts are "+
			"delivered but not stored: start them, or remove those that are lost", listMemberNames(&group.Current))
	}
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		if count := domains[domain]; hasNamedDomain && len(group.Current.Members)-count < group.Current.WriteCount {
			status.addWarning("event_group_in_one_domain", "", "failure domain %q has %d of the event group's %d members, so "+
				"while it is down no event is stored and no alert can be acknowledged: put record machines in three domains, "+
				"or join a machine with --witness in a third one", domain, count,
				len(group.Current.Members))
		}
	}
}
