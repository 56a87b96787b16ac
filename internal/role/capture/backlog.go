package capture

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
)

var errNotInBacklog = errors.New("the segment was settled or passed to the writer meanwhile")

// backlog keeps one camera's segments on one node, in order of arrival, for as long as the log may lack them. It
// outlives a pipeline. A segment's body and spool file are released only when it is settled:
//
//   - the node's writer or an import has had all of it acknowledged, or
//   - the log has certainly passed it, and has no gap in which any of its frames can be placed.
type backlog struct {
	camera string
	spool  *spool
	budget *memoryBudget
	// gaps is the tracker of the latest pipeline, or nil.
	gaps        atomic.Pointer[gapTracker]
	isReceiving atomic.Bool
	// importingSince is when the importer first found frames that the log still lacks, or zero.
	importingSince atomicTime

	// Each of these wakes one waiter: the writer, the main stream and the importer.
	writable, creditReturned, offered chan struct{}
	// creditBytes is the memory of the segments that are not offered. The camera has credit up to creditLimit.
	creditBytes, creditLimit atomic.Int64
	// spoolingBytes is the memory of the segments that are queued for the spool and are offered or a former writer's.
	spoolingBytes atomic.Int64

	// The segments with a serial up to recoveredCount are from an earlier process.
	recoveredCount    uint64
	describeRecovered func() (isComplete bool)

	mutex       sync.Mutex
	segments    []*backlogSegment
	lastSerial  uint64
	isImporting bool
	// outageHandledSerial is the last of the leading segments that spoolUnhandledSegments has no work for.
	outageHandledSerial uint64
}

func newBacklog(camera string, spool *spool, budget *memoryBudget) *backlog {
	return &backlog{
		camera: camera, spool: spool, budget: budget,
		writable: make(chan struct{}, 1), creditReturned: make(chan struct{}, 1), offered: make(chan struct{}, 1),
	}
}

// push appends a pending segment. It can be written only after markEncoded.
func (b *backlog) push(entry *backlogSegment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastSerial++
	entry.serial, b.segments = b.lastSerial, append(b.segments, entry)
	b.chargeMemory(entry, 1)
	if b.shouldSpool(entry) {
		b.scheduleSpooling(entry)
	}
}

// markEncoded makes entry writable, and schedules it for the spool if it has to wait.
func (b *backlog) markEncoded(entry *backlogSegment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.isEncoded = true
	if b.shouldSpool(entry) {
		b.scheduleSpooling(entry)
	}
	concurrency.SendSignal(b.writable)
}

// findSerial returns the index of the first segment whose serial is at least serial. The mutex must be locked.
func (b *backlog) findSerial(serial uint64) (index int, found bool) {
	return slices.BinarySearchFunc(b.segments, serial, func(entry *backlogSegment, serial uint64) int {
		return cmp.Compare(entry.serial, serial)
	})
}

// findSegment returns the first segment after afterSerial for which accept is true, or nil. accept runs with the
// mutex locked.
func (b *backlog) findSegment(afterSerial uint64, accept func(*backlogSegment) bool) *backlogSegment {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start, _ := b.findSerial(afterSerial + 1)
	if index := slices.IndexFunc(b.segments[start:], accept); index >= 0 {
		return b.segments[start+index]
	}
	return nil
}

// hasState returns a predicate for findSegment.
func hasState(states ...segmentState) func(*backlogSegment) bool {
	return func(entry *backlogSegment) bool { return slices.Contains(states, entry.state) }
}

// countSegments returns the number of segments in state.
func (b *backlog) countSegments(state segmentState) (count int) {
	b.findSegment(0, func(entry *backlogSegment) bool {
		if entry.state == state {
			count++
		}
		return false
	})
	return count
}

// updateStates sets the state of each segment to the result of choose, which runs with the mutex locked.
func (b *backlog) updateStates(choose func(*backlogSegment) segmentState) {
	b.mutex.Lock()
	var obsoleteFiles []spoolFile
	for _, entry := range b.segments {
		state := choose(entry)
		if state == entry.state {
			continue
		}
		b.chargeMemory(entry, -1)
		entry.state = state
		if state == stateOffered {
			concurrency.SendSignal(b.offered)
		}
		if state == stateSettled {
			if entry.file.exists() {
				obsoleteFiles = append(obsoleteFiles, entry.file)
			}
			entry.body.Release()
			entry.body, entry.file = nil, spoolFile{}
		}
		b.chargeMemory(entry, 1)
	}
	b.pruneSettled()
	b.mutex.Unlock()
	for _, file := range obsoleteFiles {
		b.spool.scheduleRemoval(b.camera, file)
	}
}

// pruneSettled removes the settled segments that no join needs. Of consecutive ones, it keeps those from the last
// keyframe on, and the first if it follows a segment that is not settled. The mutex must be locked.
func (b *backlog) pruneSettled() {
	isNeeded := true
	for index, entry := range slices.Backward(b.segments) {
		if entry.state != stateSettled {
			isNeeded = true
			continue
		}
		if !isNeeded && (index == 0 || b.segments[index-1].state == stateSettled) {
			b.segments[index] = nil
		}
		isNeeded = isNeeded && entry.FirstKeyframe == 0
	}
	b.segments = slices.DeleteFunc(b.segments, func(entry *backlogSegment) bool { return entry == nil })
}

