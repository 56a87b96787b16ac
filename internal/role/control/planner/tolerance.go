package planner

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// A camera that is late gets a trial, whose candidate then has its video. The move itself waits until the lateness
// threatens a promise, so a burst that the owner catches up on costs no epoch.
const (
	// storageTolerance leaves, of the promised recording lag, the time for a segment, two heartbeats and a takeover.
	storageTolerance = 2 * time.Second
	// standbyStorageTolerance is that of a critical camera, which keeps its recording lag even through its owner's failure.
	standbyStorageTolerance = time.Second
	// receiveTolerance leaves two heartbeats until the camera may discard video.
	receiveTolerance = 1500 * time.Millisecond
	// A camera whose delay is over maxToleranceFactor times its tolerance moves whatever its owner's measured capacity.
	maxToleranceFactor = 1.5
	// maxReceiveLateDuration limits a late reception that no shortage of CPU explains, because it also delays alerts.
	maxReceiveLateDuration = 2 * time.Second
	// An owner whose delay falls by at least minCatchUpRate seconds a second is catching up.
	minCatchUpRate = 0.25
	// recoveryDuration is the time after a move in which the wait for the takeover, and its backlog, say nothing
	// about the new owner.
	recoveryDuration = 10 * time.Second
)

// delayHistory summarizes an uninterrupted series of reports of a camera's storage wait or receive delay at its owner.
type delayHistory struct {
	delay      time.Duration
	reportedAt time.Time
	// startedAt is when the delay began to grow.
	startedAt time.Time
	// lateSince and exceededSince are the first of the consecutive reports above lateReceiveDelay and the tolerance.
	lateSince, exceededSince time.Time
	// peak is the maximum, which decays at minCatchUpRate from peakAt.
	peak   time.Duration
	peakAt time.Time
}

func (h *delayHistory) addDelay(delay, tolerance time.Duration, reportedAt time.Time) {
	if h.delay <= cluster.MaxTimelyDelay {
		h.startedAt = reportedAt.Add(-delay)
	}
	if h.delay <= lateReceiveDelay {
		h.lateSince = reportedAt
	}
	if h.delay <= tolerance {
		h.exceededSince = reportedAt
	}
	if delay.Seconds() >= h.peak.Seconds()-minCatchUpRate*reportedAt.Sub(h.peakAt).Seconds() {
		h.peak, h.peakAt = delay, reportedAt
	}
	h.delay, h.reportedAt = delay, reportedAt
}

func (h *delayHistory) isFalling() bool { return h.delay < h.peak }

// assessDelay waits for two more heartbeats, because the first report after a stall cannot show that the owner catches up.
func (h *delayHistory) assessDelay(tolerance time.Duration, now time.Time) urgency {
	switch {
	case h.delay <= tolerance || now.Sub(h.exceededSince) < minTrialDuration:
		return urgencyLate
	case h.delay.Seconds() <= maxToleranceFactor*tolerance.Seconds():
		return urgencyOverdue
	default:
		return urgencyRequired
	}
}

// computeGrowthRate returns the seconds of delay that each second has added, which is the fraction of the camera's video
// that the owner has not kept up with.
func (h *delayHistory) computeGrowthRate() float64 {
	if h.delay <= cluster.MaxTimelyDelay {
		return 0
	}
	return min(h.delay.Seconds()/h.reportedAt.Sub(h.startedAt).Seconds(), 1)
}

func (c *camera) recordDelays(session cluster.SessionReport, reportedAt time.Time) {
	c.storageHistory.addDelay(session.StorageWait, c.getStorageTolerance(), reportedAt)
	c.receiveHistory.addDelay(session.ReceiveDelay, receiveTolerance, reportedAt)
}

func (c *camera) getStorageTolerance() time.Duration {
	if c.standby != nil {
		return standbyStorageTolerance
	}
	return storageTolerance
}

// isStorageLate reports whether c waits for storage longer than its peers, for a reason that another owner may not have.
func (s *State) isStorageLate(c *camera, session cluster.SessionReport) bool {
	lacksQuorum := s.now.Sub(c.lackedQuorumAt) <= recentWindow || !s.now.After(c.quorumUnknownAt)
	isExcused := s.isRecovering(c) && c.owner.maxSettledWait <= max(storageTolerance, s.waitLimit) &&
		c.owner.brokenLinkCount == 0
	return session.StorageWait > s.waitLimit && !lacksQuorum && !isExcused
}

func (s *State) isRecovering(c *camera) bool { return s.now.Sub(c.movedAt) < recoveryDuration }

// waitsForUplink reports whether the owner's link delays c. Waiting cannot pay off then: the backlog of the cameras that
// leave must pass the same link, and it drains only once the others have left too. A shortage of CPU also fills the
// queue before the link, but it has its own report.
func (c *camera) waitsForUplink() bool {
	return c.owner.sessions[c].WaitsForUplink && c.owner.report.Capture.ShedFraction == 0
}

// urgency says what the delay of a camera at its owner requires.
type urgency int

const (
	// urgencyNone is timely, catching up, or late for a reason that another owner would have too.
	urgencyNone urgency = iota
	// urgencyLate is within its tolerance. The camera moves if its owner exceeds the capacity that has been measured.
	urgencyLate
	// urgencyOverdue is beyond its tolerance, which starts that measurement.
	urgencyOverdue
	// urgencyRequired moves in any case.
	urgencyRequired
)

func (s *State) assessStorage(c *camera) urgency {
	switch history := &c.storageHistory; {
	case !s.isStorageLate(c, c.owner.sessions[c]) || history.isFalling():
		return urgencyNone
	case c.waitsForUplink():
		return urgencyRequired
	default:
		return history.assessDelay(c.getStorageTolerance(), s.now)
	}
}

func (s *State) assessReception(c *camera) urgency {
	switch history, session := &c.receiveHistory, c.owner.sessions[c]; {
	case !isReceiveLate(session):
		return urgencyNone
	case !session.IsConnected:
		return urgencyRequired
	case history.isFalling():
		return urgencyNone
	case !c.owner.isShort() && s.now.Sub(history.lateSince) >= maxReceiveLateDuration:
		return urgencyRequired
	default:
		return history.assessDelay(receiveTolerance, s.now)
	}
}

// assessTrialCamera counts a late reception only if the owner has stayed late while the candidate received the camera.
func (s *State) assessTrialCamera(c *camera) urgency {
	allowance := redialAllowance
	if c.mayHaveReturned() { // Thousands of others may have too, and delay the owner's session.
		allowance = maxReceiveLateDuration
	}
	if since := c.trial.receivingSince; since.IsZero() || !c.owner.report.ReceivedAt.After(since.Add(allowance)) {
		return s.assessStorage(c)
	}
	return max(s.assessStorage(c), s.assessReception(c))
}

// mayHaveReturned reports whether a candidate's video may only show the end of the camera's own outage.
func (c *camera) mayHaveReturned() bool {
	return c.isAtFault || c.owner.sessions[c].ReceiveDelay > recentWindow
}

// isTrialDue reports whether a late camera's backoff allows a trial. One after which the owner had caught up does not
// delay a trial that a move may soon need.
func (s *State) isTrialDue(c *camera) bool {
	return !c.backoff.isActive(s.now) ||
		c.wasTolerated && s.isStorageLate(c, c.owner.sessions[c]) && c.storageHistory.delay > c.getStorageTolerance()/2
}
