package volume

import (
	"maps"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// budgetTier says how far a segment exceeds its camera's budget, which is the declared bitrate for the retention. Each
// tier has its own volumes, and a full disk evicts the highest tier first. The values are stored.
type budgetTier uint8

const (
	// tierReserved is video within the declared bitrate for the time that this node has stored, plus the burst allowance.
	// Admission has reserved its space on this node.
	tierReserved budgetTier = iota
	// tierBurst exceeds that, but fits the budget. Only the camera's video on other nodes could tell whether it is excess.
	tierBurst
	// tierExcess exceeds the budget on this node alone.
	tierExcess
	// tierJournal is reserved video that an encoder keeps until parity replaces it, and tierRows is that parity. Both are
	// evicted like tierReserved.
	tierJournal
	tierRows
)

// getExcessLevel returns the tier by which a volume is evicted.
func (t budgetTier) getExcessLevel() budgetTier {
	if t > tierExcess {
		return tierReserved
	}
	return t
}

const (
	// A camera is within its bitrate up to rateTolerance times that, plus framingBytesPerSecond for the headers of frames.
	rateTolerance         = 1.03
	framingBytesPerSecond = 2 << 10
	// budgetPeriodCount is the number of periods in a retention. One period is also the burst allowance.
	budgetPeriodCount = 32
	// The burst allowance is at least minBurstAllowance, or an eighth of a retention that is too short for that.
	minBurstAllowance = 8 * time.Second
)

// evictionShares has the available share of a disk below which a tier is evicted while the cluster is short of space.
// The shares differ by a volume, so that tierBurst is not evicted only because the volume of tierExcess is still open.
var evictionShares = [...]float64{tierReserved: 0, tierBurst: 0.03, tierExcess: 0.06}

// budgetAccount is a camera's use of its budget on this node since Open or the last raise of its bitrate. It counts bytes
// as the time that they last at the bitrate which was declared when they arrived, so a later change reclassifies nothing.
type budgetAccount struct {
	periods map[clock.Time]budgetUsage // by start, within one retention
	total   budgetUsage
	tier    budgetTier // of the last segment
}

type budgetUsage struct {
	// charged is the cost of the video below tierExcess.
	charged time.Duration
	// credit is the duration of all video, less the cost of that in tierReserved.
	credit time.Duration
}

func (u budgetUsage) add(other budgetUsage, factor time.Duration) budgetUsage {
	return budgetUsage{u.charged + factor*other.charged, u.credit + factor*other.credit}
}

// resetBudgets deletes the accounts of the cameras whose bitrate the next policy removes or raises. Charges at a lower
// bitrate would keep video within the new one in a higher tier. The caller holds Store.mutex.
func (s *Store) resetBudgets(next *Policy) {
	maps.DeleteFunc(s.budgets, func(camera string, _ *budgetAccount) bool {
		return next.BytesPerSecond[camera] == 0 || next.BytesPerSecond[camera] > s.policy.BytesPerSecond[camera]
	})
}

// chargeBudget returns the tier of a segment of size stored bytes. The caller holds Store.mutex.
func (s *Store) chargeBudget(header segment.Header, size int) budgetTier {
	if s.policy == nil {
		return tierReserved
	}
	bytesPerSecond, retention := s.policy.BytesPerSecond[header.Camera], s.policy.getExpiry(header.Camera).retention
	if bytesPerSecond == 0 || retention < budgetPeriodCount {
		return tierReserved
	}
	account := s.budgets[header.Camera]
	if account == nil {
		account = &budgetAccount{periods: map[clock.Time]budgetUsage{}}
		s.budgets[header.Camera] = account
	}
	cost := float64(size) / (bytesPerSecond*rateTolerance + framingBytesPerSecond) * float64(time.Second)
	return account.chargeSegment(header, time.Duration(cost), retention, s.options.Now(), s.isPolicyStale.Load())
}

func (a *budgetAccount) chargeSegment(header segment.Header, cost, retention time.Duration, now clock.Time,
	isRateUnknown bool) budgetTier {
	windowStart, period := now.Add(-retention), retention/budgetPeriodCount
	maps.DeleteFunc(a.periods, func(start clock.Time, usage budgetUsage) bool {
		if start < windowStart {
			a.total = a.total.add(usage, -1)
		}
		return start < windowStart
	})
	if header.End <= windowStart { // Only a hold keeps it.
		return tierReserved
	}
	allowance := max(period, min(minBurstAllowance, retention/8))
	usage := budgetUsage{credit: header.End.Sub(header.Start)}
	// A tier ends only at a keyframe and with half of the allowance restored, so an eviction leaves few, playable parts.
	var margin time.Duration
	if a.tier != tierReserved {
		margin = allowance / 2
	}
	tier := tierReserved
	if a.total.charged+cost+margin > retention+allowance {
		tier = tierExcess
	} else if a.total.credit+usage.credit-cost-margin < -allowance {
		tier = tierBurst
	}
	if tier > a.tier && !isRateUnknown || tier < a.tier && header.FirstKeyframe != 0 {
		a.tier = tier
	}
	if isRateUnknown { // It may have been raised.
		cost = min(cost, usage.credit)
	}
	if a.tier < tierExcess {
		usage.charged = cost
	}
	if a.tier == tierReserved {
		usage.credit -= cost
	}
	start := header.Start - header.Start%clock.Time(period)
	a.periods[start], a.total = a.periods[start].add(usage, 1), a.total.add(usage, 1)
	return a.tier
}

// SetPolicyStale says whether the node is cut off from control, so that a camera's bitrate may have been raised since the
// last policy. No camera enters a higher tier meanwhile.
func (s *Store) SetPolicyStale(isStale bool) { s.isPolicyStale.Store(isStale) }

// SetSpaceShort says whether control expects the cluster's disks to fill. Video above tierReserved is then evicted
// before a write needs its space.
func (s *Store) SetSpaceShort(isShort bool) { s.isSpaceShort.Store(isShort) }
