package volume

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// dropOverdueExtents removes expired video from the index if newer video keeps its volume for longer than a volume of
// live video spans. Repair and imports mix ages. The space is freed with the volume.
func (d *disk) dropOverdueExtents() {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	s := d.store
	for _, v := range d.selectVolumes((*volume).hasOverdueExtent) {
		s.mutex.Lock()
		overdue := map[*extent]bool{}
		for _, e := range v.extents {
			if overdue[e] = e.isOverdue(); overdue[e] {
				s.mergeWatermark(storedWatermark{e.stream.camera, deletionWatermark{e.getRun(), cluster.CauseExpired}})
			}
		}
		s.mutex.Unlock()
		if err := d.writeWatermarks(d.computeWatermarks(nil)); err != nil {
			d.logError("expired video stays readable because writing the deletion watermarks failed", "error", err)
			return
		}
		s.mutex.Lock()
		v.extents = slices.DeleteFunc(v.extents, func(e *extent) bool { return overdue[e] && e.isOverdue() && s.unlinkExtent(e) })
		v.interval.Start = v.interval.End
		for _, e := range v.extents {
			v.interval.Start = min(v.interval.Start, e.start)
		}
		s.mutex.Unlock()
	}
}

// hasOverdueExtent is called under Store.mutex, like isOverdue.
func (v *volume) hasOverdueExtent() bool {
	policy := v.disk.store.policy
	return v.isDeletable() && v.state == volumeCataloged && policy.Retention > 0 && !v.isExpired() &&
		v.interval.Start.Add(policy.getMaxVolumeAge()) < policy.ExpiryTime && slices.ContainsFunc(v.extents, (*extent).isOverdue)
}

func (e *extent) isOverdue() bool {
	d := e.volume.disk
	policy := d.store.policy
	return e.end.Add(policy.getMaxVolumeAge()) < policy.getDeletionTime() && e.volume.getCounter() < d.expiryCounterLimit &&
		len(e.listHolds(d.store.holds)) == 0
}
