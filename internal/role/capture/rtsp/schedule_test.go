package rtsp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestSampledFrameIsReadWhenDue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		interval := time.Second / time.Duration(rapid.IntRange(1, 120).Draw(t, "fps"))
		newest := clock.Time(rapid.Int64Range(1e18, 2e18).Draw(t, "newest"))
		phase := time.Duration(rapid.Int64Range(0, int64(samplingInterval)).Draw(t, "phase"))
		getSlot := func(instant clock.Time) time.Duration { return time.Duration(instant.Add(phase)) / samplingInterval }
		sample := newest
		for getSlot(sample) == getSlot(newest) {
			sample = sample.Add(interval)
		}
		schedule := newReadSchedule(Options{SamplingInterval: samplingInterval, SamplingPhase: phase})
		recentTimes := [3]clock.Time{newest, newest.Add(-interval), newest.Add(-2 * interval)}
		sleep := schedule.getSleepDuration(newest, recentTimes)
		require.LessOrEqual(t, newest.Add(sleep).Sub(sample), 6*time.Millisecond)
		require.True(t, sleep > 0 || sample.Sub(newest) <= 2*sampleTickInterval)
		require.Zero(t, schedule.getSleepDuration(sample.Add(sampleTransitTime), recentTimes),
			"a late frame is read as it arrives")
	})
}

func TestSingleCoreReadsSampledFramesOnItsLongerTicks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		newest := clock.Time(rapid.Int64Range(1e18, 2e18).Draw(t, "newest"))
		sample := newest.Add(samplingInterval)
		schedule := newReadSchedule(Options{SamplingInterval: samplingInterval, CoreCount: 1})
		recentTimes := [3]clock.Time{newest, newest.Add(-samplingInterval), newest.Add(-2 * samplingInterval)}
		readTime := newest.Add(schedule.getSleepDuration(newest, recentTimes))
		require.Zero(t, time.Duration(readTime)%singleCoreTickInterval)
		require.LessOrEqual(t, readTime.Sub(sample), sampleTransitTime+singleCoreTickInterval)
	})
}

func TestSkippedBatchesNeverDelayTheStartOfASlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const slotCount = 20
		phase := time.Duration(rapid.Int64Range(0, int64(4*time.Second)).Draw(t, "phase"))
		frameDelay := time.Duration(rapid.Int64Range(0, int64(80*time.Millisecond)).Draw(t, "frameDelay"))
		getSlot := func(instant clock.Time) time.Duration { return time.Duration(instant.Add(phase)) / time.Second }
		var newest clock.Time
		schedule := newReadSchedule(Options{BatchReads: true, GetUrgentTime: func() clock.Time {
			return newest.Add(getTimeToNextMultiple(newest.Add(phase), time.Second))
		}})
		start, readCount := clock.Time(time.Hour), 0
		for now := start; now < start.Add(slotCount*time.Second); readCount++ {
			newest = now.Add(-frameDelay)
			nextTick := now.Add(getTimeToNextMultiple(now.Add(batchPhase), batchInterval))
			now = now.Add(schedule.getSleepDuration(now, [3]clock.Time{newest}))
			if now != nextTick {
				require.Equal(t, nextTick.Add(batchInterval), now)
				require.Equal(t, getSlot(newest), getSlot(nextTick))
			}
		}
		require.Less(t, readCount, 7*slotCount)
	})
}
