package video

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

var errRangeWritten = errors.New("the range is complete")

// partLister lists the parts of a file, without offsets. It omits the segments between a gap and the next keyframe.
type partLister struct {
	file *File
	// remaining has a Start of zero after the last page.
	remaining clock.Interval
	// pending waits for the next part, which determines its shownUntil.
	pending  part
	recorded []clock.Interval
}

func (l *partLister) listPage(ctx context.Context, limit int) (parts []part, err error) {
	segments, next, err := l.file.library.ListSegments(ctx, l.file.camera, l.remaining, limit)
	l.remaining.Start = next
	for _, info := range segments {
		l.recorded = appendJoined(l.recorded, info.Interval(), l.file.interval)
		current := part{SegmentInfo: info, startsDecoding: l.pending.End != info.Start}
		l.pending.shownUntil = info.Start
		if current.startsDecoding {
			if info.FirstKeyframe == 0 || info.FirstKeyframe >= l.file.interval.End {
				continue
			}
			l.pending.shownUntil = info.FirstKeyframe
		}
		if l.pending.End != 0 {
			parts = append(parts, l.pending)
		}
		l.pending = current
	}
	if next == 0 && l.pending.End != 0 {
		l.pending.shownUntil = 0
		parts = append(parts, l.pending)
	}
	return parts, err
}

// JoinRuns clips runs to interval and joins those that touch.
func JoinRuns(runs []segment.Run, interval clock.Interval) (joined []clock.Interval) {
	joined = slices.Grow(joined, len(runs))
	for _, run := range runs {
		joined = appendJoined(joined, run.Interval(), interval)
	}
	return joined
}

func appendJoined(joined []clock.Interval, next, bounds clock.Interval) []clock.Interval {
	clipped := clock.Interval{Start: max(next.Start, bounds.Start), End: min(next.End, bounds.End)}
	switch last := len(joined) - 1; {
	case clipped.Start >= clipped.End:
	case last >= 0 && joined[last].End == clipped.Start:
		joined[last].End = clipped.End
	default:
		joined = append(joined, clipped)
	}
	return joined
}

// WriteRange writes length bytes from offset, or fails.
func (f *File) WriteRange(ctx context.Context, output io.Writer, offset, length int64) error {
	window := &rangeWriter{output: output, skipSize: offset, remainingSize: length}
	_, err := window.Write(f.header)
	if err == nil {
		startIndex := sort.Search(len(f.index), func(index int) bool { return f.index[index].offset > window.skipSize }) - 1
		window.skipSize -= f.index[startIndex].offset
		err = f.writeParts(ctx, window, f.index[startIndex:])
	}
	switch {
	case errors.Is(err, errRangeWritten):
		return nil
	case err == nil:
		return ErrChanged
	default:
		return err
	}
}

// writeParts writes from index[0] to the end. It fails at the first entry of index that is not where it was.
func (f *File) writeParts(ctx context.Context, output io.Writer, index []part) error {
	first, offset, filter := index[0], index[0].offset, mp4mux.NewOpenFilter()
	lister := partLister{file: f, remaining: clock.Interval{Start: first.Start, End: f.interval.End}}
	var parts []part
	response := responseReader{library: f.library, camera: f.camera, interval: f.interval}
	defer response.close()
	response.handle = func(chunk Chunk) error {
		current := parts[0]
		parts, current.offset = parts[1:], offset
		if len(index) > 0 && (offset >= index[0].offset || current.Start >= index[0].Start) {
			if offset != index[0].offset || current.Start != index[0].Start {
				return ErrChanged
			}
			current.startsDecoding, index = index[0].startsDecoding, index[1:]
		}
		size := f.getPartSize(current)
		offset += size
		if chunk.End != min(current.End, f.interval.End) ||
			(current.shownUntil == 0) != (offset == f.Size-int64(len(f.header))) {
			return ErrChanged
		}
		fragment, err := f.buildFragment(current, chunk, &filter)
		if err != nil {
			return err
		}
		return mp4mux.WritePaddedFragment(output, fragment, size)
	}
	for lister.remaining.Start != 0 {
		var err error
		if parts, err = lister.listPage(ctx, listPageSize); err != nil {
			return err
		}
		segments := make([]videolog.SegmentInfo, len(parts))
		for partIndex := range parts {
			segments[partIndex] = parts[partIndex].SegmentInfo
		}
		if err := response.readPage(ctx, segments); err != nil || len(parts) > 0 {
			return cmp.Or(err, ErrChanged)
		}
	}
	return nil
}

// rangeWriter discards skipSize bytes, passes on remainingSize bytes, and then returns errRangeWritten.
type rangeWriter struct {
	output                  io.Writer
	skipSize, remainingSize int64
}

// SkipBytes returns a writer that discards the first skipSize bytes.
func SkipBytes(output io.Writer, skipSize int64) io.Writer {
	return &rangeWriter{output: output, skipSize: skipSize, remainingSize: math.MaxInt64}
}

func (w *rangeWriter) Write(data []byte) (_ int, err error) {
	if selected := w.selectBytes(data); len(selected) > 0 {
		_, err = w.output.Write(selected)
	}
	return len(data), cmp.Or(err, w.checkRemaining())
}

// WriteParts implements mp4mux.PartWriter.
func (w *rangeWriter) WriteParts(parts [][]byte) error {
	for index := range parts {
		parts[index] = w.selectBytes(parts[index])
	}
	return cmp.Or(mp4mux.WriteParts(w.output, parts), w.checkRemaining())
}

func (w *rangeWriter) selectBytes(data []byte) []byte {
	start := min(w.skipSize, int64(len(data)))
	size := min(w.remainingSize, int64(len(data))-start)
	w.skipSize, w.remainingSize = w.skipSize-start, w.remainingSize-size
	return data[start : start+size]
}

func (w *rangeWriter) checkRemaining() error {
	if w.remainingSize == 0 {
		return errRangeWritten
	}
	return nil
}
