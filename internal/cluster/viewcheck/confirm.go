package viewcheck

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	maxConfirmationsPerSecond = 10
	// maxLeaderSearchDuration is how long after an outage a gateway may lack the leader that a peer has found.
	maxLeaderSearchDuration = 2 * pollInterval
)

// ConfirmWithPeers reports whether a gateway that has got no answer from the leader may serve its view. That needs a peer
// whose leader has no listed change that the view lacks, or half of the record nodes without a leader. No more can be
// required, because the other half may be lost with the control nodes. Concurrent calls share one poll that starts
// after them.
func (c *Checker) ConfirmWithPeers() bool {
	result, _, _ := c.confirmations.Do("", func() (any, error) {
		time.Sleep(c.confirmationLimiter.Reserve().Delay())
		c.confirmations.Forget("")
		return c.collectConfirmation(), nil
	})
	return result.(bool)
}

// WaitForLeaderAfterOutage reports whether the gateway finds a leader soon after peers last confirmed an outage. Until
// then, a peer that has a leader is no evidence of a partition. Without a recent outage it returns false at once.
func (c *Checker) WaitForLeaderAfterOutage() bool {
	confirmedAt := c.outageConfirmedAt.Load()
	for confirmedAt != nil && time.Since(*confirmedAt) < maxLeaderSearchDuration {
		if c.control.IsConnected() {
			return true
		}
		time.Sleep(time.Second / maxConfirmationsPerSecond)
	}
	return false
}

func (c *Checker) collectConfirmation() bool {
	ctx, cancel := context.WithTimeout(context.Background(), pollInterval)
	defer cancel()
	recordNodes := slices.DeleteFunc(c.control.ListNodes(cluster.RoleRecord), func(node cluster.Node) bool {
		return node.DownSince != 0
	})
	peers := slices.Concat(recordNodes, c.choosePeers(cluster.RoleGateway))
	answers, leaderlessCount, hasLeader := c.callPeers(ctx, peers), 0, false
	isOutage := func() bool {
		isConfirmed := !hasLeader && 2*leaderlessCount >= len(recordNodes) && !c.isOutdated()
		if isConfirmed {
			c.outageConfirmedAt.Store(new(time.Now()))
		}
		return isConfirmed
	}
	for range peers {
		if isOutage() {
			return true
		}
		switch answer := <-answers; {
		case answer.err != nil:
		case answer.Revision == 0 && answer.role == cluster.RoleRecord:
			leaderlessCount++
		case answer.Revision == 0:
		case answer.Revision <= c.control.GetRevision(), answer.Digest == "" && !c.mayLackListedChange(answer.summary):
			return true
		case answer.Digest != "":
			return answer.Digest == c.computeDigest(c.control)
		default:
			hasLeader = true
		}
	}
	return isOutage()
}
