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

// GetDeletedSequence returns the last sequence of an epoch that has expired or was evicted here, and that ends no later than
// the camera's last deletion, or zero. A run can count as expired while it is still stored.
func (s *Store) GetDeletedSequence(camera string, epoch uint32) (sequence uint64) {
	expired := s.GetExpiredRun(camera, epoch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range []segment.Run{expired, s.evictedRuns[streamKey{camera, epoch}]} {
		if run.End <= s.deletionWatermarks[camera].End {
			sequence = max(sequence, run.Last)
		}
	}
	return sequence
}

// getLastRuns returns each epoch's last run that was deleted for cause. The caller holds Store.mutex, as for raiseLastRun.
func (s *Store) getLastRuns(cause cluster.GapCause) map[streamKey]segment.Run {
	if cause == cluster.CauseExpired {
		return s.expiredRuns
	}
	return s.evictedRuns
}

func (s *Store) raiseLastRun(camera string, run segment.Run, cause cluster.GapCause) {
	if key, runs := (streamKey{camera, run.Epoch}), s.getLastRuns(cause); run.Last > runs[key].Last {
		runs[key] = run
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
