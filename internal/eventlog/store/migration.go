package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// firstReleaseFormat has recordTable, idTable and snapshotTable, and the obsoleteTables instead of the others.
	firstReleaseFormat = 2
	obsoleteTables     = "cspx"
	migrationPageSize  = 1000
)

// migrateDatabase brings an empty database, or one of the first release, to formatVersion. It writes
// the version last, so an interrupted migration is repeated.
func (s *Store) migrateDatabase(ctx context.Context) error {
	var version []byte
	err := s.database.read(func(r *reader) error {
		value, err := r.loadValue(versionKey)
		version = bytes.Clone(value)
		return err
	})
	isFirstRelease := bytes.Equal(version, []byte{firstReleaseFormat})
	switch {
	case err != nil, bytes.Equal(version, []byte{formatVersion}):
		return err
	case version != nil && !isFirstRelease:
		return fmt.Errorf("its format version is %d, and this program reads %d and %d", version[0], firstReleaseFormat,
			formatVersion)
	}
	for next := (databaseKey{recordTable}); next != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		err = s.database.commit(func(t *transaction) (err error) {
			next, err = s.indexRecords(t, next)
			return err
		})
	}
	if err != nil {
		return err
	}
	return s.database.commit(func(t *transaction) error {
		var prefixes []databaseKey
		if isFirstRelease {
			prefixes = listObsoletePrefixes()
		}
		for _, prefix := range prefixes {
			t.err = cmp.Or(t.err, t.batch.DeleteRange(prefix, prefix.getPrefixEnd(), nil))
		}
		t.encodeValue(membershipKey, membership{DatabaseID: rand.Text(), HasHistory: isFirstRelease})
		t.setValue(versionKey, []byte{formatVersion})
		return nil
	})
}

func listObsoletePrefixes() []databaseKey {
	prefixes := []databaseKey{makeRecordPrefix("intrusion"), databaseKey{metadataTable}.addString("reconciled")}
	for _, table := range []byte(obsoleteTables) {
		prefixes = append(prefixes, databaseKey{table})
	}
	for _, eventType := range []cluster.EventType{
		cluster.EventAlertUpdate, cluster.EventGap, cluster.EventAudit, "intrusion",
	} {
		prefixes = append(prefixes, databaseKey{idTable}.addString(string(eventType)))
	}
	return prefixes
}

// indexRecords writes the indexes of one page of records from lower, and returns the start of the next page or nil.
func (s *Store) indexRecords(t *transaction, lower databaseKey) (next databaseKey, err error) {
	var page []storedRecord
	err = t.scanRange(lower, databaseKey{recordTable + 1}, false, func(key, value []byte) error {
		if len(page) == migrationPageSize {
			next = bytes.Clone(key)
			return errStopScan
		}
		page = append(page, storedRecord{})
		return valueDecoder.Unmarshal(value, &page[len(page)-1])
	})
	for _, stored := range page {
		if err == nil && stored.Sequence == 0 && stored.Event.Type.IsStored() {
			normalizeRecord(&stored.Record)
			err = s.insertRecord(t, stored.Record)
		}
	}
	return next, err
}
