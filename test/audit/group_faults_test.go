//go:build linux

package audit

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// minRecordCountForPair is the size from which any two record nodes may fail.
const minRecordCountForPair = 5

// listGroupFaultNames returns the faults of two record nodes and of a rack that the layout must survive.
func (a *audit) listGroupFaultNames() (names []string) {
	actions := []string{"kill", "pause"}
	if *namespaceFlag {
		actions = append(actions, "partition")
	}
	for _, action := range actions {
		if len(a.getNodes("record")) >= minRecordCountForPair {
			names = append(names, action+"/pair")
		}
		if a.Nodes[0].getFlag("failure-domain") != "" {
			names = append(names, action+"/rack")
		}
	}
	return names
}

// countFailureDomains counts a machine without a named domain as its own.
func (a *audit) countFailureDomains(machines []string) int {
	domains := map[string]bool{}
	for _, member := range a.Nodes {
		if slices.Contains(machines, member.Name) {
			domains[cmp.Or(member.getFlag("failure-domain"), member.Name)] = true
		}
	}
	return len(domains)
}

// runPairFault fails two record nodes at once.
func (a *audit) runPairFault(fault *faultRecord, action string, duration time.Duration) {
	nodes := a.getNodes("record")
	order := a.random.Perm(len(nodes))
	pair := []*node{nodes[order[0]], nodes[order[1]]}
	// In named domains, the two other members of a nodeset can share one, and the pair can prevent a seal.
	fault.delaysRecording = pair[0].getFlag("failure-domain") != pair[1].getFlag("failure-domain")
	a.recordSegmentLocations() // Repair may have added copies since the acknowledgement.
	a.failNodes(action, pair, func() { a.probeEventGroup(a.gateways, duration) })
	a.setUnavailableCameras(fault, pair)
}

// pickBothHolders returns the two nodes that have the oldest segment of a random camera.
func (a *audit) pickBothHolders() []*node {
	machines := waitForSegments(a.t, a.gateways[0], pickRandom(a.random, a.simulator.cameraIDs))[0].Machines[:2]
	return slices.DeleteFunc(a.getNodes("record"), func(member *node) bool {
		return !slices.Contains(machines, member.Name)
	})
}

func (a *audit) recordSegmentLocations() {
	for _, id := range a.simulator.cameraIDs {
		segments, err := listItems[segment](a.gateways[0], "cameras/"+id+"/segments?")
		require.NoError(a.t, err)
		a.listedSegments = append(a.listedSegments, segments...)
	}
}

// setUnavailableCameras permits failed reads of each camera that ever had a segment only on the two nodes.
func (a *audit) setUnavailableCameras(fault *faultRecord, pair []*node) {
	fault.target = joinNodeNames(pair)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	addCamera := func(seen segment) {
		if slices.Contains(seen.Machines, pair[0].Name) && slices.Contains(seen.Machines, pair[1].Name) &&
			!slices.Contains(fault.unavailableCameras, seen.Camera) {
			fault.unavailableCameras = append(fault.unavailableCameras, seen.Camera)
		}
	}
	for _, event := range a.segmentEvents {
		addCamera(event.value)
	}
	for _, seen := range a.listedSegments {
		addCamera(seen)
	}
}

// runRackFault may cost what the failure of one machine with each role costs.
func (a *audit) runRackFault(fault *faultRecord, action string, duration time.Duration) {
	domain := pickRandom(a.random, a.Nodes).getFlag("failure-domain")
	nodes := slices.DeleteFunc(slices.Clone(a.Nodes), func(member *node) bool {
		return member.getFlag("failure-domain") != domain
	})
	leaderName := a.getLeaderName()
	for _, member := range nodes {
		a.setPermittedEffects(fault, action, member)
		fault.includesLeader = fault.includesLeader || member.Name == leaderName
	}
	fault.target = joinNodeNames(nodes)
	gateways := slices.DeleteFunc(slices.Clone(a.gateways), func(gateway client) bool {
		return strings.Contains(fault.target, gateway.name)
	})
	a.failNodes(action, nodes, func() { a.probeEventGroup(gateways, duration) })
}

// failNodes kills, pauses or cuts off nodes until wait returns. Nodes that are cut off still reach each other.
func (a *audit) failNodes(action string, nodes []*node, wait func()) {
	switch action {
	case "kill":
		a.stopNodes(syscall.SIGKILL, nodes...)
		defer a.startNodes(nodes...)
	case "pause":
		for _, member := range nodes {
			sendSignal(member.PID, syscall.SIGSTOP)
			defer sendSignal(member.PID, syscall.SIGCONT)
		}
	default:
		var links []link
		for _, member := range nodes {
			for _, peer := range a.Nodes {
				if !slices.Contains(nodes, peer) {
					links = append(links, link{member, peer}, link{peer, member})
				}
			}
		}
		a.blockLinks(links...)
		defer a.blockLinks()
	}
	wait()
}

// probeEventGroup requires alert lists, alert updates and the audit log to work on gateways for duration.
func (a *audit) probeEventGroup(gateways []client, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		gateway := gateways[rand.IntN(len(gateways))]
		var page struct{ Items []alert }
		err := errors.Join(gateway.getJSON("audit?limit=1", &object{}),
			gateway.getJSON("alerts?limit=1&order=desc&state=acknowledged", &page))
		if len(page.Items) > 0 {
			note := object{"note": fmt.Sprint("probe at ", formatTime(time.Now()))}
			err = errors.Join(err, gateway.sendRequest("POST", "alerts/"+page.Items[0].ID+"/acknowledge",
				note).decodeJSON(&object{}))
		}
		a.addCount("event_group_probes", 1)
		if err != nil {
			a.addFinding("late/event-group", time.Now(), "%s: %v", gateway.name, err)
		}
	}
}

func joinNodeNames(nodes []*node) string {
	var names []string
	for _, member := range nodes {
		names = append(names, member.Name)
	}
	return strings.Join(names, ",")
}
