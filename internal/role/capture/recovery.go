package capture

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
)

// recoverBacklogs returns what an earlier process left in the spool, as offered segments.
func recoverBacklogs(spool *spool, budget *memoryBudget) (map[string]*backlog, error) {
	files, err := spool.listFiles()
	if err != nil {
		return nil, err
	}
	groups, err := spool.listPageGroups()
	if err != nil {
		return nil, err
	}
	entriesByCamera, serialCounts := map[string][]*backlogSegment{}, map[*backlogSegment]uint64{}
	for _, file := range files {
		entriesByCamera[file.header.Camera] = append(entriesByCamera[file.header.Camera], newRecoveredSegment(file))
	}
	for _, group := range groups {
		entry, serialCount := newRecoveredGroup(group)
		camera := group.firstFile.header.Camera
		entriesByCamera[camera], serialCounts[entry] = append(entriesByCamera[camera], entry), serialCount
	}
	backlogs := map[string]*backlog{}
	for camera, entries := range entriesByCamera {
		slices.SortFunc(entries, func(a, b *backlogSegment) int { return cmp.Compare(a.Start, b.Start) })
		var runs [][]*backlogSegment
		for _, entry := range entries {
			runs = appendRecovered(runs, entry)
		}
		b := newBacklog(camera, spool, budget)
		for _, run := range runs {
			session := &rtspSession{}
			for _, entry := range run {
				if entry.session = session; entry.pages != nil {
					entry.pages.nextSerial, b.lastSerial = b.lastSerial+1, b.lastSerial+serialCounts[entry]
				}
				b.push(entry)
			}
		}
		b.recoveredCount, b.describeRecovered = b.lastSerial, sync.OnceValue(b.readRecoveredFrames)
		backlogs[camera] = b
	}
	return backlogs, nil
}

// newRecoveredSegment returns an offered segment without frames.
func newRecoveredSegment(file spoolFile) *backlogSegment {
	entry := &backlogSegment{
		Header: file.header, previousChecksum: decodePreviousChecksum(file.header.Sequence), finishedAt: file.header.End,
		state: stateOffered, isEncoded: true, file: file, isUnsynchronized: file.header.Sequence&unsynchronizedFlag != 0,
	}
	entry.Sequence, entry.Watermark, entry.Encrypted, entry.sourceStart = 0, 0, false, clock.Time(file.header.Watermark)
	return entry
}

// mayContinue is continues for a segment without a session. A page group is in the run of its last segment.
func (e *backlogSegment) mayContinue(previous *backlogSegment) bool {
	switch {
	case e.Start != previous.End:
		return false
	case e.pages != nil:
		return e.pages.lastRunStart <= e.Start
	case previous.pages != nil:
		return e.previousChecksum.isKnown
	}
	// A file without a time error is from a version that stored no checksum, and had one session at a time.
	return e.TimeErrorMillis == 0 || e.previousChecksum == optionalChecksum{previous.CRC32C, true}
}

// appendRecovered adds entry to the run that it continues, or to a new one.
func appendRecovered(runs [][]*backlogSegment, entry *backlogSegment) [][]*backlogSegment {
	for index, run := range slices.Backward(runs) {
		if entry.mayContinue(run[len(run)-1]) {
			runs[index] = append(run, entry)
			return runs
		}
	}
	if !entry.previousChecksum.isKnown {
		return append(runs, []*backlogSegment{entry})
	}
	// One frame stands for the preceding segment, which the earlier process may have written.
	previous := &backlogSegment{
		Header: segment.Header{Start: entry.Start - 1, End: entry.Start, CRC32C: entry.previousChecksum.value},
		frames: []join.Frame{{Earliest: entry.Start.Add(-entry.GetTimeError() - maxFrameInterval), Latest: entry.Start - 1}},
		state:  stateSettled, isEncoded: true, isUnsynchronized: entry.isUnsynchronized,
	}
	previous.writes = []storedPart{{Interval: previous.Interval(), checksum: previous.CRC32C, to: 1}}
	return append(runs, []*backlogSegment{previous, entry})
}

// readRecoveredFrames describes the recovered segments, which are in the log unchanged if they are in it at all. It
// returns false if the process began to stop before it could read them, which leaves all of them to the next one.
func (b *backlog) readRecoveredFrames() (isComplete bool) {
	isUndescribed := func(entry *backlogSegment) bool {
		return entry.isRecovered(b) && entry.frames == nil && entry.pages == nil
	}
	for entry := b.findSegment(0, isUndescribed); entry != nil; entry = b.findSegment(entry.serial, isUndescribed) {
		if err := b.describeSpooledSegment(entry); errors.Is(err, errProcessStopping) {
			return false
		} else if err != nil {
			b.discardSegment(entry, err)
		}
	}
	return true
}

// describeSpooledSegment reads the frames of a result of newRecoveredSegment.
func (b *backlog) describeSpooledSegment(entry *backlogSegment) error {
	body, err := b.loadBody(entry)
	if err != nil {
		return err
	}
	defer body.Release()
	frames, err := describeFrames(segment.Segment{Header: entry.Header, Body: body}, join.DescribeFrame)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.frames = join.ShiftFrames(frames, entry.timeShift)
	entry.writes = []storedPart{{Interval: entry.Interval(), checksum: entry.CRC32C, to: len(frames)}}
	return nil
}
