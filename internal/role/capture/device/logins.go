package device

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

const (
	// Devices lock an account after a few failed logins, so the time between those doubles in this range.
	minLoginDelay, maxLoginDelay = 2 * time.Second, time.Minute
	// acceptanceValidity covers the time from a login to its session's first frame.
	acceptanceValidity = 10 * time.Second
	// rejectedStreamDelay gives the next login to a stream that has not been rejected, since a device may deny one channel.
	rejectedStreamDelay = time.Second
)

type credentials struct{ username, password string }

// loginGate is shared by the streams of a device that have the same credentials. While those are known to work, a
// rejection concerns only its stream, whose rtsp.Client has a backoff of its own.
type loginGate struct {
	credentials
	streams    map[*Stream]struct{}
	acceptedAt time.Time

	// isNew is true until credentials that an admin has just entered are first accepted.
	isNew          bool
	turns          loginTurns
	rejectionCount int // on this node
	rejection      error
	// trialEnd is closed when the login in progress has its result. The others wait for it until trialDeadline.
	trialEnd      chan struct{}
	trialDeadline time.Time
}

func (g *loginGate) isKnownToWork(now time.Time) bool {
	if now.Sub(g.acceptedAt) < acceptanceValidity || now.Sub(g.turns.acceptedElsewhereAt) < exchangeDuration {
		return true
	}
	for stream := range g.streams {
		if stream.isReceiving.Load() {
			return true
		}
	}
	return false
}

// SetCredentials precedes each dial. Credentials that an admin has just entered, on many nodes at once, wait for this
// node's turn. Others have probably worked before, and are tried at once.
func (s *Stream) SetCredentials(username, password string, areNew bool) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	key := credentials{username, password}
	if s.login != nil && s.login.credentials == key {
		return
	}
	s.leaveLoginGate()
	if s.device.logins[key] == nil {
		s.device.logins[key] = &loginGate{
			credentials: key, streams: map[*Stream]struct{}{}, isNew: areNew, rejection: rtsp.ErrLoginRejectedElsewhere,
			turns: loginTurns{key: buildLoginKey(s.options.Address, key)},
		}
	}
	s.login, s.wasRejected = s.device.logins[key], false
	s.login.streams[s] = struct{}{}
}

func (s *Stream) leaveLoginGate() {
	if s.login == nil {
		return
	}
	if delete(s.login.streams, s); len(s.login.streams) == 0 {
		delete(s.device.logins, s.login.credentials)
	}
}

// CheckLogin implements rtsp.Budget.
func (s *Stream) CheckLogin(username, password string) error {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return s.checkGate(s.device.logins[credentials{username, password}], time.Now())
}

// checkGate requires the mutex. gate may be nil.
func (s *Stream) checkGate(gate *loginGate, now time.Time) error {
	if gate == nil || gate.turns.rejectionCount == 0 {
		return nil
	}
	turn := gate.turns.getTurn()
	for other := range gate.streams {
		if s.wasRejected && !other.wasRejected {
			turn = turn.Add(rejectedStreamDelay)
			break
		}
	}
	if now.Before(turn) && !gate.isKnownToWork(now) {
		return gate.rejection
	}
	return nil
}

// BeginLogin implements rtsp.Budget.
func (s *Stream) BeginLogin(ctx context.Context, username, password string, timeout time.Duration) (func(error), error) {
	s.waitForMainStreams(ctx)
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	gate := s.device.logins[credentials{username, password}]
	if gate == nil { // The stream's credentials have changed since the handshake began.
		return func(error) {}, nil
	}
	for ctx.Err() == nil {
		now := time.Now()
		if gate.isKnownToWork(now) {
			return func(err error) { s.finishLogin(gate, nil, err) }, nil
		}
		if err := s.checkGate(gate, now); err != nil {
			return nil, err
		}
		if gate.isNew && !gate.turns.isShared {
			gate.turns.startRound(0, now)
			gate.turns.lineUp(now)
		}
		var trialEnd chan struct{}
		waitDuration := claimPollInterval
		switch {
		case gate.isNew && now.Before(gate.turns.getTurn()):
			s.turnAwaitedAt = now
		case now.Before(gate.trialDeadline):
			trialEnd, waitDuration = gate.trialEnd, gate.trialDeadline.Sub(now)
		default:
			trialEnd = make(chan struct{})
			gate.trialEnd, gate.trialDeadline = trialEnd, now.Add(timeout)
			return func(err error) { s.finishLogin(gate, trialEnd, err) }, nil
		}
		s.registry.mutex.Unlock()
		select {
		case <-trialEnd:
		case <-time.After(waitDuration):
		case <-ctx.Done():
		}
		s.registry.mutex.Lock()
	}
	return nil, ctx.Err()
}

// IsAwaitingLoginTurn implements rtsp.Budget.
func (s *Stream) IsAwaitingLoginTurn() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return time.Since(s.turnAwaitedAt) < rtsp.DialTimeout
}

// finishLogin takes the result of a login. trialEnd is nil if the credentials were known to work when it began.
func (s *Stream) finishLogin(gate *loginGate, trialEnd chan struct{}, err error) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	now := time.Now()
	s.wasRejected = rtsp.IsLoginRejected(err)
	if err == nil {
		if gate.turns.isShared {
			gate.turns = loginTurns{key: gate.turns.key, acceptedAt: now}
		}
		gate.acceptedAt, gate.rejectionCount, gate.isNew = now, 0, false
	} else if s.wasRejected && trialEnd != nil {
		gate.rejectionCount, gate.rejection = gate.rejectionCount+1, err
		gate.turns.startRound(gate.turns.rejectionCount+1, now)
		gate.turns.lineUp(now)
	}
	if trialEnd != nil {
		close(trialEnd)
		if gate.trialEnd == trialEnd {
			gate.trialDeadline = time.Time{}
		}
	}
}
