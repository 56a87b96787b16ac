package capture

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// A backlog describes at most about two pages of segments in memory, however long it is. One backlogSegment in
// statePaged stands for a whole page group. The writer passes it, and the importer loads one page of it at a time.
const (
	pageSegmentCount = 128
	// residentTailCount newest segments are never paged, so that the writer has a keyframe to resume at.
	residentTailCount = 16
	// pageOverlapCount segments before a page group are imported only with its next page, which may prove their join.
	pageOverlapCount = 8
)

// pagedSegments is the state of a backlogSegment in statePaged. That segment's Interval spans the group, its serial is
// the last that the group may use, and its session is that of the group's last run. backlog.mutex guards the fields.
type pagedSegments struct {
	path string
	// The pages from firstIndex to before endIndex are not loaded. Their segments get the serials from nextSerial.
	firstIndex, endIndex, nextSerial uint64
	lastRunStart                     clock.Time
	usedBytes                        int64 // the sum of those pages' values
	movingCount                      int
	// unmovedPages has the pages of which spool.writePage has left files behind.
	unmovedPages map[spoolPage][]spoolFile
}

// isPageable excludes the segments that the log may have, since a page keeps no record of writes.
func (b *backlog) isPageable(entry *backlogSegment) bool {
	return entry.isWritable() && entry.file.exists() && !entry.isSpooling && len(entry.writes) == 0 && !entry.isRecovered(b)
}

func (e *backlogSegment) sharesClock(other *backlogSegment) bool {
	return e.clockStepCount == other.clockStepCount && e.isUnsynchronized == other.isUnsynchronized && e.timeShift == other.timeShift
}

// pageOut replaces the oldest full page of spooled segments with its group, and reports whether there was one. The oldest
// pending segment stays, because it measures the wait for storage.
func (b *backlog) pageOut() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.segments) < pageSegmentCount+residentTailCount {
		return false
	}
	start, oldestPending := 0, slices.IndexFunc(b.segments, hasState(statePending))
	for index, entry := range b.segments[:len(b.segments)-residentTailCount] {
		switch {
		case index == oldestPending || !b.isPageable(entry):
			start = index + 1
		case !entry.sharesClock(b.segments[start]):
			start = index
		case index+1-start == pageSegmentCount:
			b.replaceWithPage(start, index+1)
			return true
		}
	}
	return false
}

// replaceWithPage requires the mutex.
func (b *backlog) replaceWithPage(start, end int) {
	entries, first := slices.Clone(b.segments[start:end]), b.segments[start]
	group := &backlogSegment{
		Header: segment.Header{Start: first.Start}, state: statePaged, isOutageHandled: true,
		clockStepCount: first.clockStepCount, isUnsynchronized: first.isUnsynchronized, timeShift: first.timeShift,
		pages: &pagedSegments{path: filepath.Join(b.spool.directory, pageGroupPrefix+rand.Text()), nextSerial: first.serial},
	}
	if start > 0 && b.segments[start-1].pages != nil && b.segments[start-1].sharesClock(first) && !b.segments[start-1].isRecovered(b) {
		start--
		group = b.segments[start]
	}
	b.segments = slices.Replace(b.segments, start, end, group)

	pages, files := group.pages, make([]spoolFile, len(entries))
	for index, entry := range entries {
		if entry.session != group.session || entry.Start != group.End {
			pages.lastRunStart = entry.file.header.Start
		}
		group.session, group.End, group.serial = entry.session, entry.End, entry.serial
		// A writer or an import that has chosen the segment finds it settled.
		b.releaseBody(entry)
		files[index], entry.file, entry.state = entry.file, spoolFile{}, stateSettled
	}
	page := spoolPage{
		index: pages.endIndex, Interval: clock.Interval{Start: files[0].header.Start, End: files[len(files)-1].header.End},
		lastRunStart: pages.lastRunStart, segmentCount: uint64(len(files)), usedBytes: sumUsedBytes(files),
	}
	pages.endIndex++
	pages.usedBytes += page.usedBytes
	pages.movingCount++
	b.spool.scheduleJob(b.camera, func() {
		unmoved := b.spool.writePage(pages.path, page, files)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if pages.movingCount--; len(unmoved) > 0 {
			if pages.unmovedPages == nil {
				pages.unmovedPages = map[spoolPage][]spoolFile{}
			}
			pages.unmovedPages[page] = unmoved
		}
	})
}

// newRecoveredGroup returns the segment that stands for a group of an earlier process, and the number of serials that it needs.
func newRecoveredGroup(group pageGroup) (_ *backlogSegment, serialCount uint64) {
	first, last := group.pages[0], group.pages[len(group.pages)-1]
	pages := &pagedSegments{path: group.path, firstIndex: first.index, endIndex: last.index + 1, lastRunStart: last.lastRunStart}
	for _, page := range group.pages {
		pages.usedBytes += page.usedBytes
		serialCount += 2 * page.segmentCount // appendRecovered can add a segment before each.
	}
	return &backlogSegment{
		Header: segment.Header{Start: first.Start, End: last.End}, state: statePaged, isOutageHandled: true,
		isUnsynchronized: newRecoveredSegment(group.firstFile).isUnsynchronized,
		pages:            pages,
	}, serialCount
}

