package video

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/playback"
)

// WriteMP4 writes the video from the keyframe at or before interval.Start as one file. It returns
// playback.ErrNoFrames, and writes nothing, when interval has no video.
func (l *Library) WriteMP4(ctx context.Context, output io.Writer, camera string, interval clock.Interval) (err error) {
	if interval.Start >= interval.End {
		return playback.ErrNoFrames
	}
	if interval.Start, err = l.FindStart(ctx, camera, interval.Start); err != nil {
		return err
	}
	writer := playback.NewMP4Writer(output)
	err = l.ReadChunks(ctx, camera, interval, func(chunk Chunk) error {
		for _, frame := range chunk.Frames {
			if err := writer.WriteFrame(frame); errors.Is(err, playback.ErrCodecChanged) {
				return errors.Join(fmt.Errorf("%w: request the video from %s separately", err, frame.Time), writer.Close())
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

// WriteInit writes the HLS initialization section for the first frame in interval.
func (l *Library) WriteInit(ctx context.Context, output io.Writer, camera string, interval clock.Interval) error {
	segments, _, err := l.ListSegments(ctx, camera, interval, 1)
	if err != nil {
		return err
	}
	writeError := playback.ErrNoFrames
	err = l.readSegments(ctx, segments, interval, func(chunk Chunk) error {
		writeError = playback.WriteInit(output, chunk.Frames[0].Parameters)
		return nil
	})
	if err != nil {
		return err
	}
	return writeError
}

// WriteMediaSegment writes the frames in interval as an HLS media segment whose media time zero is
// origin. Each stored segment becomes one fragment, so a long GOP needs no more memory than a short one.
func (l *Library) WriteMediaSegment(ctx context.Context, output io.Writer, camera string, interval clock.Interval, origin clock.Time) error {
	var fragmentCount uint32
	err := l.ReadChunks(ctx, camera, interval, func(chunk Chunk) error {
		fragmentCount++
		return playback.WriteFragment(output, playback.Fragment{Sequence: fragmentCount, Origin: origin, End: chunk.End, Frames: chunk.Frames})
	})
	if err == nil && fragmentCount == 0 {
		return playback.ErrNoFrames
	}
	return err
}
