// Package planner decides which capture node records each camera.
//
// Plan is the only procedure that changes an owner. It does no I/O, reads no clock and starts no goroutine, so equal
// states, reports and times give equal results. It relies on five mechanisms:
//
//  1. A node is compared with its peers, so a fault that they share moves nothing, and nor does an overload of
//     most of them (health.go).
//  2. A move is tested first: a candidate receives the camera beside the owner, and takes over only if it is timely
//     (trial_state.go). Only a node that is dead, has restarted or is leaving loses a camera without a won trial, and so
//     does the late owner of a camera that allows one session.
//  3. A late camera moves only when its recording lag is at risk and its owner is not catching up (tolerance.go).
//  4. A late node loses only the bitrate that exceeds its measured throughput, and a node gets cameras by its measured CPU
//     pressure and not only by its declared capacity (capacity.go).
//  5. Trials are limited by each candidate's setup slots (candidate.go), and repetitions by backoffs (backoff.go).
//
// journal/planner.md has the measurements and the rejected designs.
package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// maxPromotionWait is the time for a commit, a takeover and its seal at an idle leader.
const maxPromotionWait = 300 * time.Millisecond

// Report is what the leader knows about a capture node from its heartbeats.
type Report struct {
	// NodeReport is that of the latest heartbeat, which arrived at ReceivedAt. Both are zero before the first.
	cluster.NodeReport
	ReceivedAt  time.Time
	Incarnation string
	// Uptime is the age of the node's process.
	Uptime time.Duration
	// EchoedAt is the arrival of the latest heartbeat that confirmed the reply to its predecessor. Silence is the time
	// since then, without the time in which the leader itself was not listening, and EchoGap the longest Silence
	// that an echo has ended since the previous Plan.
	EchoedAt         time.Time
	Silence, EchoGap time.Duration
	// DownRecordNodes are the record nodes that are down and do not answer the node.
	DownRecordNodes []string
	// RecordSilences has, for each record node that does not answer it, the time since the leader last heard it working.
	RecordSilences map[string]time.Duration
}

// Assignment names the capture nodes of a camera, as the fields of cluster.Camera do.
type Assignment struct{ Owner, Standby, Candidate string }

// Change is a new assignment that the caller must store.
type Change struct {
	Camera string
	Assignment
	// Move is set, except for its Time, if Owner replaces another node.
	Move *cluster.Move
}

// Plan advances state to now and returns the assignments that it has changed. reports has an entry for each node of
// state. The cost is linear in the nodes, the reported sessions and the critical cameras.
func Plan(state *State, reports map[string]Report, now time.Time) []Change {
	state.now = now
	state.assessNodes(reports)
	state.replaceLostOwners()
	state.pruneFailedOverCameras()
	state.decideTrials()
	state.testReceivingStandbys()
	state.returnUntestedCameras()
	state.maintainStandbys()
	state.evacuateNodes()
	if !state.isOverloaded {
		state.testLateCameras(false)
		state.testLateCameras(true)
		state.relieveShortNodes()
		state.rebalanceNodes()
	}
	return state.takeChanges()
}

// PlaceCamera assigns a camera that has just been admitted or changed, using the health from the latest Plan.
func PlaceCamera(state *State, stored *cluster.Camera) Assignment {
	state.SetCamera(stored)
	placed := state.cameras[stored.ID]
	if placed.owner == state.unassigned {
		if owner := state.chooseNode(placed, admissionSearch); owner != nil {
			state.setOwner(placed, owner)
		}
	}
	state.assignStandby(placed)
	state.takeChanges()
	return placed.getAssignment()
}

