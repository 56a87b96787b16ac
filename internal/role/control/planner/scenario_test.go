package planner

import (
	"cmp"
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

var seedCount = flag.Uint64("seeds", 1, "seeds of each simulated scenario")

const warmUpDuration, faultTime = 3, 8.0

var (
	// The converged layout is a quarter of the reference cluster, and the dedicated one all of it.
	converged  = layout{name: "converged", nodeCount: 37, cameraCount: 1500, slotCount: 1, cores: 5, linkMbps: 1500}
	dedicated  = layout{name: "dedicated", nodeCount: 27, cameraCount: 6000, slotCount: 2, cores: 6, linkMbps: 3200}
	threeNodes = layout{name: "three", nodeCount: 3, cameraCount: 120, slotCount: 2, cores: 5, linkMbps: 1500}
	twoNodes   = layout{name: "two", nodeCount: 2, cameraCount: 60, slotCount: 2, cores: 5, linkMbps: 1500}
	allLayouts = []layout{converged, dedicated, threeNodes, twoNodes}
)

// failNode schedules a fault of the node with the given index, which counts from the end if it is negative.
func (s *simulation) failNode(index int, at float64, apply func(*simulatedNode)) {
	n := s.nodes[(index+len(s.nodes))%len(s.nodes)]
	s.schedule(at, func() {
		s.markVictims(n)
		apply(n)
	})
}

func limitLink(n *simulatedNode) { n.inboundMbps, n.outboundMbps = 100, 100 }

// faults schedule one fault each, at about start.
var faults = map[string]func(s *simulation, start float64){
	"steady": func(*simulation, float64) {},
	"noisy":  func(s *simulation, _ float64) { s.hasNoisyHeartbeats = true },
	"kill":   func(s *simulation, start float64) { s.failNode(-1, start, s.killNode) },
	"kill5":  func(s *simulation, start float64) { s.failNode(-1, start+5, s.killNode) },
	"kill60": func(s *simulation, start float64) { s.failNode(-1, start+60, s.killNode) },
	"link":   func(s *simulation, start float64) { s.failNode(0, start, limitLink) },
	"uplink": func(s *simulation, start float64) {
		s.failNode(0, start, func(n *simulatedNode) { n.outboundMbps = 100 })
	},
	"cpufifth": func(s *simulation, start float64) { s.failNode(0, start, func(n *simulatedNode) { n.cores /= 5 }) },
	"cpu0.2":   func(s *simulation, start float64) { s.failNode(0, start, func(n *simulatedNode) { n.cores = 0.2 }) },
	"deaf":     func(s *simulation, start float64) { s.failNode(0, start, func(n *simulatedNode) { n.isDeaf = true }) },
	"sitecut": func(s *simulation, start float64) {
		s.failNode(0, start, func(n *simulatedNode) { n.cutSiteCount = (len(s.siteMbps) + 4) / 5 })
	},
	"recordcut": func(s *simulation, start float64) {
		s.failNode(0, start, func(n *simulatedNode) { n.blockedSiteCount = (len(s.siteMbps) + 1) / 2 })
	},
	"flap": func(s *simulation, start float64) {
		s.failNode(0, start, func(*simulatedNode) {})
		for at := start; at < 90; at += 8 {
			s.schedule(at, func() { limitLink(s.nodes[0]) })
			s.schedule(at+3, func() { s.nodes[0].inboundMbps, s.nodes[0].outboundMbps = s.linkMbps, s.linkMbps })
		}
	},
	// A quarter of the nodes can send only 80% of their video.
	"quarter": func(s *simulation, start float64) {
		for index := range len(s.nodes) / 4 {
			s.failNode(index, start, func(n *simulatedNode) {
				n.outboundMbps = 0.8 * 8e-6 * float64(s.state.nodesByName[n.stored.Name].demand.MainBytesPerSecond)
			})
		}
	},
	"alldisks": func(s *simulation, start float64) {
		s.schedule(start, func() { s.diskLatency = 0.45 })
		s.schedule(start+20, func() { s.diskLatency = 0.06 })
	},
	"storageoutage": func(s *simulation, start float64) {
		for _, n := range s.nodes {
			s.schedule(start, func() { n.blockedSiteCount = len(s.siteMbps) })
			s.schedule(start+2.5, func() { n.blockedSiteCount = 0 })
		}
	},
	// Two cameras in 15, at all sites, vanish for 15 s and return within 2 s.
	"frozen": func(s *simulation, start float64) {
		for _, index := range s.random.Perm(len(s.cameras))[:2*len(s.cameras)/15] {
			c, end := s.cameras[index], start+15+2*s.random.Float64()
			s.schedule(start, func() { c.isFaulty, c.offlineUntil = true, end })
		}
	},
	// The uplinks of an eighth of the sites carry 95% of their video for 20 s.
	"station": func(s *simulation, start float64) {
		siteCount := (len(s.siteMbps) + 7) / 8
		for _, c := range s.cameras {
			c.isFaulty = c.site < siteCount
		}
		for site := range siteCount {
			s.schedule(start, func() { s.siteShares[site] = 0.95 })
			s.schedule(start+20, func() { s.siteShares[site] = 3 })
		}
	},
	"onesession": func(s *simulation, _ float64) {
		for index, c := range s.cameras {
			c.allowsOneSession = index%10 == 0
		}
	},
	"leader":  func(s *simulation, start float64) { s.schedule(start+1.3, s.killLeader) },
	"leader0": func(s *simulation, start float64) { s.schedule(start, s.killLeader) },
	// The leader hears only 40% of the nodes for 4 s.
	"leadercut": func(s *simulation, start float64) {
		for _, n := range s.nodes[len(s.nodes)*2/5:] {
			s.schedule(start, func() { n.mutedUntil = start + 4 })
		}
	},
	"rack": func(s *simulation, start float64) {
		for index := 0; index < len(s.nodes); index += 3 {
			s.failNode(index, start, s.killNode)
		}
	},
}

// outcome has the worst value of each measure, in seconds, over the cameras without a fault of their own.
type outcome struct {
	// victimLoss is the video that one camera of a failed or slow node lost, and victimLag its lag from 3 s after the
	// fault. otherLoss is the sum over the other cameras.
	victimLoss, victimLag, otherLoss, otherLag float64
	criticalLoss                               float64
	moveCount, movesPerCamera                  int
}

func (s *simulation) computeOutcome() (result outcome) {
	for _, c := range s.cameras {
		result.moveCount, result.movesPerCamera = result.moveCount+len(c.moves), max(result.movesPerCamera, len(c.moves))
		var loss float64
		for index := warmUpDuration * samplesPerSecond; index < getSampleIndex(s.now-8) && !c.isFaulty; index++ {
			captured := float64(index) / samplesPerSecond
			switch lag := float64(c.storedAt[index]) - captured; {
			case c.storedAt[index] == 0:
				loss += 1.0 / samplesPerSecond
			case c.victimSince == 0:
				result.otherLag = max(result.otherLag, lag)
			case captured >= c.victimSince+3:
				result.victimLag = max(result.victimLag, lag)
			}
		}
		switch {
		case c.stored.Spec.Priority == cluster.PriorityCritical:
			result.criticalLoss += loss
		case c.victimSince != 0:
			result.victimLoss = max(result.victimLoss, loss)
		default:
			result.otherLoss += loss
		}
	}
	return result
}

// scenario is a combination of faults with its limits.
type scenario struct {
	faults   string
	layouts  []layout // nil means all
	duration float64  // zero means 36 s
	// maxLoss limits victimLoss. A scenario with zero and isShared set must move no camera.
	maxLoss       float64
	isShared      bool
	criticalShare float64
}

var largeLayouts = []layout{converged, dedicated}

// The limits of 2.5 s, 4 s and 6 s are the targets for a dead machine, a slow one, and one that dies with the leader.
var scenarios = []scenario{
	{faults: "steady", isShared: true},
	{faults: "noisy", isShared: true, layouts: largeLayouts},
	{faults: "alldisks", isShared: true},
	{faults: "storageoutage", isShared: true},
	{faults: "frozen", isShared: true},
	{faults: "leadercut", isShared: true, layouts: largeLayouts},
	{faults: "leader", isShared: true},
	{faults: "station"},
	{faults: "kill", maxLoss: 2.5, criticalShare: 0.1},
	{faults: "kill+leader", maxLoss: 2.5},
	{faults: "kill+leader0", maxLoss: 6, criticalShare: 0.1},
	{faults: "frozen+kill5", maxLoss: 2.5},
	{faults: "station+kill5", maxLoss: 2.5},
	{faults: "alldisks+kill5", maxLoss: 4},
	{faults: "noisy+kill", maxLoss: 6, layouts: largeLayouts},
	{faults: "rack", maxLoss: 2.5, criticalShare: 0.1, layouts: []layout{converged, threeNodes}},
	{faults: "deaf", maxLoss: 2.5},
	{faults: "link", maxLoss: 4, criticalShare: 0.1},
	{faults: "link+leader", maxLoss: 6},
	{faults: "link+frozen", maxLoss: 4},
	{faults: "link+alldisks", maxLoss: 4},
	{faults: "link+onesession", maxLoss: 4},
	{faults: "link+kill60", maxLoss: 4, duration: 85, layouts: []layout{converged, dedicated, threeNodes}},
	{faults: "uplink", maxLoss: 4, duration: 60},
	{faults: "cpufifth", maxLoss: 4},
	{faults: "cpu0.2", maxLoss: 4, duration: 50},
	{faults: "sitecut", maxLoss: 4},
	{faults: "recordcut", maxLoss: 4},
	{faults: "flap", maxLoss: 4, duration: 100},
	{faults: "quarter", maxLoss: 4, layouts: largeLayouts},
}

func (c scenario) run(l layout, seed uint64) *simulation {
	duration := cmp.Or(c.duration, 36)
	s := newSimulation(l, seed, duration, c.criticalShare, c.faults == "rack")
	start := faultTime + s.random.Float64()
	for name := range strings.SplitSeq(c.faults, "+") {
		faults[name](s, start)
	}
	s.runUntil(duration)
	return s
}

func TestScenariosMeetTheTargets(t *testing.T) {
	for _, c := range scenarios {
		if c.layouts == nil {
			c.layouts = allLayouts
		}
		for _, l := range c.layouts {
			t.Run(c.faults+"/"+l.name, func(t *testing.T) {
				if l.cameraCount > threeNodes.cameraCount && hasRaceDetector() {
					t.Skip("the simulation has one goroutine, and `make test` runs it again without -race")
				}
				t.Parallel()
				for seed := range *seedCount {
					s := c.run(l, seed)
					result := s.computeOutcome()
					description := fmt.Sprintf("seed %d: %+.3v, %d trials", seed, result, s.trialCount)
					t.Log(description)
					assert.LessOrEqual(t, result.victimLoss, c.maxLoss+1e-6, description)
					assert.Less(t, max(result.victimLag, result.otherLag), 5.0, description)
					assert.Zero(t, result.otherLoss+result.criticalLoss, description)
					assert.LessOrEqual(t, result.movesPerCamera, 3, description)
					for _, camera := range s.cameras {
						assert.False(t, c.isShared && slices.ContainsFunc(camera.moves, isUnplanned), description)
					}
				}
			})
		}
	}
}

// isUnplanned ignores the first seconds, in which the leader has yet to see how long heartbeat gaps are.
func isUnplanned(move cluster.Move) bool {
	return !move.Reason.IsPlanned() && move.Time.Std().After(toTime(warmUpDuration))
}

func hasRaceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestEqualInputsGiveEqualPlans(t *testing.T) {
	c := scenario{faults: "link+frozen+station+kill5+leader", criticalShare: 0.2}
	first, second := c.run(converged, 1), c.run(converged, 1)
	for index, camera := range first.cameras {
		require.Equal(t, camera.stored, second.cameras[index].stored)
		require.Equal(t, camera.moves, second.cameras[index].moves)
	}
}
