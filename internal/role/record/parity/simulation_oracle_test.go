package parity

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// The oracle calls no function of the package. It knows every segment's bytes and what the cluster has claimed about it,
// and tries every further failure that the claim covers.

// machineSet has a bit for each node.
type machineSet uint32

// trackedSegment is a segment with the truth about it.
type trackedSegment struct {
	Entry
	body []byte
	// acknowledgedStep is zero until the writer has a write quorum.
	acknowledgedStep int
	// claim covers the data losses since claimStep. Degraded stands for two copies: one machine, or its failure domain.
	claim     Tolerance
	claimStep int
}

// dataLoss is a machine's loss of any of its data. It lasts until the machine knows of it.
type dataLoss struct{ machine, knownStep int }

type oracle struct {
	*simulation
	isDue  bool
	losses []dataLoss
	// healthyStep is the start of the earliest round of the latest healthy status.
	healthyStep int
	// failures has no machine, each one, each pair and each failure domain.
	failures, domains []machineSet
	expectedRows      map[StripeID][][]byte
}

func newOracle(s *simulation) *oracle {
	o := &oracle{simulation: s, failures: []machineSet{0}, expectedRows: map[StripeID][][]byte{}}
	for first, n := range s.nodes {
		var domain machineSet
		for second, other := range s.nodes {
			if second >= first {
				o.failures = append(o.failures, 1<<first|1<<second)
			}
			if other.domain == n.domain {
				domain |= 1 << second
			}
		}
		o.domains = append(o.domains, domain)
	}
	o.failures = append(o.failures, slices.Compact(slices.Sorted(slices.Values(o.domains)))...)
	return o
}

func (o *oracle) getDamage(sinceStep int) (damaged machineSet) {
	for _, loss := range o.losses {
		if loss.knownStep >= sinceStep {
			damaged |= 1 << loss.machine
		}
	}
	return damaged
}

func (o *oracle) isCovered(claim Tolerance, failed machineSet) bool {
	isOneDomain := failed == 0 || failed&^o.domains[bits.TrailingZeros32(uint32(failed))] == 0
	return claim != Degraded && bits.OnesCount32(uint32(failed)) <= RowCount || claim != ToleratesMachines && isOneDomain
}

func (o *oracle) recordLoss(machine int, isLatent bool) {
	loss := dataLoss{machine, o.step}
	if isLatent {
		loss.knownStep = math.MaxInt
	}
	o.losses, o.isDue = append(o.losses, loss), true
}

// recordScrub ends a machine's latent losses, and reports whether it had any.
func (o *oracle) recordScrub(machine int) (hadLosses bool) {
	for index, loss := range o.losses {
		if loss == (dataLoss{machine, math.MaxInt}) {
			o.losses[index].knownStep, hadLosses = o.step, true
		}
	}
	return hadLosses
}

// recordDrop takes the drop of a journal copy as the claim that control has declared, for the losses since the round began.
func (o *oracle) recordDrop(index int, declared Tolerance, startStep int) {
	o.segments[index].claim, o.segments[index].claimStep, o.isDue = declared, startStep, true
	o.counts["dropped journal copies"]++
	if declared == ToleratesMachines {
		o.counts["copies dropped for a tolerance of machines only"]++
	}
}

// recordHealthyStatus renews the claim of every segment that still exists: that of a hold, else the highest that a report
// states for its stripe, else two copies.
func (o *oracle) recordHealthyStatus(earliestStep int) {
	if earliestStep <= o.healthyStep {
		return
	}
	o.checkClaims()
	claims := map[int]Tolerance{}
	for sender, clean := range o.reports {
		for manifest, tolerance := range clean.tolerances {
			for _, entry := range slices.Concat(manifest.Entries...) {
				if index := o.findSegment(&entry); o.control.states[sender] != stateRemoved {
					claims[index] = max(claims[index], tolerance)
				}
			}
		}
	}
	layout := o.inspectDisks()
	for index, tracked := range o.segments {
		if tracked.acknowledgedStep != 0 && max(tracked.claimStep, tracked.acknowledgedStep) < earliestStep &&
			layout.isRecoverable(index, 0) {
			if tracked.claim, tracked.claimStep = claims[index], earliestStep; o.isHeldSince(tracked, earliestStep) {
				tracked.claim = ToleratesDomain
			}
		}
	}
	o.healthyStep, o.isDue = earliestStep, true
	o.counts["healthy statuses"]++
}

func (o *oracle) isHeldSince(tracked *trackedSegment, step int) bool {
	return slices.ContainsFunc(o.control.holds, func(h hold) bool {
		return h.step < step && h.camera == tracked.Camera && h.interval.Start < tracked.End && tracked.Start < h.interval.End
	})
}