// replaceLostOwners moves the cameras whose owner is not recording at all, which needs no trial.
func (s *State) replaceLostOwners() {
	s.visitCameras(s.unassigned, admissionSearch, func(c *camera) bool { return s.failOver(c, admissionSearch) })
	var lostNodes []*node
	for _, n := range s.nodes {
		switch {
		case n.isDead && (n.diedAt.After(s.resumedAt) || s.now.Sub(s.resumedAt) >= deathFactor*maxSilenceLimit):
			lostNodes = append(lostNodes, n)
			for _, c := range slices.Clone(n.cameras) {
				if c.standby != nil && c.standby.isAlive() {
					s.failOver(c, failoverSearch)
				}
			}
		case n.isAlive() && n.report.Capture != nil && n.report.Uptime < trialTimeout:
			s.promoteOlderStandbys(n)
		}
	}
	isPromoting := len(lostNodes) > 0 && slices.ContainsFunc(s.failedOverCameras, func(c *camera) bool {
		return c.isCritical && (c.move != nil || !c.hasSoleWriter)
	})
	for _, n := range lostNodes {
		s.visitCameras(n, failoverSearch, func(c *camera) bool {
			return isPromoting && s.mayAwaitPromotions(c) || s.failOver(c, failoverSearch)
		})
	}
}

// mayAwaitPromotions reports whether the failover of c can follow the seals of the critical cameras, which would otherwise
// queue at the leader with thousands of others. Their recording lag counts from before the failure, whereas the candidate
// of c has yet to finish its first segment.
func (s *State) mayAwaitPromotions(c *camera) bool {
	return c.trial != nil && c.trial.purpose == purposeEvacuation && !c.isCritical && !c.owner.isLeaving &&
		s.now.Sub(c.owner.diedAt) < maxPromotionWait && s.now.Sub(c.trial.startedAt) < deathFactor*minSilenceLimit
}

// pruneFailedOverCameras keeps those whose new owner has yet to seal the old epoch or store its backlog, for up to
// recoveryDuration. Rebalancing waits for them, because they need the leader and the CPUs.
func (s *State) pruneFailedOverCameras() {
	s.failedOverCameras = slices.DeleteFunc(s.failedOverCameras, func(c *camera) bool {
		return s.cameras[c.id] != c || !s.isRecovering(c) ||
			c.move == nil && c.hasSoleWriter && c.owner.sessions[c].StorageWait <= cluster.MaxTimelyDelay
	})
}

// failOver prefers the nodes that already have video. It returns false if no node has the capacity for c: overloading
// the remaining nodes would lose their cameras too.
func (s *State) failOver(c *camera, parameters search) bool {
	successor := c.standby
	if successor == nil || !successor.isAlive() {
		successor = c.getCandidate()
	}
	if successor == nil || !successor.isAlive() {
		successor = s.chooseNode(c, parameters)
	}
	if successor == nil {
		return false
	}
	s.moveCamera(c, successor, cluster.Move{Reason: cluster.MoveOwnerDead})
	if c.move != nil {
		s.failedOverCameras = append(s.failedOverCameras, c)
	}
	successor.evacuationTrialCount++ // The session setup is still ahead, so the next camera prefers another node.
	return true
}

// promoteOlderStandbys handles an owner that has crashed and returned before it was dead. A standby whose session is
// older than the owner's process has the video since the crash.
func (s *State) promoteOlderStandbys(owner *node) {
	for _, c := range slices.Clone(owner.cameras) {
		if c.standby == nil || !c.standby.isAlive() || s.now.Sub(c.movedAt) < owner.report.Uptime {
			continue
		}
		keyframe := c.standby.sessions[c].FirstKeyframe
		if keyframe != 0 && keyframe < owner.report.Capture.StartedAt {
			s.moveCamera(c, c.standby, cluster.Move{Reason: cluster.MoveOwnerRestarted})
		}
	}
}

