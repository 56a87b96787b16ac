package volume

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// budgetTier says how far a segment exceeds its camera's budget, which is the declared bitrate for the retention. Each
// tier has its own volumes, and a full disk evicts the highest tier first. The values are stored.
type budgetTier uint8

const (
	// tierReserved is video within the declared bitrate for the time that this node has stored, plus the burst allowance.
	// Admission has reserved its space on this node.
	tierReserved budgetTier = iota
	// tierBurst exceeds that, and may fit the budget. It is excess only once every camera in its volume is over budget.
	tierBurst
	// tierExcess replaces tierBurst for a camera that is over budget, on this node alone or as control has found. While the
	// cluster is short of space it takes all the camera's video, so that the oldest can be evicted.
	tierExcess
	// tierJournal is reserved video that an encoder keeps until parity replaces it, and tierRows is that parity. Both are
	// evicted like tierReserved.
	tierJournal
	tierRows
)

// getEvictionTier returns tierReserved, tierBurst or tierExcess. The caller holds Store.mutex.
func (v *volume) getEvictionTier() budgetTier {
	switch s := v.disk.store; {
	case v.tier > tierExcess:
		return tierReserved
	case v.tier == tierBurst && !slices.ContainsFunc(v.extents, func(e *extent) bool { return !s.isOverBudget(e.stream.camera) }):
		return tierExcess
	default:
		return v.tier
	}
}

func (s *Store) isOverBudget(camera string) bool {
	return s.policy.OverBudgetCameras[camera] || s.budgets[camera] != nil && s.budgets[camera].isOverBudget
}

// computeOverrun returns the multiple of their rates that the volume's cameras have sent. The caller holds Store.mutex.
func (v *volume) computeOverrun() float64 {
	var storedBytes, declaredBytes float64
	for _, e := range v.extents {
		storedBytes += float64(e.bytes)
		declaredBytes += cluster.AddRateTolerance(v.disk.store.policy.getRate(e.stream.camera, e.start)) * e.end.Sub(e.start).Seconds()
	}
	return min(max(storedBytes/max(declaredBytes, 1), 1), maxOverrun)
}

const (
	// excessEvictionShare is the available share of a disk below which tierExcess is evicted while the cluster is short of space.
	excessEvictionShare = 0.06
	// The cameras in tierExcess share volumes if their overruns are within overrunStep, or above maxOverrun. Each then keeps a
	// history in inverse proportion to its overrun.
	overrunStep = 1.25
	maxOverrun  = 3
)

// FormerRate is a declared bitrate before a change.
type FormerRate struct {
	BytesPerSecond float64
	Until          clock.Time
}

// getRate returns the highest bitrate that a camera has declared since its video of that time, or zero.
func (p *Policy) getRate(camera string, start clock.Time) float64 {
	bytesPerSecond := p.BytesPerSecond[camera]
	for _, former := range p.FormerRates[camera] {
		if former.Until > start && bytesPerSecond > 0 {
			bytesPerSecond = max(bytesPerSecond, former.BytesPerSecond)
		}
	}
	return bytesPerSecond
}

// budgetAccount is a camera's use of its budget on this node since Open or the last raise of its bitrate. It counts bytes
// as the time that they last at the bitrate which was declared for them, so a later lowering reclassifies nothing.
type budgetAccount struct {
	periods map[clock.Time]budgetUsage // by start, within one retention
	total   budgetUsage
	tier    budgetTier // of the last segment
	// isOverBudget means that the video of one retention exceeds the budget.
	isOverBudget bool
}

type budgetUsage struct {
	// duration and cost are those of all video. reservedCost is mainly that of the video in tierReserved.
	duration, cost, reservedCost time.Duration
}

func (u budgetUsage) add(other budgetUsage, factor time.Duration) budgetUsage {
	return budgetUsage{u.duration + factor*other.duration, u.cost + factor*other.cost, u.reservedCost + factor*other.reservedCost}
}

// applyRaises takes a policy before it is applied. It deletes the account of a camera that is removed or whose bitrate has
// been raised, since charges at a lower bitrate would keep video within the new one in a higher tier. The volumes with its
// video from between the raise and this policy become reserved. The caller holds Store.mutex.
func (s *Store) applyRaises(next *Policy) {
	previous, raisedAt := cmp.Or(s.policy, next), map[string]clock.Time{}
	for camera, history := range next.FormerRates {
		for _, former := range slices.Backward(history) {
			if slices.Contains(previous.FormerRates[camera], former) {
				break
			} else if next.getRate(camera, former.Until) > previous.BytesPerSecond[camera] && previous.BytesPerSecond[camera] > 0 {
				raisedAt[camera] = former.Until
			}
		}
	}
	maps.DeleteFunc(s.budgets, func(camera string, _ *budgetAccount) bool {
		return next.BytesPerSecond[camera] == 0 || next.BytesPerSecond[camera] > previous.BytesPerSecond[camera] || raisedAt[camera] != 0
	})
	for _, d := range s.disks {
		for index := 0; index < len(d.volumes) && len(raisedAt) > 0; index++ {
			if v := d.volumes[index]; (v.tier == tierBurst || v.tier == tierExcess) && slices.ContainsFunc(v.extents, func(e *extent) bool {
				return raisedAt[e.stream.camera] != 0 && e.end > raisedAt[e.stream.camera]
			}) {
				v.reserve()
			}
		}
	}
}

