package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	camerasPerSite = 50
	minBitrateMbps = 0.01
	// chaosTail is how long a run without a duration continues after its last random fault.
	chaosTail = 15 * time.Second
)

// Each use of randomness has its own stream, so that changing the camera count keeps the timeline.
const (
	streamCameras = iota + 1
	streamChaos
	streamSelection
)

// Plan is a validated scenario with its nodes, cameras and random faults enumerated.
type Plan struct {
	Scenario Scenario
	Nodes    []Node
	Cameras  []Camera
	Steps    []Step // in order of At
	// Hub and Cells are the plans of the clusters of a scenario with cells. CellName is set in those of Cells.
	Hub      *Plan
	Cells    []*Plan
	CellName string
}

// Node is one process of a local cluster.
type Node struct {
	Name          string
	Role          cluster.Role
	Machine       string
	Domain        string
	Cores         int
	SharesProcess bool
	// Arguments follow those of Cluster.Arguments.
	Arguments []string
}

// Camera is one simulated camera.
type Camera struct {
	ID          string
	Site        string
	BitrateMbps float64
	Class       Class
}

// Step is a timeline entry with its defaults set, a unique name and its cameras chosen.
type Step struct {
	Entry
	// CameraIndexes index Plan.Cameras. They are set for faults of CategoryCamera.
	CameraIndexes []int
	// IsRandom marks a step of Scenario.Chaos. It starts only after the previous one is over.
	IsRandom bool
	// Seed drives the choices that are made when the step starts.
	Seed uint64
}

// Expand validates s and derives its plan.
func Expand(s Scenario) (*Plan, error) {
	if err := validateScenario(s); err != nil {
		return nil, err
	}
	random := drawChaos(s)
	if len(random) > 0 {
		setDefault(&s.Duration, (random[len(random)-1].End() + chaosTail).Round(time.Second))
	}
	plan := &Plan{Scenario: s, Nodes: listNodes(s.Cluster.Machines), Cameras: GenerateCameras(s, "cam", s.Cameras.Count)}
	plan.addSteps(slices.Concat(s.Timeline, random))
	if err := validatePlan(plan); err != nil {
		return nil, err
	}
	plan.expandCells(slices.Concat(s.Timeline, random))
	return plan, nil
}

func listNodes(groups []MachineGroup) []Node {
	var nodes []Node
	roleCounts := map[cluster.Role]int{}
	machineCount := 0
	for _, group := range groups {
		for range group.Count {
			for _, role := range group.Roles {
				name := fmt.Sprintf("%s-%d", role, roleCounts[role])
				nodes = append(nodes, Node{
					Name: name, Role: role, Machine: fmt.Sprintf("machine-%d", machineCount), Domain: group.Domain, Cores: group.Cores,
					SharesProcess: group.SharedProcess,
				})
				if group.Witness && role == cluster.RoleRecord {
					nodes[len(nodes)-1].Arguments = []string{"--witness"}
				}
				roleCounts[role]++
			}
			machineCount++
		}
	}
	return nodes
}

// GenerateCameras returns count cameras of the scenario's classes, with IDs that start with prefix.
func GenerateCameras(s Scenario, prefix string, count int) []Camera {
	random := rand.New(rand.NewPCG(s.Seed, streamCameras))
	classes := apportionClasses(s.Cameras.Classes, count)
	random.Shuffle(count, func(i, j int) { classes[i], classes[j] = classes[j], classes[i] })
	cameras := make([]Camera, count)
	for index, class := range classes {
		bitrate := class.BitrateMbps * (1 + class.BitrateVariation*(2*random.Float64()-1))
		cameras[index] = Camera{
			ID:          fmt.Sprintf("%s-%05d", prefix, index),
			Site:        fmt.Sprintf("site-%03d", index/cmp.Or(s.Cameras.PerSite, camerasPerSite)),
			BitrateMbps: max(minBitrateMbps, math.Round(bitrate*1000)/1000), Class: class,
		}
	}
	return cameras
}

