package control

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// Video that a writer does not send to its encoder keeps two copies, for which admission has no space. So a coded epoch
// leaves a running record node that its writer has avoided for memberDownTimeout, as it leaves one that is down. The writer
// then learns nothing more of that node, and trying it again can cost that time of uncoded video.

// exclusionDuration limits those tries to the share of the time that a window has of the shortest retention.
const exclusionDuration = cluster.WindowsPerRetention * memberDownTimeout

// avoidance is what one writer has reported of one record node.
type avoidance struct {
	// since is zero unless the last scan found the node slow or unreachable.
	since, excludedUntil time.Time
}

// avoidedNodes is keyed by the writer, and then by the record node.
type avoidedNodes map[string]map[string]avoidance

// updateAvoidedNodes applies the capture nodes' latest reports.
func (p *nodesetPolicy) updateAvoidedNodes() {
	next, now := avoidedNodes{}, time.Now()
	for _, writer := range p.store.getLayout().ListNodes(cluster.RoleCapture) {
		previous, entries := p.avoided[writer.Name], map[string]avoidance{}
		for name, entry := range previous {
			if entry.excludedUntil.After(now) {
				entries[name] = avoidance{excludedUntil: entry.excludedUntil}
			}
		}
		if report := p.monitor.getHealth(writer.Name).report.Capture; report != nil && writer.DownSince == 0 {
			for _, name := range slices.Concat(report.SlowRecordNodes, report.UnreachableRecordNodes) {
				if entry := entries[name]; p.store.nodes[name].DownSince == 0 {
					if entry.since = previous[name].since; entry.since.IsZero() {
						entry.since = now
					} else if now.Sub(entry.since) >= memberDownTimeout {
						entry.excludedUntil = now.Add(exclusionDuration)
					}
					entries[name] = entry
				}
			}
		}
		next[writer.Name] = entries
	}
	p.avoided = next
}

// hasExcludedRowHolder reports whether a writer should leave a group.
func (a avoidedNodes) hasExcludedRowHolder(writer string, group *cluster.ParityGroup) bool {
	return !a[writer][group.Encoder].excludedUntil.IsZero() || !a[writer][group.Partner].excludedUntil.IsZero()
}

// chooseCodedNodeset omits the nodes that the writer should leave, unless the others are too few.
func (p *nodesetPolicy) chooseCodedNodeset(request placement.CodedRequest) ([]string, *cluster.ParityGroup) {
	excluded := map[string]bool{}
	for name, entry := range p.avoided[request.Writer] {
		if !entry.excludedUntil.IsZero() {
			excluded[name] = true
		}
	}
	if restricted := request; len(excluded) > 0 {
		maps.Copy(excluded, request.Failing)
		restricted.Failing = excluded
		restricted.Subset = slices.DeleteFunc(slices.Clone(request.Subset), func(member placement.Member) bool { return excluded[member.Node.Name] })
		if nodeset, group := p.store.load.ChooseCodedNodeset(restricted); group != nil {
			return nodeset, group
		}
	}
	return p.store.load.ChooseCodedNodeset(request)
}