// findDueGroup returns the first page group if at most pageOverlapCount segments before it remain to be stored, or nil.
func (b *backlog) findDueGroup() *backlogSegment {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.IndexFunc(b.segments, hasState(statePaged))
	if index < 0 || b.segments[index].pages.movingCount > 0 {
		return nil
	}
	if start := index - pageOverlapCount - 1; start >= 0 &&
		!slices.ContainsFunc(b.segments[start:index], func(entry *backlogSegment) bool { return !entry.isWritable() }) {
		return nil
	}
	return b.segments[index]
}

// pageIn offers the segments of the next page that is due, and reports whether there was one. Only the importer calls it.
func (b *backlog) pageIn() (hasLoaded bool, _ error) {
	group := b.findDueGroup()
	if group == nil {
		return false, nil
	}
	page, unmoved, err := b.findFirstPage(group.pages)
	if err != nil {
		return false, err
	}
	files, err := b.spool.readPage(group.pages.path, page, unmoved)
	if err != nil {
		return false, err
	}
	var entries []*backlogSegment
	for _, file := range files {
		entry := newRecoveredSegment(file)
		entry.Header, entry.timeShift, entry.clockStepCount = shiftHeader(entry.Header, group.timeShift), group.timeShift, group.clockStepCount
		if err := b.describeSpooledSegment(entry); errors.Is(err, errProcessStopping) {
			return false, err
		} else if err != nil {
			b.spool.reportError(err)
			b.spool.removeSegment(file)
		} else {
			entries = append(entries, entry)
		}
	}
	b.insertPage(group, page, entries)
	return true, nil
}

// findFirstPage returns an empty page if the spool has lost the first one.
func (b *backlog) findFirstPage(pages *pagedSegments) (_ spoolPage, unmoved []spoolFile, _ error) {
	listed, err := b.spool.listPages(pages.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return spoolPage{}, nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for page := range pages.unmovedPages {
		listed = append(listed, page)
	}
	for _, page := range listed {
		if page.index == pages.firstIndex {
			return page, pages.unmovedPages[page], nil
		}
	}
	return spoolPage{index: pages.firstIndex}, nil, nil
}

// insertPage puts the entries of page before group, in the sessions of the neighbors that they continue.
func (b *backlog) insertPage(group *backlogSegment, page spoolPage, entries []*backlogSegment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pages, index := group.pages, slices.Index(b.segments, group)
	var runs [][]*backlogSegment
	if index > 0 {
		runs = append(runs, []*backlogSegment{b.segments[index-1]})
	}
	for _, entry := range entries {
		runs = appendRecovered(runs, entry)
	}
	var inserted []*backlogSegment
	for _, run := range runs {
		session := cmp.Or(run[0].session, &rtspSession{})
		if run[0].session != nil {
			run = run[1:]
		} else if page.lastRunStart == pages.lastRunStart && run[len(run)-1].file.header.End == page.End {
			session = group.session
		}
		for _, entry := range run {
			if entry.state == stateSettled && !group.isRecovered(b) {
				continue // It has no serial, and stands for a segment that this process has not stored.
			}
			for position := range entry.frames {
				entry.frames[position].Earliest -= clock.Time(session.lowerBoundGain.Load())
			}
			entry.session, entry.serial, inserted = session, pages.nextSerial, append(inserted, entry)
			pages.nextSerial++
		}
	}
	delete(pages.unmovedPages, page)
	pages.usedBytes -= page.usedBytes
	group.Start = max(group.Start, page.End.Add(group.timeShift))
	if pages.firstIndex++; pages.firstIndex < pages.endIndex {
		inserted = append(inserted, group)
	}
	b.segments = slices.Replace(b.segments, index, index+1, inserted...)
}

// limitToPages withholds from an import the segments of r that depend on a page group next to it, and reports whether
// any frame remains. An import of the segments that follow a group would drop their frames before
// the first keyframe, so they wait for it.
func (b *backlog) limitToPages(r *backlogRun) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start, _ := b.findSerial(r.segments[0].serial)
	if start > 0 && b.segments[start-1].pages != nil && r.segments[0].Start <= b.segments[start-1].End && r.findSegment(r.First) <= 1 {
		return false
	}
	end, _ := b.findSerial(r.segments[len(r.segments)-1].serial + 1)
	if end < len(b.segments) && b.segments[end].pages != nil && r.Limit == len(r.Frames) {
		r.Limit = r.offsets[max(len(r.segments)-pageOverlapCount, 0)]
	}
	return r.First < r.Limit
}
