package capture

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/bufferpool"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/concurrency"
	"github.com/faircam/faircam/internal/segment"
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
	// available and creditReturned each wake one waiter.
	available      chan struct{}
	creditReturned chan struct{}
	memoryBytes    atomic.Int64
	memoryLimit    atomic.Int64

	mutex   sync.Mutex
	entries []*backlogEntry
}

func newBacklog(camera string, spool *spool) *backlog {
	return &backlog{camera: camera, spool: spool, available: make(chan struct{}, 1), creditReturned: make(chan struct{}, 1)}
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
	isBehind := b.entries[0] != entry && (len(b.entries) > maxMemorySegments || b.memoryBytes.Load() > b.memoryLimit.Load()/2)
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

// split moves the available segments to a new backlog. Copies of the newest ones stay, as far as they
// are in memory, so that a standby's video remains contiguous.
func (b *backlog) split() *backlog {
	moved := newBacklog(b.camera, b.spool)
	var copies []segment.Segment
	for entry, found := b.removeOldest(clock.MaxTime); found; entry, found = b.removeOldest(clock.MaxTime) {
		moved.entries = append(moved.entries, &entry)
		if entry.Body == nil {
			copies = nil
			continue
		}
		moved.memoryBytes.Add(int64(entry.Size))
		copies = append(copies, cloneSegment(entry.Segment))
	}
	b.putBack(copies...)
	return moved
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
	if body, entry.Body = entry.Body, nil; body != nil {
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
