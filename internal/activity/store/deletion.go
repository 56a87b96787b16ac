package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	deletionCheckInterval = time.Minute
	// A pass asks control for cameras. So one runs only after the expiry time has advanced by 1/passesPerRetention of the
	// retention or by maxPassInterval, or at most every minPassInterval for space.
	passesPerRetention               = 32
	minPassInterval, maxPassInterval = 5 * time.Second, time.Hour
	fetchTimeout                     = 10 * time.Second
	// Eviction starts and ends at these shares of a disk's limit.
	evictionStartShare, evictionEndShare = 0.9, 0.8
)

// getLatestExpiryTime returns a time after which no camera's video has expired.
func getLatestExpiryTime(settings cluster.Settings) clock.Time {
	latest := settings.ExpiryTime
	for _, own := range settings.OwnExpiries {
		latest = max(latest, own.Time)
	}
	return latest
}

func (s *Store) runDeletion(ctx context.Context) {
	var passedExpiryTime clock.Time
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		expiryTime := getLatestExpiryTime(s.control.GetSettings())
		isDue := expiryTime.Sub(passedExpiryTime).Abs() >= min(s.env.Clock.Now().Sub(expiryTime)/passesPerRetention, maxPassInterval)
		var err error
		for _, next := range s.getDisks() {
			if isFirst || isDue || next.getExcessBytes(evictionStartShare) > 0 {
				err = errors.Join(err, s.deleteFiles(ctx, next))
			}
		}
		if err != nil && ctx.Err() == nil {
			s.env.Logger.Warn("deletion from the search index is postponed", "error", err)
		} else if isDue {
			passedExpiryTime = expiryTime
		}
		concurrency.Sleep(ctx, minPassInterval)
		select {
		case <-s.needsSpace:
		case <-time.After(deletionCheckInterval - minPassInterval):
		case <-ctx.Done():
		}
	}
}

// deleteFiles removes what has expired and then, if the disk needs space, the oldest thumbnails and after them the oldest
// seconds. It keeps what is held. It asks control, since the view lacks the cameras whose video is on other nodes, so it
// deletes nothing while control is down.
func (s *Store) deleteFiles(ctx context.Context, target *disk) error {
	if err := target.loadFiles(ctx); err != nil {
		return err
	}
	settings, files, needsSpace := s.control.GetSettings(), target.listFiles(), target.getExcessBytes(evictionStartShare) > 0
	keys := slices.SortedFunc(maps.Keys(files), func(a, b activity.Key) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Camera, b.Camera))
	})
	if expiryTime := getLatestExpiryTime(settings); !needsSpace {
		keys = slices.DeleteFunc(keys, func(key activity.Key) bool { return key.Start >= expiryTime })
	}
	cameras, err := s.fetchCameras(ctx, keys)
	if err != nil {
		return err
	}
	keepIntervals := func(key activity.Key, retained []clock.Interval) {
		err = errors.Join(err, target.changeFiles(ctx, func() error {
			if len(retained) == 0 {
				return target.removeFile(key)
			} else if slices.Equal(retained, files[key].trimmedTo) {
				return nil
			}
			return target.trimFile(key, retained)
		}))
	}
	for _, key := range keys {
		// A file that expires gradually is rewritten only under a retention that is shorter than its period.
		period, expiryTime := key.GetInterval(), settings.ResolveCamera(cameras[key.Camera]).ExpiryTime
		if expiryTime >= period.End || expiryTime > period.Start && s.env.Clock.Now().Sub(expiryTime) < key.Kind.GetPeriod() {
			keepIntervals(key, activity.ListRetainedIntervals(cameras[key.Camera], settings, period))
		}
	}
	if target.getExcessBytes(evictionStartShare) <= 0 || !needsSpace {
		return err
	}
	for _, key := range keys {
		if target.getExcessBytes(evictionEndShare) > 0 {
			keepIntervals(key, activity.ListRetainedIntervals(&cluster.Camera{Holds: cameras[key.Camera].Holds},
				cluster.Settings{ExpiryTime: clock.MaxTime}, key.GetInterval()))
		}
	}
	return err
}

// fetchCameras returns each key's camera. One that control no longer has is empty, and so has the cluster's retention.
func (s *Store) fetchCameras(ctx context.Context, keys []activity.Key) (map[string]*cluster.Camera, error) {
	cameras := map[string]*cluster.Camera{}
	for _, key := range keys {
		cameras[key.Camera] = &cluster.Camera{}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	fetched, err := s.control.FetchCameras(ctx, slices.Sorted(maps.Keys(cameras)))
	for index := range fetched {
		cameras[fetched[index].ID] = &fetched[index]
	}
	return cameras, err
}
