// Package device shares a recorder or an encoder among the streams of its channels. A device is the host and port of
// their URLs. It has three budgets:
//
//   - Sessions (sessions.go). An owner's main stream gets one before any substream or standby of another channel. A camera's own
//     sessions yield to each other likewise, and a declared limit keeps those from dialing that cannot fit (channel.go).
//   - Logins (logins.go). Credentials that are not known to work are tried by one stream at a time, with one backoff for all
//     nodes (login_turns.go).
//   - Handshakes (handshakes.go). A stream waits for a handshake that the device has begun, with few further attempts.
//
// No budget delays a stream of a device that answers in time, accepts the stream's credentials and has a free session,
// whatever its other channels do. Capture nodes exchange their counts through the control leader's heartbeat replies.
// Without a leader, each applies the budgets to its own streams.
package device

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// Registry has the devices of one capture node. The zero value is ready for use.
type Registry struct {
	mutex   sync.Mutex // guards all devices and streams
	devices map[string]*device
}

type device struct {
	streams map[*Stream]struct{}
	// total is the contention of all nodes, as of the latest exchange.
	total      cluster.DeviceContention
	claimants  []string // the cameras of this node that had a claim then
	logins     map[credentials]*loginGate
	handshakes handshakeBudget
	yields     yieldState
}

// StreamOptions describes one client of a device.
type StreamOptions struct {
	Address, Camera string
	// These must not block, or call the Registry. Only GetRank is required, and GetConflict needs Channel.
	GetRank          func() Rank
	GetDeclaredLimit func() DeclaredLimit
	GetConflict      func() Conflict
	Channel          *Channel
	// ProbeSession asks the device for a second session of this stream, and returns the error if it gets none.
	ProbeSession func(context.Context, rtsp.Budget) error
}

// Stream is a client's share of its device. It implements rtsp.Budget.
type Stream struct {
	registry *Registry
	device   *device
	options  StreamOptions
	// isReceiving is true from a session's first frame to its end, and mustYield asks it to end.
	isReceiving, mustYield atomic.Bool

	login       *loginGate // nil before SetCredentials
	wasRejected bool       // at its latest login
	claim       claimSchedule
	conflict    conflictState
	// waitedAt is when the stream last waited for a handshake that the device works on, and turnAwaitedAt for a first login.
	waitedAt, turnAwaitedAt time.Time
	// lacksSession is true if the latest attempt was refused for a session limit, or yielded.
	lacksSession bool
	// needsSession is false while the stream fails for another reason.
	needsSession bool

	// probes ends with ctx, when the stream is closed.
	probes sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

// OpenStream adds a stream to its device. The caller must close it.
func (r *Registry) OpenStream(options StreamOptions) *Stream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.devices == nil {
		r.devices = map[string]*device{}
	}
	if r.devices[options.Address] == nil {
		r.devices[options.Address] = &device{streams: map[*Stream]struct{}{}, logins: map[credentials]*loginGate{}}
	}
	stream := &Stream{registry: r, device: r.devices[options.Address], options: options, needsSession: true}
	stream.ctx, stream.cancel = context.WithCancel(context.Background())
	stream.device.streams[stream] = struct{}{}
	return stream
}

// Close removes the stream, and its device with the last one.
func (s *Stream) Close() {
	defer s.probes.Wait()
	s.cancel()
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.leaveLoginGate()
	if delete(s.device.streams, s); len(s.device.streams) == 0 {
		delete(s.registry.devices, s.options.Address)
	}
}

// ExchangeContentions takes the sums over all nodes, which may be nil, and returns this node's counts. Call it about ten
// times a second: it also selects the sessions that yield.
func (r *Registry) ExchangeContentions(totals cluster.DeviceContentions) (local cluster.DeviceContentions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	addCounts := func(key string, own cluster.DeviceContention) {
		if own == (cluster.DeviceContention{}) {
			return
		} else if local == nil {
			local = cluster.DeviceContentions{}
		}
		local[key] = own
	}
	for address, d := range r.devices {
		own, total := cluster.DeviceContention{
			ClaimCount: d.updateClaimants(now), WaitingNodeCount: d.handshakes.countWaitingNodes(now),
		}, totals[address]
		d.total = cluster.DeviceContention{
			ClaimCount:       max(total.ClaimCount, own.ClaimCount),
			WaitingNodeCount: max(total.WaitingNodeCount, own.WaitingNodeCount),
		}
		d.serveClaims(now)
		addCounts(address, own)
		for _, gate := range d.logins {
			addCounts(gate.turns.key, gate.exchangeCounts(totals[gate.turns.key], now))
		}
	}
	return local
}

// computeSharedDelay returns the wait after a sharer's attemptCount attempts. All sharers advance one doubling schedule
// together, so their attempts are as frequent as those of a single one.
func computeSharedDelay(attemptCount, sharerCount int, minDelay, maxDelay time.Duration) time.Duration {
	const maxDoublingCount = 20
	if sharerCount = max(sharerCount, 1); attemptCount == 0 {
		return 0
	}
	return min(minDelay<<min(attemptCount*sharerCount-1, maxDoublingCount), maxDelay*time.Duration(sharerCount))
}
