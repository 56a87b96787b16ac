package eventlog

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const gapHeartbeatInterval = 500 * time.Millisecond

// gapRanges maps a camera to an interval that contains the Time of each of its gap events on one node.
type gapRanges map[string]clock.Interval

func (r gapRanges) extendRange(camera string, added clock.Interval) {
	if known, found := r[camera]; found {
		added = clock.Interval{Start: min(known.Start, added.Start), End: max(known.End, added.End)}
	}
	r[camera] = added
}

func (r gapRanges) addEvent(camera string, eventTime clock.Time) {
	r.extendRange(camera, clock.Interval{Start: eventTime, End: eventTime + 1})
}

// gapAnnouncer collects, for each open gapRangeStream, the ranges that it has yet to send.
type gapAnnouncer struct {
	mutex  sync.Mutex
	unsent map[chan struct{}]gapRanges // by the channel that wakes the stream
}

func (a *gapAnnouncer) announceRecords(records []record) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range records {
		if event := &records[index].Event; event.Type == cluster.EventGap {
			for ready, ranges := range a.unsent {
				ranges.addEvent(event.Camera, event.Time)
				concurrency.SendSignal(ready)
			}
		}
	}
}

// takeUnsent returns what a stream has yet to send. The first call registers the stream.
func (a *gapAnnouncer) takeUnsent(ready chan struct{}) gapRanges {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	ranges := a.unsent[ready]
	a.unsent[ready] = gapRanges{}
	return ranges
}

func (a *gapAnnouncer) removeStream(ready chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.unsent, ready)
}

func (s *Store) serveGapRanges(ctx context.Context, _ rpc.Empty, send func(gapAnnouncement) error) error {
	ready := make(chan struct{}, 1)
	defer s.gapAnnouncer.removeStream(ready)
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		// Time and Restoring are read first, so that the ranges include everything written before them.
		announcement := gapAnnouncement{Time: s.env.Clock.Now(), Restoring: s.restoring.Load()}
		announcement.Ranges = s.gapAnnouncer.takeUnsent(ready)
		if isFirst {
			announcement.Ranges = gapRanges{}
			if err := s.database.runOperation(func() error { return s.scanGapRanges(announcement.Ranges) }); err != nil {
				return err
			}
		}
		if err := send(announcement); err != nil {
			return err
		}
		select {
		case <-ready:
		// aligned, to share wakeups
		case <-time.After(time.Until(time.Now().Truncate(gapHeartbeatInterval).Add(gapHeartbeatInterval))):
		case <-ctx.Done():
		}
	}
	return nil
}

// scanGapRanges reads the first and the last gap event of each camera.
func (s *Store) scanGapRanges(ranges gapRanges) error {
	cameras, err := s.database.listNames(databaseKey{cameraTable}.addString(string(cluster.EventGap)))
	if err != nil {
		return err
	}
	for _, camera := range cameras {
		prefix := makeCameraPrefix(cluster.EventGap, camera)
		for _, descending := range []bool{false, true} {
			err := s.database.scanRange(prefix, prefix.getPrefixEnd(), descending, func(key, _ []byte) error {
				ranges.addEvent(camera, decodeTime(key[len(prefix):]))
				return errStopScan
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
