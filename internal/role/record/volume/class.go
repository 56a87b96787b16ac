package volume

import (
	"cmp"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
)

// ageClassCount is the number of parts of the retention whose repaired copies go to separate volumes. A volume stays
// until its newest segment expires, so copies of mixed ages would take space that recording needs by then.
const ageClassCount = 16

// deletionClass is what the segments of a new volume have in common, so that the volume can be deleted whole. Most live
// video has the zero class.
type deletionClass struct {
	ownRetention time.Duration // see CameraExpiry
	tier         budgetTier
	// ageStart is set for repaired copies: the start of their part of the retention. It is zero for expired video, which
	// only holds keep, and without a retention.
	ageStart clock.Time
	// overrunLevel is set for tierExcess: the power of overrunStep by which the cameras exceed their rates.
	overrunLevel int
	// windowEnd is set for tierJournal.
	windowEnd clock.Time
}

// classifyWrite charges the camera's budget. The caller holds Store.mutex.
func (s *Store) classifyWrite(pending *write) deletionClass {
	if s.policy == nil && isRowName(pending.Camera) {
		return deletionClass{tier: tierRows}
	} else if s.policy == nil {
		return deletionClass{}
	}
	class := deletionClass{ownRetention: s.getOwnRetention(pending.Camera)}
	if isRowName(pending.Camera) {
		class.tier = tierRows
	} else if !pending.isShard {
		class.tier, class.overrunLevel = s.chargeBudget(pending.Header, len(pending.Body.Bytes))
	}
	if windowEnd := s.findJournalWindow(pending); windowEnd != 0 && class.tier == tierReserved {
		class.tier, class.windowEnd = tierJournal, windowEnd
	}
	limit := s.policy.getExpiry(pending.Camera)
	if class.tier == tierRows {
		limit = expiry{retention: cmp.Or(class.ownRetention, s.policy.Retention)}
	}
	if pending.isRepair && limit.retention >= ageClassCount &&
		pending.End > limit.time {
		class.ageStart = pending.End - pending.End%clock.Time(limit.retention/ageClassCount)
	}
	return class
}

// commitByClass commits each write to the volume of its class, all classes in parallel. After an error, some of the
// writes may be stored.
func (w *writer) commitByClass(writes []*write) (syncTime time.Duration, err error) {
	s, batches := w.disk.store, map[*appender][]*write{}
	s.mutex.Lock()
	for _, pending := range writes {
		class := s.classifyWrite(pending)
		if w.appenders[class] == nil {
			w.appenders[class] = &appender{disk: w.disk, class: class, onClose: w.clearRoutes}
		}
		batches[w.appenders[class]] = append(batches[w.appenders[class]], pending)
	}
	s.mutex.Unlock()
	var commits errgroup.Group
	for destination, batch := range batches {
		if len(batches) == 1 {
			err = destination.commit(batch)
		} else {
			commits.Go(func() error { return destination.commit(batch) })
		}
	}
	err = cmp.Or(err, commits.Wait())
	for destination := range batches {
		syncTime = max(syncTime, destination.lastSyncTime)
	}
	return syncTime, err
}

// closeVolumes closes the writer's open volumes that satisfy a predicate.
func (w *writer) closeVolumes(shouldClose func(*appender) bool) {
	maps.DeleteFunc(w.appenders, func(_ deletionClass, a *appender) bool {
		if shouldClose(a) {
			a.closeVolume()
		}
		return a.volume == nil && !a.isOutOfSpace
	})
}

// getMaxAge returns how long the volume may be open, in which it cannot expire. A disk's capacity
// allows for one partly expired volume, so the other classes get shorter ones. The caller holds Store.mutex.
func (a *appender) getMaxAge() time.Duration {
	policy := a.disk.store.policy
	if policy == nil {
		return maxVolumeAge
	}
	retention := cmp.Or(a.class.ownRetention, policy.Retention)
	switch {
	case retention == 0, a.class.tier == tierJournal:
		return maxVolumeAge
	case a.class == deletionClass{}:
		return min(maxVolumeAge, retention/volumesPerRetention)
	default:
		return min(maxVolumeAge, retention/(2*ageClassCount))
	}
}
