package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	day            = 24 * time.Hour
	expiryInterval = 5 * time.Minute
	// rescanInterval is how often a pass starts again at the oldest event, for those that earlier passes had to keep.
	rescanInterval = day
	expiryPageSize = 1000
)

var expiringTypes = []cluster.EventType{
	cluster.EventAlert, cluster.EventAlertUpdate, cluster.EventGap, cluster.EventAudit, cluster.EventRefusal,
	cluster.EventCellAudit, cluster.EventEscalation, cluster.EventAvailability,
}

// expiry is where the next pass continues. Only one goroutine uses it.
type expiry struct {
	lastKeys     map[cluster.EventType]*eventlog.Key
	lastSnapshot databaseKey
	rescannedAt  clock.Time
}

func (s *Store) runExpiry(ctx context.Context) {
	for concurrency.Sleep(ctx, expiryInterval) {
		if err := s.ExpireEvents(ctx); err != nil && ctx.Err() == nil {
			s.env.Logger.Warn("event expiry postponed", "error", err)
		}
	}
}

// ExpireEvents runs one pass of expiry. Ages count on the confirmed time, which a clock step does not advance. A pass
// reads only the events that have become due since the previous one.
func (s *Store) ExpireEvents(ctx context.Context) (err error) {
	settings := s.control.GetSettings()
	if now := s.env.Clock.Now(); now.Sub(s.expiry.rescannedAt).Abs() >= rescanInterval {
		s.expiry = expiry{lastKeys: map[cluster.EventType]*eventlog.Key{}, rescannedAt: now}
	}
	getExpiryTime := func(eventType cluster.EventType) clock.Time {
		return max(settings.ConfirmedTime.Add(-settings.GetEventRetention(eventType)), 1)
	}
	cameras := cameraCache{control: s.control, cameras: map[string]*cluster.Camera{}}
	for _, eventType := range expiringTypes {
		err = errors.Join(err, s.expireType(ctx, eventType, getExpiryTime(eventType), cameras))
	}
	return errors.Join(err, s.expireSnapshots(ctx, getExpiryTime(cluster.EventAlert), cameras))
}

// cameraCache has the cameras of one pass, and nil for those that do not exist. It asks control, since the view lacks
// the cameras whose video is on other nodes. Nothing expires while control is down.
type cameraCache struct {
	control Control
	cameras map[string]*cluster.Camera
}

func (c cameraCache) fetchCameras(ctx context.Context, keys []eventlog.Key) error {
	missing := map[string]*cluster.Camera{}
	for _, key := range keys {
		if _, isKnown := c.cameras[key.Camera]; !isKnown && key.Camera != "" {
			missing[key.Camera] = nil
		}
	}
	if len(missing) == 0 {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, eventlog.ReadTimeout)
	defer cancel()
	fetched, err := c.control.FetchCameras(ctx, slices.Collect(maps.Keys(missing)))
	if err != nil {
		return err
	}
	for _, camera := range fetched {
		missing[camera.ID] = &cluster.Camera{Holds: camera.Holds}
	}
	maps.Copy(c.cameras, missing)
	return nil
}

func (c cameraCache) isHeld(cameraID string, interval clock.Interval) bool {
	camera := c.cameras[cameraID]
	return camera != nil &&
		slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.Interval.Overlaps(interval) })
}

// dueRecord is a record before the expiry time, and the end of the interval that it describes.
type dueRecord struct {
	*storedRecord
	end clock.Time
}

func (s *Store) expireType(ctx context.Context, eventType cluster.EventType, expiryTime clock.Time,
	cameras cameraCache) error {
	for {
		page, keys, err := s.readDueRecords(eventlog.ListOptions{
			Type: eventType, Interval: clock.Interval{End: expiryTime}, After: s.expiry.lastKeys[eventType],
		})
		if err == nil {
			err = cameras.fetchCameras(ctx, keys)
		}
		if err != nil || len(page) == 0 {
			return err
		}
		err = s.database.commit(func(t *transaction) error {
			for _, due := range page {
				camera, interval := due.Event.Camera, clock.Interval{Start: due.Event.Time, End: due.end}
				if (due.end <= expiryTime || cameras.cameras[camera] == nil) && !cameras.isHeld(camera, interval) {
					t.deleteRecord(due.storedRecord)
				}
			}
			return t.advanceOldestTime(eventType)
		})
		if err != nil {
			return err
		}
		s.expiry.lastKeys[eventType] = &keys[len(keys)-1]
	}
}

func (s *Store) readDueRecords(options eventlog.ListOptions) (page []dueRecord, keys []eventlog.Key, err error) {
	err = s.database.read(func(r *reader) error {
		return r.visitRecords(options, func(found *storedRecord) (err error) {
			due := dueRecord{storedRecord: found, end: found.Event.Time + 1}
			if found.Event.Type == cluster.EventGap {
				due.end, err = r.findGapEnd(&found.Event)
			}
			page, keys = append(page, due), append(keys, eventlog.GetKey(&found.Event))
			if err == nil && len(page) == expiryPageSize {
				return errStopScan
			}
			return err
		})
	})
	return page, keys, err
}

// findGapEnd returns the end of the interval that a gap event explains: its own End, that of the event which announces
// the end of the same gap, or the time of the camera's next gap event. It is clock.MaxTime while the gap lasts.
func (r *reader) findGapEnd(event *cluster.Event) (clock.Time, error) {
	if event.Gap != nil && event.Gap.End != 0 {
		return event.Gap.End, nil
	}
	end := clock.MaxTime
	options := eventlog.ListOptions{
		Type: cluster.EventGap, Cameras: []string{event.Camera}, Interval: clock.Interval{Start: event.Time},
	}
	err := r.visitRecords(options, func(found *storedRecord) error {
		switch other := &found.Event; {
		case other.Time > event.Time:
			end = other.Time
		case other.Gap != nil && other.Gap.End != 0:
			end = other.Gap.End
		default:
			return nil
		}
		return errStopScan
	})
	return end, err
}
