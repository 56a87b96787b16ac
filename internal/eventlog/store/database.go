package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// corruptionMarker is a file that makes the next start discard the database and copy it from the other members.
	corruptionMarker = "CORRUPT"
	// cacheSize includes the memtables.
	cacheSize    = 64 << 20
	memTableSize = 8 << 20
	// diskRetryInterval separates the attempts to open the database, and those of a flush or compaction that fails.
	diskRetryInterval = time.Second
)

// valueDecoder accepts invalid UTF-8, which a gap message can quote from a camera. The options are
// constant and valid, so DecMode cannot fail.
var valueDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// database wraps Pebble so that its failures stop the event store and not the record node.
type database struct {
	pebble    *pebble.DB
	directory string
	logger    *slog.Logger
	errorLog  rate.Sometimes
	// lastDiskError is the latest error after which Pebble or the store tries again.
	lastDiskError atomic.Pointer[error]
	failure       atomic.Pointer[error]
	isCorrupt     atomic.Bool
	// closeMutex is held for reading during each use of pebble.
	closeMutex      sync.RWMutex
	isClosed        bool
	writeMutex      sync.Mutex
	oldestTimes     oldestTimes
	newestPositions newestPositions
}

// open renames a corrupt database and starts an empty one. On a full disk it can block until there is space.
func (d *database) open(fileSystem vfs.FS) error {
	if _, err := os.Stat(filepath.Join(d.directory, corruptionMarker)); err != nil {
		if err := d.openPebble(fileSystem); !isDamaged(err) {
			return err
		}
	}
	quarantine := filepath.Clean(d.directory) + ".corrupt"
	d.logger.Error("event database is corrupt; starting an empty one", "moved_to", quarantine)
	if err := errors.Join(os.RemoveAll(quarantine), os.Rename(d.directory, quarantine)); err != nil {
		return err
	}
	d.failure.Store(nil)
	return d.openPebble(fileSystem)
}

// isDamaged reports whether no later attempt can open the database. Pebble does not mark a missing table or manifest as
// corruption, and has only a message for a table of the wrong size.
func isDamaged(openError error) bool {
	return pebble.IsCorruptionError(openError) || errors.Is(openError, os.ErrNotExist) ||
		openError != nil && strings.Contains(openError.Error(), "object size mismatch")
}

