package rtsp

import "github.com/faircam/faircam/internal/role/capture/mediaclock"

// displayOrder relates the timestamps of a stream with B-frames to the display order in its slice headers.
type displayOrder struct {
	lastIndex int64
	// lastRatio is the ticks per index of the last two frames. interval is the latest such ratio that has repeated.
	lastRatio, interval int64
	// deficit is negative at B-frames from before a pause that an earlier frame has shown, so that it counts once.
	deficit int64
}

// removeReordering returns the advance that a frame's timestamp would have without B-frames: one frame interval, plus the
// time that index does not explain. It returns zero if that is unknown. index and period are those of
// bitstream.ReferenceTracker.GetDisplayIndex.
func (o *displayOrder) removeReordering(advance, index, period int64, sample mediaclock.Sample) int64 {
	if period == 0 {
		return 0
	}
	distance := (index-o.lastIndex+period+period/2)%period - period/2
	o.lastIndex = index
	if sample.Keyframe {
		o.deficit = 0
	}
	if sample.IsIDR { // The index restarts. Package mediaclock finds the frames that are missing before a keyframe.
		return o.interval
	}
	if distance != 0 {
		ratio := advance / distance
		if ratio > 0 && max(ratio-o.lastRatio, o.lastRatio-ratio) <= ratio/20 {
			o.interval = ratio
		}
		o.lastRatio = ratio
	}
	if advance == 0 || o.interval == 0 {
		return 0
	}
	excess := advance - distance*o.interval + o.deficit
	if o.deficit = 0; excess < -o.interval/2 {
		o.deficit, excess = excess, 0
	}
	return o.interval + excess
}
