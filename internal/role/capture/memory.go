package capture

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// maxMemorySegments is the number of a camera's waiting segments beyond which new ones go to the spool.
const maxMemorySegments = 4

// chargeMemory adds the memory of entry, times sign, to the camera's credit and the node's budget. The mutex must
// be locked.
func (b *backlog) chargeMemory(entry *backlogSegment, sign int64) {
	size := sign * int64(entry.Size)
	if entry.state == stateWriting {
		b.budget.writingBytes.Add(size)
	}
	if entry.body == nil {
		return
	}
	if !entry.isRing || entry.state != statePending {
		b.budget.waitingBytes.Add(size)
	}
	if entry.state == statePending {
		b.creditBytes.Add(size)
	}
	if entry.isSpooling && (entry.state == stateOffered || entry.isAfterFence) {
		b.spoolingBytes.Add(size)
	}
	if sign < 0 {
		concurrency.SendSignal(b.creditReturned)
	}
}

// setSpooling requires the mutex.
func (b *backlog) setSpooling(entry *backlogSegment, isSpooling bool) {
	b.chargeMemory(entry, -1)
	entry.isSpooling = isSpooling
	b.chargeMemory(entry, 1)
}

// hasCredit reports whether the camera may be read. While the spool is behind, the credit is one second at
// the rate of the camera's contract, and there is none until the spool has tried to write the segments that no writer
// will take. They cannot block it for longer, because their import may wait for this session's next frames.
func (b *backlog) hasCredit() bool {
	usedBytes, limit := b.creditBytes.Load(), b.creditLimit.Load()
	if (usedBytes > limit/contractBurstSeconds*contractRateFactor || b.spoolingBytes.Load() > 0) &&
		b.budget.isSpoolBehind() {
		return false
	}
	return usedBytes <= limit
}

