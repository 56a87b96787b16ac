package volume

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	minScrubBytesPerSecond = 1 << 20
	// scrubReadSize is transferred by a hard disk in the time of about four seeks.
	scrubReadSize = 8 << 20
)

// runScrubber verifies the closed volumes in a cycle, so that repair replaces a corrupt copy while
// the other one is intact. It starts at a random volume, so restarts need no stored position.
func (d *disk) runScrubber() {
	s := d.store
	if s.options.ScrubPeriod == 0 {
		return
	}
	// A cycle has only the volumes that existed at its start, so it ends even if the disk records as fast as it scrubs.
	cycle := d.listClosedVolumes()
	if len(cycle) > 0 {
		start := rand.IntN(len(cycle))
		cycle = slices.Concat(cycle[start:], cycle[:start])
	}
	var budget int64
	for d.refillScrubBudget(&budget) {
		switch damaged := d.selectVolumes(func(v *volume) bool { return v.hasNewReadError }); {
		case len(damaged) > 0:
			d.scrubVolume(damaged[0], &budget)
		case len(cycle) > 0:
			d.scrubVolume(cycle[0], &budget)
			cycle = cycle[1:]
		default:
			cycle, budget = d.listClosedVolumes(), 0
		}
	}
}

// listClosedVolumes returns the volumes that take no more writes, oldest first.
func (d *disk) listClosedVolumes() []*volume {
	volumes := d.selectVolumes(func(v *volume) bool { return v.state != volumeOpen })
	slices.SortFunc(volumes, func(a, b *volume) int { return cmp.Compare(a.id, b.id) })
	return volumes
}

// refillScrubBudget waits until budget is positive. It returns false once the store is closed.
func (d *disk) refillScrubBudget(budget *int64) bool {
	s := d.store
	for *budget <= 0 {
		select {
		case <-time.After(time.Second):
		case <-s.ctx.Done():
			return false
		}
		s.mutex.Lock()
		*budget += max(int64(float64(d.usedBytes)/s.options.ScrubPeriod.Seconds()), minScrubBytesPerSecond)
		s.mutex.Unlock()
	}
	return s.ctx.Err() == nil
}

// scrubVolume reads a volume in file order, scrubReadSize at a time.
func (d *disk) scrubVolume(v *volume, budget *int64) {
	defer func() {
		d.store.mutex.Lock()
		defer d.store.mutex.Unlock()
		v.hasNewReadError = false
	}()
	segments := d.store.locateSegments(v)
	slices.SortFunc(segments, func(a, b locatedSegment) int { return cmp.Compare(a.entry.offset, b.entry.offset) })
	for len(segments) > 0 && d.refillScrubBudget(budget) {
		start := segments[0].entry.offset
		count := sort.Search(len(segments), func(index int) bool {
			return segments[index].entry.offset >= start+scrubReadSize
		})
		last := segments[count-1].entry
		size := last.offset + int64(last.size) - start
		// The read path records whatever is damaged or readable again.
		for _, located := range d.listSuspectSegments(v, segments[:count], size) {
			item, err := d.store.readSegment(d.store.ctx, located, classRepair)
			item.Body.Release()
			if errors.Is(err, errStaleExtent) {
				return
			}
		}
		segments = segments[count:]
		*budget -= max(size, seekCost)
		d.updateCounters(func(counters *Counters) { counters.ScrubbedBytes += size })
	}
}

// listSuspectSegments reads size bytes that start with the first segment, and returns the segments that are not
// known to be intact.
func (d *disk) listSuspectSegments(v *volume, segments []locatedSegment, size int64) []locatedSegment {
	start := segments[0].entry.offset
	data, err := d.readVolumeRange(d.store.ctx, classRepair, v, start, size)
	if err != nil {
		return segments
	}
	defer data.Release()
	suspects := slices.DeleteFunc(slices.Clone(segments), func(located locatedSegment) bool {
		body := data.Bytes[located.entry.offset-start:][:located.entry.size]
		return segment.ComputeChecksum(body) == located.entry.checksum
	})
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	for _, located := range segments {
		if located.loaded.extent.isBodyUnreadable {
			suspects = append(suspects, located)
		}
	}
	return suspects
}

// locateSegments returns the segments of a volume whose entries can be loaded.
func (s *Store) locateSegments(v *volume) (segments []locatedSegment) {
	s.mutex.Lock()
	extents := slices.Clone(v.extents)
	s.mutex.Unlock()
	for _, e := range extents {
		loaded, err := s.loadExtent(s.ctx, e, classRepair) // It records any other failure, which gives no entries.
		if errors.Is(err, errStaleExtent) {
			return s.locateSegments(v)
		}
		for _, stored := range loaded.entries {
			segments = append(segments, locatedSegment{loaded, stored})
		}
	}
	return segments
}

// FlipBit inverts one bit of a random stored segment. It exists for fault injection.
func (s *Store) FlipBit() error {
	var volumes []*volume
	for _, d := range s.disks {
		volumes = append(volumes, d.listVolumes()...)
	}
	for _, index := range rand.Perm(len(volumes)) {
		if segments := s.locateSegments(volumes[index]); len(segments) > 0 {
			target := segments[rand.IntN(len(segments))].entry
			s.options.Logger.Warn("flipping a stored bit", "camera", target.header.Camera, "epoch", target.header.Epoch,
				"sequence", target.header.Sequence)
			return flipBit(s.options.FS, volumes[index].getPath(volumeSuffix), target.offset+int64(target.size/2))
		}
	}
	return errors.New("no segment is stored yet: inject the fault later")
}

func flipBit(fileSystem vfs.FS, path string, offset int64) error {
	file, err := fileSystem.Open(path, vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	value := make([]byte, 1)
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	value[0] ^= 1
	return errors.Join(file.WriteBuffers(offset, value), file.Sync())
}
