package volume

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
)

// An open volume gets a checkpoint after both limits are reached, which bounds recovery's scan to
// about two seconds on a hard disk.
const (
	checkpointBatchCount = 200
	checkpointBytes      = 16 << 20
)

// scanRetryDelay keeps each read of a damaged volume from scanning it again.
const scanRetryDelay = time.Minute

// needsCheckpoint is called under Store.mutex.
func (v *volume) needsCheckpoint() bool {
	return v.state == volumeOpen && v.uncheckpointedBatches >= checkpointBatchCount &&
		v.size-v.checkpointOffset >= checkpointBytes
}

// indexVolumes writes the index files, checkpoints and summaries that are due.
func (d *disk) indexVolumes() error {
	var failure error
	for _, v := range d.selectVolumes(func(v *volume) bool { return v.state == volumeClosed || v.needsCheckpoint() }) {
		failure = errors.Join(failure, d.indexVolume(v))
	}
	return errors.Join(failure, d.updateCatalog())
}

func (d *disk) indexVolume(v *volume) error {
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	state, extents, contents := d.snapshotEntries(v)
	if state > volumeClosed {
		return nil
	}
	data, handles := contents.encode()
	if state == volumeOpen {
		return vfs.ReplaceFile(d.fs, v.getPath(checkpointSuffix), data)
	}
	err := d.truncateVolume(v, contents.coveredSize)
	if len(extents) == 0 || errors.Is(err, fs.ErrNotExist) {
		return d.discardVolume(v)
	}
	if err == nil {
		err = vfs.ReplaceFile(d.fs, v.getPath(indexSuffix), data)
	}
	if err != nil {
		return err
	}
	d.releaseEntries(v, extents, handles, int64(len(data)))
	return d.removeFile(v.getPath(checkpointSuffix))
}

// snapshotEntries returns the in-memory entries of a volume that has no index file.
func (d *disk) snapshotEntries(v *volume) (volumeState, map[*extent]int, indexFile) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	blockIndexes, contents := map[*extent]int{}, indexFile{volumeID: v.id, coveredSize: v.size, tier: v.tier}
	if v.state <= volumeClosed {
		for index, e := range v.extents {
			blockIndexes[e], contents.blocks = index, append(contents.blocks, *e.entries)
		}
	}
	v.uncheckpointedBatches, v.checkpointOffset = 0, v.size
	return v.state, blockIndexes, contents
}

// truncateVolume releases the preallocated space, and with it any torn or failed batch.
func (d *disk) truncateVolume(v *volume, size int64) error {
	file, err := d.fs.Open(v.getPath(volumeSuffix), vfs.Write)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Close())
}

// releaseEntries replaces a volume's in-memory entries with their blocks in the index file.
func (d *disk) releaseEntries(v *volume, blockIndexes map[*extent]int, handles []blockHandle, indexSize int64) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	v.setFileSizes(v.size, indexSize)
	for _, e := range v.extents {
		if _, found := blockIndexes[e]; !found {
			d.indexerSignal.notify() // An extent was split meanwhile, so the file has to be written again.
			return
		}
	}
	for _, e := range v.extents {
		d.store.blockCache.Add(e, *e.entries) // Recent video is read most, and a miss doubles its seeks.
		e.entries, e.block = nil, handles[blockIndexes[e]]
	}
	v.state, v.lastExtents = volumeIndexed, nil
}

// rebuildIndex replaces the index of an extent's volume with a scan of the volume's batch headers. If that fails, the
// extent no longer counts as a copy.
func (d *disk) rebuildIndex(damaged *extent) error {
	v, s := damaged.volume, d.store
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s.mutex.Lock()
	isLinked, wasUnreadable := slices.Contains(v.extents, damaged), damaged.isIndexUnreadable
	s.mutex.Unlock()
	if !isLinked {
		return nil // The volume has been deleted or rebuilt since the lookup.
	}
	if v.scanError == nil || time.Since(v.scannedAt) >= scanRetryDelay {
		err := d.replaceIndexWithScan(v)
		if !IsDiskError(s.ctx, err) {
			return err
		}
		v.scanError, v.scannedAt = err, time.Now()
	}
	if !wasUnreadable {
		s.mutex.Lock()
		damaged.isIndexUnreadable, damaged.stream.inventory, v.hasNewReadError = true, nil, true
		s.mutex.Unlock()
		d.reportCorruption("index file is unreadable and cannot be rebuilt", "error", v.scanError)
	}
	return v.scanError
}

// replaceIndexWithScan is called under the volume's fileMutex.
func (d *disk) replaceIndexWithScan(v *volume) error {
	s := d.store
	s.options.Logger.Warn("index file is missing, corrupt or unreadable; rebuilding it from its volume", "path",
		v.getPath(indexSuffix))
	scanned, err := d.scanVolume(v, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return d.discardVolume(v)
	} else if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unlinkVolume(v)
	s.addEntries(v, scanned.entries)
	v.state = volumeClosed
	d.indexerSignal.notify()
	return nil
}
