package volume

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/vfs"
)

const (
	// A volume is this fraction of its disk's quota, so retention frees about 3% at a time.
	volumesPerQuota = 32
	maxVolumeSize   = 16 << 30
	// defaultQuotaPercent applies to the space available when no quota is given.
	defaultQuotaPercent = 90

	// slowCommitTime is the commit duration from which other disks are preferred for slowDiskPenalty.
	slowCommitTime  = 500 * time.Millisecond
	slowDiskPenalty = 30 * time.Second
	// hungCommitTime is the commit duration at which the disk's pending writes fail.
	hungCommitTime = 10 * time.Second
	// failureBackoff is how long a disk refuses writes after a failed commit.
	failureBackoff      = time.Second
	maintenanceInterval = time.Second
	maxProbeDelay       = 5 * time.Minute
)

// disk is one directory of volumes, with its own writers, scheduler and quota.
type disk struct {
	store                                      *Store
	fs                                         vfs.FS
	directory                                  string
	liveWriter, repairWriter                   *writer
	ioScheduler                                *ioScheduler
	indexerSignal, reclaimSignal, recordSignal signal
	trimSignal                                 signal
	logLimiter                                 rate.Sometimes
	// reclaimMutex serializes retention passes.
	reclaimMutex sync.Mutex

	// Only the indexer uses these fields once the disk has started.
	catalogSize       int64
	catalogFrameCount int
	directoryLock     io.Closer
	closeError        error

	// Store.mutex guards the remaining fields.
	started, wasEmpty bool
	// recoveredRevision is that of the Record which the disk had when it was opened.
	recoveredRevision int64
	quota             int64
	// spaceLimit is below quota while the file system has less space than the quota allows.
	spaceLimit     int64
	isShortOfSpace bool
	usedBytes      int64
	volumes        []*volume
	volumeCounter  uint32
	// expiredBytes is the part of usedBytes that Policy.ExpiryTime allows to delete.
	expiredBytes int64
	// The expiry time applies to the volumes whose counter is below expiryCounterLimit.
	expiryCounterLimit uint32
	storedRevision     int64 // of the Record on this disk
	// evictionBytes is the size of the live write for which the next retention pass may evict, or zero.
	evictionBytes int64
	lastError     error // of the last commit
	failingSince  time.Time
	// probeDelay postpones the probe of a disk that has passed it and then failed again without a commit.
	probeDelay            time.Duration
	writtenBytesAtFailure int64
	refuseUntil           time.Time
	avoidUntil            time.Time
	lastFullAt            time.Time
	counters              Counters
	// outOfSpaceSince is when writes began to fail although they may evict, or zero.
	outOfSpaceSince time.Time
	// needsSyncedCatalog is set from a change of a tier until the catalog is rewritten.
	needsSyncedCatalog bool
	// hasUnstoredExpiredRuns is set from AdoptExpiredRun until the watermarks file is written.
	hasUnstoredExpiredRuns bool
}

func newDisk(s *Store, directory string) *disk {
	d := &disk{
		store: s, fs: s.options.FS, directory: directory, lastError: ErrUnavailable,
		indexerSignal: newSignal(), reclaimSignal: newSignal(), recordSignal: newSignal(), trimSignal: newSignal(),
		logLimiter: rate.Sometimes{Interval: time.Second},
	}
	d.liveWriter, d.repairWriter = newWriter(d, false), newWriter(d, true)
	d.ioScheduler = newIOScheduler(s.options.Scheduler, d.liveWriter.isBehind)
	return d
}

// start sets the quota and starts the disk's goroutines. The caller holds Store.mutex.
func (d *disk) start(space vfs.Space) {
	s := d.store
	d.quota = max(s.options.QuotaBytes/int64(len(s.disks)), d.usedBytes)
	if s.options.QuotaBytes == 0 {
		d.quota = computeDefaultQuota(d.usedBytes + space.AvailableBytes)
	}
	d.spaceLimit = min(d.quota, d.usedBytes+space.AvailableBytes)
	d.started, d.wasEmpty = true, len(d.volumes) == 0
	d.indexerSignal.notify()
	d.recordSignal.notify()
	s.goroutines.Go(func() {
		var tasks sync.WaitGroup
		for _, task := range []func(){
			d.liveWriter.run, d.repairWriter.run, d.runIndexer, d.runRetention, d.runTrimming, d.runScrubber, d.runRecordWriter,
		} {
			tasks.Go(task)
		}
		tasks.Wait()
		d.closeError = errors.Join(d.indexVolumes(), d.directoryLock.Close())
	})
}

// getFullVolumeSize returns the size of a volume on the filled disk. The caller holds Store.mutex.
func (d *disk) getFullVolumeSize() int64 {
	return computeVolumeSize(d.spaceLimit)
}

func computeVolumeSize(spaceLimit int64) int64 {
	return vfs.RoundUp(min(max(spaceLimit, MinDiskQuota)/volumesPerQuota, maxVolumeSize))
}

