package control

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	expiryStepCount   = placement.ExpiryStepCount
	maxExpiryInterval = placement.MaxExpiryInterval
	// maxClockStepCount bounds retentionState.ClockSteps. Beyond it, the two oldest steps become one.
	maxClockStepCount = 32
)

// retentionState is the committed state from which the leader computes Settings.ExpiryTime.
type retentionState struct {
	// ClockSteps are the intervals of cluster time that no monotonic clock measured and no admin confirmed, in order.
	ClockSteps []clock.Interval `cbor:"ClockSteps,omitempty"`
	// Requested is a changed --retention that waits for a confirmation.
	Requested *time.Duration `cbor:"Requested,omitempty"`
	// IsFrozen stops the expiry time after a loss of control state, which may have had a longer retention.
	IsFrozen bool `cbor:"IsFrozen,omitempty"`
	// ConfirmedRevision is when an admin last ended a freeze. An older copy of the state starts no new one.
	ConfirmedRevision int64 `cbor:"ConfirmedRevision,omitempty"`
	// DiskSpaceLimit is the result of computeDiskSpaceLimit at the last commit of the expiry time.
	DiskSpaceLimit float64 `cbor:"DiskSpaceLimit,omitempty"`
	// CommittedAt is when the expiry time was last committed.
	CommittedAt clock.Time `cbor:"CommittedAt,omitempty"`
}

// retentionPolicy decides the retention and the expiry time, and keeps the clock steps that delay expiry.
type retentionPolicy struct {
	store         *stateStore
	monitor       *monitor
	clock         *clock.Clock
	logger        *slog.Logger
	config        Config
	auditSchedule *auditSchedule
	space         *spaceEstimator

	// pendingChangeCount is the number of cameras with RetentionChange.IsPending, or more.
	pendingChangeCount int
	// limitedSince is when findExpiryLimits began to delay an expiry time, or zero.
	limitedSince clock.Time
}

func getRevisionTime(revision int64) clock.Time {
	return clock.Time(revision * int64(time.Microsecond))
}

// initializeRetention is part of a leader's first transaction. lastRevision is zero in a new cluster.
func (r *retentionPolicy) initializeRetention(lastRevision int64) {
	settings, lastCommit := &r.store.header.Settings, getRevisionTime(lastRevision)
	if lastRevision == 0 {
		settings.Retention = time.Duration(r.config.Retention)
	}
	r.monitor.raiseClock(lastCommit)
	// A new state is given a step too, because record nodes may still have the video of a lost one.
	if lastRevision == 0 || !r.monitor.isClockMeasured() {
		r.addClockStep(clock.Interval{Start: lastCommit, End: r.clock.Now()})
	}
	isUpgrade := settings.LeaderRevision == 0
	settings.LeaderRevision = r.store.header.Revision
	if isUpgrade && settings.Retention > 0 {
		settings.ExpiryTime = subtractMeasuredTime(r.clock.Now(), settings.Retention, r.store.header.Retention.ClockSteps)
	}
}

// enforceClockFloor keeps the clock from staying below stored video. It records the step in one transaction and takes
// it in the next call, so that a failed commit cannot leave an unrecorded step.
func (r *retentionPolicy) enforceClockFloor() {
	if steps := r.store.header.Retention.ClockSteps; len(steps) > 0 {
		r.monitor.raiseClock(steps[len(steps)-1].End)
	}
	if step := r.monitor.getCorrectingStep(); step > 0 {
		r.logger.Warn("stepping the cluster clock forward to the clock of most machines", "step", step)
		r.addClockStep(clock.Interval{Start: r.clock.Now(), End: r.clock.Now().Add(step + maintenanceInterval)})
	}
	var newest clock.Time
	for _, report := range r.space.listRecordReports() {
		newest = max(newest, report.NewestVideo)
	}
	if now := r.clock.Now(); newest.Sub(now) > wallClockTolerance {
		r.logger.Warn("stepping the cluster clock forward to the newest stored video", "step", newest.Sub(now))
		r.addClockStep(clock.Interval{Start: now, End: newest})
	}
}

func (r *retentionPolicy) addClockStep(step clock.Interval) {
	steps := r.store.header.Retention.ClockSteps
	for len(steps) > 0 && steps[len(steps)-1].End >= step.Start {
		last := steps[len(steps)-1]
		step = clock.Interval{Start: min(step.Start, last.Start), End: max(step.End, last.End)}
		steps = steps[:len(steps)-1]
	}
	steps = append(slices.Clone(steps), step)
	if len(steps) > maxClockStepCount {
		steps[1].Start, steps = steps[0].Start, steps[1:]
	}
	r.store.markChanged(headerKey)
	r.store.header.Retention.ClockSteps = steps
}

// subtractMeasuredTime returns the cluster time that precedes end by duration outside steps, or zero.
func subtractMeasuredTime(end clock.Time, duration time.Duration, steps []clock.Interval) clock.Time {
	for _, step := range slices.Backward(steps) {
		measured := max(end.Sub(step.End), 0)
		if measured >= duration {
			break
		}
		end, duration = min(end, step.Start), duration-measured
	}
	return max(end.Add(-duration), 0)
}

// sumClockSteps returns the length of the parts of steps that follow start.
func sumClockSteps(steps []clock.Interval, start clock.Time) (sum time.Duration) {
	for _, step := range steps {
		sum += max(step.End.Sub(max(step.Start, start)), 0)
	}
	return sum
}

// computeExpiry returns the expiry time that retention gives at now.
func (r *retentionPolicy) computeExpiry(retention time.Duration, now clock.Time, steps []clock.Interval) clock.Time {
	if retention > 0 {
		return subtractMeasuredTime(now, retention, steps)
	}
	return min(r.space.computeBudgetExpiry(), now)
}

// advanceExpiry commits the expiry time of now, if the previous commit is old enough.
func (r *retentionPolicy) advanceExpiry(now clock.Time) {
	settings, state := &r.store.header.Settings, &r.store.header.Retention
	if state.IsFrozen {
		return
	}
	expiryTime := max(settings.ExpiryTime, r.computeExpiry(settings.Retention, now, state.ClockSteps))
	interval := maxExpiryInterval
	if expiryTime > settings.ExpiryTime {
		interval = placement.ComputeExpiryInterval(cmp.Or(settings.Retention, now.Sub(expiryTime)))
	}
	ownExpiries, shortestRetention := r.computeOwnExpiries(now)
	if shortestRetention != 0 {
		interval = min(interval, placement.ComputeExpiryInterval(shortestRetention))
	}
	next := *settings
	next.ExpiryTime, next.OwnExpiries = expiryTime, ownExpiries
	if !r.restrictExpiries(&next, now.Sub(state.CommittedAt) >= interval) {
		return
	}
	r.store.markChanged(headerKey)
	settings.ExpiryTime, state.CommittedAt, state.DiskSpaceLimit = next.ExpiryTime, now, r.space.computeDiskSpaceLimit()
	settings.OwnExpiries = next.OwnExpiries
	// The step of a new state precedes every event of a new cluster.
	unconfirmed := sumClockSteps(state.ClockSteps, getCreationTime(state.ClockSteps))
	settings.ConfirmedTime = max(settings.ConfirmedTime, now.Add(-unconfirmed))
}

// getCreationTime returns the end of the step that a new state starts with, or zero once that is confirmed.
func getCreationTime(steps []clock.Interval) clock.Time {
	if len(steps) == 0 || steps[0].Start != 0 {
		return 0
	}
	return steps[0].End
}
