package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	maxCellCount    = 1000
	maxBacklogCount = 1_000_000
	// BacklogSpan is the time over which the alerts of an AlertBacklog were captured.
	BacklogSpan = 72 * time.Hour
)

// Cells makes Scenario.Cluster and Scenario.Readers describe each of Count cells, which divide the cameras evenly and
// have at least one.
type Cells struct {
	Count int `yaml:"count"`
	// LinkDelay is the one-way delay of each cell's link to the hub, and LinkMbps its rate. Zero is unlimited.
	LinkDelay time.Duration `yaml:"link_delay"`
	LinkMbps  float64       `yaml:"link_mbps"`
	// Hub needs no capture or detect node.
	Hub Cluster `yaml:"hub"`
}

// CellSelector chooses consecutive cells from the index First: Count of them, or Share of all cells, or else the rest.
type CellSelector struct {
	First int     `yaml:"first"`
	Count int     `yaml:"count"`
	Share float64 `yaml:"share"`
}

// Contains reports whether the selector chooses the cell with index, of cellCount cells.
func (s CellSelector) Contains(index, cellCount int) bool {
	count := cmp.Or(s.Count, int(math.Ceil(s.Share*float64(cellCount)-1e-9)), cellCount)
	return s.First <= index && index < s.First+count
}

// expandCells gives a plan with cells those of its hub and of each cell. All have the same steps, of which those that
// act on another cluster are Observe. Cameras, sites, nodes and machines get their cell's name as a prefix.
func (p *Plan) expandCells(entries []Entry) {
	s := p.Scenario
	if s.Cells.Count == 0 {
		return
	}
	s.Cells = Cells{}
	p.Cameras = nil
	for index, count := 0, p.Scenario.Cells.Count; index < count; index++ {
		name, total := fmt.Sprintf("cell-%03d", index), p.Scenario.Cameras.Count
		s.Seed, s.Cameras.Count = p.Scenario.Seed+uint64(index), max((index+1)*total/count-index*total/count, 1)
		cell := &Plan{
			Scenario: s, CellName: name, Nodes: listNodes(s.Cluster.Machines), Cameras: GenerateCameras(s, name+".cam", s.Cameras.Count),
		}
		cell.addSteps(entries)
		cell.keepSteps(func(step Step) bool { return !step.Hub && step.Cells.Contains(index, count) })
		cell.qualifyNames()
		p.Cells, p.Cameras = append(p.Cells, cell), append(p.Cameras, cell.Cameras...)
	}
	s.Seed, s.Cluster = p.Scenario.Seed, p.Scenario.Cells.Hub
	setDefault(&s.Cluster.Retention, p.Scenario.Cluster.Retention)
	p.Hub = &Plan{Scenario: s, Nodes: listNodes(s.Cluster.Machines), Steps: slices.Clone(p.Steps)}
	p.Hub.keepSteps(func(step Step) bool { return step.Hub })
}

func (p *Plan) keepSteps(isOwn func(Step) bool) {
	for index, step := range p.Steps {
		if !isOwn(step) {
			p.Steps[index] = Step{
				Entry: Entry{Name: step.Name, Fault: Observe, At: step.At, Duration: step.End() - step.At}, IsRandom: step.IsRandom,
			}
		}
	}
}

func (p *Plan) qualifyNames() {
	qualify := func(names ...*string) {
		for _, name := range names {
			if *name != "" {
				*name = p.CellName + "-" + *name
			}
		}
	}
	for index := range p.Nodes {
		qualify(&p.Nodes[index].Name, &p.Nodes[index].Machine)
	}
	for index := range p.Cameras {
		qualify(&p.Cameras[index].Site)
	}
	for index := range p.Steps {
		qualify(&p.Steps[index].Nodes.Name, &p.Steps[index].Nodes.Machine)
	}
}

func checkCells(l *errorList, s Scenario) {
	cells := s.Cells
	checkRange(l, "cells.count", cells.Count, 0, maxCellCount)
	if cells.Count > 0 {
		checkRange(l, "cells.link_delay", cells.LinkDelay, 0, time.Second)
		checkRange(l, "cells.link_mbps", cells.LinkMbps, 0, 1e6)
		setDefault(&cells.Hub.Retention, s.Cluster.Retention)
		checkCluster(l, "cells.hub.", cells.Hub, cluster.RoleControl, cluster.RoleRecord, cluster.RoleGateway)
	}
	for field, entries := range map[string][]Entry{"timeline": s.Timeline, "chaos.faults": s.Chaos.Faults} {
		for index, e := range entries {
			checkCellEntry(l, fmt.Sprintf("%s[%d].", field, index), e, cells.Count)
		}
	}
}

func checkCellEntry(l *errorList, prefix string, e Entry, cellCount int) {
	category := e.Fault.Category()
	switch {
	case cellCount == 0 && (e.Hub || e.Cells != CellSelector{} || category == CategoryCell):
		l.addf("%sfault is %q in a cell or a hub, and the scenario has none: set cells.count", prefix, e.Fault)
	case cellCount == 0:
	case e.Fault == OfferCameras:
		l.addf("%sfault is %q: use it only in a scenario without cells", prefix, e.Fault)
	case e.Hub && (category == CategoryCamera || category == CategoryCell || e.Nodes.Select == SelectBusiestDisk):
		l.addf("%shub is true, and fault %q needs a cell: remove hub", prefix, e.Fault)
	case e.External && !e.Hub:
		l.addf("%sexternal is true, but the run starts its cells itself: remove external, or set hub", prefix)
	default:
		checkRange(l, prefix+"cells.first", e.Cells.First, 0, cellCount-1)
		checkRange(l, prefix+"cells.share", e.Cells.Share, 0, 1)
		checkRange(l, prefix+"cells.count", e.Cells.Count, 0, cellCount-e.Cells.First)
	}
}
