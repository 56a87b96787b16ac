package planner

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minTrialDuration covers two heartbeats. It filters a short delay at the owner, and lets every node of a
	// cluster-wide shutdown report it before any camera moves.
	minTrialDuration = minSilenceLimit
	trialTimeout     = 3 * time.Second
	// maxKeyframeWait replaces trialTimeout while the candidate receives a long GOP in time.
	maxKeyframeWait = 65 * time.Second
	// redialAllowance is how much later than the candidate a working owner may receive a camera that has recovered.
	redialAllowance = minLateStorageWait
)

// purpose says why a trial runs.
type purpose int

const (
	purposeLateCamera purpose = iota
	purposeEvacuation
	purposeRebalance
	// purposeReturn reverses a move without a won trial, even to a node that is drained.
	purposeReturn
)

// trial is a second session of a camera, at a node that may replace its owner or its standby.
type trial struct {
	node            *node
	purpose         purpose
	replacesStandby bool
	// startedAt is zero for a trial of an earlier leader, until the next Plan.
	startedAt time.Time
	// receivingSince is the start of the current run of reports in which node receives the camera in time, or zero.
	receivingSince time.Time
	// wasSilent means that the camera sent node nothing for too long to win within trialTimeout.
	wasSilent bool
}

// startOwnerTrial returns false if no node can run a trial for c.
func (s *State) startOwnerTrial(c *camera, purpose purpose, parameters search) bool {
	// A standby has the video that a late owner lacks. A planned move keeps it, unless no other node can take over.
	var candidate *node
	hasStandby := c.standby != nil && c.standby.isAlive() && !c.standby.isFailing
	if !hasStandby || parameters.isPlanned {
		candidate = s.chooseNode(c, parameters)
	}
	if candidate == nil && hasStandby && (!parameters.isPlanned || c.standby.getRankFor(c) <= parameters.maxRank) {
		candidate = c.standby
	}
	if candidate != nil {
		s.startTrial(c, &trial{node: candidate, purpose: purpose})
	}
	return candidate != nil
}

// hasVideoOnlyAtStandby reports whether c.trial.node still waits for a keyframe while a working standby has one.
func (c *camera) hasVideoOnlyAtStandby() bool {
	return c.standby != nil && c.standby.isAlive() && !c.standby.isFailing &&
		c.standby.sessions[c].FirstKeyframe != 0 && c.trial.node.sessions[c].FirstKeyframe == 0
}

func (s *State) startTrial(c *camera, started *trial) {
	started.startedAt = s.now
	s.setTrial(c, started)
	s.chargeBudget(c)
}

// chargeBudget counts the trial of c at its node. One that is certain to win stops counting after its session setup,
// so that the wait for a keyframe does not delay the next.
func (s *State) chargeBudget(c *camera) {
	switch candidate := c.getCandidate(); {
	case candidate == nil:
	case c.trial.purpose != purposeEvacuation:
		candidate.singleTrialCount++
	case c.trial.receivingSince.IsZero() || !s.isReducing(c.owner) && !c.owner.isLeaving && !c.trial.replacesStandby:
		candidate.evacuationTrialCount++
	}
}

// decideTrials commits the trials that have won, ends those that have lost, and charges the budgets for the rest.
func (s *State) decideTrials() {
	for _, c := range s.trialCameras {
		if c.trial != nil {
			s.decideTrial(c)
		}
	}
	s.trialCameras = slices.DeleteFunc(s.trialCameras, func(c *camera) bool {
		c.isListedInTrial = c.trial != nil
		return c.trial == nil
	})
	for _, n := range s.nodes {
		n.evacuationTrialCount, n.singleTrialCount = 0, 0
	}
	for _, c := range s.trialCameras {
		s.chargeBudget(c)
	}
}

