package repair

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A round starts no job after maxRoundTime, so that it acts on recent inventories.
	maxRoundTime = 10 * time.Second
	// The limits on concurrent copy jobs and concurrent calls to the control plane.
	maxConcurrentJobs    = 4
	maxConcurrentChanges = 16
)

// round is one comparison of inventories, with the work that it found.
type round struct {
	*Repairer
	targets       *Targets // nil until an epoch needs a copy
	jobs          []Job
	epochsToLeave []epochID
	backlog       cluster.RepairReport
	unplacedBytes int64
	isIncomplete  bool

	failureMutex sync.Mutex
	firstFailure error
	failureCount int
}

// runRound compares inventories and copies for a limited time.
func (r *Repairer) runRound(ctx context.Context) (isComplete, hasProgressed bool) {
	work, cameras := &round{Repairer: r}, r.Control.ListCameras()
	slices.SortFunc(cameras, func(a, b cluster.Camera) int { return cmp.Compare(a.ID, b.ID) })
	epochs, err := r.collectInventories(ctx, cameras)
	work.recordFailure(err)
	for _, inventory := range epochs {
		index, _ := slices.BinarySearchFunc(cameras, inventory.Camera, func(camera cluster.Camera, id string) int {
			return cmp.Compare(camera.ID, id)
		})
		work.addEpoch(ctx, &cameras[index], inventory)
	}
	if work.unplacedBytes > 0 {
		work.recordFailure(fmt.Errorf("no other record machine has space for %s: add a machine or disks",
			humanize.Bytes(uint64(work.unplacedBytes))))
	}
	r.progress.setBacklog(work.backlog)
	work.leaveNodesets(ctx)
	hasProgressed = work.runJobs(ctx)
	if ctx.Err() == nil {
		work.reportFailures()
	}
	return !work.isIncomplete && work.failureCount == 0, hasProgressed
}

// recordFailure counts a non-nil error. The round continues, and the next one retries.
func (r *round) recordFailure(err error) {
	if err != nil {
		r.failureMutex.Lock()
		defer r.failureMutex.Unlock()
		r.firstFailure = cmp.Or(r.firstFailure, err)
		r.failureCount++
	}
}

func (r *round) reportFailures() {
	r.progress.setFailure(r.firstFailure)
	if r.firstFailure != nil {
		r.logLimiter.Do(func() {
			r.Logger.Warn("repair failed and will retry", "failure_count", r.failureCount, "first_error", r.firstFailure)
		})
	}
}

func (r *round) addEpoch(ctx context.Context, camera *cluster.Camera, inventory *EpochInventory) {
	plan, err := r.planEpoch(ctx, camera, inventory)
	r.recordFailure(err)
	singleCopyBytes := plan.Bytes[SingleCopy] + plan.Bytes[SingleCopyHeld]
	pendingBytes := singleCopyBytes + plan.Bytes[Evacuating]
	r.backlog.SingleCopyBytes += singleCopyBytes
	r.backlog.PendingBytes += pendingBytes
	r.backlog.SingleDomainBytes += plan.Bytes[SingleDomain]
	r.unplacedBytes += plan.UnplacedBytes
	r.jobs = append(r.jobs, plan.Jobs...)

	epoch := &inventory.Epoch
	canGrow := !epoch.IsFinal() && !epoch.Import && camera.RemovedAt == 0
	if canGrow || err != nil {
		pendingBytes = max(pendingBytes, 1)
	}
	for _, member := range inventory.Members {
		if member.Node.State == cluster.NodeDecommissioning {
			if r.backlog.EvacuationBytes == nil {
				r.backlog.EvacuationBytes = map[string]int64{}
			}
			r.backlog.EvacuationBytes[member.Node.Name] += pendingBytes
			r.isIncomplete = r.isIncomplete || canGrow
		}
	}
	isLeaving := inventory.getSelf().Node.State == cluster.NodeDecommissioning
	r.isIncomplete = r.isIncomplete || !plan.IsReplicated || isLeaving
	if isLeaving && plan.IsReplicated && epoch.IsFinal() {
		r.epochsToLeave = append(r.epochsToLeave, inventory.getID())
	}
}

