package repair

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	// A round with many stripes transfers for this many times as long as it has assessed them.
	assessmentDutyDivisor = 10
	// Beyond maxReturnedRowCount, rebuilt rows go to many nodes. Fewer return to their first holder, which is a member already.
	maxReturnedRowCount = 64
)

// stripeProgress is what other goroutines know of a round's stripes. It is read-only once published.
type stripeProgress struct {
	revision int64
	// pendingEpochs have a stripe that needs work.
	pendingEpochs map[epochID]bool
}

// getSettledRevision returns MemberInventory.SettledRevision.
func (r *Repairer) getSettledRevision(id epochID) int64 {
	progress := r.stripeProgress.Load()
	switch {
	case !r.Stripes.HasPieces(id.Camera, id.Epoch):
		return 0
	case progress.pendingEpochs[id] || progress.revision == 0:
		return -1
	default:
		return progress.revision
	}
}

// stripeRound is the part of a round that concerns the node's rows.
type stripeRound struct {
	// local has the stripes whose rows were stored before the round asked any member.
	local         []*coded.Stripe
	isViewCurrent bool
	progress      stripeProgress
	report        cluster.ParityReport
	survey        *survey
	// healthy has the stripes that replace their journal copies.
	healthy        map[*coded.Stripe]bool
	repairs        []stripeRepair
	hasLoss        bool
	assessmentTime time.Duration
}

// stripeRepair is a stripe for which this node makes transfers.
type stripeRepair struct {
	stripe *coded.Stripe
	parity.Assessment
}

// beginStripeRound lists the local stripes, and then updates the view.
func (r *round) beginStripeRound(ctx context.Context) {
	hasRemoved, err := r.Stripes.Refresh(ctx)
	r.recordFailure(err)
	r.Stripes.DropAbandonedRows()
	stripes := r.Stripes.ListStripes()
	unfinished := r.unfinishedStripe.Load()
	r.stripes = stripeRound{
		local:    slices.DeleteFunc(stripes, func(stripe *coded.Stripe) bool { return stripe.GetRowName() == unfinished }),
		progress: stripeProgress{pendingEpochs: map[epochID]bool{}}, healthy: map[*coded.Stripe]bool{}, hasLoss: hasRemoved,
	}
	r.stripes.isViewCurrent = len(r.stripes.local) > 0 && r.syncView(ctx)
	r.stripes.progress.revision = r.Control.GetRevision()
}

func (r *Repairer) syncView(ctx context.Context) (isCurrent bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.Control.SyncView(ctx) == nil
}

// assessStripes decides about each local stripe, and updates what this node's own inventories excuse.
func (r *round) assessStripes(ctx context.Context, cameras []cluster.Camera, epochs []*EpochInventory) {
	work := &r.stripes
	if len(work.local) > 0 {
		work.survey = newSurvey(epochs, work.isViewCurrent)
		r.collectRows(ctx, work.survey, work.local)
		start := time.Now()
		assessments := r.assessWithTargets(ctx)
		work.assessmentTime = min(time.Since(start), callTimeout)
		lifetimes := listLifetimes(r.Control.GetSettings(), cameras)
		for index, stripe := range work.local {
			r.applyAssessment(stripe, assessments[index], lifetimes)
		}
		for _, e := range work.survey.inventories {
			e.getSelf().Inventory.ExcusedRuns = r.Stripes.ListExcusedRuns(e.Camera, e.Epoch.Number)
		}
	}
	if work.report.Revision = work.progress.revision; slices.ContainsFunc(epochs, func(e *EpochInventory) bool { return e.Epoch.Parity != nil }) {
		r.backlog.Parity = new(work.report)
	}
	r.isIncomplete = r.isIncomplete || len(work.progress.pendingEpochs) > 0
	r.stripeProgress.Store(new(work.progress))
	if work.hasLoss {
		r.Store.ReportLoss()
	}
}

