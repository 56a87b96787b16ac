package eventlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	day = 24 * time.Hour
	// minRetention applies to alerts, their updates and gap causes however short video retention is.
	minRetention = 30 * day
	// longRetention applies to audit entries, and to all events when only the disks bound the video.
	longRetention      = 400 * day
	intrusionRetention = time.Minute
	expiryInterval     = 5 * time.Minute
	expiryPageSize     = 500
)

// computeRetention returns how long events of a type are kept, given the video retention.
func computeRetention(eventType cluster.EventType, videoRetention time.Duration) time.Duration {
	switch {
	case eventType == cluster.EventIntrusion:
		return intrusionRetention
	case eventType == cluster.EventAudit || videoRetention == 0:
		return max(longRetention, videoRetention+day)
	default:
		return max(minRetention, videoRetention+day)
	}
}

func (s *Store) runExpiry(ctx context.Context) {
	for concurrency.Sleep(ctx, expiryInterval) {
		if err := s.expireAll(ctx, s.env.Clock.Now()); err != nil && ctx.Err() == nil {
			s.env.Logger.Warn("event expiry postponed", "error", err)
		}
	}
}

// expireAll reads only what is past its retention, which is little more than what it deletes.
func (s *Store) expireAll(ctx context.Context, now clock.Time) (err error) {
	getHorizon := func(eventType cluster.EventType) clock.Time {
		return now.Add(-computeRetention(eventType, s.control.GetSettings().Retention))
	}
	for _, eventType := range []cluster.EventType{
		cluster.EventIntrusion, cluster.EventAlert, cluster.EventAlertUpdate, cluster.EventGap, cluster.EventAudit,
	} {
		err = errors.Join(err, s.expireEvents(ctx, eventType, getHorizon(eventType)))
	}
	horizon := getHorizon(cluster.EventAlert)
	return errors.Join(err, s.expireSourceIndex(horizon), s.expirePartnerIndex(ctx, horizon), s.trimSnapshots(ctx))
}

// holdSet has the legal holds of each camera that has been looked up.
type holdSet map[string][]cluster.Hold

func (h holdSet) overlaps(camera string, start, end clock.Time) bool {
	return slices.ContainsFunc(h[camera], func(hold cluster.Hold) bool {
		return hold.Interval.Overlaps(clock.Interval{Start: start, End: end})
	})
}

