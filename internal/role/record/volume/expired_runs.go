package volume

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// The segments before an epoch's first stored one can end long before it, if the camera was offline. Only the last
// expired run shows that they have expired and are not lost, so every member of the epoch keeps it.

// GetExpiredRun returns the last run of an epoch that is known to have expired, whether or not it is stored, or zero.
func (s *Store) GetExpiredRun(camera string, epoch uint32) segment.Run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := streamKey{camera, epoch}
	if t := s.streams[key]; t != nil && s.policy != nil {
		expiryTime := s.policy.getExpiry(camera).time
		for index := t.countStartingBefore(expiryTime) - 1; index >= 0; index-- {
			if e := t.extents[index]; e.getLast() <= s.expiredRuns[key].Last {
				break
			} else if e.end <= expiryTime {
				return e.getRun()
			}
		}
	}
	return s.expiredRuns[key]
}

// AdoptExpiredRun takes another member's result of GetExpiredRun. It is durable about a second later.
func (s *Store) AdoptExpiredRun(camera string, run segment.Run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run.Last > s.expiredRuns[streamKey{camera, run.Epoch}].Last {
		s.mergeWatermark(storedWatermark{camera, deletionWatermark{run, cluster.CauseExpired}})
		for _, d := range s.disks {
			d.hasUnstoredExpiredRuns = true
		}
	}
}

// raiseExpiredRun is called under Store.mutex.
func (s *Store) raiseExpiredRun(camera string, run segment.Run) {
	if key := (streamKey{camera, run.Epoch}); run.Last > s.expiredRuns[key].Last {
		s.expiredRuns[key] = run
	}
}

func (d *disk) storeExpiredRuns() {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	d.store.mutex.Lock()
	isDue := d.hasUnstoredExpiredRuns
	d.store.mutex.Unlock()
	if !isDue {
		return
	}
	if err := d.writeWatermarks(d.computeWatermarks(nil)); err != nil {
		d.logError("writing the deletion watermarks failed; the next deletion repeats it", "error", err)
	}
}
