package publisher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	outboxDirectoryName = "event-outbox"
	outboxVersion       = 1
	// outboxDelay is how long the group has to store an event before it is written to the outbox.
	outboxDelay = 100 * time.Millisecond
	// maxOutboxFileCount, at ten files a second, covers an outage of seven hours with continuous events.
	maxOutboxFileCount = 1 << 18
	// maxOutboxSize bounds the bytes of the files that one process has written.
	maxOutboxSize = 1 << 30
)

var errOutboxFormat = errors.New("the file has a wrong checksum or an unknown version")

// outbox keeps on this node's disk the events that the group has not stored. They are published again, at new
// positions, after a restart or once memory has space for them.
//
// A file is outboxVersion, a list of outboxEvent in CBOR, and a big-endian CRC-32 of both. Its name is its number.
type outbox struct {
	directory string
	changed   chan struct{}

	mutex      sync.Mutex   // taken before the publisher's
	loaded     []outboxFile // Their events are pending.
	unloaded   []outboxFile
	size       int
	nextNumber uint64
}

type outboxFile struct {
	path    string
	size    int
	entries []*pendingEvent
}

type outboxEvent struct {
	Event   cluster.Event   `cbor:"1,keyasint"`
	Related []cluster.Event `cbor:"2,keyasint,omitempty"`
}

// listFiles finds the files of an earlier process.
func (o *outbox) listFiles() error {
	if err := (vfs.OS{}).MakeDirectory(o.directory); err != nil {
		return err
	}
	names, err := vfs.OS{}.ListDirectory(o.directory)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			o.unloaded, o.nextNumber = append(o.unloaded, outboxFile{path: filepath.Join(o.directory, name)}), number+1
		}
	}
	return err
}

// addFile writes entries, if there are any, and appends their file to files.
func (o *outbox) addFile(files *[]outboxFile, entries []*pendingEvent) error {
	if len(entries) == 0 {
		return nil
	}
	if count := len(o.loaded) + len(o.unloaded); count >= maxOutboxFileCount || o.size >= maxOutboxSize {
		return fmt.Errorf("%s is full, with %d bytes in %d files: restore the event group", o.directory, o.size, count)
	}
	events := make([]outboxEvent, len(entries))
	for index, entry := range entries {
		events[index] = outboxEvent{entry.record.Event, entry.related}
	}
	data, err := cbor.Marshal(events)
	if err != nil {
		return err
	}
	data = slices.Insert(data, 0, outboxVersion)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	file := outboxFile{path: filepath.Join(o.directory, fmt.Sprintf("%020d", o.nextNumber)), size: len(data)}
	if err := vfs.ReplaceFile(vfs.OS{}, file.path, data); err != nil {
		return err
	}
	if files == &o.loaded {
		file.entries = entries
	}
	for _, entry := range entries {
		entry.isInOutbox = true
	}
	*files, o.size = append(*files, file), o.size+file.size
	o.nextNumber++
	return nil
}

func readOutboxFile(path string) (events []outboxEvent, err error) {
	data, err := vfs.ReadFile(vfs.OS{}, path)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 1 || data[0] != outboxVersion || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errOutboxFormat
	}
	err = controlclient.Decoder.Unmarshal(data[1:end], &events)
	return events, err
}

// Sync returns nil once every event published so far is stored or in the outbox.
func (p *Publisher) Sync() error { return p.saveEvents(clock.MaxTime) }

// HasUnstoredEvents reports whether erasing this node could lose an event or a snapshot. It never blocks.
func (p *Publisher) HasUnstoredEvents() bool {
	if !p.outbox.mutex.TryLock() { // Its holder may be waiting for the disk.
		return true
	}
	defer p.outbox.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pending)+len(p.overflow)+len(p.outbox.unloaded) > 0 || p.pendingSnapshotSize.Load() > 0
}

// saveEvents writes the overflow, and the unstored events up to lastPosition.
func (p *Publisher) saveEvents(lastPosition clock.Time) error {
	o := &p.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var unsaved []*pendingEvent
	p.mutex.Lock()
	for _, entry := range p.pending {
		if !entry.isInOutbox && entry.record.Position <= lastPosition && !entry.isStored() {
			unsaved = append(unsaved, entry)
		}
	}
	overflow, overflowSize := p.overflow, p.overflowSize
	p.mutex.Unlock()
	if err := o.addFile(&o.loaded, unsaved); err != nil {
		return err
	}
	if err := o.addFile(&o.unloaded, overflow); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.overflow, p.overflowSize = slices.Clone(p.overflow[len(overflow):]), p.overflowSize-overflowSize
	return nil
}

// advanceOutbox deletes the files whose events are stored, and publishes those of others while memory has space.
func (p *Publisher) advanceOutbox() {
	o := &p.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isUnstored := func(entry *pendingEvent) bool { return !entry.isStored() }
	for ; len(o.loaded) > 0 && !slices.ContainsFunc(o.loaded[0].entries, isUnstored); o.loaded = o.loaded[1:] {
		_ = vfs.OS{}.Remove(o.loaded[0].path) // A file that remains only repeats its events.
		o.size, o.loaded[0] = o.size-o.loaded[0].size, outboxFile{}
	}
	for ; len(o.unloaded) > 0 && p.getPendingSize() < maxPendingSize/2; o.unloaded = o.unloaded[1:] {
		file := o.unloaded[0]
		events, err := readOutboxFile(file.path)
		if err != nil {
			p.dropCounter.Inc()
			p.env.Logger.Error("unstored events cannot be read; the next start tries again", "path", file.path, "error", err)
			continue
		}
		p.mutex.Lock()
		for _, saved := range events {
			entry := p.streamEvent(saved.Event, saved.Related)
			entry.isInOutbox, file.entries = true, append(file.entries, entry)
			p.addPending(entry)
		}
		p.mutex.Unlock()
		o.loaded = append(o.loaded, file)
	}
}

func (p *Publisher) runOutbox() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.outbox.changed:
		}
		lastPosition := p.GetPosition()
		concurrency.Sleep(p.ctx, outboxDelay)
		if err := p.saveEvents(lastPosition); err != nil {
			p.dropLog.Do(func() { p.env.Logger.Error("unstored events are only in memory", "error", err) })
			concurrency.SendSignal(p.outbox.changed)
		}
		p.advanceOutbox()
	}
}
