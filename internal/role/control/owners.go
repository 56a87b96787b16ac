package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// stablePeriod is how long a node must be healthy, and an epoch open, before rebalancing involves it.
	stablePeriod = 10 * time.Second
	// returnPeriod is how long cameras without a running owner wait for it after another node returns. The
	// first node of a cold start would otherwise get all of them.
	returnPeriod     = 3 * time.Second
	minFailoverQuota = 8
	// restartPeriod is how long after an owner's restart its standbys replace it.
	restartPeriod = 3 * time.Second
	// minPromotionInterval limits how often a late writer is replaced. With slow storage every writer is late.
	minPromotionInterval = 10 * time.Second
	// maxRebalanceMoves bounds the cameras that one maintenance pass moves between healthy owners.
	maxRebalanceMoves = 4
	// maxBalancedEpochCount keeps a flapping node from giving cameras an unbounded number of epochs.
	maxBalancedEpochCount = 200
)

// Reasons for which a camera leaves its owner.
const (
	moveFailover  = "failover"
	moveDrain     = "drain"
	moveIsolation = "isolation"
	moveRebalance = "rebalance"
)

// captureNodes classifies the capture nodes at one instant.
type captureNodes struct {
	// candidates take new cameras. Without any, lastResorts take the cameras of nodes that are down.
	candidates, lastResorts []cluster.Node
	// sealing candidates reach enough record nodes for a takeover. The stable ones take part in rebalancing.
	sealing, stable []cluster.Node
	// moveReasons has an entry for each running node, which is empty if the node keeps its cameras.
	moveReasons map[string]string
	// unreachable holds the cameras that their owner cannot reach and another node can.
	unreachable map[string]map[string]bool
	congested   map[string]bool
	// reliefReports has the reports of the nodes that keep lagging or saturating their uplinks.
	reliefReports map[string]*cluster.CaptureReport
	// overdueAt maps a camera to the standby that reports its owner as late and can store video itself.
	overdueAt map[string]string
	// readyAt maps a camera to the next standby that reports itself as ready.
	readyAt map[string]string
	// mayBeLate is false for an owner whose own heartbeat refutes such a report.
	mayBeLate map[string]bool
	// restartTimes has the nodes that started within restartPeriod.
	restartTimes map[string]clock.Time
	// failoverQuota bounds receivedCounts. An empty node would otherwise get every camera of a failed one,
	// and their gaps would last until it had set up all the sessions.
	failoverQuota  int
	receivedCounts map[string]int
}

func (c *controller) classifyCaptureNodes() *captureNodes {
	captures := &captureNodes{
		moveReasons: map[string]string{}, unreachable: map[string]map[string]bool{},
		congested: map[string]bool{}, receivedCounts: map[string]int{}, restartTimes: map[string]clock.Time{},
		overdueAt: map[string]string{}, readyAt: map[string]string{}, reliefReports: map[string]*cluster.CaptureReport{},
		mayBeLate: map[string]bool{},
	}
	for _, node := range c.getLayout().ListNodes(cluster.RoleCapture) {
		if node.DownSince != 0 {
			continue
		}
		health := c.monitor.getHealth(node.Name)
		captures.congested[node.Name] = health.isCongested()
		if report := health.report.Capture; report != nil && c.clock.Now().Sub(report.StartedAt) < restartPeriod {
			captures.restartTimes[node.Name], c.hasPendingWork = report.StartedAt, true
		}
		captures.addReport(node.Name, &health)
		captures.mayBeLate[node.Name] = health.mayBeLate()
		reason := ""
		if node.State != cluster.NodeActive || health.isHandingOver {
			reason = moveDrain
		} else if health.isIsolated() {
			reason = moveIsolation
		}
		captures.moveReasons[node.Name], captures.unreachable[node.Name] = reason, health.reachability.unreachable
		switch {
		case health.report.Stopping:
		case reason == "" && health.reachability.evidence == nil:
			captures.candidates = append(captures.candidates, node)
			canSeal := len(c.listPartitionedRecordNodes(&health)) <= 1
			if canSeal && health.isAlive() {
				captures.sealing = append(captures.sealing, node)
			}
			if health.isStable() && canSeal && !c.hasShedRecently(node) {
				captures.stable = append(captures.stable, node)
			}
		default:
			captures.lastResorts = append(captures.lastResorts, node)
		}
	}
	maps.DeleteFunc(c.lastPromotion, func(_ string, promotedAt time.Time) bool {
		return time.Since(promotedAt) >= minPromotionInterval
	})
	for id := range c.lastPromotion {
		delete(captures.overdueAt, id)
	}
	c.monitor.setCandidates(captures.candidates)
	return captures
}

func (n *captureNodes) addReport(name string, health *nodeHealth) {
	report := health.report.Capture
	if report == nil {
		return
	}
	if report.UnacknowledgedCount == 0 && !health.isLagging() {
		for _, id := range report.OverdueStandbyCameras {
			n.overdueAt[id] = name
		}
	}
	for _, id := range report.ReadyStandbyCameras {
		n.readyAt[id] = name
	}
	if health.laggingReportCount >= minLaggingReportCount {
		n.reliefReports[name] = report
	}
}

// getMoveReason returns why a camera needs another owner, or "" if it does not.
func (n *captureNodes) getMoveReason(camera *cluster.Camera) string {
	reason, isRunning := n.moveReasons[camera.Owner]
	if !isRunning || camera.Standby != "" && (n.hasOwnerRestarted(camera) || n.isWriterLate(camera)) &&
		n.hasUsableStandby(camera) {
		return moveFailover
	}
	if n.unreachable[camera.Owner][camera.ID] {
		return moveIsolation
	}
	return reason
}

