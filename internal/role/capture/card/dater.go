// Package card gives cluster times to the frames that a camera replays from its SD card.
//
// The camera's clock is known only to a second, and may have stepped. So it serves only to find the anchor, a keyframe that
// the log has too. Every later frame is dated from the anchor's stored time. That also proves that the recording is this
// camera's main stream (journal/sd-cards.md).
package card

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/join"
)

const (
	// maxDrift is the largest rate error of a working clock, and clockError that of its reading.
	maxDrift   = 500e-6
	clockError = 3 * time.Second
	// maxReorderDepth is the size of the largest picture buffer of H.264 and H.265.
	maxReorderDepth = 16
	// A longer time between two frames is a hole or a step of the clock.
	maxFrameInterval = 1100 * time.Millisecond
)

// Errors of AddFrame.
var (
	ErrNoAnchor = errors.New("the card lacks the stored keyframes next to it: record the main stream on it continuously, and give the " +
		"camera a time server")
	ErrAmbiguous = errors.New("the camera's keyframes repeat, so its recording cannot be dated: enable its on-screen clock")
	// ErrEnded means that the video that continues the anchor has ended.
	ErrEnded = errors.New("the recording has a hole")
)

// Dater takes the frames of one replay.
type Dater struct {
	anchor join.Frame
	window clock.Interval // contains its time on the card
	emit   func(frame media.Frame, timeError time.Duration) error

	hasAnchor, isConfirmed bool
	// queue has the frames whose decode times are not certain yet, and times their presentation times that are not used as one.
	queue []media.Frame
	times []clock.Time
	// These are on the camera's clock.
	anchorTime, firstDecodeTime, lastDecodeTime clock.Time
	lastInterval                                time.Duration
	isUnverified                                bool
}

// NewDater returns a Dater that passes the anchor and the frames that continue it to emit. now and cameraNow are the same
// instant on the cluster's clock and on the camera's.
func NewDater(anchor join.Frame, now, cameraNow clock.Time, emit func(media.Frame, time.Duration) error) *Dater {
	return &Dater{anchor: anchor, window: computeWindow(anchor, now, cameraNow), emit: emit}
}

// computeWindow returns the interval on the camera's clock that contains a stored frame.
func computeWindow(stored join.Frame, now, cameraNow clock.Time) clock.Interval {
	offset, margin := cameraNow.Sub(now), clockError+getDrift(now.Sub(stored.Latest))
	return clock.Interval{Start: stored.Earliest.Add(offset - margin), End: stored.Latest.Add(stored.PresentationOffset + offset + margin)}
}

// isJump reports whether frame cannot continue video whose latest presentation time is newest.
func isJump(frame media.Frame, newest clock.Time) bool {
	return frame.Time.Sub(newest).Abs() > maxFrameInterval || frame.Keyframe && frame.Time <= newest
}

func getDrift(elapsed time.Duration) time.Duration {
	return time.Duration(float64(elapsed.Abs()) * maxDrift)
}

// GetReplayInterval returns the interval on the camera's clock that has the anchor and the video until end.
func (d *Dater) GetReplayInterval(end clock.Time) clock.Interval {
	return clock.Interval{Start: d.window.Start, End: d.window.End.Add(end.Sub(d.anchor.Earliest))}
}

// IsConfirmed reports whether the replay has passed every keyframe that could be mistaken for the anchor.
func (d *Dater) IsConfirmed() bool { return d.isConfirmed }

// AddFrame is an rtsp.ReplayHandler. Call Finish after the last frame, or after ErrEnded.
func (d *Dater) AddFrame(frame media.Frame, followsHole bool) error {
	isAnchor := frame.Keyframe && !d.isConfirmed && d.window.Contains(frame.Time) &&
		join.DescribeFrame(frame, 0).KeyframeHash == d.anchor.KeyframeHash
	switch {
	case isAnchor && d.hasAnchor:
		return ErrAmbiguous
	case isAnchor:
		d.hasAnchor, d.anchorTime = true, frame.Time
	case !d.hasAnchor && frame.Time >= d.window.End:
		return ErrNoAnchor
	case !d.hasAnchor:
		return nil
	case followsHole, frame.Time <= d.lastDecodeTime, isJump(frame, slices.Max(d.times)):
		return ErrEnded
	}
	d.isConfirmed = d.isConfirmed || frame.Time >= d.window.End
	frame.Data, frame.Buffer = bytes.Clone(frame.Data), nil
	index, _ := slices.BinarySearch(d.times, frame.Time)
	if d.queue, d.times = append(d.queue, frame), slices.Insert(d.times, index, frame.Time); len(d.queue) <= maxReorderDepth {
		return nil
	}
	return d.emitOldest()
}

// Finish emits the remaining frames.
func (d *Dater) Finish() (err error) {
	if !d.hasAnchor {
		return ErrNoAnchor
	}
	for len(d.queue) > 0 && err == nil {
		err = d.emitOldest()
	}
	if errors.Is(err, ErrEnded) {
		return nil
	}
	return err
}

// emitOldest uses the presentation times in ascending order as the decode times.
func (d *Dater) emitOldest() error {
	frame, decodeTime := d.queue[0], d.times[0]
	interval := decodeTime.Sub(d.lastDecodeTime)
	if d.firstDecodeTime == 0 {
		d.firstDecodeTime, interval = decodeTime, 0
	} else if interval <= 0 || interval > maxFrameInterval {
		d.queue = nil
		return ErrEnded
	}
	d.queue, d.times = d.queue[1:], d.times[1:]
	// As in a live session, a jump may be a pause or hide frames that the camera has discarded.
	d.isUnverified = !frame.Keyframe && (d.isUnverified || d.lastInterval > 0 && interval > d.lastInterval*7/4)
	d.lastDecodeTime, d.lastInterval = decodeTime, interval

	elapsed := decodeTime.Sub(d.firstDecodeTime)
	drift := getDrift(elapsed)
	frame.PresentationOffset = max(d.anchor.PresentationOffset+frame.Time.Sub(d.anchorTime)-elapsed, 0)
	frame.Time, frame.IsUnverified = d.anchor.Latest.Add(elapsed+drift), d.isUnverified
	return d.emit(frame, d.anchor.Latest.Sub(d.anchor.Earliest)+2*drift)
}
