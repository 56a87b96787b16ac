package planner

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// trialState is what the latest reports show of a trial's candidate.
type trialState int

const (
	// trialStarting is younger than minTrialDuration, or its node is silent.
	trialStarting trialState = iota
	// trialReady receives the camera in time, has a keyframe and can store it.
	trialReady
	// trialReceiving receives the camera in time, but has no keyframe or cannot store it.
	trialReceiving
	// trialAwaitingVideo has a session in which the camera sends nothing, as some do until their next keyframe.
	trialAwaitingVideo
	// trialRefused gets no session from the camera, as when that allows only one.
	trialRefused
	// trialLate does not reach the camera, or receives it late.
	trialLate
	// trialVoid has a node that is dead or leaving.
	trialVoid
	trialStateCount
)

// trialRule says how a trial leaves a state, other than by a change of the state.
type trialRule struct {
	// tryCommit gives the camera to the candidate if the state justifies that, and reports whether it did.
	tryCommit func(*State, *camera) bool
	// getTimeout returns the age at which the trial ends without a move.
	getTimeout func(*State, *camera) time.Duration
	// blamesCandidate makes that end evidence against the candidate, or against the camera if the owner is late too.
	blamesCandidate bool
}

// trialRules is the state table of a trial. trialStarting only waits, and trialVoid ends without a backoff.
var trialRules = [trialStateCount]trialRule{
	trialReady:         {(*State).commitIfNeeded, (*State).getReadyTimeout, false},
	trialReceiving:     {(*State).commitIfUntestable, (*State).getReceivingTimeout, false},
	trialAwaitingVideo: {(*State).commitIfUntestable, (*State).getAwaitingVideoTimeout, true},
	trialRefused:       {(*State).commitAfterRefusal, getFixedTimeout, true},
	trialLate:          {(*State).commitIfUntestable, getFixedTimeout, true},
}

func (s *State) decideTrial(c *camera) {
	state := s.observeTrial(c)
	switch rule := trialRules[state]; {
	case state == trialVoid:
		s.setTrial(c, nil)
	case state == trialStarting || rule.tryCommit(s, c):
	// The candidate of a silent owner has the only video, and takes over when that is dead.
	case s.now.Sub(c.trial.startedAt) >= rule.getTimeout(s, c) && !c.owner.isSilent:
		s.abortTrial(c, rule.blamesCandidate)
	}
}

// observeTrial updates the history of the trial of c, and returns its state.
func (s *State) observeTrial(c *camera) trialState {
	t := c.trial
	if t.startedAt.IsZero() {
		t.startedAt = s.now
	}
	session, age := t.node.sessions[c], s.now.Sub(t.startedAt)
	// A camera whose delay varies must still be able to leave a working owner.
	maxDelay := cluster.MaxTimelyDelay
	if c.owner.isLeaving || t.replacesStandby {
		maxDelay += c.owner.sessions[c].ReceiveDelay
	}
	isReceiving := session.IsConnected && session.ReceiveDelay < maxDelay
	if !isReceiving {
		t.receivingSince = time.Time{}
	} else if t.receivingSince.IsZero() {
		t.receivingSince = s.now
	}
	t.wasSilent = t.wasSilent || session.IsSilent && age >= trialTimeout-2*redialAllowance

	switch {
	case t.node.isDead || t.node.isLeaving && !c.mayMoveToLeavingCandidate():
		return trialVoid
	case age < minTrialDuration || t.node.isSilent:
		return trialStarting
	case isReceiving && session.FirstKeyframe != 0 && c.isCandidateUsable():
		return trialReady
	case isReceiving:
		return trialReceiving
	case session.IsSilent:
		return trialAwaitingVideo
	case session.IsRefused:
		return trialRefused
	default:
		return trialLate
	}
}

func (c *camera) mayMoveToLeavingCandidate() bool {
	return c.trial.purpose == purposeReturn || c.trial.node == c.standby && !c.owner.isLeaving
}

// isCandidateUsable reports whether the node of c.trial is no worse a choice than the owner.
func (c *camera) isCandidateUsable() bool {
	candidate, session := c.trial.node, c.owner.sessions[c]
	needsOtherNode := isReceiveLate(session) && !session.IsBackpressured || c.lacksAnalysis() || c.trial.replacesStandby
	return c.owner.isLeaving || !candidate.isFailing && (candidate.maxWait <= maxCandidateStorageWait || needsOtherNode)
}

func (s *State) commitIfNeeded(c *camera) bool {
	if c.trial.replacesStandby {
		s.commitStandby(c)
		return true
	}
	reason := s.getMoveReason(c)
	if reason != "" {
		s.commitTrial(c, cluster.Move{Reason: reason})
	}
	return reason != ""
}

// commitIfUntestable lets a node leave a camera that nobody receives in time. That can lose nothing that the trial
// would save.
func (s *State) commitIfUntestable(c *camera) bool {
	switch {
	case !isReceiveLate(c.owner.sessions[c]) || c.owner.isFailing:
		return false
	case c.trial.replacesStandby:
		return s.replaceLeavingStandby(c)
	}
	mayReachCamera := c.failedCandidate != c.trial.node || c.isAtFault || c.owner.report.Stopping
	if !mayReachCamera || !s.mayLeaveUntested(c) {
		return false
	}
	s.commitUntestedMove(c, cluster.Move{Reason: cluster.MoveDrain})
	return true
}

func (s *State) commitAfterRefusal(c *camera) bool {
	switch {
	case c.trial.replacesStandby:
		return s.replaceLeavingStandby(c)
	case s.commitIfUntestable(c):
	case c.isCandidateUsable() && s.mustCloseFirst(c):
		s.commitUntestedMove(c, cluster.Move{Reason: s.getOwnerFault(c), ClosesFirst: true})
		c.releasedAt = s.now
	default:
		return false
	}
	return true
}

func (s *State) replaceLeavingStandby(c *camera) bool {
	isLeaving := c.standby != nil && c.standby.isLeaving
	if isLeaving {
		s.commitStandby(c)
	}
	return isLeaving
}

func (s *State) commitStandby(c *camera) {
	candidate := c.trial.node
	s.setTrial(c, nil)
	s.setStandby(c, candidate)
}

func getFixedTimeout(*State, *camera) time.Duration { return trialTimeout }

// getReadyTimeout keeps the candidate's video while the owner's lateness may still justify the move.
func (s *State) getReadyTimeout(c *camera) time.Duration {
	switch t, session := c.trial, c.owner.sessions[c]; {
	case isReceiveLate(session) && (t.wasSilent || c.mayHaveReturned() && !t.receivingSince.IsZero()):
		return t.receivingSince.Sub(t.startedAt) + trialTimeout
	// An overloaded owner is timely for moments. A new trial would lack the video of the next delay.
	case s.isStorageLate(c, session), isReceiveLate(session) && c.owner.isLate, s.isNodeOverloaded(c.owner):
		return maxKeyframeWait
	default:
		return trialTimeout
	}
}

func (s *State) getReceivingTimeout(c *camera) time.Duration {
	if c.trial.replacesStandby || s.getMoveReason(c) != "" {
		return maxKeyframeWait
	}
	return s.getReadyTimeout(c)
}

// getAwaitingVideoTimeout is short if the camera sends the owner nothing either.
func (s *State) getAwaitingVideoTimeout(c *camera) time.Duration {
	if c.trial.node.isFailing || c.owner.sessions[c].IsSilent && c.trial.purpose != purposeEvacuation {
		return trialTimeout
	}
	return maxKeyframeWait
}