// fetchHolds asks control, since the view lacks cameras whose video is on other nodes. Nothing
// expires while control is down.
func (s *Store) fetchHolds(ctx context.Context, holds holdSet, records []record) error {
	var cameraIDs []string
	for index := range records {
		event := &records[index].Event
		if _, known := holds[event.Camera]; !known && event.Camera != "" && event.Type != cluster.EventIntrusion {
			holds[event.Camera] = nil
			cameraIDs = append(cameraIDs, event.Camera)
		}
	}
	if len(cameraIDs) == 0 {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	cameras, err := s.control.FetchCameras(ctx, cameraIDs)
	for _, camera := range cameras {
		holds[camera.ID] = camera.Holds
	}
	return err
}

// deleteOldest visits the events before horizon in time order, and deletes the keys that selectKeys
// returns, until it returns false.
func (s *Store) deleteOldest(ctx context.Context, eventType cluster.EventType, horizon clock.Time,
	selectKeys func(*cluster.Event, holdSet) ([][]byte, bool)) error {
	options := ListOptions{Type: eventType, Interval: clock.Interval{End: horizon}, Limit: expiryPageSize}
	holds := holdSet{}
	for {
		var page readResponse
		if err := s.database.runOperation(func() (err error) { page, err = s.listRecords(options); return err }); err != nil {
			return err
		}
		if err := s.fetchHolds(ctx, holds, page.Records); err != nil {
			return err
		}
		var keys [][]byte
		for index := range page.Records {
			event := &page.Records[index].Event
			selected, proceed := selectKeys(event, holds)
			keys, options.After = append(keys, selected...), new(getKey(event))
			if !proceed {
				return s.deleteKeys(keys)
			}
		}
		if err := s.deleteKeys(keys); err != nil || !page.More {
			return err
		}
	}
}

// expireEvents deletes the unheld events before horizon. A gap event explains the time up to the
// camera's next one, so it expires only when that one is before horizon too.
func (s *Store) expireEvents(ctx context.Context, eventType cluster.EventType, horizon clock.Time) error {
	previousGaps := map[string]*cluster.Event{}
	return s.deleteOldest(ctx, eventType, horizon, func(event *cluster.Event, holds holdSet) ([][]byte, bool) {
		end := event.Time + 1
		if eventType == cluster.EventGap {
			previous := previousGaps[event.Camera]
			previousGaps[event.Camera], event = event, previous
		}
		if event == nil || holds.overlaps(event.Camera, event.Time, end) {
			return nil, true
		}
		keys := makeEventKeys(event)
		expired := [][]byte{keys.time, keys.camera, keys.id, makeSnapshotKey(keys.time)}
		if eventType == cluster.EventAlert {
			expired = append(expired, makeStateKeys(getKey(event), stateIndexes)...)
		}
		return expired, true
	})
}

// trimSnapshots deletes the oldest unheld snapshots above MaxSnapshotBytes. Their alerts stay.
func (s *Store) trimSnapshots(ctx context.Context) error {
	table := databaseKey{snapshotTable}
	var usedBytes uint64
	err := s.database.runOperation(func() (err error) {
		usedBytes, err = s.database.pebble.EstimateDiskUsage(table, table.getPrefixEnd())
		return err
	})
	if err != nil || int64(usedBytes) <= s.options.MaxSnapshotBytes {
		return err
	}
	excessBytes := int64(usedBytes) - s.options.MaxSnapshotBytes*9/10
	lastKey := table
	err = s.deleteOldest(ctx, cluster.EventAlert, clock.MaxTime,
		func(event *cluster.Event, holds holdSet) ([][]byte, bool) {
			var snapshot []byte
			key := makeSnapshotKey(makeEventKeys(event).time)
			_ = s.database.runOperation(func() (err error) { snapshot, err = s.database.getValue(key); return err })
			if snapshot == nil || holds.overlaps(event.Camera, event.Time, event.Time+1) {
				return nil, true
			}
			excessBytes, lastKey = excessBytes-int64(len(snapshot)), key
			return [][]byte{key}, excessBytes > 0
		})
	// Without a compaction the next estimate would count the deleted snapshots again.
	return errors.Join(err, s.database.runOperation(func() error {
		return s.database.pebble.Compact(ctx, table, lastKey.getSuccessor(), false)
	}))
}

func (s *Store) expireSourceIndex(horizon clock.Time) error {
	sources, err := s.listNames(sourceTable)
	if len(sources) == 0 {
		return err
	}
	return s.database.commitBatch(func(batch *pebble.Batch) error {
		for _, source := range sources {
			prefix := makeSourcePrefix(source)
			err = errors.Join(err, batch.DeleteRange(prefix, prefix.addTime(horizon), nil))
		}
		return err
	})
}

// expirePartnerIndex deletes the entries written before horizon whose events have expired.
func (s *Store) expirePartnerIndex(ctx context.Context, horizon clock.Time) error {
	const maxKeyCount = 100_000 // per partner and pass
	partners, err := s.listNames(partnerTable)
	for _, partner := range partners {
		var keys [][]byte
		prefix := makePartnerPrefix(partner)
		scanError := s.database.runOperation(func() error {
			return s.database.scanRange(prefix, prefix.addTime(horizon), false, func(key, _ []byte) error {
				if len(keys) == maxKeyCount || ctx.Err() != nil {
					return errStopScan
				}
				value, err := s.database.getValue(getPartnerTarget(partner, key))
				if err == nil && value == nil {
					keys = append(keys, slices.Clone(key))
				}
				return err
			})
		})
		err = errors.Join(err, scanError, s.deleteKeys(keys))
	}
	return err
}
