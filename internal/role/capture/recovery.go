package capture

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// recoverBacklogs returns what an earlier process left in the spool, as offered segments.
func recoverBacklogs(spool *spool, budget *memoryBudget) (map[string]*backlog, error) {
	files, err := spool.listFiles()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(files, func(a, b spoolFile) int { return cmp.Compare(a.header.Start, b.header.Start) })
	runsByCamera := map[string][][]*backlogSegment{}
	for _, file := range files {
		runsByCamera[file.header.Camera] = appendRecovered(runsByCamera[file.header.Camera], file)
	}
	backlogs := map[string]*backlog{}
	for camera, runs := range runsByCamera {
		b := newBacklog(camera, spool, budget)
		for _, run := range runs {
			session := &rtspSession{}
			for _, entry := range run {
				entry.session = session
				b.push(entry)
			}
		}
		b.recoveredCount, b.describeRecovered = b.lastSerial, sync.OnceValue(b.readRecoveredFrames)
		backlogs[camera] = b
	}
	return backlogs, nil
}

// appendRecovered adds the segment of file to the run that it continues, or to a new one.
func appendRecovered(runs [][]*backlogSegment, file spoolFile) [][]*backlogSegment {
	entry := &backlogSegment{
		Header: file.header, previousChecksum: decodePreviousChecksum(file.header.Sequence), finishedAt: file.header.End,
		state: stateOffered, isEncoded: true, file: file, isUnsynchronized: file.header.Sequence&unsynchronizedFlag != 0,
	}
	entry.Sequence, entry.Watermark, entry.Encrypted, entry.sourceStart = 0, 0, false, clock.Time(file.header.Watermark)
	for index, run := range slices.Backward(runs) {
		// A file without a time error is from a version that stored no checksum, and had one session at a time.
		if last := run[len(run)-1]; last.End == entry.Start &&
			(entry.TimeErrorMillis == 0 || entry.previousChecksum == optionalChecksum{last.CRC32C, true}) {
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
	isUndescribed := func(entry *backlogSegment) bool { return entry.isRecovered(b) && entry.frames == nil }
	for entry := b.findSegment(0, isUndescribed); entry != nil; entry = b.findSegment(entry.serial, isUndescribed) {
		var frames []join.Frame
		body, err := b.loadBody(entry)
		if err == nil {
			frames, err = describeFrames(segment.Segment{Header: entry.Header, Body: body}, join.DescribeFrame)
			body.Release()
		}
		if errors.Is(err, errProcessStopping) {
			return false
		}
		if err != nil {
			b.discardSegment(entry, err)
			continue
		}
		b.mutex.Lock()
		entry.frames = join.ShiftFrames(frames, entry.timeShift)
		entry.writes = []storedPart{{Interval: entry.Interval(), checksum: entry.CRC32C, to: len(frames)}}
		b.mutex.Unlock()
	}
	return true
}
