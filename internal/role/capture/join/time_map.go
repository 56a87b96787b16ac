package join

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// MinGap is the length of the gap at a join without a proof, if the log has room for it.
	MinGap = time.Millisecond
	// minEndSlope is the share of its spacing that a frame keeps when it moves back to fit before the gap's end.
	minEndSlope = 1.0 / 32
)

// TimeMap clamps the times of contiguous frames into a gap. A frame that is too early moves forward at half its
// spacing. One that is too late precedes the gap's end, so an earlier time is still its upper bound.
type TimeMap struct {
	// Target is the interval that the frames cover in the log.
	Target clock.Interval
	// EndOffset is the PresentationOffset of the stored frame after the gap.
	EndOffset time.Duration

	source, room clock.Interval
	endSlope     float64
}

// NewTimeMap returns the map for a placement of run that is not empty.
func NewTimeMap(run Run, gap clock.Interval, placement Placement) TimeMap {
	m := TimeMap{
		source: clock.Interval{Start: run.Frames[placement.From].Latest, End: run.GetEnd(placement.To)}, room: gap,
	}
	margin := min(MinGap, gap.End.Sub(gap.Start)/4)
	if !placement.IsStartProved {
		m.room.Start = gap.Start.Add(margin)
	}
	if !placement.IsEndProved && gap.End != clock.MaxTime {
		m.room.End = gap.End.Add(-margin)
		m.source.End = min(m.source.End, max(m.room.End, run.Frames[placement.To-1].Latest.Add(MinGap)))
	}
	m.endSlope = min(minEndSlope, float64(m.room.End-m.room.Start)/float64(m.source.End-m.source.Start))
	m.Target = clock.Interval{Start: m.MapTime(m.source.Start), End: m.MapTime(m.source.End)}
	if placement.IsStartProved {
		m.Target.Start = gap.Start
	}
	if placement.IsEndProved {
		m.Target.End = gap.End
	}
	return m
}

// HasRoom reports whether the gap is long enough to keep times that are minSpacing apart distinct.
func (m TimeMap) HasRoom(minSpacing time.Duration) bool { return m.endSlope*float64(minSpacing) >= 2 }

// MapTime returns the time in the log of a decode time of the session. It is monotonic.
func (m TimeMap) MapTime(t clock.Time) clock.Time { return m.clampTime(t, 0) }

// MapPresentationTime is MapTime for a presentation time. That is clamped to the presentation time of the frame after
// the gap, because a decode time can precede the capture of earlier frames.
func (m TimeMap) MapPresentationTime(t clock.Time) clock.Time { return m.clampTime(t, m.EndOffset) }

func (m TimeMap) clampTime(t clock.Time, endOffset time.Duration) clock.Time {
	mapped := max(t, m.room.Start+(t-m.source.Start)/2)
	if m.room.End == clock.MaxTime {
		return mapped
	}
	sourceEnd, roomEnd := m.source.End.Add(endOffset), m.room.End.Add(endOffset)
	if t > sourceEnd { // The presentation time of one of the last frames keeps its distance from their end.
		return min(mapped, roomEnd+t-sourceEnd)
	}
	return min(mapped, max(roomEnd-clock.Time(float64(sourceEnd-t)*m.endSlope), m.room.Start))
}
