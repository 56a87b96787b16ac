package rtsp

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
)

const (
	// batchInterval is the period of the reads of a main stream.
	batchInterval = 4 * tick.Interval
	// After a batch of this many bytes the next one follows sooner, so the socket buffer does not limit the rate.
	largeBatchSize     = 384 << 10
	largeBatchInterval = 5 * time.Millisecond

	// A sampled frame is read at the first tick after its capture time plus sampleTransitTime, and at each
	// later tick until it has arrived.
	sampleTransitTime = 2 * time.Millisecond
	// One in earlyReadPeriod sampled frames is also looked for a tick before it is due. Reads that all follow the capture
	// times would never show mediaclock that those times are too late.
	earlyReadPeriod = 16
)

// readSchedule decides when a session reads its socket. Wakeups cost far more than bytes.
type readSchedule struct {
	batchReads       bool
	batchSize        int // bytes in the latest batch
	samplingInterval time.Duration
	getSamplingPhase func() time.Duration
	getUrgentTime    func() clock.Time
}

func newReadSchedule(options Options) readSchedule {
	return readSchedule{
		batchReads: options.BatchReads, samplingInterval: options.SamplingInterval, getSamplingPhase: options.GetSamplingPhase,
		getUrgentTime: options.GetUrgentTime,
	}
}

// getSleepDuration returns how long to leave the socket unread, or zero to read data as it arrives.
// recentTimes are the capture times of the latest frames, newest first.
func (s *readSchedule) getSleepDuration(now clock.Time, recentTimes [3]clock.Time) time.Duration {
	switch {
	case s.batchSize >= largeBatchSize:
		return largeBatchInterval
	case s.batchReads:
		return s.getTimeToNextBatch(now)
	case s.samplingInterval == 0:
		return 0
	}
	due := s.predictSampleTime(recentTimes).Add(sampleTransitTime)
	if time.Duration(due)/s.samplingInterval%earlyReadPeriod == 0 {
		due = due.Add(-tick.Interval)
	}
	return tick.RoundUp(min(max(due.Sub(now), 0), s.samplingInterval+sampleTransitTime))
}

// getTimeToNextBatch skips one tick if no urgent frame is due before it and the socket buffer has ample room.
func (s *readSchedule) getTimeToNextBatch(now clock.Time) time.Duration {
	untilTick := tick.GetDelay(batchInterval)
	if s.getUrgentTime == nil || s.batchSize >= largeBatchSize/2 || s.getUrgentTime() <= now.Add(untilTick) {
		return untilTick
	}
	return untilTick + batchInterval
}

// predictSampleTime returns the capture time of the first frame of the next slot, or with an irregular
// frame rate the start of that slot.
func (s *readSchedule) predictSampleTime(recentTimes [3]clock.Time) clock.Time {
	const tolerance = 200 * time.Microsecond
	newest, interval := recentTimes[0], recentTimes[0].Sub(recentTimes[1])
	untilSlot := getTimeToNextMultiple(newest.Add(s.getSamplingPhase()), s.samplingInterval)
	if interval <= 0 || (interval-recentTimes[1].Sub(recentTimes[2])).Abs() > tolerance {
		return newest.Add(untilSlot)
	}
	return newest.Add((untilSlot - tolerance).Truncate(interval) + interval)
}

func getTimeToNextMultiple(instant clock.Time, period time.Duration) time.Duration {
	return period - time.Duration(instant)%period
}
