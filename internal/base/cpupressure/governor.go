package cpupressure

import "time"

const (
	// MinContendedWait is the mean wait above which a process competes for its CPUs.
	MinContendedWait = 1500 * time.Microsecond

	// These are the times in which the headroom passes its whole range.
	decreaseDuration          = 400 * time.Millisecond
	increaseDuration          = 2 * time.Second
	contendedIncreaseDuration = 20 * time.Second
)

// Governor computes the headroom: the fraction of its optional work that a process may do. It falls only while the
// process competes for its CPUs and its required work is late. Either alone is no shortage: a busy machine that keeps up
// needs no relief, and less optional work does not help a slow disk. The zero value has full headroom.
type Governor struct {
	shedFraction float64
	updatedAt    time.Time
}

// UpdateHeadroom returns the headroom at now, from 0 to 1. cpuWait is Monitor.GetMeanWait.
func (g *Governor) UpdateHeadroom(now time.Time, cpuWait time.Duration, isRequiredWorkLate bool) float64 {
	elapsed := min(now.Sub(g.updatedAt), decreaseDuration/2).Seconds()
	switch isContended := cpuWait > MinContendedWait; {
	case isContended && isRequiredWorkLate:
		g.shedFraction += elapsed / decreaseDuration.Seconds()
	case isContended:
		g.shedFraction -= elapsed / contendedIncreaseDuration.Seconds()
	case isRequiredWorkLate: // The relief may be what has ended the contention, and a backlog needs it to drain.
		g.shedFraction -= elapsed / contendedIncreaseDuration.Seconds()
	default:
		g.shedFraction -= elapsed / increaseDuration.Seconds()
	}
	g.shedFraction, g.updatedAt = min(max(g.shedFraction, 0), 1), now
	return 1 - g.shedFraction
}
