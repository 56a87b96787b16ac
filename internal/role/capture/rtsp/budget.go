package rtsp

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// Budget limits what the clients of one device do together. Its methods are called concurrently.
type Budget interface {
	// AllowExtraHandshake reports whether a client may start another handshake beside its first, in which the device
	// has answered or not.
	AllowExtraHandshake(isAnswered bool) bool
	// ObserveLateResponse notes a response in a handshake that is older than DialTimeout.
	ObserveLateResponse()
	// ObserveTimelyHandshake notes that the device completed a handshake within DialTimeout.
	ObserveTimelyHandshake()
	// CheckLogin returns the latest rejection of the credentials while they must not be sent again.
	CheckLogin(username, password string) error
	// BeginLogin blocks until the credentials may be sent, or fails like CheckLogin. Other logins wait for this one for at
	// most timeout. The caller passes finish nil if the device accepted them, and otherwise the error.
	BeginLogin(ctx context.Context, username, password string, timeout time.Duration) (finish func(error), err error)
	// IsAwaitingLoginTurn reports whether BeginLogin has waited for other nodes within the last DialTimeout.
	IsAwaitingLoginTurn() bool
}

// ErrLoginRejectedElsewhere is a Budget's answer for credentials that only another node has tried.
var ErrLoginRejectedElsewhere error = &loginError{error: newError(cluster.CauseAuthenticationFailed,
	"the device has refused these credentials at another capture node: check username and password")}

// loginError marks an error for which IsLoginRejected or isLoginDeferred is true.
type loginError struct {
	error
	isDeferred bool
}

func (e *loginError) Unwrap() error { return e.error }

// IsLoginRejected reports whether the device has answered credentials with 401, which counts toward a lockout.
func IsLoginRejected(err error) bool {
	login, found := errors.AsType[*loginError](err)
	return found && !login.isDeferred
}

// isLoginDeferred reports whether err is another client's rejection, for which this one sent no credentials.
func isLoginDeferred(err error) bool {
	login, found := errors.AsType[*loginError](err)
	return found && login.isDeferred
}

// handshake holds the parameters of one handshake, and its progress for other goroutines.
type handshake struct {
	Options
	hosts           *hostDialer
	setsUpAllTracks bool
	start           time.Time
	// isResolving is true during the DNS lookup, isConnected after the TCP handshake, and isAnswered from the first response.
	isResolving, isConnected, isAnswered atomic.Bool
	// responseTimer, unless nil, cancels the handshake after slowHandshakeTimeout without a response.
	responseTimer *time.Timer
}

func newHandshake(options Options, hosts *hostDialer) *handshake {
	return &handshake{Options: options, hosts: hosts, start: time.Now()}
}

func (h *handshake) observeResponse() {
	if h.isAnswered.Store(true); h.responseTimer != nil {
		h.responseTimer.Reset(slowHandshakeTimeout)
	}
	if h.Budget != nil && time.Since(h.start) > DialTimeout && !h.Budget.IsAwaitingLoginTurn() {
		h.Budget.ObserveLateResponse()
	}
}

func (h *handshake) dialSocket(ctx context.Context, address string) (Socket, error) {
	if h.DialSocket != nil {
		return h.DialSocket(ctx, address)
	}
	return h.hosts.dial(ctx, address, &h.isResolving)
}

// beginLogin lets other logins wait twice as long as the device has needed so far, and at least DialTimeout.
func (h *handshake) beginLogin(ctx context.Context) (finish func(error), err error) {
	if h.Budget == nil {
		return func(error) {}, nil
	}
	finish, err = h.Budget.BeginLogin(ctx, h.Username, h.Password, max(DialTimeout, 2*time.Since(h.start)))
	if IsLoginRejected(err) {
		err = &loginError{err, true}
	}
	return finish, err
}
