package rtsp

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
)

// checkOnVirtualClock runs property at a random time between two ticks.
func checkOnVirtualClock(t *testing.T, property func(t *rapid.T, now clock.Time)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in clocktest.Run
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			time.Sleep(time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "start")))
			property(t, clock.Time(time.Now().UnixNano()))
		})
	})
}

func TestSampledFrameIsReadAtTheFirstTickAfterItsArrival(t *testing.T) {
	const maxReadDelay = 25 * time.Millisecond // the most that scheduled reads may add to an alert's latency
	checkOnVirtualClock(t, func(t *rapid.T, newest clock.Time) {
		interval := time.Second / time.Duration(rapid.IntRange(1, 120).Draw(t, "fps"))
		phase := time.Duration(rapid.Int64Range(0, int64(samplingInterval)).Draw(t, "phase"))
		lateness := time.Duration(rapid.Int64Range(0, int64(100*time.Millisecond)).Draw(t, "lateness"))
		getSlot := func(instant clock.Time) time.Duration { return time.Duration(instant.Add(phase)) / samplingInterval }
		sample := newest
		for getSlot(sample) == getSlot(newest) {
			sample = sample.Add(interval)
		}
		// Capture times vary slightly, so a frame just before the slot's start can be the sampled one as well.
		awaitedFrames := []clock.Time{sample}
		if previous := sample.Add(-interval); previous > newest && getSlot(previous.Add(200*time.Microsecond)) != getSlot(newest) {
			awaitedFrames = []clock.Time{previous, sample}
		}
		schedule := newReadSchedule(Options{SamplingInterval: samplingInterval, GetSamplingPhase: func() time.Duration { return phase }})
		now := newest
		for _, frame := range awaitedFrames {
			recentTimes := [3]clock.Time{newest, newest.Add(-interval), newest.Add(-2 * interval)}
			arrival, earlyReadCount := frame.Add(sampleTransitTime+lateness), 0
			for now < arrival {
				sleep := schedule.getSleepDuration(now, recentTimes)
				time.Sleep(sleep)
				if now = now.Add(sleep); now <= frame.Add(sampleTransitTime) {
					earlyReadCount++
				}
				require.Equal(t, tick.Interval, tick.RoundUp(0), "the read is between two ticks")
			}
			require.LessOrEqual(t, now.Sub(arrival), min(tick.Interval, maxReadDelay))
			require.LessOrEqual(t, earlyReadCount, 1+int(frame.Sub(newest)/samplingInterval))
			newest = frame
		}
	})
}

func TestSkippedBatchesNeverDelayTheStartOfASlot(t *testing.T) {
	checkOnVirtualClock(t, func(t *rapid.T, start clock.Time) {
		const slotCount = 20
		phase := time.Duration(rapid.Int64Range(0, int64(4*time.Second)).Draw(t, "phase"))
		frameDelay := time.Duration(rapid.Int64Range(0, int64(80*time.Millisecond)).Draw(t, "frameDelay"))
		getSlot := func(instant clock.Time) time.Duration { return time.Duration(instant.Add(phase)) / time.Second }
		var newest clock.Time
		schedule := newReadSchedule(Options{BatchReads: true, GetUrgentTime: func() clock.Time {
			return newest.Add(getTimeToNextMultiple(newest.Add(phase), time.Second))
		}})
		readCount := 0
		for now := start; now < start.Add(slotCount*time.Second); readCount++ {
			newest = now.Add(-frameDelay)
			nextTick := now.Add(tick.GetDelay(batchInterval))
			sleep := schedule.getSleepDuration(now, [3]clock.Time{newest})
			time.Sleep(sleep)
			now = now.Add(sleep)
			if now != nextTick {
				require.Equal(t, nextTick.Add(batchInterval), now)
				require.Equal(t, getSlot(newest), getSlot(nextTick))
			}
		}
		require.Less(t, readCount, 7*slotCount)
	})
}
