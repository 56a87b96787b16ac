package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// errStaleExtent means that an extent left the index after it was looked up. The lookup is repeated.
var errStaleExtent = errors.New("index changed during the read")

// loadedExtent is an extent with a snapshot of its entries.
type loadedExtent struct {
	extent  *extent
	entries []entry
}

// locatedSegment is one entry of a loaded extent.
type locatedSegment struct {
	loaded loadedExtent
	entry  entry
}

// Read returns a segment as it was appended, after checking its CRC32C, or ErrNotFound. The caller
// releases the body and must not change it. A corrupt segment leaves the index, so that repair replaces it.
func (s *Store) Read(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	key := streamKey{camera, epoch}
	cached, found := s.takeTailEntry(segmentKey{key, sequence})
	if found && segment.ComputeChecksum(cached.Body.Bytes) == cached.checksum {
		return cached.Segment, nil
	}
	cached.Body.Release()
	return s.findAndRead(ctx, key, sequence, classPlayback)
}

// ReadForRepair is Read with the repair share of the disk.
func (s *Store) ReadForRepair(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	return s.findAndRead(ctx, streamKey{camera, epoch}, sequence, classRepair)
}

func (s *Store) findAndRead(ctx context.Context, key streamKey, sequence uint64, class ioClass) (item segment.Segment,
	err error) {
	var failed *extent // After one failure, another local copy is tried if there is one.
	for ctx.Err() == nil {
		s.mutex.Lock()
		found := s.findExtent(key, sequence)
		s.mutex.Unlock()
		if failed != nil && (found == nil || found == failed) {
			return item, err
		} else if found == nil {
			return item, fmt.Errorf("%w: segment %s of camera %q", ErrNotFound, segment.FormatID(key.epoch, sequence),
				key.camera)
		}
		var loaded loadedExtent
		if loaded, err = s.loadExtent(ctx, found, class); err == nil {
			item, err = s.readSegment(ctx, locatedSegment{loaded, loaded.entries[sequence-found.first]}, class)
		}
		if errors.Is(err, errStaleExtent) {
			continue
		} else if err == nil || failed != nil {
			return item, err
		}
		failed = found
	}
	return item, ctx.Err()
}

// readSegment reads a body and records what the result says about the index.
func (s *Store) readSegment(ctx context.Context, located locatedSegment, class ioClass) (segment.Segment, error) {
	e, stored := located.loaded.extent, located.entry
	d := e.volume.disk
	body, err := runScheduled(ctx, d.ioScheduler, class, stored.header.Camera, int64(stored.size),
		func() (*bufferpool.Buffer, error) {
			file, err := d.fs.Open(e.volume.getPath(volumeSuffix), vfs.Direct)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return readBody(file, stored)
		})
	if err != nil && !IsDiskError(ctx, err) {
		return segment.Segment{}, err
	}
	if errors.Is(err, fs.ErrNotExist) && d.handleMissingVolume(e.volume) {
		return segment.Segment{}, errStaleExtent
	}
	s.recordRead(located, err)
	if err != nil {
		d.reportCorruption("reading a segment failed", "error", err)
		return segment.Segment{}, err
	}
	return segment.Segment{Header: stored.header, Body: body}, nil
}

// readVolumeRange verifies nothing.
func (d *disk) readVolumeRange(ctx context.Context, class ioClass, v *volume, offset, size int64) (*bufferpool.Buffer, error) {
	return runScheduled(ctx, d.ioScheduler, class, "", size, func() (*bufferpool.Buffer, error) {
		file, err := d.fs.Open(v.getPath(volumeSuffix), vfs.Direct)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return readRange(file, offset, size)
	})
}

// IsDiskError reports whether a read has failed for another reason than cancellation or overload, which say nothing
// about the stored bytes.
func IsDiskError(ctx context.Context, err error) bool {
	overloadErrors := []error{ErrQueueFull, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return err != nil && ctx.Err() == nil &&
		!slices.ContainsFunc(overloadErrors, func(target error) bool { return errors.Is(err, target) })
}

func (s *Store) recordRead(located locatedSegment, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	located.loaded.extent.volume.disk.counters.ReadBytes += int64(located.entry.size)
	isCorrupt := errors.Is(err, segment.ErrCorrupt)
	switch e, entries := s.findCurrentExtent(located); {
	case e == nil:
	case isCorrupt, err != nil && !e.isBodyUnreadable:
		e.volume.hasNewReadError = e.volume.hasNewReadError || !isCorrupt
		s.splitExtent(e, entries, located.entry.header.Sequence, isCorrupt)
	case err == nil && e.isBodyUnreadable:
		e.isBodyUnreadable, e.stream.inventory = false, nil
	}
}

// handleMissingVolume removes a volume without a file from the index, unless it is still open.
func (d *disk) handleMissingVolume(v *volume) (isRemoved bool) {
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	d.store.mutex.Lock()
	state := v.state
	d.store.mutex.Unlock()
	if state != volumeOpen && state != volumeDeleted {
		_ = d.discardVolume(v) // The next Open removes a leftover index file.
	}
	return state != volumeOpen
}

// loadExtent returns the entries of an extent, from memory or from its index file.
func (s *Store) loadExtent(ctx context.Context, e *extent, class ioClass) (loadedExtent, error) {
	s.mutex.Lock()
	if e.entries != nil {
		defer s.mutex.Unlock()
		return loadedExtent{e, *e.entries}, nil
	}
	snapshot := *e
	entries, found := s.blockCache.Get(e)
	s.mutex.Unlock()
	if found {
		return loadedExtent{e, entries}, nil
	}
	d := e.volume.disk
	entries, err := runScheduled(ctx, d.ioScheduler, class, e.stream.camera, int64(snapshot.block.size),
		snapshot.readEntryBlock)
	if IsDiskError(ctx, err) {
		_, err = runScheduled(ctx, d.ioScheduler, classRepair, e.stream.camera, 0, func() (struct{}, error) {
			return struct{}{}, cmp.Or(d.rebuildIndex(e), errStaleExtent)
		})
	}
	if err != nil {
		return loadedExtent{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockCache.Add(e, entries)
	if e.isIndexUnreadable {
		e.isIndexUnreadable, e.stream.inventory = false, nil
	}
	return loadedExtent{e, entries}, nil
}

// readEntryBlock is called on a copy of the extent, without Store.mutex.
func (e *extent) readEntryBlock() ([]entry, error) {
	file, err := e.volume.disk.fs.Open(e.volume.getPath(indexSuffix), 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, e.block.size)
	if _, err := file.ReadAt(data, int64(e.block.offset)); err != nil {
		return nil, err
	}
	entries, err := parseEntryBlock(data)
	if err != nil {
		return nil, err
	}
	// A split extent covers only part of its block.
	entries = e.selectEntries(entries)
	if entries == nil {
		return nil, errInvalidMetadata
	}
	return entries, nil
}
