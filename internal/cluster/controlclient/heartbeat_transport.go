package controlclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// maxPreconnectDelay spreads the connections to the control nodes that a node does not use yet. They exist ahead of a
// failure of the leader, because the TLS handshakes of a whole cluster would take seconds of its successor's CPU.
const maxPreconnectDelay = 10 * time.Second

// heartbeatTransport carries the heartbeats of one node. Calls to different addresses may be concurrent.
type heartbeatTransport struct {
	client *Client
	// separate has connections on which no call queues behind a snapshot or other calls.
	separate *rpc.Client
	// usesLinks is true from the first connected link on.
	usesLinks        bool
	nextPreconnectAt time.Time

	mutex sync.Mutex
	links map[string]*heartbeatLink // by address
	group sync.WaitGroup
}

func newHeartbeatTransport(client *Client) *heartbeatTransport {
	return &heartbeatTransport{client: client, separate: client.env.Client.Clone(), links: map[string]*heartbeatLink{}}
}

func (t *heartbeatTransport) close() {
	for _, link := range t.links {
		link.close()
	}
	t.group.Wait()
	t.separate.Close()
}

// maintainLinks precedes each heartbeat.
func (t *heartbeatTransport) maintainLinks() {
	if !t.client.HasClusterVersion(cluster.FormatVersion3) {
		return
	}
	current := t.client.router.current.Load().address
	if !t.usesLinks {
		// A node that has never reached control in this process has no connection to keep using meanwhile.
		t.usesLinks = t.getLink(current).isConnected() || t.client.lastReply.Load().route == nil
		t.nextPreconnectAt = time.Now().Add(rand.N(maxPreconnectDelay))
		if t.usesLinks {
			t.separate.Close()
		}
	} else if time.Now().After(t.nextPreconnectAt) {
		t.nextPreconnectAt = time.Now().Add(rand.N(maxPreconnectDelay))
		addresses := append(t.client.listControlAddresses(), current)
		for _, address := range addresses {
			t.getLink(address)
		}
		for address, link := range t.links {
			if !slices.Contains(addresses, address) {
				link.close()
				delete(t.links, address)
			}
		}
	}
}

func (t *heartbeatTransport) getLink(address string) *heartbeatLink {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link := t.links[address]
	if link == nil || link.ctx.Err() != nil && time.Since(link.openedAt) >= minRedialInterval {
		link = newHeartbeatLink(t.client.router.lifetime)
		if t.links[address] = link; t.client.env.IsHosted {
			link.token = newLinkToken()
		}
		t.group.Go(func() { link.run(t.client.env.Client, address) })
	}
	return link
}

// hasAnswered reports whether address has a link on which no heartbeat is unanswered. No call may run meanwhile.
func (t *heartbeatTransport) hasAnswered(address string) bool {
	link := t.links[address]
	return link != nil && link.isConnected() && (!link.isReplyPending || len(link.replies) > 0)
}

// call sets the time of heartbeat as late as it can.
func (t *heartbeatTransport) call(ctx context.Context, address string, heartbeat Heartbeat) (result heartbeatResult) {
	var link *heartbeatLink
	if t.usesLinks {
		link = t.getLink(address)
		if result.err = link.waitUntilIdle(ctx); result.err == nil {
			heartbeat.LinkToken = link.token
			if carried, isSent := t.sendWithHost(ctx, link, address, heartbeat); isSent {
				return carried
			}
		}
	}
	heartbeat.Time = t.client.env.Clock.Now()
	result.address, result.sentTime, result.sentAt = address, heartbeat.Time, time.Now()
	switch {
	case result.err != nil:
	case link != nil:
		replies := t.takeHostedHeartbeats(address, &heartbeat)
		result.HeartbeatReply, result.err = link.call(ctx, &heartbeat)
		deliverHostedReplies(replies, result.Hosted)
	case t.client.GetRevision() == 0 || t.client.HasClusterVersion(cluster.FormatVersion3): // The first watch needs it too.
		result.HeartbeatReply, result.err = HeartbeatMethod.Call(ctx, t.client.env.Client, address, heartbeat)
	default:
		result.HeartbeatReply, result.err = HeartbeatMethod.Call(ctx, t.separate, address, heartbeat)
	}
	result.receivedAt = time.Now()
	return result
}