// assessWithTargets asks control only if a stripe is unhealthy. The members may have obeyed a later expiry time than the
// view's, so it also updates that.
func (r *round) assessWithTargets(ctx context.Context) []parity.Assessment {
	s, hasTargets := r.stripes.survey, false
	slices.SortFunc(r.stripes.local, func(a, b *coded.Stripe) int { return cmp.Compare(b.Stripe.WindowEnd, a.Stripe.WindowEnd) })
	assessments, earlier := make([]parity.Assessment, len(r.stripes.local)), r.verifiedStripes
	changes := s.FindChanges(cmp.Or(earlier.survey, &parity.Survey{}))
	r.verifiedStripes = verifiedStripes{&s.Survey, make(map[*coded.Stripe]parity.Assessment, len(assessments))}
	for index, stripe := range r.stripes.local {
		assessment := earlier.assessments[stripe]
		if !assessment.AllowsDrop || changes.Affects(&stripe.Stripe) {
			assessment = s.Assess(&stripe.Stripe)
		}
		if !assessment.AllowsDrop && !hasTargets && s.IsViewCurrent {
			targets := r.getTargets(ctx)
			s.addTargets(targets)
			s.SpreadsRows = s.countMissingRows(r.stripes.local) > maxReturnedRowCount
			s.IsViewCurrent, hasTargets = targets.isComplete && r.syncView(ctx), true
			assessment = s.Assess(&stripe.Stripe)
		}
		assessments[index], r.verifiedStripes.assessments[stripe] = assessment, assessment
	}
	return assessments
}

// verifiedStripes spares the next round the assessment of the healthy stripes whose shards are still there.
type verifiedStripes struct {
	survey      *parity.Survey
	assessments map[*coded.Stripe]parity.Assessment
}

// lifetime says how long a camera's video is kept.
type lifetime struct {
	// retention is math.MaxInt64 without a limit.
	ownRetention, retention time.Duration
	expiryTime              clock.Time
	holds                   []cluster.Hold
}

func listLifetimes(settings cluster.Settings, cameras []cluster.Camera) map[string]*lifetime {
	lifetimes := make(map[string]*lifetime, len(cameras))
	for index := range cameras {
		camera := &cameras[index]
		resolved := settings.ResolveCamera(camera)
		lifetimes[camera.ID] = &lifetime{camera.Spec.Retention, cmp.Or(resolved.Retention, math.MaxInt64), resolved.ExpiryTime, camera.Holds}
	}
	return lifetimes
}

// stripeLifetime compares the lifetimes of a stripe's cameras. The stripe breaks when the first of them expires.
type stripeLifetime struct {
	// shortest is nil if the view has none of the stripe's unexpired epochs.
	shortest *lifetime
	// unexpired omits the pieces of unknown epochs, of which this node is no member or which are pruned.
	unexpired                 []*parity.Piece
	isBroken, hasUnknownEpoch bool
}

func (r *round) compareLifetimes(stripe *parity.Stripe, lifetimes map[string]*lifetime) (result stripeLifetime) {
	for piece := range stripe.ListPieces() {
		next := lifetimes[piece.Camera]
		switch {
		case next != nil && piece.End <= next.expiryTime, next == nil && piece.End <= r.Store.GetExpiryTime(piece.Camera):
			result.isBroken = true
		case r.stripes.survey.inventories[piece.EpochID] == nil:
			result.hasUnknownEpoch = true
		default:
			result.unexpired = append(result.unexpired, piece)
			if shortest := result.shortest; shortest == nil || next.retention < shortest.retention ||
				next.retention == shortest.retention && next.ownRetention == stripe.OwnRetention {
				result.shortest = next
			}
		}
	}
	return result
}

func (r *round) applyAssessment(stripe *coded.Stripe, assessment parity.Assessment, lifetimes map[string]*lifetime) {
	work, life := &r.stripes, r.compareLifetimes(&stripe.Stripe, lifetimes)
	if life.shortest == nil {
		return
	}
	hasRow := slices.ContainsFunc([]int{0, 1}, func(row int) bool {
		return work.survey.nodes[r.Name].Rows[parity.RowID{Stripe: stripe.Stripe.ID, Row: row}]
	})
	if life.isBroken || life.hasUnknownEpoch { // The stripe only gives a copy to what has none.
		assessment.Transfers = slices.DeleteFunc(assessment.Transfers, func(transfer parity.Transfer) bool {
			return transfer.IsRow() || work.survey.hasCopy(transfer.Span) || !slices.ContainsFunc(life.unexpired, func(piece *parity.Piece) bool {
				return piece.EpochID == transfer.Span.EpochID
			})
		})
		assessment.ExcusesSecondCopy, assessment.AllowsDrop, assessment.IsPending = false, false, len(assessment.Transfers) > 0
	}
	verdict := coded.Verdict{IsWithdrawn: !assessment.ExcusesSecondCopy || !hasRow, IsUnrecoverable: assessment.IsUnrecoverable}
	for _, piece := range life.unexpired {
		if lifetimes[piece.Camera].ownRetention != life.shortest.ownRetention && !slices.Contains(verdict.OutlivingCameras, piece.Camera) {
			verdict.OutlivingCameras = append(verdict.OutlivingCameras, piece.Camera)
		}
	}
	work.hasLoss = stripe.SetVerdict(verdict) || work.hasLoss
	if !assessment.ExcusesSecondCopy && !life.hasUnknownEpoch && !slices.ContainsFunc(life.unexpired, func(piece *parity.Piece) bool {
		return !work.survey.hasTwoCopies(piece)
	}) {
		r.Stripes.DropRows(stripe.GetRowName())
		return
	}
	work.healthy[stripe] = assessment.AllowsDrop && hasRow
	if !assessment.IsUnrecoverable && !life.isBroken {
		r.limitExpiry(life, lifetimes)
	}
	r.countStripe(stripe, assessment)
}

