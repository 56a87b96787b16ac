package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// A round starts no job after maxRoundTime, so that it acts on recent inventories.
	maxRoundTime = 10 * time.Second
	// The limits on concurrent copy jobs and concurrent calls to the control plane.
	maxConcurrentJobs    = 4
	maxConcurrentChanges = 16
)

// round is the work that one comparison of inventories found.
type round struct {
	jobs                          []job
	nodesetChanges                []func(context.Context) error
	singleCopyBytes, pendingBytes int64
	isIncomplete                  bool
}

// runRound compares inventories and copies for a limited time.
func (r *Repairer) runRound(ctx context.Context) (isComplete, hasProgressed bool) {
	var work round
	for _, s := range r.surveyEpochs(ctx) {
		if err := r.planEpoch(ctx, s, &work); err != nil {
			r.logFailure(ctx, "planning repair failed", err)
			work.isIncomplete = true
		}
	}
	r.progress.setBacklog(work.singleCopyBytes, work.pendingBytes)
	r.changeNodesets(ctx, work.nodesetChanges)
	return !work.isIncomplete, r.runJobs(ctx, work.jobs)
}

func (r *Repairer) planEpoch(ctx context.Context, s *survey, work *round) error {
	deficits, err := r.removeExpired(ctx, s, s.listDeficits())
	if err != nil {
		return err
	}
	local := s.holdings[s.self]
	lacksDestination := false
	for _, missing := range deficits {
		if missing.source != s.self {
			continue
		}
		size := missing.getLength() * max(local.MeanSegmentBytes, 1)
		work.pendingBytes += size
		if len(missing.holders) == 1 {
			work.singleCopyBytes += size
		}
		if !s.hasSilentMember {
			jobs := s.listJobs(missing)
			work.jobs, lacksDestination = append(work.jobs, jobs...), lacksDestination || len(jobs) == 0
		}
	}
	work.isIncomplete = work.isIncomplete || len(deficits) > 0 || local.isLeaving()
	// Fencing depends on a fixed nodeset, so it changes only after the final seal.
	if s.epoch.Seal == nil || s.epoch.Seal.ExtendableUntil != 0 {
		return nil
	}
	lacksSuccessor := local.isLeaving() && len(s.epoch.Nodeset) <= 2
	if unusable := s.listUnusableMembers(); lacksSuccessor || lacksDestination && len(unusable) > 0 {
		work.nodesetChanges = append(work.nodesetChanges, func(ctx context.Context) error {
			_, err := r.control.ExtendNodeset(ctx, s.camera.ID, s.epoch.Number, unusable...)
			return err
		})
	}
	if local.isLeaving() && !lacksSuccessor && len(deficits) == 0 {
		work.nodesetChanges = append(work.nodesetChanges, func(ctx context.Context) error {
			_, err := r.control.ShrinkNodeset(ctx, s.camera.ID, s.epoch.Number, s.self)
			return err
		})
	}
	return nil
}

// getRetentionCutoff returns the time up to which video is past its retention, or zero.
func (r *Repairer) getRetentionCutoff() clock.Time {
	if retention := r.control.GetSettings().Retention; retention > 0 {
		return r.env.Clock.Now().Add(-retention)
	}
	return 0
}

// removeExpired removes from deficits the video that has expired and is not held.
func (r *Repairer) removeExpired(ctx context.Context, s *survey, deficits []deficit) ([]deficit, error) {
	if len(deficits) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var heldSpans []span
	for _, hold := range s.camera.Holds {
		held, err := r.findHeldSpan(ctx, s, hold.Interval)
		if err != nil {
			return nil, err
		}
		if held.getLength() > 0 {
			heldSpans = append(heldSpans, held)
		}
	}
	slices.SortFunc(heldSpans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	unexpired, err := r.findSpan(ctx, s, clock.Interval{
		Start: s.getExpiryTime(r.getRetentionCutoff()), End: clock.MaxTime,
	})
	return clipDeficits(deficits, heldSpans, unexpired.first), err
}

// findHeldSpan is findSpan for a hold, with the contiguous segments back to the preceding keyframe.
func (r *Repairer) findHeldSpan(ctx context.Context, s *survey, hold clock.Interval) (span, error) {
	for _, run := range s.holdings[s.self].Runs {
		if run.Interval().Contains(hold.Start) {
			extended, err := r.store.ExtendToKeyframe(ctx, s.camera.ID, s.epoch.Number, hold)
			if err != nil {
				return span{}, err
			}
			hold.Start = max(extended.Start, run.Start)
		}
	}
	return r.findSpan(ctx, s, hold)
}

// findSpan returns a span that contains exactly those local segments of an epoch that overlap interval.
func (r *Repairer) findSpan(ctx context.Context, s *survey, interval clock.Interval) (span, error) {
	result := span{math.MaxInt64, math.MaxInt64}
	first, err := r.store.ListHeaders(ctx, s.camera.ID, s.epoch.Number, 0, interval, 1)
	if len(first) == 0 {
		return result, err
	}
	result.first = first[0].Sequence
	next, err := r.store.ListHeaders(ctx, s.camera.ID, s.epoch.Number, 0,
		clock.Interval{Start: interval.End, End: clock.MaxTime}, 1)
	if len(next) > 0 {
		result.end = next[0].Sequence
		if next[0].Start < interval.End {
			result.end++
		}
	}
	return result, err
}

func (r *Repairer) changeNodesets(ctx context.Context, changes []func(context.Context) error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentChanges)
	for _, change := range changes {
		calls.Go(func() error { return change(callContext) })
	}
	r.logFailure(ctx, "changing a nodeset failed", calls.Wait())
}

// runJobs copies held video first, and then the newest, which has the longest time left to be lost in.
func (r *Repairer) runJobs(ctx context.Context, jobs []job) (hasProgressed bool) {
	getUrgency := func(j job) clock.Time {
		if j.isHeld {
			return clock.MaxTime
		}
		return j.start
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(getUrgency(b), getUrgency(a)) })
	var workers errgroup.Group
	var hasSucceeded atomic.Bool
	workers.SetLimit(maxConcurrentJobs)
	for deadline := time.Now().Add(maxRoundTime); len(jobs) > 0 && time.Now().Before(deadline) &&
		ctx.Err() == nil; jobs = jobs[1:] {
		current := jobs[0]
		workers.Go(func() error {
			err := r.sendCopies(ctx, current)
			if err == nil {
				hasSucceeded.Store(true)
			}
			return err
		})
	}
	r.logFailure(ctx, "copying segments failed", workers.Wait())
	return hasSucceeded.Load()
}

// logFailure logs a non-nil error, unless the node is stopping.
func (r *Repairer) logFailure(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		r.logLimiter.Do(func() { r.env.Logger.Warn(message+"; repair retries it", "error", err) })
	}
}