// isWriterLate reports whether the standby misses acknowledgements and the writer does not refute that.
// During a handover the writer is the previous owner.
func (n *captureNodes) isWriterLate(camera *cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	mayBeLate, isRunning := n.mayBeLate[cmp.Or(epoch.Owner, camera.Owner)]
	return n.overdueAt[camera.ID] == camera.Standby && (mayBeLate || !isRunning)
}

// hasOwnerRestarted reports whether the owner crashed during its epoch and returned before it was
// suspected. Only the standby then has the video since the crash.
func (n *captureNodes) hasOwnerRestarted(camera *cluster.Camera) bool {
	restartTime, found := n.restartTimes[camera.Owner]
	return found && n.restartTimes[camera.Standby] == 0 &&
		slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
			return epoch.Owner == camera.Owner && epoch.OpenedAt < restartTime &&
				(epoch.Seal == nil || epoch.Seal.SealedAt > restartTime)
		})
}

func (n *captureNodes) hasReachedQuota(node cluster.Node) bool {
	return n.receivedCounts[node.Name] >= n.failoverQuota
}

// excludeUnlessAll returns the nodes for which isExcluded is false, or all of them if there is none.
func excludeUnlessAll(nodes []cluster.Node, isExcluded func(cluster.Node) bool) []cluster.Node {
	if remaining := slices.DeleteFunc(slices.Clone(nodes), isExcluded); len(remaining) > 0 {
		return remaining
	}
	return nodes
}

func containsNode(nodes []cluster.Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == name })
}

// assignOwners replaces every owner and standby that cannot do its work.
func (c *controller) assignOwners(captures *captureNodes) {
	affected := c.listAffectedCameras(captures)
	captures.failoverQuota = max(minFailoverQuota, 3*len(affected)/max(2*len(captures.candidates), 1))
	// Important cameras get the remaining capacity first, and placing large ones first balances better.
	slices.SortFunc(affected, func(a, b *cluster.Camera) int {
		return cmp.Or(b.Spec.Priority.Weight()-a.Spec.Priority.Weight(), cmp.Compare(b.Spec.BitrateMbps, a.Spec.BitrateMbps),
			cmp.Compare(a.ID, b.ID))
	})
	moveCounts := map[[2]string]int{}
	for _, stored := range affected {
		camera := *stored
		c.placeCamera(&camera, captures)
		if camera.Owner != stored.Owner {
			c.hasPendingWork = c.hasPendingWork || captures.isLeaving(camera.Owner)
			moveCounts[[2]string{stored.Owner, captures.getMoveReason(stored)}]++
			if stored.Standby != "" && captures.isWriterLate(stored) {
				c.lastPromotion[camera.ID] = time.Now()
			}
		}
		if camera.Owner != stored.Owner || camera.Standby != stored.Standby || camera.Candidate != stored.Candidate {
			c.storeCamera(camera)
		}
	}
	for key, count := range moveCounts {
		owner, reason := key[0], key[1]
		c.metrics.cameraMoves.WithLabelValues(reason).Add(float64(count))
		c.logger.Info("moving cameras", "from", owner, "reason", reason, "camera_count", count)
	}
}

func (c *controller) listAffectedCameras(captures *captureNodes) (affected []*cluster.Camera) {
	lastReturn := c.monitor.getLastCaptureReturn()
	isRecovering := c.clock.Now().Sub(lastReturn) < returnPeriod
	for _, camera := range c.cameras {
		if camera.RemovedAt != 0 || captures.getMoveReason(camera) == "" && camera.Candidate == "" &&
			!c.needsStandby(camera, captures) {
			continue
		}
		if downSince := c.nodes[camera.Owner].DownSince; isRecovering && downSince != 0 && downSince < lastReturn {
			c.hasPendingWork = true
		} else {
			affected = append(affected, camera)
		}
	}
	return affected
}

// placeCamera sets the Owner and Standby of a camera that needs them. The old owner stays when no other
// node has the capacity, because overloading the remaining nodes would lose their cameras too.
func (c *controller) placeCamera(camera *cluster.Camera, captures *captureNodes) {
	if reason := captures.getMoveReason(camera); reason == moveDrain && isPromotionPending(camera) {
		c.hasPendingWork = true
	} else if reason != "" {
		listWithCapacity := func(nodes []cluster.Node) []cluster.Node {
			return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool {
				return c.load.FindExhaustedResource(node, &camera.Spec) != ""
			})
		}
		candidates := listWithCapacity(captures.candidates)
		if len(candidates) == 0 && reason == moveFailover {
			candidates = listWithCapacity(captures.lastResorts)
		}
		if reason == moveIsolation { // The owner still runs, so a move must not endanger the receiver.
			candidates = slices.DeleteFunc(candidates, func(node cluster.Node) bool {
				return node.Name != camera.Standby && (captures.congested[node.Name] || !c.load.HasHeadroom(node, &camera.Spec))
			})
		}
		if reason == moveDrain {
			candidates = excludeUnlessAll(candidates, func(node cluster.Node) bool { return c.displacesStandby(camera, node) })
		}
		if containsNode(candidates, camera.Standby) || reason != moveDrain && captures.isLeaving(camera.Standby) {
			camera.Owner = camera.Standby
		} else if len(candidates) > 0 {
			if reason != moveDrain {
				candidates = excludeUnlessAll(candidates, captures.hasReachedQuota)
			}
			camera.Owner = c.load.ChooseOwner(&camera.Spec, c.avoidSheddingNodes(camera, candidates)).Name
			captures.receivedCounts[camera.Owner]++
		}
	}
	c.placeStandby(camera, captures)
}
