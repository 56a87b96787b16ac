package volume

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/vfs"
)

const (
	preallocationStep = 64 << 20
	// On a new disk, volumes grow with the space used. If the file system fills far below the quota,
	// deleting the oldest volume then takes only a small part of the video.
	firstVolumeSize     = 8 << 20
	volumesPerUsedSpace = 8
	// maxVolumeSegments bounds the entries that an open volume keeps in memory.
	maxVolumeSegments = 1 << 16
	// A volume is closed after this fraction of the retention, or after maxVolumeAge.
	volumesPerRetention = 8
	maxVolumeAge        = 10 * time.Minute
)

// appender writes batches to a succession of volumes. One goroutine uses it.
type appender struct {
	disk  *disk
	class deletionClass
	// ignoresQuota is set for the copies that precede the deletion of their source.
	ignoresQuota bool
	// isOutOfSpace is set from an ENOSPC until the next success. It prevents further deletions on a
	// file system where deleting frees no space.
	isOutOfSpace bool
	lastSyncTime time.Duration
	// onClose, if set, runs under Store.mutex when a volume is closed.
	onClose func()

	volume                          *volume // nil between volumes
	file                            vfs.File
	openedAt                        time.Time
	size, allocatedSize, targetSize int64
}

// commit makes the writes durable and then adds them to the index.
func (a *appender) commit(writes []*write) error {
	err := a.writeBatch(writes)
	if errors.Is(err, syscall.ENOSPC) && !a.isOutOfSpace && !a.ignoresQuota {
		a.disk.lowerSpaceLimit()
		a.disk.reclaimSpace(0, mayEvict(writes))
		err = a.writeBatch(writes)
	}
	a.isOutOfSpace = errors.Is(err, syscall.ENOSPC) || a.isOutOfSpace && err != nil
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

func (a *appender) writeBatch(writes []*write) (err error) {
	defer func() {
		// After a failed write or sync the file's state is unknown, so the volume is retired.
		if err != nil || a.size >= a.targetSize {
			a.closeVolume()
		}
	}()
	var syncs errgroup.Group
	if a.volume == nil {
		if err := a.createVolume(); err != nil {
			return err
		}
		// The commit waits for both syncs, so running them concurrently keeps it at one sync's duration.
		syncs.Go(func() error { return a.disk.fs.SyncDirectory(a.disk.directory) })
	}
	layout := layOutBatch(a.volume.id, a.size, writes)
	if err := errors.Join(a.writeAndSync(layout, writes), syncs.Wait()); err != nil {
		return err
	}
	a.size += layout.size
	a.publishBatch(layout)
	return nil
}

func (a *appender) writeAndSync(layout batch, writes []*write) error {
	if err := a.preallocate(a.size+layout.size, mayEvict(writes)); err != nil {
		return err
	}
	if err := layout.writeTo(a.file, writes); err != nil {
		return err
	}
	start := time.Now()
	err := a.file.Sync()
	a.lastSyncTime = time.Since(start)
	return err
}

func mayEvict(writes []*write) bool {
	return slices.ContainsFunc(writes, func(pending *write) bool { return pending.mayEvict })
}

func (a *appender) publishBatch(committed batch) {
	d, s, v := a.disk, a.disk.store, a.volume
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addEntries(v, committed.entries)
	d.counters.WrittenBytes += committed.size
	d.counters.WrittenSegments += int64(len(committed.entries))
	v.size = a.size
	v.uncheckpointedBatches++
	if v.needsCheckpoint() {
		d.indexerSignal.notify()
	}
}

func (a *appender) createVolume() error {
	d, s := a.disk, a.disk.store
	s.mutex.Lock()
	d.volumeCounter++
	a.targetSize = min(d.getFullVolumeSize(), max(vfs.RoundUp(d.usedBytes/volumesPerUsedSpace), firstVolumeSize))
	v := &volume{
		disk: d, ownRetention: a.class.ownRetention, tier: a.class.tier, windowEnd: a.class.windowEnd,
		id: uint64(d.volumeCounter)<<32 | uint64(rand.Uint32()),
	}
	s.mutex.Unlock()
	file, err := d.fs.Open(v.getPath(volumeSuffix), vfs.Create|vfs.Direct)
	if err != nil {
		return err
	}
	a.volume, a.file, a.openedAt = v, file, time.Now()
	s.mutex.Lock()
	d.volumes = append(d.volumes, v)
	s.mutex.Unlock()
	return nil
}

// preallocate extends the file to at least requiredSize, within the quota.
func (a *appender) preallocate(requiredSize int64, mayEvict bool) error {
	if requiredSize <= a.allocatedSize {
		return nil
	}
	step := int64(preallocationStep)
	if a.class != (deletionClass{}) { // The other classes together preallocate about one volume.
		step = vfs.RoundUp(min(step, a.targetSize/ageClassCount))
	}
	newSize := max(requiredSize, min(a.allocatedSize+step, a.targetSize))
	if !a.reserveSpace(newSize) {
		a.disk.reclaimSpace(newSize-a.allocatedSize, mayEvict)
		if !a.reserveSpace(newSize) {
			return ErrDiskFull
		}
	}
	return a.file.Preallocate(newSize)
}

func (a *appender) reserveSpace(newSize int64) bool {
	d := a.disk
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	if !a.ignoresQuota && d.usedBytes+newSize-a.allocatedSize > d.spaceLimit {
		return false
	}
	a.allocatedSize = newSize
	a.volume.setFileSizes(newSize, 0)
	if d.getExcessBytes() > 0 {
		d.reclaimSignal.notify()
	}
	return true
}

// isVolumeComplete reports whether the open volume has reached its limit of age or segments.
func (a *appender) isVolumeComplete() bool {
	if a.volume == nil {
		return false
	}
	s := a.disk.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxAge := a.getMaxAge()
	return a.volume.segmentCount >= maxVolumeSegments || time.Since(a.openedAt) >= maxAge || a.volume.needsClosing ||
		a.class.tier == tierJournal && s.isWindowClosed(a.class.windowEnd)
}

// closeVolume hands the open volume, if any, to the indexer.
func (a *appender) closeVolume() {
	if a.volume == nil {
		return
	}
	_ = a.file.Close() // Every indexed batch has been synced.
	a.disk.store.mutex.Lock()
	a.volume.state = volumeClosed
	if a.onClose != nil {
		a.onClose()
	}
	a.disk.store.mutex.Unlock()
	a.volume, a.file, a.size, a.allocatedSize = nil, nil, 0, 0
	a.disk.indexerSignal.notify()
}
