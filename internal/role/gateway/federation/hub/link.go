package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// liveSilenceTimeout ends a live stream without a byte. The next gateway of the cell then has time to deliver an
	// alert within 3 s.
	liveSilenceTimeout = 6 * federation.LiveHeartbeatInterval
	// contactTimeout is the time without a batch after which a cell is unreachable. It covers a change of gateway.
	contactTimeout = 4 * time.Second
	// Without a jittered backoff, the handshakes of a thousand links time each other out.
	minRetryInterval, maxRetryInterval = 100 * time.Millisecond, 2 * time.Second
	// liveRate and liveBurst bound one cell's live alerts, and separately its other live events. The durable stream
	// carries the excess.
	liveRate, liveBurst = 100, 500
)

// link is one gateway's connection to one revision of a cell's definition.
type link struct {
	service    *Service
	name       string
	definition definition
	revision   int64
	dialer     dialer
	lifetime   context.Context
	stop       context.CancelFunc
	startedAt  time.Time
	// summaryChanged asks for a new summary before the next periodic one.
	summaryChanged chan struct{}
	summary        atomic.Pointer[cellSummary]
	progress       progress
	receipts       liveReceipts
	// stopSynchronizer is nil unless this gateway synchronizes the cell. Only Service.Run changes it, under the mutex.
	stopSynchronizer context.CancelFunc

	mutex sync.Mutex
	// session is nil while the cell is unreachable.
	session     *session
	lastContact time.Time
	lastError   string
	offset      offsetBounds
	// completeUntil is the hub's time up to which this gateway has stored every event of the cell.
	completeUntil clock.Time
	lastRefusal   string // of an event
	refusedAt     time.Time
}

// session is the cell's gateway that serves the live stream. All other requests go to it too, and end with the session,
// so none waits for a gateway that has failed silently.
type session struct {
	*gateway
	lifetime context.Context
	end      context.CancelFunc
}

// startLink takes the link that the new one replaces, or nil.
func (s *Service) startLink(name string, stored definition, revision int64, previous *link) *link {
	l := &link{
		service: s, name: name, definition: stored, revision: revision, startedAt: time.Now(),
		dialer: newDialer(stored, s.deriveKey(stored.SecretSalt)), summaryChanged: make(chan struct{}, 1),
	}
	l.lifetime, l.stop = context.WithCancel(s.lifetime)
	saved, _ := s.loadCheckpoint(name, stored)
	l.summary.Store(&cellSummary{addresses: saved.Addresses, sites: saved.Sites, cameraCount: saved.CameraCount})
	if previous != nil && previous.definition.RootCertificate == stored.RootCertificate {
		l.summary.Store(previous.summary.Load())
	}
	l.completeUntil = saved.CompleteUntil
	s.tasks.Go(l.runLiveStream)
	s.tasks.Go(l.runSummaryPolls)
	return l
}

func newRetryPolicy() *backoff.ExponentialBackOff {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = minRetryInterval, maxRetryInterval
	return policy
}

// listAddresses returns the cell's gateways, starting at preferred. The enrolled ones remain, because the cell can
// state addresses that only its own network reaches.
func (l *link) listAddresses(preferred string) []string {
	addresses := slices.Concat(l.definition.Addresses, l.summary.Load().addresses)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	index := max(slices.Index(addresses, preferred), 0)
	return slices.Concat(addresses[index:], addresses[:index])
}

// runLiveStream waits for neither storage nor control.
func (l *link) runLiveStream() {
	stream := liveStream{link: l, alerts: rate.NewLimiter(liveRate, liveBurst), others: rate.NewLimiter(liveRate, liveBurst)}
	addresses, policy := l.listAddresses(""), newRetryPolicy()
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(l.lifetime, policy.NextBackOff()) {
		target, err := l.dialer.dialFirst(l.lifetime, addresses)
		if err != nil {
			l.setError(err)
			addresses = l.listAddresses(addresses[0])
			continue
		}
		startTime := time.Now()
		err = stream.follow(target)
		target.close()
		if stream.receivedAt.Sub(startTime) > liveSilenceTimeout {
			policy.Reset()
		}
		l.setError(fmt.Errorf("%s: %w", target.address, err))
		// After silence the link may be at fault, and the session's requests can continue. Otherwise the gateway is.
		if addresses = l.listAddresses(target.address); !errors.Is(err, errSilence) || stream.receivedAt.Before(startTime) {
			addresses = append(addresses[1:], addresses[0])
		}
	}
}

// liveStream is the state that outlasts one connection.
type liveStream struct {
	link           *link
	alerts, others *rate.Limiter
	cursor         string
	receivedAt     time.Time
}

