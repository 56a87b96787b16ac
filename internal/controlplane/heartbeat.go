package controlplane

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/concurrency"
	"github.com/faircam/faircam/internal/rpc"
)

const (
	// heartbeatTimeout lets a capture node try a second control node before the leader suspects it.
	heartbeatTimeout    = 400 * time.Millisecond
	heartbeatRetryDelay = 50 * time.Millisecond
	slowRetryDelay      = 250 * time.Millisecond
	// fastRetryPeriod is how long failed heartbeats are retried after heartbeatRetryDelay.
	fastRetryPeriod = 10 * time.Second
	// connectedTimeout is the age of the last reply up to which the client counts as connected.
	connectedTimeout = 3 * time.Second
)

type receivedReply struct {
	HeartbeatReply
	receivedAt time.Time
	route      *route
}

// IsConnected reports whether a leader has answered a heartbeat in the last 3 s.
func (c *Client) IsConnected() bool {
	return time.Since(c.lastReply.Load().receivedAt) < connectedTimeout
}

// HasSuccessor reports whether another capture node can take this node's cameras now.
func (c *Client) HasSuccessor() bool { return c.IsConnected() && c.lastReply.Load().HasSuccessor }

// GetSamplingShare returns the cluster-wide sampling rate per unit of priority weight, in frames per
// second: a camera samples at min(5, max(1, share*weight)). It is zero while no leader answers.
func (c *Client) GetSamplingShare() float64 {
	if !c.IsConnected() {
		return 0
	}
	return c.lastReply.Load().SamplingShare
}

// heartbeatSender is the state of the heartbeat loop.
type heartbeatSender struct {
	*Client
	connection *rpc.Client // heartbeats do not queue behind a snapshot or other calls
	filter     clockFilter
	registered *cluster.Node // the registration that the leader has
}

func (c *Client) sendHeartbeats(ctx context.Context) {
	sender := heartbeatSender{Client: c, connection: c.env.Client.Clone()}
	defer sender.connection.Close()
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	lastSuccess := time.Now()
	var err error
	for {
		start := time.Now()
		delay := GetHeartbeatInterval(c.role)
		err = sender.sendHeartbeat(err != nil)
		if err == nil {
			lastSuccess = start
		} else if start.Sub(lastSuccess) > connectedTimeout {
			logLimit.Do(func() { c.env.Logger.Warn("no control leader answers heartbeats", "error", err) })
		}
		// Only capture nodes are urgent during an election, and hundreds of others would slow it down.
		isUrgent := c.role == cluster.RoleCapture || !c.env.Clock.IsSynchronized()
		if err != nil && (!isUrgent || start.Sub(lastSuccess) > fastRetryPeriod) {
			delay = slowRetryDelay
		} else if err != nil || sender.registered == nil || !c.env.Clock.IsSynchronized() {
			delay = heartbeatRetryDelay
		}
		if !concurrency.Sleep(ctx, delay-time.Since(start)) {
			return
		}
	}
}

func (s *heartbeatSender) sendHeartbeat(isRetry bool) error {
	heartbeat := Heartbeat{
		Incarnation: s.env.Incarnation, IsRetry: isRetry, Synchronized: s.env.Clock.IsSynchronized(),
		WallClockOffset: s.env.Clock.GetWallOffset(), ClockErrorBound: s.env.Clock.ErrorBound(),
	}
	if s.options.Report != nil {
		heartbeat.Report = s.options.Report()
	}
	registration := s.registration.Load()
	if registration != s.registered {
		heartbeat.Registration = registration
	}
	s.registered = nil

	current := s.router.current.Load()
	ctx, cancel := context.WithTimeout(current.ctx, heartbeatTimeout)
	defer cancel()
	heartbeat.Time = s.env.Clock.Now()
	sentAt := time.Now()
	reply, err := HeartbeatMethod.Call(ctx, s.connection, current.address, heartbeat)
	receivedAt := time.Now()
	if err == nil && reply.Err != nil {
		err = reply.Err
	}
	if err != nil {
		s.router.selectNext(status.Code(err) == codes.DeadlineExceeded)
		return err
	}
	if reply.NeedsRegistration {
		return nil
	}
	s.registered = registration
	if reply.Time != 0 && !reply.IsLeader {
		s.filter.addSample(s.env.Clock, reply.Time.Sub(heartbeat.Time), sentAt, receivedAt)
	}
	s.router.preferLeader(reply.LeaderAddress)
	if s.router.current.Load() != current {
		s.registered = nil // Confirm the new route without waiting for the interval.
	}
	s.lastReply.Store(&receivedReply{HeartbeatReply: reply, receivedAt: receivedAt, route: current})
	return nil
}