// reserve moves a volume to tierReserved. Only the catalog records that for a volume with an index file. The caller holds
// Store.mutex.
func (v *volume) reserve() {
	v.disk.needsSyncedCatalog = v.disk.needsSyncedCatalog || v.tier != tierJournal
	v.tier, v.state, v.needsClosing = tierReserved, min(v.state, volumeIndexed), true
	v.disk.indexerSignal.notify()
}

// chargeBudget returns the tier of a segment of size stored bytes, and deletionClass.overrunLevel. The caller holds
// Store.mutex.
func (s *Store) chargeBudget(header segment.Header, size int) (tier budgetTier, overrunLevel int) {
	bytesPerSecond, retention := s.policy.getRate(header.Camera, header.Start), s.policy.getExpiry(header.Camera).retention
	if bytesPerSecond == 0 || retention < cluster.BudgetPeriodCount {
		return tierReserved, 0
	}
	account := s.budgets[header.Camera]
	if account == nil {
		account = &budgetAccount{periods: map[clock.Time]budgetUsage{}}
		s.budgets[header.Camera] = account
	}
	cost := float64(size) / cluster.AddRateTolerance(bytesPerSecond) * float64(time.Second)
	tier = account.chargeSegment(header, time.Duration(cost), budgetConditions{
		retention: retention, now: s.options.Now(), isRateUnknown: s.isPolicyStale.Load(), isSpaceShort: s.isSpaceShort.Load(),
		isOverBudget: s.policy.OverBudgetCameras[header.Camera],
	})
	if tier == tierExcess {
		overrun := min(max(float64(account.total.cost)/float64(max(account.total.duration, 1)), 1), maxOverrun)
		overrunLevel = int(math.Log(overrun) / math.Log(overrunStep))
	}
	return tier, overrunLevel
}

// budgetConditions is what a node knows besides an account.
type budgetConditions struct {
	retention time.Duration
	now       clock.Time
	// isOverBudget is control's verdict.
	isRateUnknown, isSpaceShort, isOverBudget bool
}

func (a *budgetAccount) chargeSegment(header segment.Header, cost time.Duration, known budgetConditions) budgetTier {
	retention, isRateUnknown := known.retention, known.isRateUnknown
	windowStart, period := known.now.Add(-retention), retention/cluster.BudgetPeriodCount
	maps.DeleteFunc(a.periods, func(start clock.Time, usage budgetUsage) bool {
		if start < windowStart {
			a.total = a.total.add(usage, -1)
		}
		return start < windowStart
	})
	if header.End <= windowStart { // Only a hold keeps it.
		return tierReserved
	}
	allowance, usage := cluster.ComputeBurstAllowance(retention), budgetUsage{duration: header.End.Sub(header.Start)}
	if usage.cost = cost; isRateUnknown { // It may have been raised.
		usage.cost = min(cost, usage.duration)
	}
	// A state ends only with half of the allowance restored, and a tier at a keyframe, so an eviction leaves few, playable parts.
	getAllowance := func(isExceeded bool) time.Duration {
		if isExceeded {
			return allowance / 2
		}
		return allowance
	}
	a.isOverBudget = a.total.cost+usage.cost > retention+getAllowance(a.isOverBudget)
	tier := tierReserved
	if a.total.reservedCost+cost > a.total.duration+usage.duration+getAllowance(a.tier != tierReserved) {
		tier = tierBurst
	}
	if (a.isOverBudget || known.isOverBudget) && (known.isSpaceShort || tier == tierBurst) {
		tier = tierExcess
	}
	if tier > a.tier && !isRateUnknown || tier < a.tier && header.FirstKeyframe != 0 {
		a.tier = tier
	}
	if a.tier == tierReserved {
		usage.reservedCost = usage.cost
	} else if a.tier == tierExcess && known.isSpaceShort { // No credit accrues meanwhile.
		usage.reservedCost = min(cost, usage.duration)
	}
	start := header.Start - header.Start%clock.Time(period)
	a.periods[start], a.total = a.periods[start].add(usage, 1), a.total.add(usage, 1)
	return a.tier
}

// SetPolicyStale says whether the node is cut off from control, so that a camera's bitrate may have been raised since the
// last policy. No camera enters a higher tier meanwhile.
func (s *Store) SetPolicyStale(isStale bool) { s.isPolicyStale.Store(isStale) }

// SetSpaceShort says whether control expects the cluster's disks to fill. tierExcess is then evicted
// before a write needs its space.
func (s *Store) SetSpaceShort(isShort bool) { s.isSpaceShort.Store(isShort) }
