package volume

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// DiskStatus.IsFull lasts this long after the last early deletion, and as long as no space is freed.
const fullAlarmDuration = time.Minute

// Counters are a disk's totals since Open.
type Counters struct {
	WrittenBytes, WrittenSegments int64
	Commits                       int64
	CommitTime                    time.Duration
	WriteErrors                   int64
	ReadBytes, ScrubbedBytes      int64
	// CachedReadBytes were served to readers of live video without a disk read.
	CachedReadBytes int64
	// Corruptions counts checksum mismatches, read errors and missing files.
	Corruptions      int64
	LastCorruptionAt time.Time
	// ExpiredBytes were deleted with the cause expired, and EvictedBytes with the cause disk_full.
	ExpiredBytes, EvictedBytes int64
}

// DiskStatus describes one disk.
type DiskStatus struct {
	Counters
	Directory string
	UsedBytes int64
	// LimitBytes is the quota, or what the file system has room for if that is less.
	LimitBytes int64
	// CapacityBytes is how much video the disk is certain to keep: its limit without the headroom,
	// the preallocated space and the one volume that retention deletes at a time.
	CapacityBytes int64
	// AvailableBytes is the free and expired space: what can be written without an eviction.
	AvailableBytes int64
	// HeldBytes is the size of the volumes that remain only because of holds.
	HeldBytes   int64
	QueuedBytes int64
	VolumeCount int
	// OldestVideo is the earliest Start outside HeldBytes, or zero.
	OldestVideo clock.Time
	// CommitLatency is the duration of the last live commit, or of the running one if that is longer.
	// It is zero on an idle disk.
	CommitLatency time.Duration
	// Failure is non-nil while the disk is failed or hung.
	Failure error
	IsSlow  bool
	// IsSaturated is true while live video has arrived for several seconds as fast as the disk writes it.
	IsSaturated bool
	// IsFull is true while the disk evicts video, or its file system has less space than the quota needs.
	IsFull bool
	// IsOutOfSpace is true once eviction has made no room for a write for as long as a commit may hang.
	IsOutOfSpace bool
	// WasEmpty is true if the disk had no volume when it was opened.
	WasEmpty bool
	// RecoveredRevision is that of the Record which the disk had when it was opened, or zero.
	RecoveredRevision int64
}

// GetStatus describes each disk, in the order of Options.Directories. It does no I/O.
func (s *Store) GetStatus() []DiskStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses := make([]DiskStatus, len(s.disks))
	for index, d := range s.disks {
		statuses[index] = d.getStatus(time.Now())
	}
	return statuses
}

func (d *disk) getStatus(now time.Time) DiskStatus {
	status := DiskStatus{
		Counters: d.counters, Directory: d.directory, UsedBytes: d.usedBytes, LimitBytes: d.spaceLimit,
		CapacityBytes: computeCapacity(d.spaceLimit),
		QueuedBytes:   d.liveWriter.queuedBytes + d.repairWriter.queuedBytes,
		VolumeCount:   len(d.volumes), CommitLatency: d.liveWriter.getRecentCommitTime(now), Failure: d.lastError,
		WasEmpty: d.wasEmpty, RecoveredRevision: d.recoveredRevision,
	}
	if d.lastError == nil {
		status.AvailableBytes = max(d.getAvailableBytes(), 0)
	}
	status.IsOutOfSpace = !d.outOfSpaceSince.IsZero() && now.Sub(d.outOfSpaceSince) >= hungCommitTime
	status.IsSlow = status.CommitLatency >= slowCommitTime
	status.IsSaturated = d.liveWriter.behindDuration >= saturationTime
	status.IsFull = !d.lastFullAt.IsZero() &&
		(now.Sub(d.lastFullAt) < fullAlarmDuration || d.usedBytes-d.expiredBytes >= status.CapacityBytes)
	for _, v := range d.volumes {
		if v.pinnedBy != nil {
			status.HeldBytes += v.size
		} else if len(v.extents) > 0 {
			status.OldestVideo = min(cmp.Or(status.OldestVideo, v.interval.Start), v.interval.Start)
		}
	}
	return status
}

// GetNewestVideo returns the latest End of any segment that has been stored since Open or was found by it.
func (s *Store) GetNewestVideo() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newestVideo
}

// ListUsage describes the volumes of the working disks, except those that are wholly held. For each retention, the
// cluster's first, it returns at most maxCount buckets of expired volumes, and then at most maxCount of unexpired ones.
func (s *Store) ListUsage(maxCount int) (buckets []cluster.UsageBucket) {
	expired, unexpired := map[time.Duration][]cluster.UsageBucket{}, map[time.Duration][]cluster.UsageBucket{}
	s.mutex.Lock()
	for _, d := range s.disks {
		for _, v := range d.volumes {
			if d.lastError != nil || v.pinnedBy != nil || v.tier == tierJournal {
				continue
			}
			usage, totalBytes := unexpired, 1.0
			if v.isExpired() {
				usage = expired
			}
			for _, part := range v.listParts() {
				totalBytes += float64(part.bytes)
			}
			for _, part := range v.listParts() {
				usage[part.ownRetention] = append(usage[part.ownRetention], cluster.UsageBucket{
					End: part.interval.End, OwnRetention: part.ownRetention,
					Bytes: int64(float64(part.bytes+1) / totalBytes * float64(v.size+v.indexSize)),
				})
			}
		}
	}
	s.mutex.Unlock()
	retentions := slices.AppendSeq(slices.Collect(maps.Keys(expired)), maps.Keys(unexpired))
	slices.Sort(retentions)
	for _, retention := range slices.Compact(retentions) {
		buckets = slices.Concat(buckets, mergeUsage(expired[retention], maxCount), mergeUsage(unexpired[retention], maxCount))
	}
	return buckets
}

// mergeUsage merges volumes into at most maxCount buckets of about equal size, oldest first.
func mergeUsage(volumes []cluster.UsageBucket, maxCount int) []cluster.UsageBucket {
	var totalBytes int64
	for _, next := range volumes {
		totalBytes += next.Bytes
	}
	slices.SortFunc(volumes, func(a, b cluster.UsageBucket) int { return cmp.Compare(a.End, b.End) })
	var buckets []cluster.UsageBucket
	for _, next := range volumes {
		if last := len(buckets) - 1; last >= 0 && buckets[last].Bytes <= totalBytes/int64(maxCount) {
			buckets[last].End, buckets[last].Bytes = next.End, buckets[last].Bytes+next.Bytes
		} else {
			buckets = append(buckets, next)
		}
	}
	return buckets
}
