package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A round starts no read after maxRoundTime, so that it acts on recent inventories.
	maxRoundTime = 10 * time.Second
	// maxConcurrentChanges bounds the calls to the control plane.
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
	retained      map[epochID]*RetainedSpans
	stripes       stripeRound

	failureMutex sync.Mutex
	firstFailure error
	failureCount int
}

// runRound compares inventories and copies for a limited time.
func (r *Repairer) runRound(ctx context.Context) (isComplete, hasProgressed bool) {
	work := &round{Repairer: r, retained: map[epochID]*RetainedSpans{}, backlog: cluster.RepairReport{RoundStartedAt: r.GetTime()}}
	work.beginStripeRound(ctx)
	cameras := r.Control.ListCameras()
	slices.SortFunc(cameras, func(a, b cluster.Camera) int { return cmp.Compare(a.ID, b.ID) })
	epochs, err := r.collectInventories(ctx, cameras)
	work.recordFailure(err)
	work.assessStripes(ctx, cameras, epochs)
	for _, inventory := range epochs {
		index, _ := slices.BinarySearchFunc(cameras, inventory.Camera, func(camera cluster.Camera, id string) int {
			return cmp.Compare(camera.ID, id)
		})
		work.addEpoch(ctx, &cameras[index], inventory)
	}
	if work.unplacedBytes > 0 {
		work.recordFailure(fmt.Errorf("no other record machine has spare space for %s: add a machine or disks",
			humanize.Bytes(uint64(work.unplacedBytes))))
	}
	r.progress.setBacklog(work.backlog)
	r.retainedSpans.Store(new(work.retained))
	work.dropJournals(ctx)
	work.leaveNodesets(ctx)
	hasProgressed = work.runJobs(ctx)
	hasProgressed = work.rebuildShards(ctx) || hasProgressed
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
	canGrow := !epoch.IsFinal()
	if canGrow || err != nil || r.stripes.progress.pendingEpochs[inventory.getID()] {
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
	if isLeaving && plan.IsReplicated && epoch.IsFinal() && !r.stripes.progress.pendingEpochs[inventory.getID()] &&
		inventory.arePartnersReplicated() {
		r.epochsToLeave = append(r.epochsToLeave, inventory.getID())
	}
}

// planEpoch reads the index and asks control only for an epoch that lacks a copy.
func (r *round) planEpoch(ctx context.Context, camera *cluster.Camera, inventory *EpochInventory) (Plan, error) {
	r.dropExpiredUnreliableRuns(camera, inventory)
	mayNeedThirdCopy := inventory.Epoch.Parity != nil && len(inventory.getSelf().Inventory.Runs) > 0 && len(camera.Holds) > 0
	if !mayNeedThirdCopy && len(inventory.listUnderReplicated(inventory.getSelf())) == 0 {
		return Plan{IsReplicated: true}, nil
	}
	if err := r.findRetainedSpans(ctx, camera.Holds, inventory); err != nil {
		return Plan{}, fmt.Errorf("read the index of epoch %d of camera %q: %w", inventory.Epoch.Number, camera.ID, err)
	}
	r.retained[inventory.getID()] = new(inventory.RetainedSpans)
	if len(inventory.clipExpired(inventory.listUnderReplicated(inventory.getSelf()))) == 0 {
		return Plan{IsReplicated: true}, nil
	}
	return PlanEpoch(inventory, r.getTargets(ctx)), nil
}

func (r *round) getTargets(ctx context.Context) *Targets {
	if r.targets == nil {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		nodes, err := r.Control.FetchRepairTargets(callContext)
		if err != nil {
			r.recordFailure(fmt.Errorf("get the record nodes' free space from control: %w", err))
		}
		r.targets = NewTargets(nodes)
	}
	return r.targets
}

// leaveNodesets makes the calls that can start within maxRoundTime.
func (r *round) leaveNodesets(ctx context.Context) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentChanges)
	deadline := time.Now().Add(maxRoundTime)
	for _, id := range r.epochsToLeave {
		if ctx.Err() != nil || time.Now().After(deadline) {
			break
		}
		calls.Go(func() error {
			callContext, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if _, err := r.Control.ShrinkNodeset(callContext, id.Camera, id.Epoch, r.Name); err != nil {
				r.recordFailure(fmt.Errorf("leave the nodeset of epoch %d of camera %q: %w", id.Epoch, id.Camera, err))
			}
			return nil
		})
	}
	_ = calls.Wait() // Every call returns nil.
}
