//go:build linux

package audit

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

const recoveryLimit = 15 * time.Second

var (
	roles         = []string{"control", "capture", "record", "detect", "gateway"}
	captureCauses = []string{"capture_failover", "capture_stalled", "discontinuity"}
	// cameraFaultCauses has the gap causes that docs/operate.md gives for each simulator fault.
	cameraFaultCauses = map[string][]string{
		"disconnect":   {"camera_unreachable"},
		"vanish":       {"camera_unreachable", "camera_stalled"},
		"freeze_video": {"camera_stalled"},
		"reject_auth":  {"authentication_failed"},
	}
)

// listFaultNames returns every ACTION/TARGET that the cluster's layout supports.
func (a *audit) listFaultNames() []string {
	names := []string{
		"kill/cluster", "terminate/cluster", "outage/control", "outage/capture", "outage/record", "outage/gateway",
		"outage/detect",
		"disconnect/camera", "vanish/camera", "freeze_video/camera", "reject_auth/camera", "kill/storage", "throttle/record",
		"throttle/capture", "starve/capture",
	}
	actions := []string{"kill", "restart", "pause", "terminate", "wipe", "rollback"}
	if *namespaceFlag {
		actions = append(actions, "partition", "partition-inbound", "partition-outbound", "partition-partial")
	}
	for _, action := range actions {
		for _, role := range roles {
			if role != "detect" || action != "wipe" && action != "rollback" {
				names = append(names, action+"/"+role)
			}
		}
	}
	for _, role := range []string{"capture", "record"} {
		if a.hasSpareNode(role) {
			names = append(names, "drain/"+role)
		}
	}
	return append(names, a.listGroupFaultNames()...)
}

func (a *audit) hasSpareNode(role string) bool {
	nodeCount := len(a.getNodes(role))
	return nodeCount > 2 || nodeCount == 2 && role != "record"
}

// runFault injects one fault, undoes it after duration and waits for recovery.
func (a *audit) runFault(name string, duration time.Duration) error {
	action, role, _ := strings.Cut(name, "/")
	fault := faultRecord{name: name, interval: interval{Start: time.Now()}, causes: captureCauses}
	a.recordOwners(a.gateways[0])
	switch {
	case operatorFaults[name] != nil:
		operatorFaults[name](a, &fault, duration)
	case role == "pair":
		a.runPairFault(&fault, action, duration)
	case role == "rack":
		a.runRackFault(&fault, action, duration)
	case role == "camera":
		// The audit's own RTSP sessions leave out these cameras.
		fault.lossyCameras, fault.causes = a.simulator.cameraIDs[:faultyCameraCount], cameraFaultCauses[action]
		if action == "reject_auth" {
			// The camera closes its sessions first. runCameraFault requires the cause of the open gap.
			fault.causes = slices.Concat(fault.causes, cameraFaultCauses["disconnect"])
		}
		a.runCameraFault(action, fault.lossyCameras, duration)
	case role == "cluster":
		fault.lossyCameras, fault.stopsService = a.simulator.cameraIDs, true
		fault.failedNodes, fault.isCrash = a.Nodes, true
		a.restartCluster(action, duration)
	case role == "storage":
		fault.stopsService = true
		a.stopNodesFor(duration, syscall.SIGKILL, a.getNodes("record")...)
	case action == "outage":
		a.runControlOutage(&fault, role, duration)
	default:
		target := a.pickTarget(action, role)
		a.setPermittedEffects(&fault, action, target)
		a.runNodeFault(&fault, action, target, duration)
	}
	undoneAt := time.Now()
	fault.undoneAt = undoneAt
	err := waitUntil(processTimeout, func() error { return a.checkRecovery(undoneAt) })
	fault.End = time.Now()
	if elapsed := fault.End.Sub(undoneAt); elapsed > recoveryLimit {
		a.addFinding("late/recovery", fault.End, "%s after the fault was undone", elapsed)
	}
	if role != "camera" && !fault.stopsService {
		fault.lossyCameras = slices.DeleteFunc(slices.Clone(fault.lossyCameras), func(id string) bool {
			return !a.hasFailedOwner(fault, id)
		})
	}
	a.faults = append(a.faults, fault)
	a.t.Logf("%s %s %s, undone at %s", fault.interval, name, fault.target, formatTime(undoneAt))
	return err
}