func (s *liveStream) follow(target *gateway) error {
	l := s.link
	if time.Since(s.receivedAt) > api.StaleAge {
		s.cursor = "" // The durable stream carries the older events, at the backlog rate.
	}
	request := federation.FollowRequest{Cursor: s.cursor, IsLive: true}
	return l.followStream(l.lifetime, target, request, liveSilenceTimeout, func(batch federation.Batch) error {
		s.cursor, s.receivedAt = batch.Cursor, time.Now()
		l.recordContact(target.address)
		if batch.SummaryVersion != l.summary.Load().version {
			concurrency.SendSignal(l.summaryChanged)
		}
		for _, event := range batch.Events {
			switch {
			case event.Alert != nil && !s.alerts.Allow(), event.Alert == nil && !s.others.Allow():
				l.service.metrics.omitted.Inc()
			case event.Type == cluster.EventHealth:
				l.service.feed.Broadcast(event)
			default:
				l.receipts.add(&event, receipt{l.service.publisher.PublishWithReceipt(event), l.service.env.Clock.Now()})
				l.service.metrics.live.Inc()
			}
		}
		l.receipts.setStreamTime(batch.Time)
		return nil
	})
}

var errSilence = errors.New("it has fallen silent")

// followStream passes each batch, with its valid events as imports, to handle. It returns when that or the stream fails.
func (l *link) followStream(ctx context.Context, target *gateway, request federation.FollowRequest,
	silenceTimeout time.Duration, handle func(federation.Batch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(connectTimeout, func() { cancel(errSilence) })
	defer watchdog.Stop()
	body, offset, err := target.open(ctx, l.service.env.Clock, federation.FollowPath, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	l.addMeasurement(offset)
	for input := (watchedReader{body, watchdog, silenceTimeout}); err == nil; {
		var batch federation.Batch
		if batch, err = federation.ReadMessage[federation.Batch](input); err == nil {
			err = handle(l.importBatch(batch))
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// watchedReader runs watchdog during each read, so that neither a large batch on a thin link nor a slow consumer counts
// as silence.
type watchedReader struct {
	input    io.Reader
	watchdog *time.Timer
	timeout  time.Duration
}

func (r watchedReader) Read(data []byte) (int, error) {
	r.watchdog.Reset(r.timeout)
	defer r.watchdog.Stop()
	return r.input.Read(data)
}

// importBatch discards the events that the cell may not send.
func (l *link) importBatch(batch federation.Batch) federation.Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.offset.addArrival(batch.Time, l.service.env.Clock.Now())
	received := batch.Events
	batch.Events = received[:0]
	for _, event := range received {
		if imported, err := federation.ImportEvent(event, l.name, l.offset.high); err == nil {
			batch.Events = append(batch.Events, imported)
		} else {
			l.lastRefusal, l.refusedAt = describeError(err), time.Now()
			l.service.metrics.refused.Inc()
		}
	}
	return batch
}

func (l *link) addMeasurement(offset offsetBounds) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.offset.addMeasurement(offset)
}

func (l *link) setError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastError = describeError(err)
}

// recordContact makes address that of the session.
func (l *link) recordContact(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastContact, l.lastError = time.Now(), ""
	if l.session != nil && l.session.address == address {
		return
	}
	l.endSession()
	l.session = &session{gateway: l.dialer.newGateway(address, nil)}
	l.session.lifetime, l.session.end = context.WithCancel(l.lifetime)
	context.AfterFunc(l.session.lifetime, l.session.close)
}

// endSession requires the mutex.
func (l *link) endSession() {
	if l.session != nil {
		l.session.end()
		l.session = nil
	}
}

// checkContact ends the session of a cell that has become unreachable, and returns the link's state.
func (l *link) checkContact() linkReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := linkReport{IsSynchronizing: l.stopSynchronizer != nil, CompleteUntil: l.completeUntil}
	if !l.lastContact.IsZero() {
		report.LastContact = l.service.env.Clock.Now().Add(-time.Since(l.lastContact))
	}
	if time.Since(l.lastContact) > contactTimeout {
		l.endSession()
	}
	report.IsConnected = l.session != nil
	return report
}

// joinSession returns the session's gateway, and a context that also ends with the session. The caller calls release.
func (l *link) joinSession(ctx context.Context) (_ *gateway, _ context.Context, release func(), _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.session == nil {
		return nil, nil, nil, newUnreachableProblem(l.name, l.lastError)
	}
	ctx, cancel := context.WithCancel(ctx)
	detach := context.AfterFunc(l.session.lifetime, cancel)
	return l.session.gateway, ctx, func() {
		detach()
		cancel()
	}, nil
}