// getMoveReason returns why c should move to a timely candidate, or "" if it should stay.
func (s *State) getMoveReason(c *camera) cluster.MoveReason {
	switch {
	case s.mustMove(c.owner, s.assessTrialCamera(c)) || c.lacksAnalysis() || c.owner.isLeaving:
		return s.getOwnerFault(c)
	case c.trial.purpose == purposeRebalance:
		return cluster.MoveRebalance
	default:
		return ""
	}
}

// getOwnerFault returns the reason of a move that the owner's condition makes necessary.
func (s *State) getOwnerFault(c *camera) cluster.MoveReason {
	switch owner := c.owner; {
	case owner.isLeaving && !owner.isFailing:
		return cluster.MoveDrain
	case owner.isFailing || owner.isLimited && s.isReducing(owner):
		return cluster.MoveOwnerFailing
	case s.isStorageLate(c, owner.sessions[c]):
		return cluster.MoveStorageLate
	default:
		return cluster.MoveReceiveLate
	}
}

// mustCloseFirst reports whether a camera that refuses a second session moves although that costs a gap: only for its
// own sake, or because its owner leaves. If it refuses the owner too, the number of sessions is not the obstacle.
func (s *State) mustCloseFirst(c *camera) bool {
	session, isReported := c.owner.sessions[c]
	if c.trial.replacesStandby || c.trial.purpose == purposeRebalance || c.trial.purpose == purposeReturn {
		return false
	}
	level, hasLostCameras := s.assessStorage(c), s.hasRecentlyLostCameras(c.owner)
	if c.owner.isFailing || hasLostCameras {
		level = max(level, s.assessReception(c))
	}
	return s.mayLeaveUntested(c) || (session.IsConnected || !isReported) &&
		(hasLostCameras && c.lacksAnalysis() || level >= urgencyOverdue && s.mustMove(c.owner, level))
}

// mayLeaveUntested reports whether the owner of c leaves, and may give it to a node that has not received it.
func (s *State) mayLeaveUntested(c *camera) bool {
	return c.owner.report.Stopping || c.owner.isLeaving && !c.untestedBackoff.isActive(s.now)
}

func (s *State) commitTrial(c *camera, move cluster.Move) {
	if owner := c.owner; !move.Reason.IsPlanned() {
		owner.backoff.extend(s.now, nodeBackoffRange)
		c.backoff.extend(s.now, cameraBackoffRange)
		// A refused session does not show that another node would do better.
		if move.Reason == cluster.MoveOwnerFailing && (!move.ClosesFirst || s.assessStorage(c) != urgencyNone) {
			owner.isLimited = true
		}
		owner.rank = s.computeRank(owner)
	}
	c.failedCandidate, c.isAtFault = nil, c.isAtFault && move.Reason.IsPlanned()
	if c.trial.purpose == purposeReturn {
		c.failedCandidate = c.owner
		c.untestedBackoff.extend(s.now, nodeBackoffRange)
	}
	s.moveCamera(c, c.trial.node, move)
}

// abortTrial ends a trial that has not won. hasCandidateFailed is false if the candidate received the camera in time.
func (s *State) abortTrial(c *camera, hasCandidateFailed bool) {
	_, isReported := c.trial.node.sessions[c]
	c.isAtFault = c.isAtFault || hasCandidateFailed && isReported && isReceiveLate(c.owner.sessions[c])
	c.wasTolerated = !hasCandidateFailed
	if c.trial.replacesStandby && c.standby != nil && c.standby.sessions[c].IsRefused {
		c.refusalBackoff.extend(s.now, cameraBackoffRange)
		s.setTrial(c, nil)
		return
	}
	c.backoff.extend(s.now, cameraBackoffRange)
	if c.trial.purpose == purposeReturn {
		c.returnBackoff.extend(s.now, cameraBackoffRange)
	}
	if hasCandidateFailed {
		c.failedCandidate = c.trial.node
		if c.trial.purpose == purposeEvacuation {
			c.evacuationBackoff.extend(s.now, cameraBackoffRange)
		}
	}
	s.setTrial(c, nil)
}
