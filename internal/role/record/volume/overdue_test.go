package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestExpiredVideoIsUnreadableAlthoughNewerVideoKeepsItsVolume(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 10, 1000, "expired", "held")
		f.appendRange(5001, 5010, 1000, "expired")
		f = f.reopenWithHook(nil)
		f.SetPolicy(Policy{
			Retention: time.Hour, ExpiryTime: getInterval(1, 2000).End,
			Holds: map[string][]clock.Interval{"held": {getInterval(1, 10)}},
		})
		time.Sleep(2 * maintenanceInterval)
		f.requireRuns("expired", makeRun(5001, 5010))
		f.requireRuns("held", makeRun(1, 10))
		deleted, _ := f.reopenAfterCrash().GetLastDeletion("expired")
		require.Equal(t, makeRun(1, 10), deleted)
	})
}

func TestExpiryKeepsTheKeyframeOfUnexpiredVideo(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 10, 1000, "a") // Sequence 10 has the keyframe of 11.
		f = f.reopenWithHook(nil)
		f.appendRange(11, 12, 1000, "a")
		readKeyframe := func(retention time.Duration) error {
			f.SetPolicy(Policy{Retention: retention, ExpiryTime: getInterval(1, 10).End})
			time.Sleep(2 * maintenanceInterval)
			item, err := f.Read(t.Context(), "a", testEpoch, 10)
			item.Body.Release()
			return err
		}
		require.NoError(t, readKeyframe(24*time.Hour))
		err := readKeyframe(time.Minute)
		knownbug.ExpectFailure(t, "keyframe-at-expiry", func(t knownbug.T) { require.NoError(t, err) })
	})
}
