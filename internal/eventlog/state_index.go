package eventlog

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster"
)

// StateIndex names a superset of the alerts that are in some state. A store adds each new alert to every
// index, and only RemoveFromIndexes and expiry remove it. The reader must check each alert's updates.
type StateIndex string

// State indexes.
const (
	OpenAlerts       StateIndex = "open"
	UnresolvedAlerts StateIndex = "unresolved"
)

var stateIndexes = []StateIndex{OpenAlerts, UnresolvedAlerts}

// IndexRemoval removes an alert from the state indexes that one of its updates excludes it from.
type IndexRemoval struct {
	Alert   Key          `cbor:"Alert"`
	Indexes []StateIndex `cbor:"Indexes"`
	// Update is stored atomically with the removal, so that the loss of its other copies cannot leave an
	// open alert outside the index. It may be nil only if Publisher.Store has succeeded for it.
	Update *cluster.Event `cbor:"Update,omitempty"`
}

// RemoveFromIndexes sends removals to every record node. It reports no error, because a node that
// misses a removal only lists the alert again, and the reader then repeats the removal.
func (q *Query) RemoveFromIndexes(ctx context.Context, removals []IndexRemoval) {
	if len(removals) > 0 {
		_, _ = gatherResponses(ctx, q.client, q.membership.ListNodes(cluster.RoleRecord), removeFromIndexesMethod, removals)
	}
}

func (s *Store) handleRemovals(_ context.Context, removals []IndexRemoval) (readResponse, error) {
	// Most alerts are on other nodes. They are filtered out first, so that writes do not wait for those reads.
	for _, removal := range removals {
		var stored []byte
		err := s.database.runOperation(func() (err error) {
			stored, err = s.database.getValue(makeTimePrefix(cluster.EventAlert).addKey(removal.Alert))
			return err
		})
		if stored != nil {
			err = s.database.commitUnsynced(func(batch *pebble.Batch) error { return s.applyRemoval(batch, removal) })
		}
		if err != nil {
			return readResponse{}, err
		}
	}
	return readResponse{}, nil
}

func (s *Store) applyRemoval(batch *pebble.Batch, removal IndexRemoval) error {
	for _, key := range makeStateKeys(removal.Alert, removal.Indexes) {
		if err := batch.Delete(key, nil); err != nil {
			return err
		}
	}
	if removal.Update == nil {
		return nil
	}
	keys := makeEventKeys(removal.Update)
	if stored, err := s.database.getValue(keys.time); stored != nil || err != nil {
		return err
	}
	// This copy has no partner and no position: it is neither repaired nor replayed.
	value, err := cbor.Marshal(record{Event: *removal.Update})
	return errors.Join(err, batch.Set(keys.time, value, nil), batch.Set(keys.camera, value, nil))
}

func addToStateIndexes(batch *pebble.Batch, alert Key) (err error) {
	for _, key := range makeStateKeys(alert, stateIndexes) {
		err = errors.Join(err, batch.Set(key, nil, nil))
	}
	return err
}

// buildStateIndexes upgrades an empty database or one of format version 1. It writes the version last, so
// an interrupted upgrade is repeated.
func (d *database) buildStateIndexes() error {
	batch, prefix := d.pebble.NewBatch(), makeTimePrefix(cluster.EventAlert)
	err := d.scanRange(prefix, prefix.getPrefixEnd(), false, func(key, _ []byte) error {
		if batch.Len() > maxBatchSize {
			if err := batch.Commit(pebble.NoSync); err != nil {
				return err
			}
			batch = d.pebble.NewBatch()
		}
		return addToStateIndexes(batch, decodeKey(key[len(prefix):]))
	})
	if err = errors.Join(err, batch.Set(versionKey, []byte{formatVersion}, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
