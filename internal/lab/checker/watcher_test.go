package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestOnlyASegmentThatWasAcknowledgedAfterItsExpiryMayStayUnread(t *testing.T) {
	const retention = 20 * time.Second
	for name, test := range map[string]struct {
		learnedAt   time.Duration
		isAnnounced bool
		expected    Counters
	}{
		"acknowledged after its expiry":  {retention + 2*time.Second, true, Counters{LateSegmentCount: 1}},
		"acknowledged before its expiry": {retention, true, Counters{UnreadSegmentCount: 1}},
		"first listed after its expiry":  {retention + 2*time.Second, false, Counters{UnreadSegmentCount: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				start := time.Now()
				observer := NewObserver(Config{Start: start, ClusterStart: start, Duration: time.Minute, Retention: retention})
				watcher := newCameraWatcher(observer, Camera{ID: testCamera}, 0)
				item := api.Segment{ID: "1-1", Start: start, End: start.Add(time.Second)}
				watcher.trackSegment(item, test.learnedAt).announced = test.isAnnounced
				time.Sleep(retention + 3*time.Second)
				watcher.finishIteration()
				observer.updateCounters(func(counters *Counters) { assert.Equal(t, test.expected, *counters) })
			})
		})
	}
}
