package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// GetPebble returns the open database.
func (s *Store) GetPebble() *pebble.DB { return s.database.pebble }

// IsComplete reports whether the store counts in reads.
func (s *Store) IsComplete() bool { return s.replication.isComplete.Load() }

// CountKeys returns the number of keys in each table except that of the metadata.
func (s *Store) CountKeys() (map[string]int, error) {
	counts := map[string]int{}
	err := s.database.read(func(r *reader) error {
		return r.scanRange(databaseKey{0}, databaseKey{255}, false, func(key, _ []byte) error {
			counts[string(key[:1])]++
			return nil
		})
	})
	delete(counts, string(metadataTable))
	return counts, err
}
