package store

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func (s *Store) isDecommissioning() bool {
	self, _ := s.control.GetNode(s.env.Name)
	return self.State == cluster.NodeDecommissioning
}

func (s *Store) writeSnapshots(records []eventlog.Record) error {
	if s.isDecommissioning() {
		return errors.New("the node is decommissioning")
	}
	return s.database.commit(func(t *transaction) error {
		for index := range records {
			event := &records[index].Event
			t.setValue(makeSnapshotKey(eventlog.GetKey(event)), event.Snapshot)
		}
		return nil
	})
}

// scanSnapshots visits the snapshots after the key after, which is nil for the first, in time order.
func (s *Store) scanSnapshots(after databaseKey, visit func(alert eventlog.Key, snapshot []byte) error) error {
	lower := snapshotPrefix
	if after != nil {
		lower = after.getSuccessor()
	}
	return s.database.read(func(r *reader) error {
		return r.scanRange(lower, snapshotPrefix.getPrefixEnd(), false, func(key, snapshot []byte) error {
			return visit(decodeSuffix(key[len(snapshotPrefix):]), snapshot)
		})
	})
}

// expireSnapshots deletes the unheld snapshots before expiryTime, and the oldest ones above MaxSnapshotBytes.
func (s *Store) expireSnapshots(ctx context.Context, expiryTime clock.Time, cameras cameraCache) error {
	var usedBytes uint64
	err := s.database.runOperation(func() (err error) {
		usedBytes, err = s.database.pebble.EstimateDiskUsage(snapshotPrefix, snapshotPrefix.getPrefixEnd())
		return err
	})
	var excessBytes int64
	if int64(usedBytes) > s.options.MaxSnapshotBytes {
		excessBytes = int64(usedBytes) - s.options.MaxSnapshotBytes*9/10
	}
	needsCompaction := excessBytes > 0
	for isDone := false; err == nil && !isDone; {
		isDone, err = s.expireSnapshotPage(ctx, expiryTime, &excessBytes, cameras)
	}
	if err != nil || !needsCompaction || s.expiry.lastSnapshot == nil {
		return err
	}
	// Without a compaction the next estimate would count the deleted snapshots again.
	return s.database.runOperation(func() error {
		return s.database.pebble.Compact(ctx, snapshotPrefix, s.expiry.lastSnapshot.getSuccessor(), false)
	})
}

func (s *Store) expireSnapshotPage(ctx context.Context, expiryTime clock.Time, excessBytes *int64,
	cameras cameraCache) (isDone bool, err error) {
	var alerts []eventlog.Key
	var sizes []int64
	remainingBytes := *excessBytes
	err = s.scanSnapshots(s.expiry.lastSnapshot, func(alert eventlog.Key, snapshot []byte) error {
		if len(alerts) == expiryPageSize || alert.Time >= expiryTime && remainingBytes <= 0 {
			return errStopScan
		}
		alerts, sizes = append(alerts, alert), append(sizes, int64(len(snapshot)))
		remainingBytes -= int64(len(snapshot))
		return nil
	})
	if err == nil {
		err = cameras.fetchCameras(ctx, alerts)
	}
	if err != nil || len(alerts) == 0 {
		return true, err
	}
	s.expiry.lastSnapshot = makeSnapshotKey(alerts[len(alerts)-1])
	return false, s.database.commit(func(t *transaction) error {
		for index, alert := range alerts {
			if !cameras.isHeld(alert.Camera, clock.Interval{Start: alert.Time, End: alert.Time + 1}) {
				t.deleteKey(makeSnapshotKey(alert))
				*excessBytes -= sizes[index]
			}
		}
		return nil
	})
}

// runEvacuation copies the snapshots of a decommissioning node to other record nodes.
func (s *Store) runEvacuation(ctx context.Context) {
	var lastCopied databaseKey
	for tick.Sleep(ctx, eventlog.HeartbeatInterval) {
		if !s.isDecommissioning() {
			lastCopied = nil
			s.isEvacuated.Store(false)
			continue
		}
		if err := s.copySnapshots(ctx, &lastCopied); err != nil {
			s.database.errorLog.Do(func() { s.env.Logger.Warn("snapshots not evacuated yet", "error", err) })
			continue
		}
		group := s.replication.getMembership().Group
		s.isEvacuated.Store(group.Version > 0 && !group.HasMember(s.env.Name))
	}
}

func (s *Store) copySnapshots(ctx context.Context, lastCopied *databaseKey) error {
	for {
		var records []eventlog.Record
		size := 0
		err := s.scanSnapshots(*lastCopied, func(alert eventlog.Key, snapshot []byte) error {
			records, size = append(records, makeSnapshotRecord(alert, snapshot)), size+len(snapshot)
			if size > maxPageBytes {
				return errStopScan
			}
			return nil
		})
		if err != nil || len(records) == 0 {
			return err
		}
		if err := s.client.CopySnapshots(ctx, records); err != nil {
			return err
		}
		*lastCopied = makeSnapshotKey(eventlog.GetKey(&records[len(records)-1].Event))
	}
}
