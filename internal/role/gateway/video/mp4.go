package video

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

// Content lists the intervals of video in a file, in order. The first starts at media time zero.
type Content []clock.Interval

// addFrame extends the content over the time in which frame shows.
func (c *Content) addFrame(frame media.Frame, shown clock.Interval) {
	if last := len(*c) - 1; last >= 0 && (*c)[last].End == shown.Start {
		(*c)[last].End = shown.End
	} else if frame.Keyframe {
		*c = append(*c, clock.Interval{Start: frame.Time, End: shown.End})
	}
}

// WriteMP4 writes the video from the keyframe at or before interval.Start as one file. It returns
// playback.ErrNoFrames, and writes nothing, when interval has no video. After playback.ErrCodecChanged
// the file is valid and has the returned content.
func (l *Library) WriteMP4(ctx context.Context, output io.Writer, camera string,
	interval clock.Interval) (content Content, err error) {
	if interval.Start >= interval.End {
		return nil, mp4mux.ErrNoFrames
	}
	if interval.Start, err = l.FindStart(ctx, camera, interval.Start); err != nil {
		return nil, err
	}
	writer := mp4mux.NewMP4Writer(output)
	defer writer.Release()
	err = l.ReadChunks(ctx, camera, interval, func(chunk Chunk) error {
		shown := clock.Interval{End: chunk.Start}
		for index, frame := range chunk.Frames {
			if err := writer.BorrowFrame(frame); err != nil {
				return cmp.Or(writer.ReturnFrames(), err)
			}
			shown.Start, shown.End = shown.End, chunk.End
			if index+1 < len(chunk.Frames) {
				shown.End = chunk.Frames[index+1].Time
			}
			content.addFrame(frame, shown)
		}
		return writer.ReturnFrames()
	})
	if err != nil && !errors.Is(err, mp4mux.ErrCodecChanged) {
		return nil, err
	}
	return content, cmp.Or(writer.Close(), err)
}

// WriteInit writes the HLS initialization section for the first frame in interval.
func (l *Library) WriteInit(ctx context.Context, output io.Writer, camera string, interval clock.Interval) error {
	segments, _, err := l.ListSegments(ctx, camera, interval, 1)
	if err != nil {
		return err
	}
	writeError := mp4mux.ErrNoFrames
	err = l.readSegments(ctx, segments, interval, func(chunk Chunk) error {
		writeError = mp4mux.WriteInit(output, chunk.Frames[0].Parameters)
		return nil
	})
	if err != nil {
		return err
	}
	return writeError
}

// WriteMediaSegment writes the frames in interval as an HLS media segment whose media time zero is
// origin. Each stored segment becomes one fragment, so a long GOP needs no more memory than a short one.
func (l *Library) WriteMediaSegment(ctx context.Context, output io.Writer, camera string, interval clock.Interval,
	origin clock.Time) error {
	var fragmentCount uint32
	err := l.ReadChunks(ctx, camera, interval, func(chunk Chunk) error {
		fragmentCount++
		return mp4mux.WriteFragment(output, mp4mux.Fragment{
			Sequence: fragmentCount, Origin: origin, End: chunk.End, Frames: chunk.Frames,
		})
	})
	if err == nil && fragmentCount == 0 {
		return mp4mux.ErrNoFrames
	}
	return err
}
