package capture

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// maxMemorySegments is the number of a camera's waiting segments beyond which new ones go to the spool.
const maxMemorySegments = 4

// chargeMemory adds the memory of held, times sign, to the camera's credit and the node's budget. The mutex must
// be held.
func (b *backlog) chargeMemory(held *heldSegment, sign int64) {
	size := sign * int64(held.Size)
	if held.state == stateWriting {
		b.budget.writingBytes.Add(size)
	}
	if held.body == nil {
		return
	}
	if !held.isRing || held.state != statePending {
		b.budget.waitingBytes.Add(size)
	}
	if held.state == statePending {
		b.creditBytes.Add(size)
	}
	if held.isSpooling && (held.state == stateOffered || held.isAfterFence) {
		b.spoolingBytes.Add(size)
	}
	if sign < 0 {
		concurrency.SendSignal(b.creditReturned)
	}
}

// setSpooling requires the mutex.
func (b *backlog) setSpooling(held *heldSegment, isSpooling bool) {
	b.chargeMemory(held, -1)
	held.isSpooling = isSpooling
	b.chargeMemory(held, 1)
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
			b.spoolSegments(func(held *heldSegment) bool { return !held.isOverRate })
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// shouldSpool reports whether a new segment should wait on the disk. Video above the rate contract does not use the
// spool. The mutex must be held.
func (b *backlog) shouldSpool(added *heldSegment) bool {
	index, _ := b.findSerial(added.serial)
	pendingCount, isStoring := 0, false
	for _, held := range b.segments[:index] {
		isStoring = isStoring || held.state == stateWriting || held.state == stateOffered
		if held.state == statePending {
			pendingCount++
		}
	}
	hasLongQueue := pendingCount >= maxMemorySegments || pendingCount > 0 && b.creditBytes.Load() > b.creditLimit.Load()/2
	return !added.isOverRate && (added.isEncoded && hasLongQueue ||
		(pendingCount > 0 || isStoring || added.isAfterFence) && !added.isRing && b.budget.isExceeded())
}

// spoolSegments schedules the waiting segments in memory for which accept is true for the spool.
func (b *backlog) spoolSegments(accept func(*heldSegment) bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, held := range b.segments {
		if accept(held) {
			b.scheduleSpooling(held)
		}
	}
}

// scheduleSpooling requires the mutex.
func (b *backlog) scheduleSpooling(held *heldSegment) {
	if held.state != stateWriting && held.body != nil && !held.isSpooling {
		b.setSpooling(held, b.spool.queue.TryPush(b.camera, func() { b.moveToSpool(held) }, int64(held.Size)))
	}
}

// spoolDuringOutage runs on each tick. While storage is unavailable, it spools the segments that shouldSpool has left in
// memory and those in the writer's window, so that a crash does not lose the start of the outage.
func (p *pipeline) spoolDuringOutage(now clock.Time) {
	if p.getRecordNodeWait(now) <= maxStorageLatency {
		return
	}
	b, writer := p.backlog, p.writer.Load()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, held := range b.segments {
		// A segment is tried once, because a full or failing spool would otherwise be retried on each tick.
		if held.isOutageHandled || !held.isEncoded || held.isOverRate || held.isSpooling || held.file.exists() {
			continue
		}
		held.isOutageHandled = true
		if held.state == statePending || held.state == stateWriting && writer != nil {
			b.setSpooling(held, b.spool.queue.TryPush(b.camera, func() { b.copyToSpool(held, writer) }, int64(held.Size)))
		}
	}
}

// copyToSpool gives a file to a segment that may be in the window of writer, which may be nil. The segment stays in
// memory, so a spool that fails does not lose it.
func (b *backlog) copyToSpool(held *heldSegment, writer *videolog.Writer) {
	b.mutex.Lock()
	start, checksum, isInWindow := held.Start, held.CRC32C, held.state == stateWriting && writer != nil
	if isInWindow {
		start = held.writes[len(held.writes)-1].Start
	}
	b.mutex.Unlock()
	body := b.retainBody(held)
	if body == nil && isInWindow {
		body = writer.CopyBody(start, checksum)
	}
	if body == nil {
		b.moveToSpool(held) // A writer that has closed meanwhile has returned the body.
		return
	}
	b.writeSpoolFile(held, body, false)
}

// moveAllToSpool saves the segments in memory, as far as the spool has room, before the process exits.
func (b *backlog) moveAllToSpool() {
	b.mutex.Lock()
	segments := slices.Clone(b.segments)
	b.mutex.Unlock()
	for _, held := range segments {
		b.moveToSpool(held)
	}
}

// moveToSpool holds no lock during the write, so that the writer never waits for the spool.
func (b *backlog) moveToSpool(held *heldSegment) {
	b.mutex.Lock()
	body := held.body
	if body == nil || held.state == stateWriting {
		b.setSpooling(held, false)
		b.mutex.Unlock()
		return
	}
	if held.file.exists() {
		b.setSpooling(held, false)
		b.releaseBody(held)
		b.mutex.Unlock()
		return
	}
	body.Retain()
	b.mutex.Unlock()
	b.writeSpoolFile(held, body, true)
}

// releaseBody requires the mutex.
func (b *backlog) releaseBody(held *heldSegment) {
	b.chargeMemory(held, -1)
	held.body.Release()
	held.body = nil
	b.chargeMemory(held, 1)
}

// writeSpoolFile stores body, the plaintext of held, and releases it. With freesMemory, the file becomes the only copy.
func (b *backlog) writeSpoolFile(held *heldSegment, body *bufferpool.Buffer, freesMemory bool) {
	b.mutex.Lock()
	plaintext := segment.Segment{Header: shiftHeader(held.Header, -held.timeShift), Body: body}
	b.mutex.Unlock()

	plaintext.Sequence, plaintext.Watermark = encodePreviousChecksum(held.previousChecksum), uint64(held.sourceStart)
	if held.isUnsynchronized {
		plaintext.Sequence |= unsynchronizedFlag
	}
	file, err := b.spool.writeSegment(plaintext)
	b.mutex.Lock()
	b.setSpooling(held, false)
	isUsed := err == nil && held.state != stateSettled && !held.file.exists()
	if isUsed {
		held.file = file
	}
	if isUsed && freesMemory {
		b.releaseBody(held)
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
// heldSegment.isUnsynchronized.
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
