package volume

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
)

const (
	recordName = "control-record"
	// recordDutyDivisor bounds the time that a disk spends on a changing record to about one part in this many.
	recordDutyDivisor = 10
)

// Record is the caller's encoding of the control state that the policy came from. It is on the data disks, so it is
// as new as the video whatever happens to the system disk.
type Record struct {
	Revision int64
	Data     []byte
}

// storedRecord is the content of a disk's record file.
type storedRecord struct {
	Record
	expiryCounterLimit uint32
}

// GetRecoveredRecord returns the newest Record that the disks had when they were opened, or the zero value.
func (s *Store) GetRecoveredRecord() Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.recoveredRecord
}

// GetStoredRevision returns the Record revision that every working disk has fsynced, or zero if none works.
func (s *Store) GetStoredRevision() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := int64(math.MaxInt64)
	for _, d := range s.disks {
		if d.lastError == nil {
			revision = min(revision, d.storedRevision)
		}
	}
	if revision == math.MaxInt64 {
		return 0
	}
	return revision
}

// RecordStored receives a value when GetStoredRevision may have risen.
func (s *Store) RecordStored() <-chan struct{} { return s.recordStoredSignal }

// attachRecord is called under Store.mutex.
func (s *Store) attachRecord(d *disk, stored storedRecord) {
	d.storedRevision, d.expiryCounterLimit = stored.Revision, stored.expiryCounterLimit
	d.recoveredRevision = stored.Revision
	d.volumeCounter = max(d.volumeCounter, stored.expiryCounterLimit)
	if stored.Revision > s.recoveredRecord.Revision {
		s.recoveredRecord = stored.Record
	}
}

func (d *disk) runRecordWriter() {
	var retry <-chan time.Time
	for {
		select {
		case <-d.recordSignal:
		case <-retry:
		case <-d.store.ctx.Done():
			return
		}
		start := time.Now()
		if err := d.writeRecord(); err != nil {
			d.logError("writing the control record failed", "error", err)
			retry = time.After(maintenanceInterval)
		}
		concurrency.Sleep(d.store.ctx, min(time.Since(start)*recordDutyDivisor, maintenanceInterval))
	}
}

// writeRecord replaces the disk's record if the policy has a newer one.
func (d *disk) writeRecord() error {
	s := d.store
	s.mutex.Lock()
	policy, storedRevision, expiryCounterLimit := s.policy, d.storedRevision, d.expiryCounterLimit
	s.mutex.Unlock()
	if policy == nil || policy.Record.Revision <= storedRevision {
		return nil
	}
	frame := appendFrame(nil, kindRecord, func(output []byte) []byte {
		return append(appendVarints(output, policy.Record.Revision, int64(expiryCounterLimit)), policy.Record.Data...)
	})
	if err := vfs.ReplaceFile(d.fs, filepath.Join(d.directory, recordName), frame); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.storedRevision = policy.Record.Revision
	s.recordStoredSignal.notify()
	return nil
}

func (d *disk) readRecord() (storedRecord, error) {
	data, err := vfs.ReadFile(d.fs, filepath.Join(d.directory, recordName))
	if errors.Is(err, fs.ErrNotExist) {
		return storedRecord{}, nil
	} else if err != nil {
		return storedRecord{}, err
	}
	input := parseFrame(data, kindRecord)
	stored := storedRecord{Record{Revision: input.readVarint()}, uint32(input.readVarint())}
	stored.Data = input.data
	if errors.Is(input.err, errInvalidMetadata) {
		d.reportCorruption("control record is corrupt; the next change replaces it", "directory", d.directory)
		return storedRecord{}, nil
	}
	return stored, input.err
}