func (d *database) openPebble(fileSystem vfs.FS) error {
	paced := &pacedFileSystem{FS: cmp.Or(fileSystem, vfs.Default)}
	options := &pebble.Options{
		FS: paced, Logger: d, FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: cacheSize,
		MemTableSize: memTableSize,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.isCorrupt.CompareAndSwap(false, d.getFailure() == nil)
				markerError := os.WriteFile(filepath.Join(d.directory, corruptionMarker), nil, 0o600)
				d.markFailed(errors.Join(info.Details, markerError))
			},
			BackgroundError: func(err error) { // Pebble holds the mutex that every read needs.
				paced.failedAt.Store(new(time.Now()))
				d.recordDiskError(err)
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // each write looks up a key that is usually new
	opened, err := pebble.Open(d.directory, options)
	if err != nil {
		return err
	}
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed {
		return errors.Join(eventlog.ErrClosed, opened.Close())
	}
	d.pebble = opened
	return nil
}

func (d *database) recordDiskError(err error) {
	d.lastDiskError.Store(&err)
	d.Errorf("%v", err)
}

// Infof implements pebble.Logger.
func (d *database) Infof(format string, arguments ...any) {
	d.logger.Debug("event database", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (d *database) Errorf(format string, arguments ...any) {
	d.errorLog.Do(func() { d.logger.Error("event database", "error", fmt.Sprintf(format, arguments...)) })
}

// Fatalf implements pebble.Logger. Pebble requires that it does not return.
func (d *database) Fatalf(format string, arguments ...any) {
	d.markFailed(fmt.Errorf(format, arguments...))
	select {}
}

func (d *database) markFailed(cause error) {
	err := fmt.Errorf("event database %s failed: %w; check the disk and restart the node", d.directory, cause)
	if d.failure.CompareAndSwap(nil, &err) {
		d.logger.Error("event store stopped", "error", err)
	}
}

func (d *database) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runOperation runs operation, which may use d.pebble, unless the database is closed or has failed.
func (d *database) runOperation(operation func() error) error {
	if err := d.getFailure(); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return eventlog.ErrClosed
	}
	return operation()
}

// read runs operation on one consistent state of the database.
func (d *database) read(operation func(*reader) error) error {
	return d.runOperation(func() error {
		snapshot := d.pebble.NewSnapshot()
		r := new(d.newReader(snapshot))
		return errors.Join(operation(r), r.close(), snapshot.Close())
	})
}

// commit makes the writes of fill visible at once, and returns when they are durable. Calls of fill are serialized,
// and concurrent commits share an fsync.
func (d *database) commit(fill func(*transaction) error) error {
	return d.runOperation(func() error {
		batch := d.pebble.NewIndexedBatch()
		if err := d.applyBatch(batch, fill); err != nil {
			return err
		}
		if err := batch.SyncWait(); err != nil {
			d.markFailed(err)
			return d.getFailure()
		}
		return batch.Close()
	})
}

func (d *database) applyBatch(batch *pebble.Batch, fill func(*transaction) error) (err error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	t := &transaction{reader: d.newReader(batch), batch: batch}
	if err := errors.Join(d.getFailure(), fill(t), t.err, t.close()); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil { // Pebble panics when its log cannot be written.
			d.markFailed(fmt.Errorf("%v", cause))
			err = d.getFailure()
		}
	}()
	// A batch of known events is empty, but must wait for the fsync of the batch that made them visible.
	if err := batch.LogData(nil, nil); err != nil {
		return err
	}
	return d.pebble.ApplyNoSyncWait(batch, pebble.Sync)
}

// close leaves the database open after a write failure, because Pebble may still hold its locks.
func (d *database) close() error {
	if err := d.getFailure(); err != nil && !d.isCorrupt.Load() {
		return err
	}
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	wasOpen := !d.isClosed && d.pebble != nil
	d.isClosed = true
	if !wasOpen {
		return nil
	}
	return d.pebble.Close()
}

// Most lookups are for an absent key, which only a filter answers without a block of the last level.
var lookupOptions = pebble.IterOptions{UseL6Filters: true}

// reader reads a snapshot or a transaction.
type reader struct {
	source          pebble.Reader
	oldestTimes     *oldestTimes
	newestPositions *newestPositions
	// iterators are reused by seekKey and loadValue. Each table has one, which keeps its current blocks.
	iterators map[byte]*pebble.Iterator
	// isOutdated means that the transaction has writes that the iterators do not see.
	isOutdated bool
}

func (d *database) newReader(source pebble.Reader) reader {
	return reader{source: source, oldestTimes: &d.oldestTimes, newestPositions: &d.newestPositions}
}

func (r *reader) close() (err error) {
	for _, iterator := range r.iterators {
		err = errors.Join(err, iterator.Close())
	}
	return err
}

func (r *reader) getIterator(table byte) (iterator *pebble.Iterator, err error) {
	if r.isOutdated {
		for _, outdated := range r.iterators {
			outdated.SetOptions(&lookupOptions)
		}
		r.isOutdated = false
	}
	if iterator = r.iterators[table]; iterator == nil {
		if iterator, err = r.source.NewIter(&lookupOptions); err != nil {
			return nil, err
		}
		if r.iterators == nil {
			r.iterators = map[byte]*pebble.Iterator{}
		}
		r.iterators[table] = iterator
	}
	return iterator, nil
}

// loadValue returns nil for an absent key. The value is valid until the next call.
func (r *reader) loadValue(key databaseKey) ([]byte, error) {
	iterator, err := r.getIterator(key[0])
	if err != nil {
		return nil, err
	}
	iterator.SetBounds(nil, nil)
	if !iterator.SeekPrefixGE(key) { // With the default comparer, the prefix is the whole key.
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

// decodeValue reports whether key exists, and decodes its value into target.
func (r *reader) decodeValue(key databaseKey, target any) (bool, error) {
	value, err := r.loadValue(key)
	if value == nil || err != nil {
		return false, err
	}
	return true, valueDecoder.Unmarshal(value, target)
}

// seekKey returns a copy of the first key in [lower, upper), or of the last one, or nil.
func (r *reader) seekKey(lower, upper databaseKey, descending bool) (databaseKey, error) {
	iterator, err := r.getIterator(lower[0])
	if err != nil || bytes.Compare(lower, upper) >= 0 {
		return nil, err
	}
	iterator.SetBounds(lower, upper)
	if descending && iterator.Last() || !descending && iterator.First() {
		return slices.Clone(iterator.Key()), nil
	}
	return nil, iterator.Error()
}

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop scan")

// scanRange visits the keys in [lower, upper). The arguments of visit are valid during the call.
func (r *reader) scanRange(lower, upper databaseKey, descending bool, visit func(key, value []byte) error) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	first, next := iterator.First, iterator.Next
	if descending {
		first, next = iterator.Last, iterator.Prev
	}
	for valid := first(); valid; valid = err == nil && next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

// transaction is a batch that reads its own writes. It keeps the first error of a write.
type transaction struct {
	reader
	batch *pebble.Batch
	err   error
}

func (t *transaction) setValue(key databaseKey, value []byte) {
	t.err, t.isOutdated = cmp.Or(t.err, t.batch.Set(key, value, nil)), true
}

func (t *transaction) encodeValue(key databaseKey, value any) {
	encoded, err := cbor.Marshal(value)
	t.err = cmp.Or(t.err, err)
	t.setValue(key, encoded)
}

func (t *transaction) deleteKey(key databaseKey) {
	t.err, t.isOutdated = cmp.Or(t.err, t.batch.Delete(key, nil)), true
}