// getLeaderName returns "" if the status is unavailable.
func (a *audit) getLeaderName() string {
	var status struct {
		Leader string `json:"control_leader"`
	}
	_ = a.gateways[0].getJSON("status", &status)
	return status.Leader
}

// pickTarget returns a random node of role, and prefers the control leader.
func (a *audit) pickTarget(action, role string) *node {
	leaderName, nodes := a.getLeaderName(), a.getNodes(role)
	if action == "upgrade" {
		nodes = slices.DeleteFunc(nodes, func(member *node) bool { return member.Command[0] == getExecutable() })
	}
	target, preferLeader := pickRandom(a.random, nodes), a.random.IntN(4) > 0
	if index := slices.IndexFunc(nodes, func(member *node) bool {
		return member.Name == leaderName
	}); index >= 0 && preferLeader {
		return nodes[index]
	}
	return target
}

func (a *audit) setPermittedEffects(fault *faultRecord, action string, target *node) {
	hasSpare := a.hasSpareNode(target.Role)
	fault.target = target.Name
	fault.stopsService = !hasSpare && target.Role != "control"
	fault.stopsAnalysis = !hasSpare && target.Role == "detect"
	if target.Role != "capture" || hasSpare && (action == "drain" || action == "terminate" || action == "upgrade") {
		return
	}
	fault.failedNodes = append(fault.failedNodes, target)
	fault.isCrash = slices.Contains([]string{"kill", "restart", "terminate", "wipe", "rollback"}, action)
	for _, id := range a.simulator.cameraIDs {
		// runFault removes the cameras that the target did not own.
		if !hasSpare || !a.simulator.isCritical(id) {
			fault.lossyCameras = append(fault.lossyCameras, id)
		}
	}
}

func (a *audit) stopNodesFor(duration time.Duration, signal syscall.Signal, nodes ...*node) {
	a.stopNodes(signal, nodes...)
	time.Sleep(duration)
	a.startNodes(nodes...)
}

func (a *audit) runNodeFault(fault *faultRecord, action string, target *node, duration time.Duration) {
	switch action {
	case "kill":
		a.stopNodesFor(duration, syscall.SIGKILL, target)
	case "restart":
		a.stopNodesFor(0, syscall.SIGKILL, target)
	case "terminate":
		a.stopNodesFor(duration/4, syscall.SIGTERM, target)
	case "pause":
		pauseNode(target, duration)
	case "wipe":
		a.stopNodes(syscall.SIGKILL, target)
		require.NoError(a.t, os.RemoveAll(target.DataDir))
		a.startNodes(target)
	case "rollback":
		a.rollBackDisk(target, duration)
	case "drain":
		a.restartDrainedNode(target, syscall.SIGKILL)
	case "upgrade":
		target.Command[0] = getExecutable()
		a.restartDrainedNode(target, syscall.SIGTERM)
	case "throttle":
		throttleNode(target, 15*time.Millisecond, duration)
	case "starve":
		throttleNode(target, 200*time.Millisecond, duration)
	default:
		a.blockLinks(a.pickLinks(fault, action, target)...)
		time.Sleep(duration)
		a.blockLinks()
	}
}

// throttleNode lets target run for 1 ms after each pause.
func throttleNode(target *node, pause, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		pauseNode(target, pause)
	}
}

func pauseNode(target *node, duration time.Duration) {
	sendSignal(target.PID, syscall.SIGSTOP)
	time.Sleep(duration)
	sendSignal(target.PID, syscall.SIGCONT)
}

func (a *audit) restartDrainedNode(target *node, signal syscall.Signal) {
	for _, command := range []string{"drain", "undrain"} {
		if output, err := a.runCLI(command, target.Name); err != nil {
			a.addFinding("drain-failed", time.Now(), "faircam %s %s: %v: %.200q", command, target.Name, err, output)
		} else if command == "drain" {
			a.stopNodesFor(0, signal, target)
			// undrain reports a failure.
			_ = waitUntil(processTimeout, func() error { return a.gateways[0].getJSON("status", &object{}) })
		}
	}
}

