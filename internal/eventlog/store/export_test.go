package store

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/faircam/faircam/internal/eventlog"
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

// MaxConcurrentReads is the limit of RunRead.
const MaxConcurrentReads = maxConcurrentReads

// RunRead calls read as a read handler does.
func (s *Store) RunRead(ctx context.Context, read func()) error {
	_, err := readEvents(ctx, s, math.MaxInt64, 0, func(*reader, int) (eventlog.ReadResponse, error) {
		read()
		return eventlog.ReadResponse{}, nil
	})
	return err
}

// ListReplaySources returns the sources whose keys a replay of request reads.
func (s *Store) ListReplaySources(request *eventlog.ReplayRequest) []string {
	return s.database.newestPositions.listSources(request)
}
