package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
)

var volumeFilePattern = regexp.MustCompile(`^([0-9a-f]{16})(\.volume|\.index|\.checkpoint)(\.tmp)?$`)

// recoveredVolume is a volume that has been read from disk and is not yet in the index.
type recoveredVolume struct {
	*volume
	summary summary // of an indexed volume
	entries []entry // of any other
}

func (r recoveredVolume) getStart() clock.Time {
	if len(r.summary.extents) == 0 {
		return clock.MaxTime
	}
	return r.summary.extents[0].start
}

// recoveredDisk is the result of reading a disk at startup.
type recoveredDisk struct {
	*disk
	volumes    []recoveredVolume
	watermarks []storedWatermark
	record     storedRecord
	space      vfs.Space
	err        error
}

func (d *disk) readDisk() (result recoveredDisk) {
	result.disk = d
	d.directoryLock, result.err = d.store.options.OpenDirectory(d.directory)
	if result.err == nil {
		result.space, result.err = d.fs.GetSpace(d.directory)
	}
	if result.err == nil {
		result.watermarks, result.err = d.readWatermarks()
	}
	if result.err == nil {
		result.record, result.err = d.readRecord()
	}
	if result.err == nil {
		result.volumes, result.err = d.readVolumes()
	}
	if result.err != nil {
		result.err = fmt.Errorf("open disk directory %q: %w", d.directory, result.err)
		if d.directoryLock != nil {
			_ = d.directoryLock.Close() // The first error is the one to report.
		}
	}
	return result
}

// readVolumes loads every volume, and removes the files that an interrupted operation left.
func (d *disk) readVolumes() ([]recoveredVolume, error) {
	names, err := d.fs.ListDirectory(d.directory)
	if err != nil {
		return nil, err
	}
	hasFile := func(name string) bool { _, found := slices.BinarySearch(names, name); return found }
	var summaries map[uint64]*decoder
	if catalog, err := vfs.ReadFile(d.fs, filepath.Join(d.directory, catalogName)); err == nil {
		summaries, d.catalogFrameCount = splitCatalog(catalog)
		d.catalogSize = int64(len(catalog))
	}
	var volumes []recoveredVolume
	for _, name := range names {
		switch match := volumeFilePattern.FindStringSubmatch(name); {
		case match == nil:
		case match[3] != "" || !hasFile(match[1]+volumeSuffix):
			_ = d.fs.Remove(filepath.Join(d.directory, name)) // A leftover file affects no result.
		case match[2] == volumeSuffix:
			id, _ := strconv.ParseUint(match[1], 16, 64) // The pattern admits only valid numbers.
			recovered, err := d.readVolume(id, hasFile(match[1]+indexSuffix), summaries[id])
			if errors.Is(err, errUnsupportedVersion) {
				return nil, fmt.Errorf("recover %s: %w", name, err)
			} else if err != nil {
				d.reportCorruption("volume is unreadable and is ignored until the next start; delete it if this recurs", "name",
					name, "error", err)
				continue
			}
			volumes = append(volumes, recovered)
		}
	}
	return volumes, nil
}

// readVolume uses the cheapest valid source: the catalog, the index file, or a checkpoint and a scan.
func (d *disk) readVolume(id uint64, hasIndex bool, catalogFrame *decoder) (recoveredVolume, error) {
	v := &volume{disk: d, id: id, state: volumeCataloged}
	if hasIndex && catalogFrame != nil {
		if cataloged, err := parseSummary(catalogFrame); err == nil {
			v.tier = cataloged.tier
			return recoveredVolume{volume: v, summary: cataloged}, nil
		}
	}
	if indexed, err := d.summarizeIndexFile(v); err == nil {
		v.state, v.tier = volumeIndexed, indexed.tier
		return recoveredVolume{volume: v, summary: indexed}, nil
	}
	// An unusable checkpoint parses as an empty one, so the scan then starts at offset zero.
	data, _ := vfs.ReadFile(d.fs, v.getPath(checkpointSuffix))
	checkpoint, _, _ := parseIndexFile(data, id)
	scanned, err := d.scanVolume(v, checkpoint.coveredSize)
	v.state, v.size, v.allocatedSize, v.tier = volumeClosed, scanned.size, scanned.fileSize, checkpoint.tier
	return recoveredVolume{volume: v, entries: append(slices.Concat(checkpoint.blocks...), scanned.entries...)}, err
}

func (d *disk) summarizeIndexFile(v *volume) (summary, error) {
	data, err := vfs.ReadFile(d.fs, v.getPath(indexSuffix))
	if err != nil {
		return summary{}, err
	}
	contents, handles, err := parseIndexFile(data, v.id)
	result := summary{size: contents.coveredSize, indexSize: int64(len(data)), tier: contents.tier}
	for index, entries := range contents.blocks {
		summarized, last := summarizeEntries(entries), entries[len(entries)-1].header
		summarized.block = handles[index]
		result.extents = append(result.extents, summarizedExtent{
			summarized, streamKey{last.Camera, last.Epoch}, last.Watermark,
		})
	}
	return result, err
}

// attachDisks adds recovered disks to the index and starts them.
func (s *Store) attachDisks(disks ...recoveredDisk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var volumes []recoveredVolume
	for _, recovered := range disks {
		volumes = append(volumes, recovered.volumes...)
	}
	// In time order across disks, nearly every extent is appended to its stream and not inserted.
	slices.SortStableFunc(volumes, func(a, b recoveredVolume) int { return cmp.Compare(a.getStart(), b.getStart()) })
	for _, recovered := range volumes {
		s.attachVolume(recovered)
	}
	for _, recovered := range disks {
		recovered.lastError = recovered.err
		if recovered.err != nil {
			s.options.Logger.Error("disk is unusable until the node restarts", "error", recovered.err)
			continue
		}
		for _, watermark := range recovered.watermarks {
			s.mergeWatermark(watermark)
		}
		s.attachRecord(recovered.disk, recovered.record)
		recovered.start(recovered.space)
	}
	s.distributeQuota()
}

func (s *Store) attachVolume(recovered recoveredVolume) {
	v, d := recovered.volume, recovered.disk
	if v.state == volumeClosed {
		s.addEntries(v, recovered.entries)
	} else {
		v.size, v.allocatedSize, v.indexSize = recovered.summary.size, recovered.summary.size, recovered.summary.indexSize
		v.extents = make([]*extent, 0, len(recovered.summary.extents))
	}
	for _, summarized := range recovered.summary.extents {
		s.linkExtent(v, summarized.key, summarized.extent, summarized.watermark)
	}
	d.volumes, d.usedBytes = append(d.volumes, v), d.usedBytes+v.allocatedSize+v.indexSize
	d.volumeCounter = max(d.volumeCounter, v.getCounter())
}

// removeFile removes a file that may not exist.
func (d *disk) removeFile(path string) error {
	if err := d.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
