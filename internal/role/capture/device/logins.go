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

	rejectionCount int
	rejectedAt     time.Time
	rejection      error
	// trialEnd is closed when the login in progress has its result. The others wait for it until trialDeadline.
	trialEnd      chan struct{}
	trialDeadline time.Time
}

func (g *loginGate) isKnownToWork(now time.Time) bool {
	if now.Sub(g.acceptedAt) < acceptanceValidity {
		return true
	}
	for stream := range g.streams {
		if stream.isReceiving.Load() {
			return true
		}
	}
	return false
}

func (d *device) countRejectedLogins() (count int) {
	for _, gate := range d.logins {
		count += min(gate.rejectionCount, 1)
	}
	return count
}

// SetCredentials precedes each dial. Credentials that no stream of the device has used are tried at once.
func (s *Stream) SetCredentials(username, password string) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	key := credentials{username, password}
	if s.login != nil && s.login.credentials == key {
		return
	}
	s.leaveLoginGate()
	if s.device.logins[key] == nil {
		s.device.logins[key] = &loginGate{credentials: key, streams: map[*Stream]struct{}{}}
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
	if gate == nil || gate.rejectionCount == 0 {
		return nil
	}
	delay := computeSharedDelay(gate.rejectionCount, s.device.total.RejectedLoginCount, minLoginDelay, maxLoginDelay)
	for other := range gate.streams {
		if s.wasRejected && !other.wasRejected {
			delay += rejectedStreamDelay
			break
		}
	}
	if now.Sub(gate.rejectedAt) < delay && !gate.isKnownToWork(now) {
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
		if !now.Before(gate.trialDeadline) {
			trialEnd := make(chan struct{})
			gate.trialEnd, gate.trialDeadline = trialEnd, now.Add(timeout)
			return func(err error) { s.finishLogin(gate, trialEnd, err) }, nil
		}
		trialEnd, deadline := gate.trialEnd, time.After(gate.trialDeadline.Sub(now))
		s.registry.mutex.Unlock()
		select {
		case <-trialEnd:
		case <-deadline:
		case <-ctx.Done():
		}
		s.registry.mutex.Lock()
	}
	return nil, ctx.Err()
}

// finishLogin takes the result of a login. trialEnd is nil if the credentials were known to work when it began.
func (s *Stream) finishLogin(gate *loginGate, trialEnd chan struct{}, err error) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	now := time.Now()
	s.wasRejected = rtsp.IsLoginRejected(err)
	if err == nil {
		gate.acceptedAt, gate.rejectionCount = now, 0
	} else if s.wasRejected && trialEnd != nil {
		gate.rejectionCount, gate.rejectedAt, gate.rejection = gate.rejectionCount+1, now, err
	}
	if trialEnd != nil {
		close(trialEnd)
		if gate.trialEnd == trialEnd {
			gate.trialDeadline = time.Time{}
		}
	}
}
