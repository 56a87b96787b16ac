package volume

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// headroomVolumes is how much of the quota is kept free, so that writers do not wait for a deletion.
	headroomVolumes = 2
	// A live segment that is appended again between these times after its refusal evicts unexpired video. The first
	// is longer than a writer takes to try every other member of a nodeset.
	minEvictionDelay = 500 * time.Millisecond
	maxEvictionDelay = time.Minute
)

// Eviction describes a camera's latest deletion of video that had not expired on this node.
type Eviction struct {
	// Start is that of the oldest evicted segment that no expiry time has passed since. Without one it is at least End.
	Start clock.Time
	End   clock.Time // of the newest evicted segment
	Time  clock.Time // of the deletion
}

// GetEviction returns the camera's latest eviction since Open, or the zero value.
func (s *Store) GetEviction(camera string) Eviction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.evictions[camera]
}

// recordEviction is called under Store.mutex.
func (s *Store) recordEviction(deleted deletion) {
	v, now := deleted.volume, s.options.Now()
	if v.tier == tierRows {
		s.lossSignal.notify()
	}
	for _, e := range v.extents {
		if v.tier == tierRows {
			break
		}
		previous, start := s.evictions[e.stream.camera], e.start
		if previous.Start < previous.End {
			start = min(start, previous.Start)
		}
		start = max(start, s.policy.getExpiry(e.stream.camera).time)
		s.evictions[e.stream.camera] = Eviction{Start: start, End: max(previous.End, e.end), Time: now}
	}
	for _, d := range s.disks {
		for _, other := range d.volumes {
			if other.state == volumeOpen && other.segmentCount > 0 &&
				other.getEvictionRank().Add(other.interval.Start.Sub(other.interval.End)) < v.getEvictionRank() {
				other.needsClosing = true
			}
		}
	}
	s.removalCount.Add(1)
}

// admitLiveWrite decides on a live write for which no disk has free or expired space. The first attempt is refused,
// so that the writer uses another member of the nodeset. A repeated attempt shows that no member took the segment,
// and may evict. The caller holds Store.mutex.
func (s *Store) admitLiveWrite(pending *write, now time.Time) bool {
	key := segmentKey{streamKey{pending.Camera, pending.Epoch}, pending.Sequence}
	if _, wasRefused := s.refusedAt[key]; !wasRefused {
		s.refusedAt[key] = now
	}
	pending.mayEvict = pending.isNewRow || now.Sub(s.refusedAt[key]) >= minEvictionDelay
	return pending.mayEvict
}

func (s *Store) expireRefusals() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.refusedAt, func(_ segmentKey, at time.Time) bool { return time.Since(at) > maxEvictionDelay })
}

// getExcessBytes returns how much must be deleted to restore the headroom. Like the four functions after it, it is
// called under Store.mutex.
func (d *disk) getExcessBytes() int64 {
	return d.usedBytes + headroomVolumes*d.getFullVolumeSize() - d.spaceLimit
}

// getAvailableBytes returns the free and expired space outside the headroom. It can be negative.
func (d *disk) getAvailableBytes() int64 { return d.expiredBytes - d.getExcessBytes() }

func (d *disk) countExpiredBytes() {
	d.expiredBytes = 0
	for _, v := range d.volumes {
		if v.isDeletable() && v.isExpired() {
			d.expiredBytes += v.allocatedSize + v.indexSize
		}
	}
}

// getLowestEvictionRank returns the rank of the volume that an eviction would delete, or clock.MaxTime.
func (d *disk) getLowestEvictionRank() clock.Time {
	lowest := clock.MaxTime
	for _, v := range d.volumes {
		if v.isDeletable() {
			lowest = min(lowest, v.getEvictionRank())
		}
	}
	return lowest
}

// distributeQuota divides Options.QuotaBytes equally among the usable disks, except that a disk with more
// unexpired video
// than its share keeps room for it, at the expense of the others. So adding a disk deletes nothing, and the shares
// become equal as that video expires.
func (s *Store) distributeQuota() {
	disks := slices.DeleteFunc(slices.Clone(s.disks), func(d *disk) bool { return !d.started })
	if s.options.QuotaBytes == 0 || len(disks) == 0 {
		return
	}
	getKeptBytes := func(d *disk) int64 { return min(d.quota, d.usedBytes-d.expiredBytes) }
	share := s.options.QuotaBytes / int64(len(disks))
	for previous := int64(-1); share != previous; {
		remainingBytes, remainingCount := s.options.QuotaBytes, int64(len(disks))
		for _, d := range disks {
			if getKeptBytes(d) > share {
				remainingBytes, remainingCount = remainingBytes-getKeptBytes(d), remainingCount-1
			}
		}
		previous, share = share, min(share, max(remainingBytes/max(remainingCount, 1), MinDiskQuota))
	}
	for _, d := range disks {
		quota := max(share, getKeptBytes(d))
		if d.spaceLimit == d.quota || d.spaceLimit > quota {
			d.spaceLimit = quota
		}
		d.quota = quota
	}
}

// refreshSpaceLimit follows the file system's free space. Once the limit has fallen into the headroom, only a failed
// write lowers it further: where deleting frees no space, following the free space would delete every volume.
func (d *disk) refreshSpaceLimit() {
	space, err := d.fs.GetSpace(d.directory)
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.countExpiredBytes()
	d.store.distributeQuota()
	limit := min(d.quota, d.usedBytes+space.AvailableBytes)
	isShort := space.AvailableBytes < headroomVolumes*d.getFullVolumeSize()
	if err == nil && (limit > d.spaceLimit || !isShort || !d.isShortOfSpace) {
		d.spaceLimit, d.isShortOfSpace = limit, isShort
	}
	if err == nil && !isShort && d.getAvailableBytes() > 0 {
		d.outOfSpaceSince = time.Time{}
	}
	if err == nil && isShort && limit < d.quota { // Other files have taken space that admission counted on.
		d.lastFullAt = time.Now()
	}
}

// lowerSpaceLimit records that the file system has no space left.
func (d *disk) lowerSpaceLimit() {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.spaceLimit, d.isShortOfSpace, d.lastFullAt = min(d.spaceLimit, d.usedBytes), true, time.Now()
}
