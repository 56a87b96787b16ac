package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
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

func TestExpiredVideoIsUnreadableUpToItsLastKeyframe(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 200, 30_000, "a", "held") // Every third sequence from 1 has a keyframe.
		f = f.reopenWithHook(nil)
		policy := Policy{
			Retention: 14 * 24 * time.Hour, ExpiryTime: getInterval(1, 101).End,
			Holds: map[string][]clock.Interval{"held": {getInterval(14, 20)}},
		}
		f.SetPolicy(policy)
		time.Sleep(2 * maintenanceInterval)
		for _, opened := range []*fixture{f, f.reopenAfterCrash()} {
			deleted, _ := opened.GetLastDeletion("a")
			require.EqualValues(t, 99, deleted.Last)
		}
		f = f.reopenWithHook(nil)
		f.requireRuns("a", makeRun(100, 200))
		f.requireRuns("held", makeRun(10, 20), makeRun(100, 200))

		for _, last := range []uint64{250, 300} {
			policy.ExpiryTime = getInterval(1, last).End
			f.SetPolicy(policy)
			time.Sleep(2 * maintenanceInterval)
		}
		f.requireRuns("held", makeRun(10, 20))
		require.Less(t, f.GetStatus()[0].HeldBytes, int64(12*30_000), "the dropped segments take no space")
	})
}

func TestVolumeOfWhichOnlyHeldSegmentsRemainIsNotPinned(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 200, 30_000, "a")
		f = f.reopenWithHook(nil)
		for _, last := range []uint64{195, 300} {
			f.SetPolicy(Policy{
				Retention: time.Hour, ExpiryTime: getInterval(1, last).End,
				Holds: map[string][]clock.Interval{"a": {getInterval(194, 200)}},
			})
			time.Sleep(2 * maintenanceInterval)
		}
		f.requireRuns("a", makeRun(190, 200))
		require.Less(t, f.GetStatus()[0].UsedBytes, int64(12*30_000))
	})
}

func TestHoldThatStartsBeforeAKeyframeIsShownKeepsThePreviousGOP(t *testing.T) {
	// At 1 frame/s with a reorder depth of 4, the keyframe of sequence 10 is shown as sequence 14 starts.
	for delay, first := range map[time.Duration]uint64{40 * time.Millisecond: 4, 3900 * time.Millisecond: 7} {
		runWithStore(t, Options{}, func(_ *testing.T, f *fixture) {
			f.appendRange(1, 30, 1000, "a") // Sequences 7 and 10 have keyframes.
			f = f.reopenWithHook(nil)
			hold := getInterval(10, 20)
			hold.Start = hold.Start.Add(delay)
			for _, last := range []uint64{25, 300} { // The first trims the volume, and the second deletes it.
				f.SetPolicy(Policy{
					Retention: time.Hour, ExpiryTime: getInterval(1, last).End, Holds: map[string][]clock.Interval{"a": {hold}},
				})
				time.Sleep(2 * maintenanceInterval)
			}
			f.requireRuns("a", makeRun(first, 20))
		})
	}
}

func TestExpiryKeepsTheKeyframeOfUnexpiredVideo(t *testing.T) {
	for _, retention := range []time.Duration{time.Minute, 24 * time.Hour} {
		runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
			f.appendRange(1, 10, 1000, "a", "moved") // Sequence 10 has the keyframe of 11 and 12.
			f = f.reopenWithHook(nil)
			f.appendRange(11, 20, 1000, "a")
			f = f.reopenWithHook(nil)
			expireUntil := func(last uint64) {
				f.SetPolicy(Policy{Retention: retention, ExpiryTime: getInterval(1, last).End})
				time.Sleep(2 * maintenanceInterval)
			}
			expireUntil(11)
			f.requireRuns("a", makeRun(10, 20))
			f.requireRuns("moved", makeRun(10, 10))
			expireUntil(17)
			f.requireRuns("a", makeRun(16, 20))
			if retention == time.Minute {
				require.Equal(t, 1, f.GetStatus()[0].VolumeCount)
			}
		})
	}
}