// setState gives state to the segments for which accept is true. accept runs with the mutex locked.
func (b *backlog) setState(state segmentState, accept func(*backlogSegment) bool) {
	b.updateStates(func(entry *backlogSegment) segmentState {
		if accept(entry) {
			return state
		}
		return entry.state
	})
}

// trimRing takes an interval that the log certainly covers without a gap. It settles the pending segments that
// certainly lie within it, and offers those that may start before it.
func (b *backlog) trimRing(recorded clock.Interval) {
	b.updateStates(func(entry *backlogSegment) segmentState {
		switch {
		case entry.state != statePending:
		case entry.getFrame(0).Earliest < recorded.Start:
			return stateOffered
		case entry.End <= recorded.End:
			return stateSettled
		}
		return entry.state
	})
}

// discardSegment gives up a segment whose body is unreadable. Its neighbors are then not contiguous.
func (b *backlog) discardSegment(unreadable *backlogSegment, err error) {
	b.spool.reportError(err)
	isUnreadable := func(entry *backlogSegment) bool { return entry == unreadable }
	b.setState(stateSettled, isUnreadable)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.segments = slices.DeleteFunc(b.segments, isUnreadable)
}

// retainBody returns a reference to the plaintext of entry, or nil if it is not in memory.
func (b *backlog) retainBody(entry *backlogSegment) *bufferpool.Buffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if entry.body == nil {
		return nil
	}
	return entry.body.Retain()
}

// loadBody returns a reference to the plaintext of entry.
func (b *backlog) loadBody(entry *backlogSegment) (*bufferpool.Buffer, error) {
	b.mutex.Lock()
	body, file := entry.body, entry.file
	if body != nil {
		body.Retain()
	}
	b.mutex.Unlock()
	if body != nil {
		return body, nil
	}
	if !file.exists() {
		return nil, errNotInBacklog
	}
	loaded, err := b.spool.readSegment(file)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil && !entry.file.exists() {
		err = errNotInBacklog
	}
	return loaded.Body, err
}

// recordWrite notes an attempt to store a part of entry. The node's writer passes the buffer that it appends, and an
// import passes nil. If that buffer is entry's own body, the writer keeps the only copy in memory.
func (b *backlog) recordWrite(entry *backlogSegment, part storedPart, appended *bufferpool.Buffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.writes = append(entry.writes[max(len(entry.writes)+1-maxRecordedWrites, 0):], part)
	if appended == nil || entry.state == stateSettled {
		return
	}
	b.chargeMemory(entry, -1)
	entry.state, entry.appendedAt = stateWriting, time.Now()
	if appended == entry.body {
		entry.body.Release()
		entry.body = nil
	}
	b.chargeMemory(entry, 1)
}

// acknowledgePart takes the header of an acknowledged segment. Its entry is settled if all of it is stored.
// Otherwise the rest may belong in another gap.
func (b *backlog) acknowledgePart(header segment.Header, now clock.Time) (isPartial bool) {
	var edge storedEdge
	b.updateStates(func(entry *backlogSegment) segmentState {
		part := entry.findWrite(header)
		if part == nil {
			return entry.state
		}
		if part.isAcknowledged = true; part.to == len(entry.frames) {
			edge = storedEdge{sessionTime: entry.End, logTime: part.End}
		}
		if entry.state == stateWriting {
			b.budget.recordAcknowledgement(header.Size, now.Sub(entry.finishedAt), time.Since(entry.appendedAt))
		}
		if part.to-part.from == len(entry.frames) || entry.state == stateSettled {
			return stateSettled
		}
		isPartial = true
		return stateOffered
	})
	if gaps := b.gaps.Load(); gaps != nil && edge.sessionTime != 0 {
		gaps.recordStoredEdge(edge)
	}
	concurrency.SendSignal(b.writable)
	return isPartial
}

// listNextKeyframes returns CameraStatus.NextKeyframes.
func (b *backlog) listNextKeyframes(acknowledgedUntil clock.Time) (keyframes []cluster.NextKeyframe) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, entry := range b.segments {
		next := entry.next
		// A late node ends a segment by its timer, before the next frame has arrived.
		if following := b.segments[index+1:]; next == (join.Frame{}) && len(following) > 0 && following[0].continues(entry) &&
			len(following[0].frames) > 0 {
			next = following[0].getFrame(0)
		}
		for _, part := range entry.writes {
			if next.KeyframeHash != 0 && part.to == len(entry.frames) && part.End >= acknowledgedUntil {
				keyframes = append(keyframes, cluster.NextKeyframe{
					SegmentEnd: part.End, SegmentChecksum: part.checksum,
					Hash: next.KeyframeHash, Earliest: next.Earliest, Latest: next.Latest,
				})
			}
		}
	}
	return keyframes
}

func (e *backlogSegment) findWrite(header segment.Header) *storedPart {
	for index, part := range slices.Backward(e.writes) {
		if part.Interval == header.Interval() && part.checksum == header.CRC32C {
			return &e.writes[index]
		}
	}
	return nil
}

// returnUnacknowledged offers the segments of a closed writer's window, whose references it takes.
func (b *backlog) returnUnacknowledged(unacknowledged []segment.Segment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, returned := range unacknowledged {
		for _, entry := range b.segments {
			if entry.state != stateWriting || entry.findWrite(returned.Header) == nil {
				continue
			}
			b.chargeMemory(entry, -1)
			if entry.body == nil && !entry.file.exists() {
				entry.body, returned.Body = returned.Body, nil
			}
			entry.state = stateOffered
			b.chargeMemory(entry, 1)
		}
		returned.Body.Release()
	}
}