func computeDefaultQuota(diskBytes int64) int64 {
	return max(diskBytes/100*defaultQuotaPercent, MinDiskQuota)
}

// computeCapacity returns DiskStatus.CapacityBytes.
func computeCapacity(spaceLimit int64) int64 {
	volumeSize := computeVolumeSize(spaceLimit)
	return max(spaceLimit-(headroomVolumes+1)*volumeSize-min(volumeSize, preallocationStep), 0)
}

// ComputeDefaultCapacity returns the DiskStatus.CapacityBytes of an empty disk of diskBytes without Options.QuotaBytes.
func ComputeDefaultCapacity(diskBytes int64) int64 {
	return computeCapacity(computeDefaultQuota(diskBytes))
}

func (d *disk) runIndexer() {
	var retry <-chan time.Time
	for {
		select {
		case <-d.indexerSignal:
		case <-retry:
		case <-d.store.ctx.Done():
			return
		}
		if err := d.indexVolumes(); err != nil {
			d.logError("indexing failed", "error", err)
			retry = time.After(maintenanceInterval)
		}
	}
}

func (d *disk) listVolumes() []*volume { return d.selectVolumes(func(*volume) bool { return true }) }

// selectVolumes returns the volumes that satisfy a predicate, which runs under Store.mutex.
func (d *disk) selectVolumes(isSelected func(*volume) bool) (selected []*volume) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	for _, v := range d.volumes {
		if isSelected(v) {
			selected = append(selected, v)
		}
	}
	return selected
}

// detachVolume removes a volume from the index and the quota. The caller holds Store.mutex.
func (d *disk) detachVolume(v *volume) {
	d.store.unlinkVolume(v)
	v.setFileSizes(0, 0)
	v.state = volumeDeleted
	d.volumes = slices.DeleteFunc(d.volumes, func(other *volume) bool { return other == v })
	d.countExpiredBytes()
}

// discardVolume deletes a volume that is empty or whose file is missing. It moves no deletion watermark. The
// caller holds the volume's fileMutex.
func (d *disk) discardVolume(v *volume) error {
	d.store.mutex.Lock()
	hadSegments := len(v.extents) > 0
	d.detachVolume(v)
	d.store.mutex.Unlock()
	if hadSegments {
		d.reportCorruption("volume file is missing", "path", v.getPath(volumeSuffix))
	}
	return d.removeVolumeFiles(v)
}

func (d *disk) removeVolumeFiles(v *volume) error {
	for _, suffix := range []string{volumeSuffix, indexSuffix, checkpointSuffix} {
		if err := d.removeFile(v.getPath(suffix)); err != nil {
			return err
		}
	}
	return nil
}

// getCommitAge returns how long the oldest running commit has taken. Like the three methods after
// it, it is called under Store.mutex.
func (d *disk) getCommitAge(now time.Time) time.Duration {
	return max(d.liveWriter.getCommitAge(now), d.repairWriter.getCommitAge(now))
}

func (d *disk) acceptsWrites(now time.Time) bool {
	return d.started && !now.Before(d.refuseUntil) && d.getCommitAge(now) < hungCommitTime
}

func (d *disk) isPreferred(now time.Time) bool {
	return d.started && !now.Before(d.avoidUntil) && d.getCommitAge(now) < slowCommitTime
}

// hasTimedOut reports whether the disk has been failed or hung for Options.DiskFailureTimeout.
func (d *disk) hasTimedOut() bool {
	return d.lastError != nil && time.Since(d.failingSince) >= d.store.options.DiskFailureTimeout
}

// recordFailure takes the disk out of rotation. The caller holds Store.mutex.
func (d *disk) recordFailure(err error, now time.Time) {
	if d.lastError == nil {
		d.probeDelay = min(max(2*d.probeDelay, hungCommitTime), maxProbeDelay)
		if d.failingSince.IsZero() || d.counters.WrittenBytes > d.writtenBytesAtFailure {
			d.probeDelay = 0
		}
		d.failingSince, d.writtenBytesAtFailure = now, d.counters.WrittenBytes
		time.AfterFunc(d.store.options.DiskFailureTimeout, d.store.reportLoss)
	}
	d.lastError, d.refuseUntil, d.avoidUntil = err, now.Add(failureBackoff), now.Add(slowDiskPenalty)
	d.counters.WriteErrors++
}

func (d *disk) reportCorruption(message string, attributes ...any) {
	d.updateCounters(func(counters *Counters) {
		counters.Corruptions, counters.LastCorruptionAt = counters.Corruptions+1, time.Now()
	})
	d.logError(message, attributes...)
	d.store.reportLoss()
}

func (d *disk) updateCounters(update func(*Counters)) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	update(&d.counters)
}

func (d *disk) logError(message string, attributes ...any) {
	d.logLimiter.Do(func() { d.store.options.Logger.With("disk", d.directory).Error(message, attributes...) })
}
