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
	runsByCamera := map[string][][]*heldSegment{}
	for _, file := range files {
		runsByCamera[file.header.Camera] = appendRecovered(runsByCamera[file.header.Camera], file)
	}
	backlogs := map[string]*backlog{}
	for camera, runs := range runsByCamera {
		b := newBacklog(camera, spool, budget)
		for _, run := range runs {
			session := &rtspSession{}
			for _, held := range run {
				held.session = session
				b.push(held)
			}
		}
		b.recoveredCount, b.describeRecovered = b.lastSerial, sync.OnceValue(b.readRecoveredFrames)
		backlogs[camera] = b
	}
	return backlogs, nil
}

// appendRecovered adds the segment of file to the run that it continues, or to a new one.
func appendRecovered(runs [][]*heldSegment, file spoolFile) [][]*heldSegment {
	held := &heldSegment{
		Header: file.header, previousChecksum: decodePreviousChecksum(file.header.Sequence), finishedAt: file.header.End,
		state: stateOffered, isEncoded: true, file: file, isUnsynchronized: file.header.Sequence&unsynchronizedFlag != 0,
	}
	held.Sequence, held.Watermark, held.Encrypted, held.sourceStart = 0, 0, false, clock.Time(file.header.Watermark)
	for index, run := range slices.Backward(runs) {
		// A file without a time error is from a version that stored no checksum, and had one session at a time.
		if last := run[len(run)-1]; last.End == held.Start &&
			(held.TimeErrorMillis == 0 || held.previousChecksum == optionalChecksum{last.CRC32C, true}) {
			runs[index] = append(run, held)
			return runs
		}
	}
	if !held.previousChecksum.isKnown {
		return append(runs, []*heldSegment{held})
	}
	// One frame stands for the preceding segment, which the earlier process may have written.
	previous := &heldSegment{
		Header: segment.Header{Start: held.Start - 1, End: held.Start, CRC32C: held.previousChecksum.value},
		frames: []join.Frame{{Earliest: held.Start.Add(-held.GetTimeError() - maxFrameInterval), Latest: held.Start - 1}},
		state:  stateSettled, isEncoded: true, isUnsynchronized: held.isUnsynchronized,
	}
	previous.writes = []storedPart{{Interval: previous.Interval(), checksum: previous.CRC32C, to: 1}}
	return append(runs, []*heldSegment{previous, held})
}

// readRecoveredFrames describes the recovered segments, which are in the log unchanged if they are in it at all. It
// returns false if the process began to stop before it could read them, which leaves all of them to the next one.
func (b *backlog) readRecoveredFrames() (isComplete bool) {
	isUndescribed := func(held *heldSegment) bool { return held.isRecovered(b) && held.frames == nil }
	for held := b.findSegment(0, isUndescribed); held != nil; held = b.findSegment(held.serial, isUndescribed) {
		var frames []join.Frame
		body, err := b.loadBody(held)
		if err == nil {
			frames, err = describeFrames(segment.Segment{Header: held.Header, Body: body}, join.DescribeFrame)
			body.Release()
		}
		if errors.Is(err, errProcessStopping) {
			return false
		}
		if err != nil {
			b.discardSegment(held, err)
			continue
		}
		b.mutex.Lock()
		held.frames = join.ShiftFrames(frames, held.timeShift)
		held.writes = []storedPart{{Interval: held.Interval(), checksum: held.CRC32C, to: len(frames)}}
		b.mutex.Unlock()
	}
	return true
}
