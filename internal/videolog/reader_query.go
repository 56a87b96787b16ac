package videolog

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// spareDelay is how long a query waits for the likely holders of an epoch before it asks the other members.
const spareDelay = 50 * time.Millisecond

type answer struct {
	node string
	protocol.Response
}

// recipients are the nodes of a query. The spares are asked only if the others fail, are late or do not decide it.
type recipients struct{ first, spares []string }

// chooseRecipients makes spares of the members without video in the epoch's last listing. A writer keeps its two members
// while they work, so that halves the requests of a query (journal/checker-cost.md).
func (r *Reader) chooseRecipients(camera string, epoch cluster.Epoch) (chosen recipients) {
	members, holders := protocol.ListMembers(r.control, epoch), r.getEpochState(epochKey{camera, epoch.Number}).holders
	for _, name := range members {
		if slices.Contains(holders, name) && !r.isDown(name) && r.client.GetSilence(name, protocol.KindList) < spareDelay {
			chosen.first = append(chosen.first, name)
		} else {
			chosen.spares = append(chosen.spares, name)
		}
	}
	if !epoch.HasWriteQuorum(chosen.first) {
		return recipients{first: members}
	}
	return chosen
}

// queryNodes sends request to nodes. It passes each answer to accept, which returns the timeout for
// the remaining nodes. A node's silence before the query counts toward its timeout, so that a paused
// node delays only the first queries.
func (r *Reader) queryNodes(ctx context.Context, nodes []string, request protocol.Request, timeout time.Duration,
	accept func(answer) time.Duration) {
	r.queryRecipients(ctx, recipients{first: nodes}, request, timeout, accept)
}

// queryRecipients is queryNodes with spares, which get the whole timeout. It reports whether every node was asked.
func (r *Reader) queryRecipients(ctx context.Context, nodes recipients, request protocol.Request, timeout time.Duration,
	accept func(answer) time.Duration) (hasAskedAll bool) {
	answers, spares := make(chan answer, len(nodes.first)+len(nodes.spares)), nodes.spares
	var pending []string
	var askedAt time.Time
	askNodes := func(names []string) {
		for _, name := range names {
			r.client.Call(name, request, func(response protocol.Response) { answers <- answer{name, response} })
		}
		pending, askedAt = append(pending, names...), time.Now()
	}
	askNodes(nodes.first)
	for hasFailed := false; len(pending)+len(spares) > 0 && timeout > 0; {
		if len(spares) > 0 && (hasFailed || len(pending) == 0 || time.Since(askedAt) >= spareDelay) {
			askNodes(spares)
			spares = nil
		}
		delay := spareDelay - time.Since(askedAt)
		if len(spares) == 0 {
			delay = r.computeRemainingTimeout(pending, request.Kind, timeout, askedAt)
		}
		select {
		case received := <-answers:
			pending = slices.DeleteFunc(pending, func(name string) bool { return name == received.node })
			r.logRefusal(request.Camera, received.DescribeRefusal(received.node))
			timeout, hasFailed = accept(received), received.Status != protocol.StatusOK
		case <-time.After(delay):
			if len(answers)+len(spares) == 0 {
				return true
			}
		case <-ctx.Done():
			return len(spares) == 0
		}
	}
	return len(spares) == 0
}

// computeRemainingTimeout leaves a part of timeout even for nodes that were already silent.
func (r *Reader) computeRemainingTimeout(nodes []string, kind protocol.Kind, timeout time.Duration,
	askedAt time.Time) time.Duration {
	silence, minTimeout := timeout, timeout/silentTimeoutDivisor
	for _, name := range nodes {
		silence = min(silence, r.client.GetSilence(name, kind))
	}
	if timeout == requiredAnswerTimeout {
		minTimeout = minRequiredAnswerTimeout
	}
	return max(timeout-max(silence, time.Since(askedAt)), minTimeout)
}
