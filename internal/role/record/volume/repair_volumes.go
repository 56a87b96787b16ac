package volume

import (
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
)

// ageClassCount is the number of parts of the retention whose repaired copies go to separate volumes. A volume stays
// until its newest segment expires, so copies of mixed ages would take space that recording needs by then.
const ageClassCount = 16

// getAgeClass returns the start of the part of the retention that contains end. It is zero for expired video, which
// only holds keep, and without a retention. p may be nil.
func (p *Policy) getAgeClass(end clock.Time) clock.Time {
	if p == nil || p.Retention < ageClassCount || end <= p.ExpiryTime {
		return 0
	}
	return end - end%clock.Time(p.Retention/ageClassCount)
}

// commitByAge commits each write to the volume of its age class. After an error, some of them may be stored.
func (w *writer) commitByAge(writes []*write) error {
	s, classes := w.disk.store, map[clock.Time][]*write{}
	s.mutex.Lock()
	for _, pending := range writes {
		class := s.policy.getAgeClass(pending.End)
		classes[class] = append(classes[class], pending)
	}
	s.mutex.Unlock()
	var commits errgroup.Group
	for class, batch := range classes {
		if class != 0 && w.ageAppenders[class] == nil {
			w.ageAppenders[class] = &appender{disk: w.disk, isForOneAge: true, onClose: w.clearRoutes}
		}
		destination := &w.appender
		if class != 0 {
			destination = w.ageAppenders[class]
		}
		commits.Go(func() error { return destination.commit(batch) })
	}
	return commits.Wait()
}

// closeVolumes closes the writer's open volumes that satisfy a predicate.
func (w *writer) closeVolumes(shouldClose func(*appender) bool) {
	if shouldClose(&w.appender) {
		w.appender.closeVolume()
	}
	maps.DeleteFunc(w.ageAppenders, func(_ clock.Time, a *appender) bool {
		if shouldClose(a) {
			a.closeVolume()
		}
		return a.volume == nil
	})
}

// getMaxAge returns how long the volume may be open, in which it and later volumes cannot expire. The caller holds
// Store.mutex.
func (a *appender) getMaxAge() time.Duration {
	policy := a.disk.store.policy
	if a.isForOneAge {
		return min(policy.getMaxVolumeAge(), policy.Retention/(2*ageClassCount))
	}
	return policy.getMaxVolumeAge()
}
