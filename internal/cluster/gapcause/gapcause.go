// Package gapcause decides why an interval of a camera's log has no video.
//
// A capture node reports only what it has observed: that its session lacked frames from some time, with which symptom,
// and whether it was otherwise as timely as its peers. It never revises that. Each observation becomes a claim with a
// rank, and at each instant the latest claim applies, of simultaneous ones that with the highest rank:
//
//	observation                                       claim
//	the node's own pause, or a lack of credit         that cause, unless another node wrote the video around the hole
//	an answer of the camera: a refusal, bad frames    that cause
//	silence or no connection, which is confirmed      that cause
//	the same, by a node that lost the camera as slow  capture_stalled
//	the same, at the replacement of a failed owner    none
//	the same, otherwise                               that cause
//	a new owner's refused session, after a claim that
//	  the camera was silent or unreachable            none, since no other node had a session
//	any other handover                                that cause, with the lowest rank
//	none, because the owner is down                   capture_failover
//
// Silence is confirmed by its Gap.IsConfirmed, or if both the failed owner and the next recorder observed it. Gateways
// list and announce gaps by these rules, and a new owner applies them to the gap that it announces.
package gapcause

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// MaxHandoverDuration bounds a first connection attempt, and the replacement of an owner.
const MaxHandoverDuration = 15 * time.Second

// Observation is the part of a gap event that gives a cause.
type Observation struct {
	Time clock.Time
	Gap  *cluster.Gap
	Node string // whose session had the gap, or empty
}

// Hole is an interval without video, with what the camera's epochs say about its owners. An unknown node is empty.
type Hole struct {
	clock.Interval
	// Recorder recorded the video after the hole. IsWithinEpoch is true if the video before it is of the same epoch.
	Recorder      string
	IsWithinEpoch bool
	// FailedOwner lost the camera by an unplanned move during the hole.
	FailedOwner string
	// IsFailover is true if the hole ended with such a move, and is no longer than MaxHandoverDuration.
	IsFailover bool
	// SlowOwner lost the camera within MaxHandoverDuration of the hole's start, for a cluster.MoveReason with IsSlowOwner.
	SlowOwner string
}

// Rank decides between claims with the same time: the highest one applies.
type Rank int

// Ranks. The event that ends a gap knows more than the one that began it.
const (
	RankDerived Rank = iota
	rankCamera
	rankCameraEnd
	rankCluster
	rankClusterEnd
	RankCurrent
)

// Claim gives the cause from its time until the next claim.
type Claim struct {
	Time    clock.Time
	Cause   cluster.GapCause
	Message string
	Rank    Rank
}

// ClaimOwnerDown returns the claim for the time from downSince, in which no node observes the camera.
func ClaimOwnerDown(downSince clock.Time) Claim {
	return Claim{downSince, cluster.CauseCaptureFailover, "the camera's capture node is down", RankCurrent}
}

// Part is a part of a hole with one cause.
type Part struct {
	clock.Interval
	Cause   cluster.GapCause
	Message string
}

// AppendClaims appends the claims of the observations that may explain h. They are in time order.
func AppendClaims(claims []Claim, h Hole, observations []Observation) []Claim {
	isSeenTwice := h.FailedOwner != "" && h.Recorder != "" && h.Recorder != h.FailedOwner &&
		h.hasLostConnection(h.FailedOwner, observations) && h.hasLostConnection(h.Recorder, observations)
	isCameraLost := false
	for _, observed := range observations {
		gap, node := observed.Gap, observed.Node
		claim := Claim{max(observed.Time, h.Start), gap.Cause, gap.Message, getRank(gap.Cause, gap.End != 0)}
		switch {
		case h.isWithdrawn(observed):
			continue
		case gap.Cause == cluster.CauseCaptureStalled && h.IsWithinEpoch && node != "" && h.Recorder != "" && node != h.Recorder:
			continue
		case isCameraLost && node != "" && (gap.Cause == cluster.CauseDiscontinuity || gap.Cause == cluster.CauseCaptureFailover):
			continue
		case !gap.Cause.IsConnectionFailure(), gap.IsConfirmed, isSeenTwice:
		case node != "" && node == h.SlowOwner:
			claim.Cause, claim.Message = cluster.CauseCaptureStalled, "capture node "+node+" fell behind its peers, and lost the camera"
		case h.IsFailover, node != "" && node == h.FailedOwner:
			continue
		}
		if claims = append(claims, claim); claim.Rank != RankDerived || claim.Time > h.Start {
			isCameraLost = claim.Cause.IsConnectionFailure()
		}
	}
	return claims
}

// Resolve divides interval by claims, of which one must be at its start. It sorts them.
func Resolve(interval clock.Interval, claims []Claim) (parts []Part) {
	slices.SortStableFunc(claims, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Rank, b.Rank)) })
	for index, claim := range claims {
		end := interval.End
		if index+1 < len(claims) {
			end = min(claims[index+1].Time, end)
		}
		if claim.Time < end {
			parts = append(parts, Part{clock.Interval{Start: claim.Time, End: end}, claim.Cause, claim.Message})
		}
	}
	return parts
}

func (h Hole) isWithdrawn(observed Observation) bool {
	return observed.Gap.End != 0 && observed.Gap.End <= h.Start
}

func (h Hole) hasLostConnection(node string, observations []Observation) bool {
	return slices.ContainsFunc(observations, func(observed Observation) bool {
		return observed.Node == node && observed.Gap.Cause.IsConnectionFailure() && !h.isWithdrawn(observed)
	})
}

func getRank(cause cluster.GapCause, hasEnd bool) Rank {
	rank := rankCluster
	switch {
	case cause == cluster.CauseStarting, cause == cluster.CauseCaptureFailover, cause == cluster.CauseDiscontinuity:
		return RankDerived // A new owner does not know why the video stopped.
	case cause.IsCameraFault():
		rank = rankCamera
	}
	if hasEnd {
		rank++
	}
	return rank
}