// hasCopy reports whether a member has answered with a whole copy of the first segment of span.
func (s *survey) hasCopy(span parity.Span) bool {
	e := s.inventories[span.EpochID]
	return e != nil && slices.ContainsFunc(e.Members, func(member Member) bool { return member.Presence == Answered && member.lists(span.First) })
}

// limitExpiry keeps a stripe whole while it has video that outlives it and lacks two copies.
func (r *round) limitExpiry(life stripeLifetime, lifetimes map[string]*lifetime) {
	work := &r.stripes
	isOutliving := func(piece *parity.Piece) bool {
		return lifetimes[piece.Camera].ownRetention != life.shortest.ownRetention
	}
	if !slices.ContainsFunc(life.unexpired, func(piece *parity.Piece) bool {
		return isOutliving(piece) && !work.survey.hasTwoCopies(piece) ||
			slices.ContainsFunc(lifetimes[piece.Camera].holds, func(hold cluster.Hold) bool {
				// Only a node with a copy knows the keyframe from which repair copies held video.
				return !work.survey.hasCopies(piece, hold.Interval, cluster.WriteCopyCount) ||
					!work.survey.hasCopies(piece, volume.GetHoldBounds(hold.Interval), 1)
			})
	}) {
		return
	}
	if r.isIncomplete = true; work.report.ExpiryLimits == nil {
		work.report.ExpiryLimits = map[string]clock.Time{}
	}
	for _, piece := range life.unexpired {
		if limits := work.report.ExpiryLimits; !isOutliving(piece) {
			limits[piece.Camera] = min(cmp.Or(limits[piece.Camera], clock.MaxTime), piece.Start)
		}
	}
}

// countStripe adds a stripe to the round's work and reports. One holder of a row counts its bytes.
func (r *round) countStripe(stripe *coded.Stripe, assessment parity.Assessment) {
	work := &r.stripes
	if assessment.IsPending {
		for piece := range stripe.Stripe.ListPieces() {
			work.progress.pendingEpochs[epochID(piece.EpochID)] = true
		}
		r.backlog.PendingBytes++
	}
	if len(assessment.Transfers) > 0 && work.survey.chooseRepairer(&stripe.Stripe, assessment) == r.Name {
		work.repairs = append(work.repairs, stripeRepair{stripe, assessment})
		for _, transfer := range assessment.Transfers {
			r.backlog.PendingBytes += transfer.Bytes
		}
	}
	if assessment.Repairer != r.Name {
		return
	}
	if len(assessment.Transfers) == 0 && assessment.IsPending { // It waits for space, or for a member's return.
		r.backlog.PendingBytes += int64(assessment.IncompleteShardCount) * stripe.Stripe.RowBytes
		if assessment.IsShortOfSpace {
			r.unplacedBytes += stripe.Stripe.RowBytes
		}
	}
	dataBytes := stripe.Stripe.SumDataBytes()
	switch {
	case !assessment.ExcusesSecondCopy:
	case assessment.Tolerance > parity.Degraded:
		work.report.CodedBytes += dataBytes
		if work.report.ParityBytes += parity.RowCount * stripe.Stripe.RowBytes; !assessment.AllowsDrop {
			r.backlog.SingleDomainBytes += dataBytes
		}
	case assessment.IncompleteShardCount == parity.RowCount:
		r.backlog.SingleCopyBytes += dataBytes
	}
}

// dropJournals deletes the journal volumes that this round's healthy stripes replace.
func (r *round) dropJournals(ctx context.Context) {
	if len(r.stripes.healthy) == 0 {
		return
	}
	for _, journal := range r.Store.ListJournals() {
		err := journal.Drop(ctx, func(header segment.Header) bool {
			return r.Stripes.HasExcusingStripe(header, func(stripe *coded.Stripe) bool { return r.stripes.healthy[stripe] })
		})
		if err != nil {
			r.recordFailure(fmt.Errorf("drop the journal of the window that ends at %s: %w", journal.WindowEnd, err))
		}
	}
}
