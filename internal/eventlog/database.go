package eventlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// corruptionMarker is a file that makes the next start discard the database and restore it.
const corruptionMarker = "CORRUPT"

// database wraps Pebble so that its failures stop the event store and not the record node.
type database struct {
	pebble    *pebble.DB
	directory string
	logger    *slog.Logger
	errorLog  rate.Sometimes
	failure   atomic.Pointer[error]
	corrupt   atomic.Bool
	// closeMutex is held for reading during each use of pebble.
	closeMutex sync.RWMutex
	closed     bool
	writeMutex sync.Mutex
}

// openDatabase opens directory. It renames a corrupt database and starts an empty one.
func openDatabase(directory string, fileSystem vfs.FS, logger *slog.Logger) (*database, error) {
	d := &database{directory: directory, logger: logger, errorLog: rate.Sometimes{Interval: time.Second}}
	if _, err := os.Stat(filepath.Join(directory, corruptionMarker)); err != nil {
		if err := d.open(fileSystem); !pebble.IsCorruptionError(err) {
			return d, err
		}
	}
	quarantine := filepath.Clean(directory) + ".corrupt"
	logger.Error("event database is corrupt; restoring it from other record nodes", "moved_to", quarantine)
	if err := errors.Join(os.RemoveAll(quarantine), os.Rename(directory, quarantine)); err != nil {
		return nil, err
	}
	d.failure.Store(nil)
	return d, d.open(fileSystem)
}

func (d *database) open(fileSystem vfs.FS) (err error) {
	options := &pebble.Options{
		FS: fileSystem, Logger: d, FormatMajorVersion: pebble.FormatTableFormatV6,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.corrupt.CompareAndSwap(false, d.getFailure() == nil)
			d.markFailed(errors.Join(info.Details, os.WriteFile(filepath.Join(d.directory, corruptionMarker), nil, 0o600)))
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // each write looks up an ID that is usually new
	if d.pebble, err = pebble.Open(d.directory, options); err != nil {
		return err
	}
	version, err := d.getValue(versionKey)
	if err == nil && (version == nil || bytes.Equal(version, []byte{1})) {
		err = d.buildStateIndexes()
	} else if err == nil && !bytes.Equal(version, []byte{formatVersion}) {
		err = fmt.Errorf("format version is %v and this program reads version %d; upgrade faircam", version, formatVersion)
	}
	if err != nil {
		return errors.Join(err, d.pebble.Close())
	}
	return nil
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

// runOperation runs operation, which may use d.pebble, unless the database is closed or failed.
func (d *database) runOperation(operation func() error) error {
	if err := d.getFailure(); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.closed {
		return ErrClosed
	}
	return operation()
}

// commitBatch makes the writes of fill visible at once, and returns when they are durable. Calls of
// fill are serialized, and concurrent commits share an fsync.
func (d *database) commitBatch(fill func(*pebble.Batch) error) error {
	return d.runOperation(func() error {
		batch := d.pebble.NewBatch()
		if err := d.applyBatch(batch, fill, pebble.Sync); err != nil {
			return err
		}
		if err := batch.SyncWait(); err != nil {
			d.markFailed(err)
			return d.getFailure()
		}
		return batch.Close()
	})
}

// commitUnsynced is commitBatch without the fsync.
func (d *database) commitUnsynced(fill func(*pebble.Batch) error) error {
	return d.runOperation(func() error { return d.applyBatch(d.pebble.NewBatch(), fill, pebble.NoSync) })
}

func (d *database) applyBatch(batch *pebble.Batch, fill func(*pebble.Batch) error,
	options *pebble.WriteOptions) (err error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := errors.Join(d.getFailure(), fill(batch)); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil { // Pebble panics when its log cannot be written.
			d.markFailed(fmt.Errorf("%v", cause))
			err = d.getFailure()
		}
	}()
	if !options.Sync {
		return d.pebble.Apply(batch, options)
	}
	return d.pebble.ApplyNoSyncWait(batch, options)
}

// close leaves the database open after a write failure, because Pebble may still hold its locks.
func (d *database) close() error {
	if err := d.getFailure(); err != nil && !d.corrupt.Load() {
		return err
	}
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.closed {
		return nil
	}
	d.closed = true
	return d.pebble.Close()
}

// The methods below run inside runOperation or commitBatch.

// getValue returns nil for an absent key.
func (d *database) getValue(key databaseKey) ([]byte, error) {
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Clone(value), closer.Close()
}

// valueReader returns a copy of a key's value, or nil when the key is absent.
type valueReader func(databaseKey) ([]byte, error)

// runLookups serves many lookups from one iterator, instead of opening one for each. They do not see
// later writes.
func (d *database) runLookups(lookUp func(valueReader) error) error {
	iterator, err := d.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	err = lookUp(func(key databaseKey) ([]byte, error) {
		if !iterator.SeekPrefixGE(key) { // With the default comparer, the prefix is the whole key.
			return nil, iterator.Error()
		}
		value, err := iterator.ValueAndErr()
		return slices.Clone(value), err
	})
	return errors.Join(err, iterator.Close())
}

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop scan")

// scanRange visits the keys in [lower, upper). The arguments of visit are valid during the call.
func (d *database) scanRange(lower, upper databaseKey, descending bool, visit func(key, value []byte) error) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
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

// listNames returns the distinct strings that follow prefix in keys, with one seek for each.
func (d *database) listNames(prefix databaseKey) ([]string, error) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.getPrefixEnd()})
	if err != nil {
		return nil, err
	}
	var names []string
	for valid := iterator.First(); valid; {
		name, _, _ := bytes.Cut(iterator.Key()[len(prefix):], []byte{0})
		names = append(names, string(name))
		valid = iterator.SeekGE(prefix.addString(string(name)).getPrefixEnd())
	}
	return names, iterator.Close()
}
