package device

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// exchangeDuration lets a node's counts reach the others: two heartbeats, and the ticks at both ends.
	exchangeDuration = 700 * time.Millisecond
	// turnTimeout is how long the others wait for the first node in line, and then the mean time between two of them.
	turnTimeout = 3 * time.Second
)

// loginTurns lets one node at a time try credentials that are not known to work. The nodes line up by their tickets, and
// every rejection on any of them advances one backoff.
type loginTurns struct {
	key string // of the exchanged counts
	// isShared is true from the first wait for a turn, or the first rejection, until the credentials are accepted.
	isShared       bool
	nodeCount      int
	rejectionCount int // on all nodes
	changedAt      time.Time
	// ticket is when this node lined up, and firstTicket the earliest of all nodes.
	ticket, firstTicket int64
	timeoutShare        float64
	// acceptedAt is when this node's turn succeeded, and acceptedElsewhereAt when it last heard of another's.
	acceptedAt, acceptedElsewhereAt time.Time
}

// buildLoginKey differs from every address. Only the leader and the nodes with the same credentials see it.
func buildLoginKey(address string, login credentials) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", address, login.username, login.password))
	return fmt.Sprintf("login %x", digest[:8])
}

// startRound follows the rejection with the given number, or zero before the first login.
func (t *loginTurns) startRound(rejectionCount int, now time.Time) {
	t.isShared, t.rejectionCount, t.changedAt, t.timeoutShare = true, rejectionCount, now, rand.Float64()
}

// lineUp places this node last. The random part orders nodes whose clocks read the same.
func (t *loginTurns) lineUp(now time.Time) {
	t.ticket = now.UnixNano() + rand.Int64N(int64(time.Millisecond))
}

func (t *loginTurns) getTurn() time.Time {
	delay := max(computeSharedDelay(t.rejectionCount, 1, minLoginDelay, maxLoginDelay), exchangeDuration)
	if t.nodeCount > 1 && t.firstTicket < t.ticket {
		delay += time.Duration((1 + t.timeoutShare*float64(t.nodeCount-1)) * float64(turnTimeout))
	}
	return t.changedAt.Add(delay)
}

// exchangeCounts takes the sums over all nodes, and returns the gate's own counts.
func (g *loginGate) exchangeCounts(total cluster.DeviceContention, now time.Time) cluster.DeviceContention {
	turns := &g.turns
	switch {
	case !turns.isShared && now.Sub(turns.acceptedAt) < acceptanceValidity:
		return cluster.DeviceContention{AcceptedLoginCount: 1}
	case !turns.isShared:
		return cluster.DeviceContention{}
	case total.AcceptedLoginCount > 0:
		turns.acceptedElsewhereAt = now
	case total.RejectedLoginCount > turns.rejectionCount:
		turns.startRound(total.RejectedLoginCount, now)
	}
	turns.nodeCount, turns.firstTicket = total.WaitingNodeCount, total.FirstTicket
	return cluster.DeviceContention{WaitingNodeCount: 1, RejectedLoginCount: g.rejectionCount, FirstTicket: turns.ticket}
}