// planEpoch reads the index and asks control only for an epoch that lacks a copy.
func (r *round) planEpoch(ctx context.Context, camera *cluster.Camera, inventory *EpochInventory) (Plan, error) {
	ranges := inventory.listUnderReplicated()
	if len(ranges) == 0 {
		return Plan{IsReplicated: true}, nil
	}
	if err := r.findRetainedSpans(ctx, camera.Holds, inventory); err != nil {
		return Plan{}, fmt.Errorf("read the index of epoch %d of camera %q: %w", inventory.Epoch.Number, camera.ID, err)
	}
	if len(inventory.clipExpired(ranges)) == 0 {
		return Plan{IsReplicated: true}, nil
	}
	if r.targets == nil {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		nodes, err := r.Control.FetchRepairTargets(callContext)
		if err != nil {
			r.recordFailure(fmt.Errorf("get the record nodes' free space from control: %w", err))
		}
		r.targets = NewTargets(nodes)
	}
	return PlanEpoch(inventory, r.targets), nil
}

// findRetainedSpans sets inventory.HeldSpans and inventory.FirstUnexpired.
func (r *Repairer) findRetainedSpans(ctx context.Context, holds []cluster.Hold, inventory *EpochInventory) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, hold := range holds {
		held, err := r.findHeldSpan(ctx, inventory, hold.Interval)
		if err != nil {
			return err
		}
		if held.getLength() > 0 {
			inventory.HeldSpans = append(inventory.HeldSpans, held)
		}
	}
	slices.SortFunc(inventory.HeldSpans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	unexpired, err := r.findSpan(ctx, inventory.getID(),
		clock.Interval{Start: r.Control.GetSettings().ExpiryTime, End: clock.MaxTime})
	inventory.FirstUnexpired = unexpired.First
	return err
}

// findHeldSpan is findSpan for a hold, with the segments back to the preceding keyframe.
func (r *Repairer) findHeldSpan(ctx context.Context, inventory *EpochInventory, hold clock.Interval) (Span, error) {
	for _, run := range inventory.getSelf().Inventory.Runs {
		if run.Interval().Contains(hold.Start) {
			extended, err := r.Store.ExtendToKeyframe(ctx, inventory.Camera, inventory.Epoch.Number, hold)
			if err != nil {
				return Span{}, err
			}
			hold.Start = max(extended.Start, run.Start)
		}
	}
	return r.findSpan(ctx, inventory.getID(), hold)
}

// findSpan returns a span that contains exactly those local segments of an epoch that overlap interval.
func (r *Repairer) findSpan(ctx context.Context, id epochID, interval clock.Interval) (Span, error) {
	result := Span{math.MaxInt64, math.MaxInt64}
	first, err := r.Store.ListHeaders(ctx, id.Camera, id.Epoch, 0, interval, 1)
	if len(first) == 0 {
		return result, err
	}
	result.First = first[0].Sequence
	next, err := r.Store.ListHeaders(ctx, id.Camera, id.Epoch, 0, clock.Interval{Start: interval.End, End: clock.MaxTime},
		1)
	if len(next) > 0 {
		result.End = next[0].Sequence
		if next[0].Start < interval.End {
			result.End++
		}
	}
	return result, err
}

// runLimited calls run for each item that can start within maxRoundTime, and records the failures.
func runLimited[T any](ctx context.Context, r *round, items []T, limit int, run func(T) error) (hasSucceeded bool) {
	var workers errgroup.Group
	var successCount atomic.Int64
	workers.SetLimit(limit)
	deadline := time.Now().Add(maxRoundTime)
	for _, item := range items {
		if ctx.Err() != nil || time.Now().After(deadline) {
			break
		}
		workers.Go(func() error {
			err := run(item)
			r.recordFailure(err)
			if err == nil {
				successCount.Add(1)
			}
			return nil
		})
	}
	_ = workers.Wait() // Every worker returns nil.
	return successCount.Load() > 0
}

func (r *round) leaveNodesets(ctx context.Context) {
	runLimited(ctx, r, r.epochsToLeave, maxConcurrentChanges, func(id epochID) error {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if _, err := r.Control.ShrinkNodeset(callContext, id.Camera, id.Epoch, r.Name); err != nil {
			return fmt.Errorf("leave the nodeset of epoch %d of camera %q: %w", id.Epoch, id.Camera, err)
		}
		return nil
	})
}

func (r *round) runJobs(ctx context.Context) (hasProgressed bool) {
	SortJobs(r.jobs)
	return runLimited(ctx, r, r.jobs, maxConcurrentJobs, func(job Job) error {
		if err := r.sendCopies(ctx, job); err != nil {
			return fmt.Errorf("copy segments %d to %d of epoch %d of camera %q to node %q: %w", job.First, job.End-1,
				job.Epoch, job.Camera, job.Destination.Name, err)
		}
		return nil
	})
}
