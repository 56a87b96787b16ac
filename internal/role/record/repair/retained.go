package repair

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const extendToKeyframe rpc.Method[keyframeQuery, clock.Interval] = "repair.v1/ExtendToKeyframe"

type keyframeQuery struct {
	epochID
	Hold clock.Interval `cbor:"Hold"`
}

// RetainedSpans selects those of a node's segments of an epoch that are held or unexpired.
type RetainedSpans struct {
	HeldSpans      []Span `cbor:"HeldSpans"` // ordered by First
	FirstUnexpired uint64 `cbor:"FirstUnexpired"`
}

func (r *Repairer) serveKeyframeQuery(ctx context.Context, query keyframeQuery) (clock.Interval, error) {
	return r.Store.ExtendToKeyframe(ctx, query.Camera, query.Epoch, query.Hold)
}

// dropExpiredUnreliableRuns omits from this node's unreliable runs what the members know to have expired, because a
// failed disk may hang on reading its index. Held video without another copy stays, since control lists it as a loss.
func (r *Repairer) dropExpiredUnreliableRuns(camera *cluster.Camera, inventory *EpochInventory) {
	var expiredSequence uint64
	if inventory.Epoch.HasEndedBy(inventory.expiryTime) {
		expiredSequence = inventory.LastSequence
	}
	for _, member := range inventory.Members {
		expiredSequence = max(expiredSequence, member.Inventory.ExpiredSequence)
	}
	var remaining []segment.Run
	for _, run := range inventory.getSelf().Inventory.UnreliableRuns {
		if !slices.ContainsFunc(camera.Losses, func(loss cluster.Loss) bool { return loss.Interval.Overlaps(run.Interval()) }) {
			run.First = max(run.First, expiredSequence+1)
		}
		if run.First <= run.Last {
			remaining = append(remaining, run)
		}
	}
	inventory.getSelf().Inventory.UnreliableRuns = remaining
}

// findRetainedSpans sets inventory.RetainedSpans.
func (r *Repairer) findRetainedSpans(ctx context.Context, holds []cluster.Hold, inventory *EpochInventory) error {
	for _, hold := range holds {
		held, err := r.findSpan(ctx, inventory, r.extendHold(ctx, inventory, hold.Interval))
		if err != nil {
			return err
		}
		if held.getLength() > 0 {
			inventory.HeldSpans = append(inventory.HeldSpans, held)
		}
	}
	slices.SortFunc(inventory.HeldSpans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	unexpired, err := r.findSpan(ctx, inventory,
		clock.Interval{Start: inventory.expiryTime, End: clock.MaxTime})
	inventory.FirstUnexpired = unexpired.First
	return err
}

// extendHold returns hold from the latest keyframe before it that a member has. A member with a later keyframe than
// this node's would delete the earlier segments as often as it received them. A failure only widens the result.
func (r *Repairer) extendHold(ctx context.Context, inventory *EpochInventory, hold clock.Interval) clock.Interval {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	query := keyframeQuery{inventory.getID(), hold}
	extended, _ := r.serveKeyframeQuery(ctx, query)
	lookback := clock.Interval{Start: extended.Start, End: hold.Start + 1}
	local := selectRuns(inventory.getSelf().listSourceRuns(), lookback)
	if len(local) == 0 || local[0].End >= lookback.End {
		return extended
	}
	lookback.Start = local[0].End
	for _, member := range inventory.Members {
		if member.Presence == Answered && member.Node.Name != r.Name && len(selectRuns(member.Inventory.Runs, lookback)) > 0 {
			answer, _ := extendToKeyframe.Call(ctx, r.Client, member.Node.Address, query)
			extended.Start = max(extended.Start, answer.Start)
		}
	}
	return extended
}

func selectRuns(runs []segment.Run, interval clock.Interval) []segment.Run {
	return slices.DeleteFunc(slices.Clone(runs), func(run segment.Run) bool { return !run.Interval().Overlaps(interval) })
}

// findSpan returns a span that contains those local segments of an epoch that overlap interval. It has whole runs if the
// index is unreadable, so that one damaged volume does not stop the repair of the others.
func (r *Repairer) findSpan(ctx context.Context, inventory *EpochInventory, interval clock.Interval) (Span, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	span, err := r.readSpan(ctx, inventory.getID(), interval)
	if err == nil || !volume.IsDiskError(ctx, err) && !inventory.getSelf().Node.Capacity.HasFailedDisk {
		return span, err
	}
	span = Span{First: math.MaxInt64}
	for _, run := range selectRuns(inventory.getSelf().listSourceRuns(), interval) {
		span = Span{min(span.First, run.First), max(span.End, run.Last+1)}
	}
	return span, nil
}

// readSpan returns a span that contains exactly those local segments of an epoch that overlap interval.
func (r *Repairer) readSpan(ctx context.Context, id epochID, interval clock.Interval) (Span, error) {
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
