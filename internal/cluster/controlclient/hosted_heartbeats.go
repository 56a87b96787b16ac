package controlclient

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/fxamacker/cbor/v2"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// The record and detect nodes in a capture node's process send their routine heartbeats inside the capture node's, so a machine
// sends one frame. Each keeps a link of its own, which carries its registrations and retries, and any heartbeat that the host
// does not take in time. The random token of that link authenticates the hosted heartbeats, until a revocation closes it.

// hostTimeout is how long a hosted heartbeat waits for the host's, which is due one tick after it.
const hostTimeout = 3 * tick.Interval

func newLinkToken() string { return rand.Text() }

// getAlignedDelay returns the time until the next heartbeat that shares a wakeup with the other periodic work of the process.
func (c *Client) getAlignedDelay() time.Duration {
	if !c.env.IsHosted {
		return tick.GetDelay(GetHeartbeatInterval(c.role))
	}
	period := GetHeartbeatInterval(c.role).Truncate(GetHeartbeatInterval(cluster.RoleCapture).Truncate(tick.Interval))
	if delay := tick.GetDelay(period) - tick.Interval; delay > 0 {
		return delay
	}
	return tick.GetDelay(period) - tick.Interval + period
}

func (t *heartbeatTransport) isRoutine(heartbeat *Heartbeat) bool {
	return !heartbeat.IsRetry && heartbeat.Registration == nil && t.client.lastReply.Load().LeaderAddress == ""
}

// sendWithHost reports whether the host has sent heartbeat.
func (t *heartbeatTransport) sendWithHost(ctx context.Context, link *heartbeatLink, address string,
	heartbeat Heartbeat) (_ heartbeatResult, isSent bool) {
	env := &t.client.env
	if !env.IsHosted || !link.hasReplied || !t.isRoutine(&heartbeat) || env.Server.HasInjectedPartition() {
		return heartbeatResult{}, false
	}
	sent, replies := heartbeatResult{address: address}, make(chan []byte, 1)
	encode := func() []byte {
		heartbeat.Time = env.Clock.Now()
		sent.sentTime, sent.sentAt = heartbeat.Time, time.Now()
		encoded, _ := cbor.Marshal(heartbeat) // The control node refuses an empty one.
		return encoded
	}
	select {
	case env.HostedHeartbeats <- controlenv.HostedHeartbeat{Address: address, Encode: encode, Reply: replies}:
	case <-time.After(hostTimeout):
		return heartbeatResult{}, false
	}
	select {
	case reply := <-replies:
		if sent.receivedAt, sent.err = time.Now(), ErrUnavailable; reply != nil {
			sent.err = Decoder.Unmarshal(reply, &sent.HeartbeatReply)
		}
		return sent, !sent.sentAt.IsZero()
	case <-ctx.Done():
		return heartbeatResult{address: address, err: status.FromContextError(ctx.Err()).Err()}, true
	}
}

// takeHostedHeartbeats adds the waiting heartbeats to the host's, and returns the channels for their replies.
func (t *heartbeatTransport) takeHostedHeartbeats(address string, heartbeat *Heartbeat) (replies []chan<- []byte) {
	for env := &t.client.env; !env.IsHosted && t.isRoutine(heartbeat) && !env.Server.HasInjectedPartition(); {
		select {
		case hosted := <-env.HostedHeartbeats:
			if hosted.Address != address {
				hosted.Reply <- nil
				continue
			}
			heartbeat.Hosted, replies = append(heartbeat.Hosted, hosted.Encode()), append(replies, hosted.Reply)
		default:
			return replies
		}
	}
	return replies
}

func deliverHostedReplies(channels []chan<- []byte, replies []cbor.RawMessage) {
	for index, channel := range channels {
		if index < len(replies) {
			channel <- replies[index]
		} else {
			channel <- nil
		}
	}
}

func (s *linkServer) answerHosted(ctx context.Context, hosted []cbor.RawMessage) (replies []cbor.RawMessage) {
	for _, encoded := range hosted {
		var heartbeat Heartbeat
		reply := HeartbeatReply{Err: ErrUnavailable}
		if Decoder.Unmarshal(encoded, &heartbeat) == nil {
			if peer, isOpen := s.hostedPeers.Load(heartbeat.LinkToken); isOpen && !s.server.IsPartitionedFrom(peer.(rpc.Peer).Name) {
				heartbeat.LinkToken, heartbeat.Hosted = "", nil
				reply = s.handler(ctx, peer.(rpc.Peer), &heartbeat)
			}
		}
		encodedReply, _ := cbor.Marshal(reply) // It has only plain fields.
		replies = append(replies, encodedReply)
	}
	return replies
}
