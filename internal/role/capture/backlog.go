package capture

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// maxMemorySegments is the number of waiting segments beyond which new ones go to the spool.
const maxMemorySegments = 4

type backlogEntry struct {
	segment.Segment        // Body is nil while the segment is only in the spool, and after removal
	path            string // of the spool file, if any
	isEncoded       bool
}

// backlog is one camera's ordered queue from the segmenter to the replication writer. Its memory is
// bounded by credit; the spool extends it. It has one producer and one consumer.
type backlog struct {
	camera string
	spool  *spool
	gaps   *gapTracker // explains the gaps between the segments of an import; nil after a restart
	// available and creditReturned each wake one waiter.
	available      chan struct{}
	creditReturned chan struct{}
	memoryBytes    atomic.Int64
	memoryLimit    atomic.Int64

	mutex   sync.Mutex
	entries []*backlogEntry
	// splitUntil is the end of the segments that splitBefore has handed over.
	splitUntil clock.Time
}

func newBacklog(camera string, spool *spool) *backlog {
	return &backlog{
		camera: camera, spool: spool, available: make(chan struct{}, 1), creditReturned: make(chan struct{}, 1),
	}
}

// push appends a segment. It can be taken only after markEncoded.
func (b *backlog) push(s segment.Segment) *backlogEntry {
	entry := &backlogEntry{Segment: s}
	b.memoryBytes.Add(int64(s.Size))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.entries = append(b.entries, entry)
	return entry
}

// markEncoded makes entry available, and schedules it for the spool when the consumer is behind.
func (b *backlog) markEncoded(entry *backlogEntry, maySpool bool) {
	b.mutex.Lock()
	entry.isEncoded = true
	isBehind := b.entries[0] != entry &&
		(len(b.entries) > maxMemorySegments || b.memoryBytes.Load() > b.memoryLimit.Load()/2)
	b.mutex.Unlock()
	concurrency.SendSignal(b.available)
	if isBehind && maySpool {
		b.spool.queue.TryPush(b.camera, func() { b.moveToSpool(entry) }, int64(entry.Size))
	}
}

func (b *backlog) hasCredit() bool { return b.memoryBytes.Load() <= b.memoryLimit.Load() }