func (b *backlog) waitForCredit(ctx context.Context) error {
	for !b.hasCredit() {
		select {
		case <-b.creditReturned:
		case <-time.After(redialInterval): // The spool may have room again.
			b.spoolSegments(func(entry *backlogSegment) bool { return !entry.isOverRate })
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// shouldSpool reports whether a new segment should wait on the disk. Video above the rate contract does not use the
// spool. The mutex must be locked.
func (b *backlog) shouldSpool(added *backlogSegment) bool {
	index, _ := b.findSerial(added.serial)
	pendingCount, isStoring := 0, false
	for _, entry := range slices.Backward(b.segments[:index]) { // The pending segments are the newest.
		if isStoring = entry.state != statePending && entry.state != stateSettled; isStoring || pendingCount == maxMemorySegments {
			break
		}
		if entry.state == statePending {
			pendingCount++
		}
	}
	hasLongQueue := pendingCount >= maxMemorySegments || pendingCount > 0 && b.creditBytes.Load() > b.creditLimit.Load()/2
	return !added.isOverRate && (added.isEncoded && hasLongQueue ||
		(pendingCount > 0 || isStoring || added.isAfterFence) && !added.isRing && b.budget.isExceeded())
}

// spoolSegments schedules the waiting segments in memory for which accept is true for the spool.
func (b *backlog) spoolSegments(accept func(*backlogSegment) bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range b.segments {
		if accept(entry) {
			b.scheduleSpooling(entry)
		}
	}
}

// scheduleSpooling requires the mutex.
func (b *backlog) scheduleSpooling(entry *backlogSegment) {
	if entry.state != stateWriting && entry.body != nil && !entry.isSpooling {
		b.setSpooling(entry, b.spool.queue.TryPush(b.camera, func() { b.moveToSpool(entry) }, int64(entry.Size)))
	}
}

// spoolDuringOutage runs on each tick. While storage is unavailable, it spools the segments that shouldSpool has left in
// memory and those in the writer's window, so that a crash does not lose the start of the outage.
func (l *localWriter) spoolDuringOutage(now clock.Time) {
	if l.getRecordNodeWait(now) > maxStorageLatency {
		l.backlog.spoolUnhandledSegments(l.getState().writer)
	}
}

// spoolUnhandledSegments costs nothing for the segments that earlier calls have passed. writer may be nil.
func (b *backlog) spoolUnhandledSegments(writer *videolog.Writer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start, _ := b.findSerial(b.outageHandledSerial + 1)
	isPrefixHandled := true
	for _, entry := range b.segments[start:] {
		if isPrefixHandled = isPrefixHandled && (entry.isOutageHandled || entry.isOverRate || entry.file.exists()); isPrefixHandled {
			b.outageHandledSerial = entry.serial
		}
		// A segment is tried once, because a full or failing spool would otherwise be retried on each tick.
		if entry.isOutageHandled || !entry.isEncoded || entry.isOverRate || entry.isSpooling || entry.file.exists() {
			continue
		}
		entry.isOutageHandled = true
		if entry.state == statePending || entry.state == stateWriting && writer != nil {
			b.setSpooling(entry, b.spool.queue.TryPush(b.camera, func() { b.copyToSpool(entry, writer) }, int64(entry.Size)))
		}
	}
}

// copyToSpool gives a file to a segment that may be in the window of writer, which may be nil. The segment stays in
// memory, so a spool that fails does not lose it.
func (b *backlog) copyToSpool(entry *backlogSegment, writer *videolog.Writer) {
	b.mutex.Lock()
	start, checksum, isInWindow := entry.Start, entry.CRC32C, entry.state == stateWriting && writer != nil
	if isInWindow {
		start = entry.writes[len(entry.writes)-1].Start
	}
	b.mutex.Unlock()
	body := b.retainBody(entry)
	if body == nil && isInWindow {
		body = writer.CopyBody(start, checksum)
	}
	if body == nil {
		b.moveToSpool(entry) // A writer that has closed meanwhile has returned the body.
		return
	}
	b.writeSpoolFile(entry, body, false)
}

// moveAllToSpool saves the segments in memory, as far as the spool has room, before the process exits.
func (b *backlog) moveAllToSpool() {
	b.mutex.Lock()
	segments := slices.Clone(b.segments)
	b.mutex.Unlock()
	for _, entry := range segments {
		b.moveToSpool(entry)
	}
}

// moveToSpool holds no lock during the write, so that the writer never waits for the spool.
func (b *backlog) moveToSpool(entry *backlogSegment) {
	b.mutex.Lock()
	body := entry.body
	if body == nil || entry.state == stateWriting {
		b.setSpooling(entry, false)
		b.mutex.Unlock()
		return
	}
	if entry.file.exists() {
		b.setSpooling(entry, false)
		b.releaseBody(entry)
		b.mutex.Unlock()
		return
	}
	body.Retain()
	b.mutex.Unlock()
	b.writeSpoolFile(entry, body, true)
}

// releaseBody requires the mutex.
func (b *backlog) releaseBody(entry *backlogSegment) {
	b.chargeMemory(entry, -1)
	entry.body.Release()
	entry.body = nil
	b.chargeMemory(entry, 1)
}

// writeSpoolFile stores body, the plaintext of entry, and releases it. With freesMemory, the file becomes the only copy.
func (b *backlog) writeSpoolFile(entry *backlogSegment, body *bufferpool.Buffer, freesMemory bool) {
	b.mutex.Lock()
	plaintext := segment.Segment{Header: shiftHeader(entry.Header, -entry.timeShift), Body: body}
	b.mutex.Unlock()

	plaintext.Sequence, plaintext.Watermark = encodePreviousChecksum(entry.previousChecksum), uint64(entry.sourceStart)
	if entry.isUnsynchronized {
		plaintext.Sequence |= unsynchronizedFlag
	}
	file, err := b.spool.writeSegment(plaintext)
	b.mutex.Lock()
	b.setSpooling(entry, false)
	isUsed := err == nil && entry.state != stateSettled && !entry.file.exists()
	if isUsed {
		entry.file = file
	}
	if isUsed && freesMemory {
		b.releaseBody(entry)
	}
	b.mutex.Unlock()
	if err != nil {
		b.spool.reportError(err)
	} else if !isUsed {
		b.spool.removeSegment(file)
	}
}

// A spool file belongs to no epoch, so its Sequence holds the CRC32C of the segment that it continues, plus
// hasPreviousChecksum. After a restart that proves the join with the log. unsynchronizedFlag stores
// backlogSegment.isUnsynchronized.
const (
	hasPreviousChecksum = math.MaxUint32 + 1
	unsynchronizedFlag  = hasPreviousChecksum << 1
)

func encodePreviousChecksum(checksum optionalChecksum) uint64 {
	if !checksum.isKnown {
		return 0
	}
	return hasPreviousChecksum | uint64(checksum.value)
}

func decodePreviousChecksum(sequence uint64) optionalChecksum {
	return optionalChecksum{uint32(sequence), sequence&hasPreviousChecksum != 0}
}
