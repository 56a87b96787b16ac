package video

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/videolog"
)

// Content describes the video in a file.
type Content struct {
	// Intervals are in order, and the first starts at media time zero.
	Intervals []clock.Interval
	FromCard  []CardVideo
}

// CardVideo is contiguous video from a camera's SD card, with the largest time error of its segments.
type CardVideo struct {
	clock.Interval
	TimeError time.Duration
}

func (c *Content) addChunk(chunk Chunk) {
	if chunk.startsDecoding {
		chunk.Start = chunk.Frames[0].Time
		c.Intervals = append(c.Intervals, chunk.Interval)
	}
	c.Intervals[len(c.Intervals)-1].End = chunk.End
	if !chunk.header.IsFromCard {
		return
	} else if len(c.FromCard) == 0 || c.FromCard[len(c.FromCard)-1].End != chunk.Start {
		c.FromCard = append(c.FromCard, CardVideo{Interval: chunk.Interval})
	}
	last := &c.FromCard[len(c.FromCard)-1]
	last.End, last.TimeError = chunk.End, max(last.TimeError, chunk.header.GetTimeError())
}

// WriteMP4 writes the video from the result of FindStart as one file of unknown length. It returns
// mp4mux.ErrNoFrames, and writes nothing, when interval has no video. After mp4mux.ErrCodecChanged
// the file is valid and has the returned content.
func (l *Library) WriteMP4(ctx context.Context, output io.Writer, camera string,
	interval clock.Interval, earliest clock.Time) (Content, error) {
	return l.WriteObservedMP4(ctx, output, camera, interval, earliest, func(media.Frame) error { return nil })
}

// WriteObservedMP4 is WriteMP4 that passes each frame to observe before it writes it.
func (l *Library) WriteObservedMP4(ctx context.Context, output io.Writer, camera string,
	interval clock.Interval, earliest clock.Time, observe func(media.Frame) error) (content Content, err error) {
	if interval.Start >= interval.End {
		return Content{}, mp4mux.ErrNoFrames
	}
	if interval.Start, err = l.FindStart(ctx, camera, interval.Start, earliest); err != nil {
		return Content{}, err
	}
	writer := mp4mux.NewMP4Writer(output)
	defer writer.Release()
	err = l.ReadChunks(ctx, camera, interval, func(chunk Chunk) error {
		if chunk.startsDecoding {
			writer.MarkGap()
		}
		for _, frame := range chunk.Frames {
			err := observe(frame)
			if err == nil {
				err = writer.BorrowFrame(frame)
			}
			if err != nil {
				return cmp.Or(writer.ReturnFrames(), err)
			}
		}
		content.addChunk(chunk)
		return writer.ReturnFrames()
	})
	if err != nil && !errors.Is(err, mp4mux.ErrCodecChanged) {
		return Content{}, err
	}
	return content, cmp.Or(writer.Close(), err)
}

// WriteKeyframe writes a file with only the frame at the result of FindStart, whose time it returns. Without that
// frame it returns mp4mux.ErrNoFrames.
func (l *Library) WriteKeyframe(ctx context.Context, output io.Writer, camera string, interval clock.Interval,
	earliest clock.Time) (start clock.Time, err error) {
	if interval.Start >= interval.End {
		return 0, mp4mux.ErrNoFrames
	}
	if start, err = l.FindStart(ctx, camera, interval.Start, earliest); err != nil {
		return 0, err
	}
	writer := mp4mux.NewMP4Writer(output)
	defer writer.Release()
	err = l.ReadChunks(ctx, camera, clock.Interval{Start: start, End: start + 1}, func(chunk Chunk) error {
		return writer.WriteFrame(chunk.Frames[0])
	})
	if err != nil {
		return 0, err
	}
	return start, writer.Close()
}

// FindShownFrame returns the presentation time of the frame that shows at instant, or instant if there is none.
func (l *Library) FindShownFrame(ctx context.Context, camera string, instant, earliest clock.Time) (clock.Time, error) {
	start, err := l.FindStart(ctx, camera, instant, earliest)
	if err != nil {
		return 0, err
	}
	var shownTime clock.Time
	err = l.ReadChunks(ctx, camera, clock.Interval{Start: start, End: instant + 1}, func(chunk Chunk) error {
		for _, frame := range chunk.Frames {
			if presentation := frame.GetPresentationTime(); presentation <= instant {
				shownTime = max(shownTime, presentation)
			}
		}
		return nil
	})
	return cmp.Or(shownTime, instant), err
}

// FindParameters returns the parameter sets of the first segment in interval.
func (l *Library) FindParameters(ctx context.Context, camera string, interval clock.Interval) (*media.Parameters,
	error) {
	segments, _, err := l.ListSegments(ctx, camera, interval, 1)
	if err != nil || len(segments) == 0 {
		return nil, cmp.Or(err, mp4mux.ErrNoFrames)
	}
	return l.readParameters(ctx, segments[0])
}

// readParameters returns videolog.ErrExpired for a segment that has expired since it was listed.
func (l *Library) readParameters(ctx context.Context, info videolog.SegmentInfo) (*media.Parameters, error) {
	first, err := l.readFirstFrame(ctx, info)
	return first.Parameters, err
}

// readFirstFrame is readParameters with the frame's Time.
func (l *Library) readFirstFrame(ctx context.Context, info videolog.SegmentInfo) (media.Frame, error) {
	key := segmentKey{info.Camera, info.Epoch, info.Sequence}
	first, found := l.firstFrames.Get(key)
	if found {
		return first, nil
	}
	err := l.readSegments(ctx, []videolog.SegmentInfo{info}, info.Interval(), func(chunk Chunk) error {
		if len(chunk.Frames) > 0 {
			first = media.Frame{Time: chunk.Frames[0].Time, Parameters: chunk.Frames[0].Parameters}
			l.firstFrames.Add(key, first)
		}
		return nil
	})
	if first.Parameters == nil {
		return first, cmp.Or(err, videolog.ErrExpired)
	}
	return first, nil
}

// WriteMediaSegment writes an HLS media segment whose media time zero is origin. Each stored segment
// becomes one fragment, so a long GOP needs no more memory than a short one.
func (l *Library) WriteMediaSegment(ctx context.Context, output io.Writer, camera string, part MediaSegment,
	origin clock.Time) error {
	filter := mp4mux.NewOpenFilter()
	if part.StartsDecoding {
		filter = mp4mux.StartFilter{}
	}
	var fragmentCount uint32
	err := l.readChunks(ctx, camera, part.Interval, filter, func(chunk Chunk) error {
		if len(chunk.Frames) == 0 {
			return nil
		}
		fragmentCount++
		return mp4mux.WriteFragment(output, mp4mux.Fragment{
			Sequence: fragmentCount, Origin: origin, End: chunk.End, Frames: chunk.Frames, FollowsGap: chunk.startsDecoding,
		})
	})
	if err == nil && fragmentCount == 0 {
		return mp4mux.ErrNoFrames
	}
	return err
}
