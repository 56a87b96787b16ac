package controlclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// heartbeatTimeout lets a capture node retry before the leader suspects it.
	heartbeatTimeout    = 400 * time.Millisecond
	heartbeatRetryDelay = 50 * time.Millisecond
	slowRetryDelay      = 500 * time.Millisecond
	// fastRetryPeriod is how long failed heartbeats are retried after heartbeatRetryDelay.
	fastRetryPeriod = 10 * time.Second
	// connectedTimeout is the age of the last reply up to which the client counts as connected.
	connectedTimeout = 3 * time.Second
	// maxElectionDuration covers the detection of a failed leader and a split vote.
	maxElectionDuration = 6 * time.Second
)

type receivedReply struct {
	HeartbeatReply
	receivedAt time.Time
	route      *route
}

// leaderReplies answers queries from the latest heartbeat reply.
type leaderReplies struct {
	lastReply atomic.Pointer[receivedReply]
}

// IsConnected reports whether a leader has answered a heartbeat in the last 3 s.
func (r *leaderReplies) IsConnected() bool {
	return time.Since(r.lastReply.Load().receivedAt) < connectedTimeout
}

// HasSuccessor reports whether another capture node may take this node's cameras. The last leader's answer holds
// through an election.
func (r *leaderReplies) HasSuccessor() bool {
	reply := r.lastReply.Load()
	return reply.HasSuccessor && time.Since(reply.receivedAt) < maxElectionDuration
}

// IsDiskMeasurementRequested reports whether admission needs this node's sustained disk write rate.
func (r *leaderReplies) IsDiskMeasurementRequested() bool {
	return r.IsConnected() && r.lastReply.Load().MeasureDisks
}

// GetSamplingShare returns the cluster-wide sampling rate per unit of priority weight, in frames per
// second: a camera samples at min(5, max(1, share*weight)). It is zero while no leader answers.
func (r *leaderReplies) GetSamplingShare() float64 {
	if !r.IsConnected() {
		return 0
	}
	return r.lastReply.Load().SamplingShare
}

// GetSlowMachine returns HeartbeatReply.SlowMachine, or "" while no leader answers.
func (r *leaderReplies) GetSlowMachine() string {
	if !r.IsConnected() {
		return ""
	}
	return r.lastReply.Load().SlowMachine
}

// IsDiskSpaceShort returns the last HeartbeatReply.IsDiskSpaceShort. No space is freed while no leader answers.
func (r *leaderReplies) IsDiskSpaceShort() bool { return r.lastReply.Load().IsDiskSpaceShort }

// heartbeatSender is the state of the heartbeat loop.
type heartbeatSender struct {
	*Client
	transport   *heartbeatTransport
	filter      clockFilter
	registered  *cluster.Node // the registration that the leader has
	lastSuccess time.Time
}

// heartbeatResult is the outcome of one call.
type heartbeatResult struct {
	HeartbeatReply
	err                error
	address            string
	sentTime           clock.Time
	sentAt, receivedAt time.Time
}

func (c *Client) sendHeartbeats(ctx context.Context) {
	sender := heartbeatSender{Client: c, transport: newHeartbeatTransport(c), lastSuccess: time.Now()}
	defer sender.transport.close()
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var err error
	for {
		start := time.Now()
		delay := GetHeartbeatInterval(c.role)
		if err = sender.sendHeartbeat(ctx, err != nil); err == nil {
			sender.lastSuccess = start
		} else if start.Sub(sender.lastSuccess) > connectedTimeout {
			logLimit.Do(func() { c.env.Logger.Warn("no control leader answers heartbeats", "error", err) })
		}
		if err != nil {
			delay = sender.getRetryDelay()
		} else if sender.registered == nil || !c.env.Clock.IsSynchronized() {
			delay = heartbeatRetryDelay
		}
		// A heartbeat may be early, to share a wakeup with the other periodic work of the process.
		if delay -= time.Since(start); err == nil && sender.registered != nil {
			delay = min(delay, c.getAlignedDelay())
		}
		if !concurrency.Sleep(ctx, delay) {
			return
		}
	}
}

func (s *heartbeatSender) getRetryDelay() time.Duration {
	// Only capture nodes are urgent during an election, and hundreds of others would slow it down.
	isUrgent := s.role == cluster.RoleCapture || !s.env.Clock.IsSynchronized()
	if isUrgent && time.Since(s.lastSuccess) <= fastRetryPeriod {
		return heartbeatRetryDelay
	}
	return slowRetryDelay
}