func (b *backlog) waitForCredit(ctx context.Context) error {
	for !b.hasCredit() {
		select {
		case <-b.creditReturned:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// take removes and returns the oldest segment. A segment whose spool file is unreadable is returned
// with a nil Body.
func (b *backlog) take() (segment.Segment, bool) {
	entry, found := b.removeOldest(clock.MaxTime)
	if !found || entry.path == "" {
		return entry.Segment, found
	}
	defer b.spool.removeSegment(entry.path, entry.Header)
	loaded, err := b.spool.readSegment(entry.path)
	if err != nil {
		b.spool.reportError(err)
		return entry.Segment, true
	}
	return loaded, true
}

// copyNewest returns a copy of the last segment of a backlog that is not empty.
func (b *backlog) copyNewest() (segment.Segment, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.copyEntry(b.entries[len(b.entries)-1])
}

// copyEntry requires the mutex.
func (b *backlog) copyEntry(entry *backlogEntry) (segment.Segment, error) {
	if entry.Body == nil {
		return b.spool.readSegment(entry.path)
	}
	return cloneSegment(entry.Segment), nil
}

// putBack returns taken segments, in order, to the front of the queue.
func (b *backlog) putBack(segments ...segment.Segment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, s := range segments {
		b.entries = slices.Insert(b.entries, index, &backlogEntry{Segment: s, isEncoded: true})
		b.memoryBytes.Add(int64(s.Size))
	}
}

// discardUntil drops the segments that end at or before limit.
func (b *backlog) discardUntil(limit clock.Time) {
	for entry, found := b.removeOldest(limit); found; entry, found = b.removeOldest(limit) {
		entry.Body.Release()
		if entry.path != "" {
			b.spool.removeSegment(entry.path, entry.Header)
		}
	}
}

// trimRecorded drops the segments that end within recorded, an interval that the log holds without a
// gap. It first passes the segments that start before that interval to offer.
func (b *backlog) trimRecorded(recorded clock.Interval, offer func(*backlog)) {
	if b.getUnsplitStart() < recorded.Start {
		offer(b.splitBefore(recorded.Start))
	}
	if start := b.getUnsplitStart(); start < recorded.Start { // The next segment was not available yet.
		recorded.End = min(recorded.End, start)
	}
	b.discardUntil(recorded.End)
}

// getUnsplitStart returns a lower bound of the Start of each segment that was never split off, future ones included.
func (b *backlog) getUnsplitStart() clock.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.entries) == 0 {
		return b.splitUntil
	}
	return max(b.entries[0].Start, b.splitUntil)
}

// split is splitBefore for all available segments.
func (b *backlog) split() *backlog { return b.splitBefore(clock.MaxTime) }

// splitBefore moves the available segments that start before limit to a new backlog. Copies of the
// last one, and of those in memory before it, stay for a splice or a later import to match.
func (b *backlog) splitBefore(limit clock.Time) *backlog {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	moved := newBacklog(b.camera, b.spool)
	removedCount := 0
	for index, entry := range b.entries {
		if !entry.isEncoded || entry.Start >= limit {
			break
		}
		duplicate := *entry
		if entry.Body == nil {
			removedCount = index + 1
		} else {
			duplicate.Segment = cloneSegment(entry.Segment)
			moved.memoryBytes.Add(int64(entry.Size))
		}
		moved.entries, b.splitUntil = append(moved.entries, &duplicate), max(b.splitUntil, entry.End)
	}
	for _, entry := range b.entries[:removedCount] {
		b.detachBody(entry).Release()
	}
	b.entries = b.entries[removedCount:]
	if removedCount > 0 && removedCount == len(moved.entries) {
		if last, err := b.copyEntry(moved.entries[removedCount-1]); err == nil { // The importer reports an error.
			b.entries = slices.Insert(b.entries, 0, &backlogEntry{Segment: last, isEncoded: true})
			b.memoryBytes.Add(int64(last.Size))
		}
	}
	return moved
}

// reclaimCredit schedules every segment for the spool if more than half of the credit is used.
func (b *backlog) reclaimCredit() {
	if usedBytes := b.memoryBytes.Load(); usedBytes > b.memoryLimit.Load()/2 {
		b.spool.queue.TryPush(b.camera, b.moveAllToSpool, usedBytes)
	}
}

// moveAllToSpool frees the backlog's memory as far as the spool has room.
func (b *backlog) moveAllToSpool() {
	b.mutex.Lock()
	entries := slices.Clone(b.entries)
	b.mutex.Unlock()
	for _, entry := range entries {
		b.moveToSpool(entry)
	}
}

// describe returns the number of segments and the interval that they span.
func (b *backlog) describe() (int, clock.Interval) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.entries) == 0 {
		return 0, clock.Interval{}
	}
	return len(b.entries), clock.Interval{Start: b.entries[0].Start, End: b.entries[len(b.entries)-1].End}
}

func (b *backlog) isEmpty() bool {
	count, _ := b.describe()
	return count == 0
}

func (b *backlog) removeOldest(endLimit clock.Time) (backlogEntry, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.entries) == 0 || !b.entries[0].isEncoded || b.entries[0].End > endLimit {
		return backlogEntry{}, false
	}
	removed := *b.entries[0]
	b.detachBody(b.entries[0])
	b.entries = b.entries[1:]
	return removed, true
}

// detachBody returns the credit of the entry's body. The mutex must be held.
func (b *backlog) detachBody(entry *backlogEntry) (body *bufferpool.Buffer) {
	body, entry.Body = entry.Body, nil
	if body != nil {
		b.memoryBytes.Add(-int64(entry.Size))
		concurrency.SendSignal(b.creditReturned)
	}
	return body
}

// moveToSpool writes a copy, so that the consumer never waits for a spool write.
func (b *backlog) moveToSpool(entry *backlogEntry) {
	b.mutex.Lock()
	if entry.Body == nil || !entry.isEncoded {
		b.mutex.Unlock()
		return
	}
	duplicate := cloneSegment(entry.Segment)
	b.mutex.Unlock()

	path, err := b.spool.writeSegment(duplicate)
	if err != nil {
		b.spool.reportError(err)
		return
	}
	b.mutex.Lock()
	entry.path = path
	body := b.detachBody(entry)
	b.mutex.Unlock()
	if body == nil { // taken during the write
		b.spool.removeSegment(path, duplicate.Header)
	}
	body.Release()
}

func cloneSegment(s segment.Segment) segment.Segment {
	return segment.Segment{Header: s.Header, Body: bufferpool.Copy(s.Body.Bytes)}
}
