package planner

import (
	"hash/crc32"
	"math"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// A camera that is late gets a trial, whose candidate then has its video. The move itself waits until the lateness
// threatens the promised recording lag, so a stall that the owner catches up on costs no epoch.
const (
	// The cameras of a node tolerate storage waits that are spread evenly between these two. So a node loses cameras in
	// proportion to its backlog, and keeps those that it has the capacity for.
	minStorageTolerance = 1500 * time.Millisecond
	maxStorageTolerance = 2250 * time.Millisecond
	// A camera may discard video that is received late, so it moves at receiveTolerance or after receiveLateDuration.
	receiveTolerance    = 1500 * time.Millisecond
	receiveLateDuration = 2 * time.Second
	// An owner whose delay falls by at least minCatchUpRate seconds a second is catching up.
	minCatchUpRate = 0.25
	// recoveryDuration is the time after a move in which the wait for the takeover, and its backlog, say nothing
	// about the new owner.
	recoveryDuration = 10 * time.Second
)

// waitPeak is the maximum of a camera's storage wait or receive delay, which decays at minCatchUpRate.
type waitPeak struct {
	wait       time.Duration
	reportedAt time.Time
}

func (p *waitPeak) addWait(wait time.Duration, reportedAt time.Time) {
	if wait.Seconds() >= p.wait.Seconds()-minCatchUpRate*reportedAt.Sub(p.reportedAt).Seconds() {
		*p = waitPeak{wait, reportedAt}
	}
}

// isStorageLate reports whether c waits for storage longer than its peers, for a reason that another owner may not have.
func (s *State) isStorageLate(c *camera, session cluster.SessionReport) bool {
	lacksQuorum := s.now.Sub(c.lackedQuorumAt) <= recentWindow || !s.now.After(c.quorumUnknownAt)
	isExcused := s.isRecovering(c) && c.owner.maxSettledWait <= max(maxStorageTolerance, s.waitLimit) &&
		c.owner.brokenLinkCount == 0
	return session.StorageWait > s.waitLimit && !lacksQuorum && !isExcused
}

func (s *State) isRecovering(c *camera) bool { return s.now.Sub(c.movedAt) < recoveryDuration }

// isStorageOverdue reports whether c must move: it is late beyond its tolerance, and its owner is not catching up.
func (s *State) isStorageOverdue(c *camera) bool {
	session := c.owner.sessions[c]
	return s.isStorageLate(c, session) && session.StorageWait > c.getStorageTolerance() &&
		session.StorageWait >= c.storagePeak.wait
}

// getStorageTolerance depends on the owner too, so that not always the same cameras move.
func (c *camera) getStorageTolerance() time.Duration {
	if c.waitsForUplink() {
		return 0
	}
	if c.standby != nil { // It keeps the recording lag even through a failure of its owner.
		return minStorageTolerance
	}
	fraction := float64(hashNames(c.id, c.owner.Name)) / math.MaxUint32
	return minStorageTolerance + time.Duration(fraction*float64(maxStorageTolerance-minStorageTolerance))
}

// waitsForUplink reports whether the owner's link delays c. Waiting cannot pay off then: the backlog of the cameras that
// leave must pass the same link, and it drains only once the others have left too. A shortage of CPU also fills the
// queue before the link, but it has its own report.
func (c *camera) waitsForUplink() bool {
	return c.owner.sessions[c].WaitsForUplink && c.owner.report.Capture.ShedFraction == 0
}

// hashNames mixes the checksum, which is linear in similar names.
func hashNames(first, second string) uint32 {
	const goldenRatio = 0x9e3779b1
	return crc32.ChecksumIEEE([]byte(first+"\x00"+second)) * goldenRatio
}

// isReceiveOverdue reports whether c must move: its owner stays late although its candidate has been receiving it.
func (s *State) isReceiveOverdue(c *camera) bool {
	t, session := c.trial, c.owner.sessions[c]
	allowance := redialAllowance
	if c.mayHaveReturned() { // Thousands of others may have too, and delay the owner's session.
		allowance = receiveLateDuration
	}
	isConfirmed := !t.receivingSince.IsZero() && c.owner.report.ReceivedAt.After(t.receivingSince.Add(allowance))
	isTolerable := session.ReceiveDelay < receiveTolerance && s.now.Sub(c.receiveLateSince) < receiveLateDuration
	mayCatchUp := session.IsConnected && (isTolerable || session.ReceiveDelay < c.receivePeak.wait)
	return isReceiveLate(session) && isConfirmed && !mayCatchUp
}

// mayHaveReturned reports whether a candidate's video may only show the end of the camera's own outage.
func (c *camera) mayHaveReturned() bool {
	return c.isAtFault || c.owner.sessions[c].ReceiveDelay > recentWindow
}

// isTrialDue reports whether a late camera's backoff allows a trial. One after which the owner had caught up does not
// delay a move that is now necessary.
func (s *State) isTrialDue(c *camera) bool {
	return !c.backoff.isActive(s.now) || c.wasTolerated && s.isStorageOverdue(c)
}
