package device

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// Rank orders the sessions of a device. The lowest yields first.
type Rank int

// Ranks. Those below RankRequired yield to the claim of a RankRecording stream.
const (
	RankStandby Rank = iota
	RankAnalysis
	RankPriorityAnalysis
	// RankRequired neither yields nor claims. It may be the only session that has a camera's video.
	RankRequired
	RankRecording
)

const (
	// claimDelay lets a previous owner close its session.
	claimDelay = 2 * time.Second
	// A claim lasts claimDuration. A channel without video can be refused alike, so the pause before the next one doubles.
	claimDuration                = 10 * time.Second
	minClaimPause, maxClaimPause = 5 * time.Second, 10 * time.Minute
	// roundDuration lets a claimant take a freed session and report that. Each rank waits one round longer than the one
	// below, so that the lower ranks of other nodes yield first.
	roundDuration     = time.Second
	claimPollInterval = 100 * time.Millisecond
)

// claimSchedule says when a stream that is refused for a session limit asks others to yield.
type claimSchedule struct {
	start time.Time // of the current or next claim; zero unless the stream is refused
	pause time.Duration
}

// yieldState is a node's answer to the current claims on a device.
type yieldState struct {
	claimedSince, nextRound time.Time
	isProbing               bool
	// Sessions yield until yieldCount is twice the highest count of claims, since others may take some of them.
	yieldCount, maxClaimCount int
}

// ObserveFrame is called for each frame, and returns an error if the session must end.
func (s *Stream) ObserveFrame() error {
	if !s.isReceiving.Load() {
		s.registry.mutex.Lock()
		s.claim, s.lacksSession, s.needsSession = claimSchedule{}, false, true
		s.isReceiving.Store(true)
		s.registry.mutex.Unlock()
	}
	if s.mustYield.Load() && s.mustYield.Swap(false) && s.options.GetRank() < RankRequired {
		return errYieldedToClaim
	}
	return s.checkConflict()
}

// mayBeSessionLimit counts a closed connection only where a limit is likely, since a camera that reboots closes it too.
func mayBeSessionLimit(err error, isLimitLikely bool) bool {
	return rtsp.IsSessionLimit(err) || isLimitLikely && rtsp.MayBeSessionLimit(err)
}

// EndAttempt takes the error with which a dial or a session has ended.
func (s *Stream) EndAttempt(err error) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.isReceiving.Store(false)
	s.mustYield.Store(false)
	s.conflict.isAtLimit.Store(false)
	isRefused := mayBeSessionLimit(err, s.getDeclaredLimit().MaxSessions > 0)
	s.lacksSession = isRefused || IsYield(err)
	s.needsSession = s.lacksSession
	if s.options.GetRank() != RankRecording {
		s.claim = claimSchedule{}
	} else if isRefused && s.claim.start.IsZero() {
		s.claim = claimSchedule{time.Now().Add(claimDelay), minClaimPause}
	}
}

// WaitForSession precedes each dial. It keeps the stream from taking a session that is freed for another, and fails if the
// declared limit leaves it none.
func (s *Stream) WaitForSession(ctx context.Context) error {
	for s.mustWait() && ctx.Err() == nil {
		concurrency.Sleep(ctx, claimPollInterval)
	}
	return s.checkDeclaredLimit()
}

func (s *Stream) mustWait() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return s.options.Channel.isYielding(time.Now()) && s.options.GetRank() != RankRecording ||
		s.lacksSession && s.isClaimedByOtherCamera() && s.options.GetRank() < RankRequired
}

// isClaimedByOtherCamera disregards a claim of the stream's own camera, which checkConflict serves.
func (s *Stream) isClaimedByOtherCamera() bool {
	claimCount := s.device.total.ClaimCount
	if slices.Contains(s.device.claimants, s.options.Camera) {
		claimCount--
	}
	return claimCount > 0
}

// updateClaimants advances the streams' schedules, and returns the number of current claims.
func (d *device) updateClaimants(now time.Time) int {
	d.claimants = d.claimants[:0]
	for stream := range d.streams {
		switch claim := &stream.claim; {
		case claim.start.IsZero() || now.Before(claim.start):
		case now.Sub(claim.start) >= claimDuration:
			claim.start, claim.pause = now.Add(claim.pause), min(2*claim.pause, maxClaimPause)
		case stream.lacksSession && stream.options.GetRank() == RankRecording:
			d.claimants = append(d.claimants, stream.options.Camera)
		}
	}
	return len(d.claimants)
}

// serveClaims starts a round if one is due. A round first asks for a second session of a stream that would yield. Only if
// the device refuses that too is its limit the obstacle, and not the claimant's channel.
func (d *device) serveClaims(now time.Time) {
	state := &d.yields
	if d.total.ClaimCount == 0 {
		*state = yieldState{isProbing: state.isProbing}
		return
	}
	state.claimedSince, state.maxClaimCount = cmp.Or(state.claimedSince, now), max(state.maxClaimCount, d.total.ClaimCount)
	if state.isProbing || now.Before(state.nextRound) || state.yieldCount >= 2*state.maxClaimCount {
		return
	}
	candidates := d.listYieldCandidates(now)
	if len(candidates) == 0 {
		return
	}
	probed := candidates[0]
	state.isProbing = true
	probed.probes.Go(func() {
		isAtLimit := mayBeSessionLimit(probed.options.ProbeSession(probed.ctx, probed), probed.getDeclaredLimit().MaxSessions > 0)
		probed.registry.mutex.Lock()
		defer probed.registry.mutex.Unlock()
		state.isProbing, state.nextRound = false, time.Now().Add(roundDuration)
		if isAtLimit {
			for _, stream := range d.listYieldCandidates(time.Now()) {
				stream.mustYield.Store(true)
				state.yieldCount++
			}
		}
	})
}

// listYieldCandidates returns at most one session for each claim, lowest rank first.
func (d *device) listYieldCandidates(now time.Time) (candidates []*Stream) {
	maxRank := min(Rank(now.Sub(d.yields.claimedSince)/roundDuration), RankRequired-1)
	ranks := map[*Stream]Rank{}
	for stream := range d.streams {
		if rank := stream.options.GetRank(); rank <= maxRank && stream.isReceiving.Load() && !stream.mustYield.Load() &&
			stream.isClaimedByOtherCamera() {
			candidates, ranks[stream] = append(candidates, stream), rank
		}
	}
	slices.SortFunc(candidates, func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a.options.Camera, b.options.Camera))
	})
	return candidates[:min(len(candidates), d.total.ClaimCount)]
}
