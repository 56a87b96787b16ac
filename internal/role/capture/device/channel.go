package device

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// yieldDuration covers two connection attempts of the stream that is refused.
	yieldDuration = 1200 * time.Millisecond
	// The refusal may have another reason than the limit, so each further yield waits yieldBackoffFactor times as long.
	yieldBackoffFactor = 8
	// conflictProbeInterval follows a probe that has found the camera below its limit.
	conflictProbeInterval = 10 * time.Second
)

// Channel is shared by a node's streams of one camera. The zero value is ready for use.
type Channel struct {
	// yieldEnd is that of their latest yield. The camera may limit both streams together, so only an owner's main stream
	// dials before it.
	yieldEnd atomic.Pointer[time.Time]
}

func (c *Channel) isYielding(now time.Time) bool {
	if c == nil {
		return false
	}
	end := c.yieldEnd.Load()
	return end != nil && now.Before(*end)
}

// Conflict says whether a camera refuses a session that precedes a stream's own, on any node.
type Conflict struct {
	Exists bool
	// MayYield is false while the stream's session is needed nevertheless.
	MayYield bool
}

// conflictState belongs to a stream's goroutine, except for the atomic fields.
type conflictState struct {
	// probeTime is when the next probe is due. It is zero until the first frame of a conflict or after a yield.
	probeTime            time.Time
	yieldCount           int // during the current conflict
	isProbing, isAtLimit atomic.Bool
	yieldedAt            atomic.Pointer[time.Time]
}

// checkConflict ends the stream's session for another of its camera. As for a claim, it first asks for a second session of
// this stream, which a camera below its limit grants.
func (s *Stream) checkConflict() error {
	if s.options.GetConflict == nil {
		return nil
	}
	state, conflict := &s.conflict, s.options.GetConflict()
	isAtLimit := state.isAtLimit.Load() && state.isAtLimit.Swap(false)
	if !conflict.Exists {
		state.probeTime, state.yieldCount = time.Time{}, 0
		return nil
	}
	switch now := time.Now(); {
	case !conflict.MayYield:
	case isAtLimit:
		state.probeTime, state.yieldCount = time.Time{}, state.yieldCount+1
		state.yieldedAt.Store(&now)
		s.options.Channel.yieldEnd.Store(new(now.Add(yieldDuration)))
		return errYieldedInChannel
	case state.probeTime.IsZero():
		delay := yieldDuration
		for range state.yieldCount {
			delay *= yieldBackoffFactor
		}
		state.probeTime = now.Add(delay)
	case !now.Before(state.probeTime) && state.isProbing.CompareAndSwap(false, true):
		state.probeTime = now.Add(conflictProbeInterval)
		s.probes.Go(func() {
			defer state.isProbing.Store(false)
			state.isAtLimit.Store(mayBeSessionLimit(s.options.ProbeSession(s.ctx, s), true))
		})
	}
	return nil
}

// HasYieldedWithin reports whether the stream has left a session to another of its camera until less than duration ago.
func (s *Stream) HasYieldedWithin(duration time.Duration) bool {
	yieldedAt := s.conflict.yieldedAt.Load()
	return yieldedAt != nil && time.Since(*yieldedAt) < yieldDuration+duration
}

// DeclaredLimit is the admin's statement of how many sessions a device serves.
type DeclaredLimit struct {
	MaxSessions int // zero if unknown
	// PrecedingCount is the number of the camera's sessions that come before this one, on any node.
	PrecedingCount int
}

func (s *Stream) getDeclaredLimit() DeclaredLimit {
	if s.options.GetDeclaredLimit == nil {
		return DeclaredLimit{}
	}
	return s.options.GetDeclaredLimit()
}

// checkDeclaredLimit fails if the sessions that are known to precede the stream use up the limit. Of other cameras, only
// this node's are known. Claims correct the rest.
func (s *Stream) checkDeclaredLimit() error {
	limit := s.getDeclaredLimit()
	if limit.MaxSessions == 0 || limit.PrecedingCount == 0 {
		return nil
	}
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	rank := min(s.options.GetRank(), RankRequired-1)
	for other := range s.device.streams {
		if other.options.Camera != s.options.Camera && other.needsSession && other.options.GetRank() > rank {
			limit.PrecedingCount++
		}
	}
	if limit.PrecedingCount < limit.MaxSessions {
		return nil
	}
	s.conflict.yieldedAt.Store(new(time.Now()))
	return yieldError{fmt.Sprintf("max_sessions is %d, and more important streams need all of them", limit.MaxSessions)}
}

// yieldError says why a stream leaves a session to another.
type yieldError struct{ message string }

func (e yieldError) Error() string { return e.message }

var (
	errYieldedToClaim = yieldError{
		"the session was closed, because the device is at its session limit and another channel is not recorded",
	}
	errYieldedInChannel = yieldError{
		"the session was closed, because the camera is at its session limit and refuses a more important one",
	}
)

// IsYield reports whether err has ended or prevented a session for the sake of another.
func IsYield(err error) bool {
	_, isYield := errors.AsType[yieldError](err)
	return isYield
}
