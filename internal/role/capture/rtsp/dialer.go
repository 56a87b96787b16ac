package rtsp

import (
	"cmp"
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// DialTimeout is the longest that Client.Dial blocks.
	DialTimeout = 600 * time.Millisecond
	// slowHandshakeTimeout limits each response in the one handshake per client that continues after Dial has returned.
	slowHandshakeTimeout = time.Minute

	minAuthenticationBackoff = 2 * time.Second
	maxAuthenticationBackoff = time.Minute
)

type dialResult struct {
	negotiated *negotiation
	err        error
}

// dialAttempt is a handshake in progress. The zero value is none.
type dialAttempt struct {
	result chan dialResult
	cancel context.CancelFunc
	*handshake
}

func (d *dialer) startAttempt(options Options) dialAttempt {
	parameters := newHandshake(options, d.hosts)
	parameters.setsUpAllTracks, d.latest = d.setsUpAllTracks, parameters
	ctx, cancel := context.WithCancel(context.Background())
	parameters.responseTimer = time.AfterFunc(slowHandshakeTimeout, cancel)
	result := make(chan dialResult, 1)
	go func() {
		defer cancel()
		defer parameters.responseTimer.Stop()
		negotiated, err := negotiateStream(ctx, parameters)
		result <- dialResult{negotiated, err}
	}()
	return dialAttempt{result: result, cancel: cancel, handshake: parameters}
}

// abort cancels the handshake and waits for its goroutine.
func (a *dialAttempt) abort() {
	if a.result == nil {
		return
	}
	a.cancel()
	if result := <-a.result; result.negotiated != nil {
		result.negotiated.tearDown()
	}
	*a = dialAttempt{}
}

// dialer gives every dial a fresh socket and a short timeout, so that a camera that returns is found at
// once. The oldest unfinished handshake continues in the background, so that a slow camera connects too. Further
// sockets only lengthen the queue of a device that works on that one, so they need Options.Budget's consent.
type dialer struct {
	hosts  *hostDialer
	latest *handshake
	// setsUpAllTracks alternates while sessions get no video packet.
	setsUpAllTracks   bool
	slowAttempt       dialAttempt
	authenticationErr error
	delays            *backoff.ExponentialBackOff // nil until the camera rejects the credentials
	retryAt           time.Time
}

func (d *dialer) dial(ctx context.Context, options Options) (*negotiation, error) {
	if time.Now().Before(d.retryAt) {
		return nil, d.authenticationErr
	}
	if options.Budget != nil {
		if err := options.Budget.CheckLogin(options.Username, options.Password); err != nil {
			return nil, err
		}
	}
	result := d.awaitResult(ctx, options)
	switch {
	case isLoginDeferred(result.err):
	case result.err == nil:
		d.slowAttempt.abort()
		d.delays = nil
	case GetCause(result.err) == cluster.CauseAuthenticationFailed:
		d.slowAttempt.abort()
		d.delays = cmp.Or(d.delays, &backoff.ExponentialBackOff{
			InitialInterval: minAuthenticationBackoff, Multiplier: 2, MaxInterval: maxAuthenticationBackoff,
		})
		d.authenticationErr, d.retryAt = result.err, time.Now().Add(d.delays.NextBackOff())
	}
	return result.negotiated, result.err
}

// mayStartAttempt needs no consent while the camera accepts no connection, since an attempt then costs it nothing.
func (d *dialer) mayStartAttempt(budget Budget) bool {
	return len(d.slowAttempt.result) == 0 && (d.slowAttempt.result == nil || budget == nil || !d.latest.isConnected.Load() ||
		budget.AllowExtraHandshake(d.slowAttempt.isAnswered.Load()))
}

func (d *dialer) awaitResult(ctx context.Context, options Options) dialResult {
	var attempt dialAttempt
	if d.mayStartAttempt(options.Budget) {
		attempt = d.startAttempt(options)
	}
	defer attempt.abort()
	timeout := time.After(DialTimeout)
	for {
		select {
		case result := <-attempt.result:
			attempt = dialAttempt{}
			if result.err == nil && options.Budget != nil {
				options.Budget.ObserveTimelyHandshake()
			}
			return result
		case result := <-d.slowAttempt.result:
			d.slowAttempt = dialAttempt{}
			if result.err == nil || GetCause(result.err) != cluster.CauseCameraUnreachable {
				return result
			}
			if attempt.result == nil {
				attempt = d.startAttempt(options)
			}
		case <-timeout:
			if options.Budget != nil && options.Budget.IsAwaitingLoginTurn() { // The camera has not caused this delay.
				timeout = time.After(DialTimeout)
				continue
			}
			if d.slowAttempt.result == nil {
				d.slowAttempt, attempt = attempt, dialAttempt{}
			}
			return dialResult{err: d.slowAttempt.describeDelay()}
		case <-ctx.Done():
			return dialResult{err: ctx.Err()}
		}
	}
}

func (a *dialAttempt) describeDelay() error {
	age := time.Since(a.start).Round(time.Second)
	if a.isResolving.Load() {
		return newError(cluster.CauseCameraUnreachable,
			"the DNS lookup of the camera's name has had no answer for %v: check the capture node's DNS servers", age)
	}
	return newError(cluster.CauseCameraUnreachable,
		"camera has not completed the RTSP handshake for %v: check its address, port and network", age)
}