// evacuateNodes starts trials for all cameras of each node that is silent, failing or leaving.
func (s *State) evacuateNodes() {
	for _, n := range s.nodes {
		parameters := evacuationSearch
		switch {
		case n.isDead || !n.needsEvacuation():
			continue
		case !n.isSilent && !n.isFailing:
			parameters = drainSearch
		case n.isSilent && n.domain == s.overdueDomain:
			parameters = silenceSearch
		}
		s.visitCameras(n, parameters, func(c *camera) bool {
			switch {
			case !n.isLate && !n.isLeaving && !n.isSilent && !c.usesDetectNode:
			case c.trial != nil && c.trial.purpose == purposeReturn:
			case c.trial != nil && !c.trial.replacesStandby && (parameters.isPlanned || !c.hasVideoOnlyAtStandby()):
				c.trial.purpose = purposeEvacuation
			case c.trial != nil && !n.isFailing:
			case n.isFailing && !n.isLeaving && !n.isSilent && !s.needsEvacuationTrial(c):
			case parameters.isPlanned && c.isCritical && !c.hasSoleWriter:
				// The owner may be a promoted standby that has yet to store the video since a failure.
			default:
				return s.startOwnerTrial(c, purposeEvacuation, parameters)
			}
			return true
		})
	}
}

// needsEvacuationTrial reports whether a camera of a failing node gets a trial now. A node that is late only with
// storage may catch up again, so the cameras' own backoffs count too.
func (s *State) needsEvacuationTrial(c *camera) bool {
	n := c.owner
	return !c.evacuationBackoff.isActive(s.now) && (s.isReducing(n) || n.lacksDetector || n.isReceivingLate || s.isTrialDue(c))
}

// testLateCameras starts trials for the late cameras of the nodes that keep their other cameras. The call for
// offline cameras comes second, so that they get only the budget that the others leave.
func (s *State) testLateCameras(testsOfflineCameras bool) {
	for _, n := range s.nodes {
		if n.isDead || n.needsEvacuation() {
			continue
		}
		for _, c := range n.lateCameras {
			if c.owner != n || c.trial != nil || !s.isTrialDue(c) || isOffline(n.sessions[c]) != testsOfflineCameras {
				continue
			}
			// A second session would add to the load of a site's congested uplink. A disconnected camera adds none.
			session := n.sessions[c]
			sharesUplink := isReceiveLate(session) && session.IsConnected
			if isReceiveLate(session) && c.site.isLateOutside(n) || sharesUplink && c.site.backoff.isActive(s.now) {
				continue
			}
			if s.startOwnerTrial(c, purposeLateCamera, lateCameraSearch) && sharesUplink {
				c.site.backoff.extend(s.now, siteBackoffRange)
			}
		}
	}
}

// visitCameras calls place for the cameras of n: the important ones first, because capacity may run out, and then the
// large ones, which balances better. It stops once place fails and parameters leave no node even for the smallest.
func (s *State) visitCameras(n *node, parameters search, place func(*camera) bool) {
	if len(n.cameras) == 0 {
		return
	}
	compareBitrates := func(a, b *camera) int { return cmp.Compare(a.getBitrate(), b.getBitrate()) }
	ordered := slices.SortedFunc(slices.Values(n.cameras), func(a, b *camera) int {
		return cmp.Or(b.weight-a.weight, compareBitrates(b, a), cmp.Compare(a.id, b.id))
	})
	smallest, hasRoom := slices.MinFunc(ordered, compareBitrates), true
	for _, c := range ordered {
		if (hasRoom || c.standby != nil || c.trial != nil) && !place(c) && hasRoom {
			hasRoom = s.chooseNode(&camera{demand: smallest.demand, owner: n, site: smallest.site}, parameters) != nil
		}
	}
}

// moveCamera makes successor the owner of c and records why.
func (s *State) moveCamera(c *camera, successor *node, move cluster.Move) {
	predecessor := c.owner
	c.untestedFrom = nil
	s.setTrial(c, nil)
	s.setOwner(c, successor)
	if predecessor != s.unassigned {
		move.From, move.FirstKeyframe = predecessor.Name, successor.sessions[c].FirstKeyframe
		c.move, c.movedAt, c.wasTolerated = &move, s.now, false
		c.storageHistory, c.receiveHistory = delayHistory{}, delayHistory{}
	}
	// A working predecessor keeps its session as the standby, so that the camera always has a second one.
	if c.standby == successor && move.Reason.IsPlanned() {
		s.setStandby(c, predecessor)
	}
	s.assignStandby(c)
}