func (s *heartbeatSender) sendHeartbeat(ctx context.Context, isRetry bool) error {
	s.transport.maintainLinks()
	heartbeat := Heartbeat{
		Generation:  s.getGeneration(),
		Incarnation: s.env.Incarnation, IsRetry: isRetry, Synchronized: s.env.Clock.IsSynchronized(),
		WallClockOffset: s.env.Clock.GetWallOffset(), ClockErrorBound: s.env.Clock.ErrorBound(),
	}
	if s.options.Report != nil {
		heartbeat.Report = s.options.Report()
	}
	heartbeat.Report.Version, heartbeat.Report.EpochToken = version.Get(), s.prepared.token
	registration := s.registration.Load()
	if registration != s.registered {
		heartbeat.Registration = registration
	}
	s.registered = nil

	peerContext, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	var peerSamples <-chan clockSample
	if isRetry && !heartbeat.Synchronized && s.role == cluster.RoleCapture {
		peerSamples = s.requestPeerClocks(peerContext)
	}
	result := s.deliverHeartbeat(ctx, heartbeat)
	if result.err != nil {
		s.adoptPeerClock(peerSamples)
		return result.err
	}
	s.adoptGeneration(s.env, result.Generation)
	s.router.selectAddress(result.address)
	if result.NeedsRegistration {
		return nil
	}
	s.registered = registration
	if result.Time != 0 && !result.IsLeader {
		s.filter.addSample(s.env.Clock, result.Time.Sub(result.sentTime), result.sentAt, result.receivedAt)
	}
	current := s.router.current.Load()
	s.router.preferLeader(result.LeaderAddress, s.transport.hasAnswered(result.LeaderAddress))
	if isRetry || s.router.current.Load() != current {
		s.registered = nil // Confirm the route without waiting for the interval.
	}
	s.lastReply.Store(&receivedReply{HeartbeatReply: result.HeartbeatReply, receivedAt: result.receivedAt, route: current})
	return nil
}

// deliverHeartbeat uses the current route, except that a retry goes to every control node at once. A
// partial partition can silence several of them, and the leader would suspect this node before it had
// tried them in turn.
func (s *heartbeatSender) deliverHeartbeat(ctx context.Context, heartbeat Heartbeat) (result heartbeatResult) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	if !heartbeat.IsRetry {
		result = s.callAddress(ctx, s.router.current.Load().address, heartbeat)
		if status.Code(result.err) == codes.DeadlineExceeded {
			s.router.unreachableAt[result.address] = time.Now()
		}
		return result
	}
	addresses := s.listControlAddresses()
	results := make(chan heartbeatResult, len(addresses))
	for _, address := range addresses {
		group.Go(func() {
			attempt := s.callAddress(ctx, address, heartbeat)
			for attempt.err != nil && concurrency.Sleep(ctx, s.getRetryDelay()) {
				attempt = s.callAddress(ctx, address, heartbeat)
			}
			results <- attempt
		})
	}
	return chooseResult(results, len(addresses), s.router.current.Load().address)
}

// chooseResult returns the first success among resultCount results, or that of currentAddress if it follows within
// the first one's round trip. A new route restarts the watch and every call, which adds to the load of a slow node or
// leader and keeps the node from learning of its moves.
func chooseResult(results <-chan heartbeatResult, resultCount int, currentAddress string) (chosen heartbeatResult) {
	var timeout <-chan time.Time
	for range resultCount {
		select {
		case result := <-results:
			switch {
			case result.err == nil && result.address == currentAddress:
				return result
			case timeout != nil:
			case result.err == nil:
				chosen, timeout = result, time.After(result.receivedAt.Sub(result.sentAt))
			default:
				chosen = result
			}
		case <-timeout:
			return chosen
		}
	}
	return chosen
}

func (s *heartbeatSender) callAddress(ctx context.Context, address string, heartbeat Heartbeat) heartbeatResult {
	result := s.transport.call(ctx, address, heartbeat)
	if status.Code(result.err) == codes.Unavailable {
		s.refusingAddresses.Store(address, nil)
	} else if result.err == nil && result.Err != nil {
		result.err = result.Err
	}
	s.recordDuplicateRefusal(result.err)
	return result
}
