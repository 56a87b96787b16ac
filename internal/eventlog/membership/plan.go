// Package membership decides which record nodes form the event group. It does no I/O.
package membership

import (
	"cmp"
	"hash/crc32"
	"reflect"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// ReplacementDelay is how long a member may be down. It outlasts a reboot, since a new member copies every event.
const ReplacementDelay = 5 * time.Minute

// minGroupSize machines give every event two copies.
const minGroupSize = 2

// Candidate is a record node, which may be removed, and its latest report, which is nil if there is none.
type Candidate struct {
	cluster.Node
	Report *cluster.EventStoreReport
}

func (c *Candidate) isLeaving() bool {
	return c.State == cluster.NodeDecommissioning || c.State == cluster.NodeRemoved
}

// Plan returns the group that follows current, and whether it differs. candidates is sorted by name.
func Plan(current cluster.EventGroup, candidates []Candidate, now clock.Time) (cluster.EventGroup, bool) {
	for _, candidate := range candidates {
		if report := candidate.Report; report != nil && report.NewerGroup != nil &&
			report.NewerGroup.Version > current.Version {
			return *report.NewerGroup, true // The control state was restored from a backup.
		}
	}
	next, members := current, chooseMembers(&current.Current, candidates, now)
	switch isCopied := current.Current.HasWriteQuorum(listCopiedMembers(current, candidates)); {
	case len(members) < minGroupSize:
	case current.Version == 0:
		nodes := listNodes(candidates)
		next.Current = cluster.NewMajorityQuorum(members)
		next.Previous = new(cluster.NewPairQuorum(nodes, len(nodes) < len(candidates)))
	case !hasMembers(&current.Current, members):
		// During a change every stored event is on a write quorum of Previous, so Current can change again.
		next.Current, next.Previous = cluster.NewMajorityQuorum(members), current.GetSource()
	case isCopied && !mayServeOldVersion(current, candidates):
		next.Previous = nil
	}
	next.Current = refreshQuorum(next.Current, candidates, false)
	if next.Previous != nil {
		next.Previous = new(refreshQuorum(*next.Previous, candidates, true))
	}
	if reflect.DeepEqual(next, current) {
		return current, false
	}
	// A version that follows the clock also exceeds those that a restored backup lacks.
	next.Version = max(current.Version+1, now.Std().UnixMicro())
	return next, true
}

// mayServeOldVersion reports whether a member of a previous group of two, which answers reads alone, may not know the
// current version. A reader that is cut off with it would miss the events that the new group stores.
func mayServeOldVersion(group cluster.EventGroup, candidates []Candidate) bool {
	if group.Previous == nil || group.Previous.ReadCount > 1 {
		return false
	}
	copied := listCopiedMembers(group, candidates)
	return slices.ContainsFunc(candidates, func(candidate Candidate) bool {
		hasFailed := candidate.Report != nil && candidate.Report.HasFailed
		// A running node that is no member any longer copies nothing, and learns the version from its view.
		hasAdopted := copied[candidate.Name] || candidate.DownSince == 0 && !group.Current.HasMember(candidate.Name)
		return group.Previous.HasMember(candidate.Name) && !hasAdopted && !candidate.isLeaving() && !hasFailed
	})
}

func listNodes(candidates []Candidate) (nodes []cluster.Node) {
	for _, candidate := range candidates {
		if candidate.State != cluster.NodeRemoved {
			nodes = append(nodes, candidate.Node)
		}
	}
	return nodes
}

func listCopiedMembers(group cluster.EventGroup, candidates []Candidate) map[string]bool {
	names := map[string]bool{}
	for _, candidate := range candidates {
		if report := candidate.Report; report != nil && report.IsUsable && report.CopiedVersion == group.Version {
			names[candidate.Name] = true
		}
	}
	return names
}

func hasMembers(quorum *cluster.EventQuorum, nodes []cluster.Node) bool {
	return len(nodes) == len(quorum.Members) &&
		!slices.ContainsFunc(nodes, func(node cluster.Node) bool { return !quorum.HasMember(node.Name) })
}

// refreshQuorum updates the members' addresses. With omitsRemoved it drops the removed nodes, which hold no data.
func refreshQuorum(quorum cluster.EventQuorum, candidates []Candidate, omitsRemoved bool) cluster.EventQuorum {
	var members []cluster.EventMember
	machines, reducedMachines := map[string]bool{}, map[string]bool{}
	for _, member := range quorum.Members {
		index, found := slices.BinarySearchFunc(candidates, member.Name, func(candidate Candidate, name string) int {
			return cmp.Compare(candidate.Name, name)
		})
		if found && omitsRemoved && candidates[index].State == cluster.NodeRemoved {
			reducedMachines[member.Machine] = true
			continue
		} else if found {
			member.Address = candidates[index].Address
		}
		members, machines[member.Machine] = append(members, member), true
	}
	for machine := range reducedMachines {
		if machines[machine] { // Its other nodes still count in a read, without the events of the removed one.
			quorum.ReadCount++
		}
	}
	return cluster.EventQuorum{
		Members: members, WriteCount: min(quorum.WriteCount, len(machines)), ReadCount: min(quorum.ReadCount, len(machines)),
	}
}

// choice is a node that can be a member.
type choice struct {
	cluster.Node
	// hasFailed marks a member that stays only while there is no other node.
	hasFailed, isNew bool
}

func listChoices(current *cluster.EventQuorum, candidates []Candidate, now clock.Time) (choices []choice) {
	for _, candidate := range candidates {
		report, isMember := candidate.Report, current.HasMember(candidate.Name)
		switch {
		case candidate.isLeaving():
		case isMember:
			isLost := candidate.DownSince != 0 && now.Sub(candidate.DownSince) > ReplacementDelay
			choices = append(choices, choice{Node: candidate.Node, hasFailed: isLost || report != nil && report.HasFailed})
		case candidate.IsAvailable() && report != nil && report.IsUsable:
			choices = append(choices, choice{Node: candidate.Node, isNew: true})
		}
	}
	return choices
}

// chooseMembers takes nodes on distinct machines from the failure domains in turn, and prefers the current members.
func chooseMembers(current *cluster.EventQuorum, candidates []Candidate, now clock.Time) (members []cluster.Node) {
	choices, domainCounts := listChoices(current, candidates, now), map[string]int{}
	compareFlags := func(a, b bool) int { return cmp.Compare(convertFlag(a), convertFlag(b)) }
	for len(members) < cluster.MaxEventGroupSize && len(choices) > 0 {
		best := slices.MinFunc(choices, func(a, b choice) int {
			return cmp.Or(compareFlags(a.hasFailed, b.hasFailed),
				cmp.Compare(domainCounts[a.GetFailureDomain()], domainCounts[b.GetFailureDomain()]),
				compareFlags(a.isNew, b.isNew),
				// Similar names are often in one rack, which matters when the domains are not named.
				cmp.Compare(crc32.ChecksumIEEE([]byte(a.Name)), crc32.ChecksumIEEE([]byte(b.Name))))
		})
		members = append(members, best.Node)
		domainCounts[best.GetFailureDomain()]++
		choices = slices.DeleteFunc(choices, func(other choice) bool { return other.Machine == best.Machine })
	}
	return members
}

func convertFlag(flag bool) int {
	if flag {
		return 1
	}
	return 0
}