// apportionClasses uses the Huntington-Hill method, which gives every class one camera before any
// class has two. A scaled-down run therefore keeps its rare classes.
func apportionClasses(classes []Class, count int) []Class {
	assigned := make([]float64, len(classes))
	result := make([]Class, count)
	for cameraIndex := range result {
		bestIndex, bestPriority := 0, 0.0
		for index, class := range classes {
			if priority := class.Share / math.Sqrt(assigned[index]*(assigned[index]+1)); priority > bestPriority {
				bestIndex, bestPriority = index, priority
			}
		}
		assigned[bestIndex]++
		result[cameraIndex] = classes[bestIndex]
	}
	return result
}

// drawChaos draws without replacement, so that every listed fault occurs equally often. Each lasts
// 0.5 to 1.5 times its listed duration.
func drawChaos(s Scenario) []Entry {
	random := rand.New(rand.NewPCG(s.Seed, streamChaos))
	entries := make([]Entry, s.Chaos.Count)
	var order []int
	at := s.Chaos.Start
	for index := range entries {
		if len(order) == 0 {
			order = random.Perm(len(s.Chaos.Faults))
		}
		entry := s.Chaos.Faults[order[0]]
		order = order[1:]
		entry.Name = fmt.Sprintf("%03d-%s", index, cmp.Or(entry.Name, string(entry.Fault)))
		entry.At = at
		entry.Duration = time.Duration(float64(entry.Duration) * (0.5 + random.Float64())).Round(time.Millisecond)
		entries[index], at = entry, entry.End()+entry.Cooldown+s.Chaos.Interval
	}
	return entries
}

func (p *Plan) addSteps(entries []Entry) {
	random := rand.New(rand.NewPCG(p.Scenario.Seed, streamSelection))
	order := random.Perm(len(p.Cameras))
	nameCounts := map[string]int{}
	for entryIndex, entry := range entries {
		entry.setDefaults()
		setDefault(&entry.Duration, p.Scenario.Duration-entry.At-entry.Spread)
		setDefault(&entry.Name, string(entry.Fault))
		nameCounts[entry.Name]++
		if nameCounts[entry.Name] > 1 {
			entry.Name = fmt.Sprintf("%s-%d", entry.Name, nameCounts[entry.Name])
		}
		step := Step{Entry: entry, IsRandom: entryIndex >= len(p.Scenario.Timeline), Seed: random.Uint64()}
		if index := slices.IndexFunc(p.Steps, func(earlier Step) bool {
			return earlier.Name == entry.Cameras.SameAs
		}); index >= 0 {
			step.CameraIndexes = p.Steps[index].CameraIndexes
		} else if entry.Fault.Category() == CategoryCamera && entry.Cameras.SameAs == "" {
			step.CameraIndexes, order = p.selectCameras(entry.Cameras, order)
		}
		p.Steps = append(p.Steps, step)
	}
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
}

// selectCameras takes matching cameras from the front of order and moves them to its back, so that
// entries share a camera only after all matching cameras have been used.
func (p *Plan) selectCameras(selector CameraSelector, order []int) (selected, nextOrder []int) {
	sites := map[string]bool{}
	for _, index := range order {
		if len(sites) < selector.Sites {
			sites[p.Cameras[index].Site] = true
		}
	}
	isMatch := func(index int) bool {
		camera := &p.Cameras[index]
		return (selector.Class == "" || camera.Class.Name == selector.Class) && (selector.Sites == 0 || sites[camera.Site])
	}
	count := 0
	for _, index := range order {
		if isMatch(index) {
			count++
		}
	}
	if selector.Share > 0 {
		count = max(1, int(math.Round(selector.Share*float64(count))))
	}
	count = cmp.Or(selector.Count, count)
	for _, index := range order {
		if isMatch(index) && len(selected) < count {
			selected = append(selected, index)
		} else {
			nextOrder = append(nextOrder, index)
		}
	}
	return selected, append(nextOrder, selected...)
}