func (c *cluster) copyWhilePaused(target *node, source, destination string) {
	sendSignal(target.PID, syscall.SIGSTOP)
	defer sendSignal(target.PID, syscall.SIGCONT)
	time.Sleep(50 * time.Millisecond)
	c.copyDirectory(source, destination)
}

func (c *cluster) copyDirectory(source, destination string) {
	output, err := exec.Command("cp", "-a", "-T", source, destination).CombinedOutput()
	require.NoError(c.t, err, "cp: %s", output)
}

// rollBackDisk restarts target on a copy of its data directory that is duration old.
func (a *audit) rollBackDisk(target *node, duration time.Duration) {
	snapshot := target.DataDir + ".snapshot"
	a.copyWhilePaused(target, target.DataDir, snapshot)
	time.Sleep(duration)
	a.stopNodes(syscall.SIGKILL, target)
	require.NoError(a.t, os.RemoveAll(target.DataDir))
	require.NoError(a.t, os.Rename(snapshot, target.DataDir))
	a.startNodes(target)
}

func (a *audit) pickLinks(fault *faultRecord, action string, target *node) (links []link) {
	for _, peer := range a.Nodes {
		if peer == target || action == "partition-partial" && a.random.IntN(2) == 0 {
			continue
		}
		if action == "partition-partial" {
			fault.target += " !" + peer.Name
			fault.stopsService = fault.stopsService || !a.hasSpareNode(peer.Role)
			fault.stopsAnalysis = fault.stopsAnalysis || peer.Role == "detect" && !a.hasSpareNode("detect")
		}
		if action != "partition-inbound" {
			links = append(links, link{target, peer})
		}
		if action != "partition-outbound" {
			links = append(links, link{peer, target})
		}
	}
	return links
}

// runControlOutage kills every control node, and meanwhile restarts one node of another role.
func (a *audit) runControlOutage(fault *faultRecord, role string, duration time.Duration) {
	a.stopNodes(syscall.SIGKILL, a.getNodes("control")...)
	if role != "control" {
		target := pickRandom(a.random, a.getNodes(role))
		a.setPermittedEffects(fault, "kill", target)
		if role == "capture" {
			// No other node can take over without control.
			fault.lossyCameras, fault.stopsService = a.simulator.cameraIDs, true
		}
		a.stopNodesFor(2*time.Second, syscall.SIGKILL, target)
	}
	time.Sleep(duration)
	a.startNodes(a.getNodes("control")...)
}

func (a *audit) restartCluster(action string, duration time.Duration) {
	if action == "kill" {
		a.stopNodesFor(duration/4, syscall.SIGKILL, a.Nodes...)
		return
	}
	// Nodes that the audit restarted are not children of `faircam up`. SIGINT skips the handover.
	for _, role := range []string{"capture", "detect", "gateway", "record", "control"} {
		a.stopNodes(syscall.SIGINT, a.getNodes(role)...)
	}
	a.startNodes(a.Nodes...)
}

// runCameraFault also checks that the open gap shows within 5 s.
func (a *audit) runCameraFault(kind string, cameraIDs []string, duration time.Duration) {
	const gapVisibilityLimit = 5 * time.Second
	duration = max(duration, gapVisibilityLimit+time.Second)
	start := time.Now()
	a.simulator.injectFault(a.t, kind, duration, cameraIDs)
	time.Sleep(gapVisibilityLimit)
	for _, id := range cameraIDs {
		gaps, err := listItems[gap](a.gateways[0], "cameras/"+id+"/gaps?"+interval{Start: start}.getQuery())
		if !slices.ContainsFunc(gaps, func(open gap) bool {
			return open.End.IsZero() && slices.Contains(cameraFaultCauses[kind], open.Cause)
		}) {
			a.addFinding("late/open-gap", time.Now(), "%s has no open gap with cause %v: %v (error: %v)", id,
				cameraFaultCauses[kind], gaps, err)
		}
	}
	time.Sleep(duration - time.Since(start))
}
