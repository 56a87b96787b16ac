package capture

import (
	"errors"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
)

var errUnsynchronized = errors.New("the node has not received the cluster time from control yet")

// hasClusterTimes reports whether adoptClusterTime has finished.
func (s *services) hasClusterTimes() bool {
	select {
	case <-s.clusterTimeAdopted:
		return true
	default:
		return false
	}
}

// adoptClusterTime runs on each tick. A node that starts without control dates video by its own wall clock, and stores
// none of it. If the first synchronization is a step, its pipelines are replaced and that video gets new times.
func (s *supervisor) adoptClusterTime(pipelines []*pipeline) {
	if s.hasClusterTimes() || !s.env.Clock.IsSynchronized() {
		return
	}
	var correction time.Duration
	if steps := s.env.Clock.GetReading().Steps; len(steps) > 0 && steps[0].IsInitial {
		correction = steps[0].GetSize()
	}
	isStopping := false
	for _, running := range pipelines {
		if correction != 0 && !running.intake.wasSynchronizedAtStart {
			running.stop()
			isStopping = true
		}
	}
	if isStopping {
		return
	}
	for id, b := range s.backlogs {
		if end := b.correctTimes(correction, s.env.Clock.GetStartTime()); end != 0 {
			s.publisher.Publish(newGapEvent(id, end, cluster.Gap{
				Cause: cluster.CauseDiscontinuity, Message: "the wall clock of capture node " + s.env.Config.Name + " was wrong",
				End: max(s.env.Clock.Now(), end),
			}))
		}
	}
	close(s.clusterTimeAdopted)
}

// correctTimes moves the unsynchronized segments to the cluster clock, and returns the end of the last one that moved.
func (b *backlog) correctTimes(correction time.Duration, processStart clock.Time) (movedUntil clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var recoveredEnd clock.Time
	for _, entry := range b.segments {
		if entry.isUnsynchronized && entry.isRecovered(b) {
			recoveredEnd = max(recoveredEnd, entry.End)
		}
	}
	for _, entry := range b.segments {
		shift := correction
		if entry.isRecovered(b) {
			shift = chooseRecoveredShift(correction, processStart.Sub(recoveredEnd))
		}
		if entry.isUnsynchronized && shift != 0 {
			entry.Header, entry.frames = shiftHeader(entry.Header, shift), join.ShiftFrames(entry.frames, shift)
			entry.timeShift, entry.finishedAt, entry.next, movedUntil = shift, entry.End, join.Frame{}, entry.End
		}
	}
	return movedUntil
}

// chooseRecoveredShift dates the video of an earlier process that never reached control. Its clock was either right or
// as wrong as this one's. A frame's time is an upper bound, so the result is the later of the two that is possible:
// maxShift makes the video end at the start of this process.
func chooseRecoveredShift(correction, maxShift time.Duration) time.Duration {
	for _, shift := range []time.Duration{max(correction, 0), min(correction, 0)} {
		if shift <= maxShift+maxFrameInterval {
			return shift
		}
	}
	return maxShift
}

func shiftHeader(header segment.Header, shift time.Duration) segment.Header {
	header.Start, header.End = header.Start.Add(shift), header.End.Add(shift)
	if header.FirstKeyframe != 0 {
		header.FirstKeyframe = header.FirstKeyframe.Add(shift)
	}
	return header
}

// removeClockSteps returns gap on the side of the clock's steps that run is on.
func (s *services) removeClockSteps(gap join.Gap, run backlogRun) join.Gap {
	return gap.RemoveClockSteps(s.env.Clock.GetReading().Steps, run.segments[0].clockStepCount)
}