func (o *oracle) isPromised(tracked *trackedSegment) bool {
	return tracked.acknowledgedStep != 0 && (tracked.End > o.control.expiryTime || o.isHeldSince(tracked, math.MaxInt))
}

func (o *oracle) checkClaims() {
	o.isDue = false
	layout := o.inspectDisks()
	for index, tracked := range o.segments {
		if !o.isPromised(tracked) {
			continue
		}
		damaged := o.getDamage(tracked.claimStep)
		for _, failed := range o.failures {
			if o.isCovered(tracked.claim, damaged|failed) && !layout.isRecoverable(index, failed) {
				o.fail("segment %d (%s, epoch %d, sequence %d, end %d) with claim %d since step %d and damage %b does not survive "+
					"the loss of %b; its copies are on %b, and it is in %d stripes", index, tracked.Camera, tracked.Epoch, tracked.Sequence,
					tracked.End/1e9, tracked.claim, tracked.claimStep, damaged, failed, layout.copies[index], len(layout.stripes[index]))
				return
			}
		}
	}
}

// diskLayout says where the original bytes are, counting only the nodes that a reader would ask.
type diskLayout struct {
	*oracle
	members []machineSet // by epoch
	copies  []machineSet // by segment
	stripes map[int][]*inspectedStripe
}

type inspectedStripe struct {
	columns [][]int
	rows    [RowCount]machineSet
}

func (o *oracle) inspectDisks() *diskLayout {
	layout := &diskLayout{
		oracle: o, members: make([]machineSet, len(o.control.epochs)), copies: make([]machineSet, len(o.segments)),
		stripes: map[int][]*inspectedStripe{},
	}
	for number, epoch := range o.control.epochs {
		for _, member := range epoch.nodeset {
			layout.members[number] |= 1 << member
		}
	}
	inspected := map[StripeID]*inspectedStripe{}
	for _, n := range o.nodes {
		for _, bodies := range []map[int][]byte{n.data, n.journal} {
			for index, body := range bodies {
				if bytes.Equal(body, o.segments[index].body) {
					layout.copies[index] |= 1 << n.index & layout.members[o.segments[index].Epoch]
				}
			}
		}
		for id, file := range n.rows {
			stripe := inspected[id.Stripe]
			if stripe == nil {
				stripe = &inspectedStripe{columns: make([][]int, len(file.manifest.Entries))}
				inspected[id.Stripe] = stripe
				for column, entries := range file.manifest.Entries {
					for position := range entries {
						index := o.findSegment(&entries[position])
						stripe.columns[column], layout.stripes[index] = append(stripe.columns[column], index), append(layout.stripes[index], stripe)
					}
				}
			}
			if bytes.Equal(file.body, o.getExpectedRows(id.Stripe, stripe.columns)[id.Row]) {
				stripe.rows[id.Row] |= 1 << n.index
			}
		}
	}
	return layout
}

// getExpectedRows encodes whole columns of the original bytes.
func (o *oracle) getExpectedRows(id StripeID, columns [][]int) [][]byte {
	if o.expectedRows[id] == nil {
		shards, length := make([][]byte, len(columns)+RowCount), 0
		for column, indexes := range columns {
			for _, index := range indexes {
				shards[column] = append(shards[column], o.segments[index].body...)
			}
			length = max(length, len(shards[column]))
		}
		for shard := range shards {
			shards[shard] = append(shards[shard], make([]byte, length-len(shards[shard]))...)
		}
		if codec, err := reedsolomon.New(len(columns), RowCount); err != nil || codec.Encode(shards) != nil {
			o.fail("stripe %x of %d columns cannot be encoded", id, len(columns))
		}
		o.expectedRows[id] = shards[len(columns):]
	}
	return o.expectedRows[id]
}

func (l *diskLayout) isRecoverable(index int, failed machineSet) bool {
	tracked := l.segments[index]
	if epoch := &l.control.epochs[tracked.Epoch]; epoch.isSealed && tracked.Sequence > epoch.lastSequence {
		return false
	}
	return l.copies[index]&^failed != 0 || slices.ContainsFunc(l.stripes[index], func(stripe *inspectedStripe) bool {
		lostCount := 0
		for _, column := range stripe.columns {
			if slices.ContainsFunc(column, func(other int) bool { return l.copies[other]&^failed == 0 }) {
				lostCount++
			}
		}
		for _, holders := range stripe.rows {
			if holders&l.members[tracked.Epoch]&^failed == 0 {
				lostCount++
			}
		}
		return lostCount <= RowCount
	})
}
