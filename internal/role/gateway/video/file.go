package video

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/internal/videolog"
)

// fileLayoutVersion is part of each ETag. Raise it when the bytes of a File change.
const fileLayoutVersion = 1

// ErrChanged means that video expired or was imported after a File was laid out.
var ErrChanged = errors.New("the recording in the interval changed during the download: repeat the request")

// File is an MP4 file whose length and offsets follow from segment headers, so that any range of it can be
// written without reading the rest. Each stored segment is one fragment, padded to a size that its header
// bounds. Every gateway produces the same bytes for one ETag. A File is immutable.
type File struct {
	ETag string
	Size int64

	library  *Library
	camera   string
	interval clock.Interval
	origin   clock.Time
	shownAt  clock.Time // of the first keyframe
	codec    media.Codec
	header   []byte
	// index has the parts from which writing can start. The first and last part are clipped to interval,
	// so they have measured sizes.
	index               []part
	firstSize, lastSize int64
}

// part is one stored segment in a File.
type part struct {
	videolog.SegmentInfo
	// startsDecoding is true for the first part and after each gap.
	startsDecoding bool
	// shownUntil is the time of the next part's first frame, or zero in the last part.
	shownUntil clock.Time
	offset     int64 // from the end of the file's header
}

// OpenFile lays out the video from the result of FindStart. It returns mp4mux.ErrNoFrames when
// interval has no video, and mp4mux.ErrCodecChanged when it starts and ends with different codecs.
func (l *Library) OpenFile(ctx context.Context, camera string, interval clock.Interval,
	earliest clock.Time) (file *File, err error) {
	if interval.Start >= interval.End {
		return nil, mp4mux.ErrNoFrames
	}
	if interval.Start, err = l.FindStart(ctx, camera, interval.Start, earliest); err != nil {
		return nil, err
	}
	coverage, err := l.listRuns(ctx, camera, interval)
	if err != nil {
		return nil, err
	}
	if file, found := l.files.Get(computeETag(camera, interval, JoinRuns(coverage.Runs, interval))); found {
		return file, nil
	}
	file = &File{library: l, camera: camera, interval: interval}
	if err := file.computeLayout(window.WithPriority(ctx)); err != nil {
		return nil, err
	}
	if len(file.index) >= listPageSize { // A shorter file is cheap to lay out again.
		l.files.Add(file.ETag, file)
	}
	return file, nil
}

// GetStart returns when the file's first frame is shown.
func (f *File) GetStart() clock.Time { return f.shownAt }

// computeETag identifies the recorded intervals, which determine the segments, since those never change.
func computeETag(camera string, interval clock.Interval, recorded []clock.Interval) string {
	return fmt.Sprintf(`"%.16x"`,
		sha256.Sum256(fmt.Appendf(nil, "%d %s %d %d", fileLayoutVersion, camera, interval, recorded)))
}

func (f *File) computeLayout(ctx context.Context) error {
	var previous part
	var parameters *media.Parameters
	var size int64
	indexedCount, stride := 0, 1
	lister := partLister{file: f, remaining: f.interval}
	for lister.remaining.Start != 0 {
		parts, err := lister.listPage(ctx, videolog.MaxListLimit)
		if err != nil {
			return err
		}
		for _, current := range parts {
			current.offset = size
			switch {
			case size == 0:
				f.origin = max(current.FirstKeyframe, f.interval.Start)
				f.firstSize, parameters, err = f.measurePart(ctx, current)
			case current.shownUntil == 0:
				f.lastSize, _, err = f.measurePart(ctx, current)
			}
			if err != nil {
				return err
			}
			size += f.getPartSize(current)
			if f.canStartAt(current, previous) {
				if len(f.index) == mp4mux.MaxIndexLength {
					f.index, stride = dropEverySecond(f.index), 2*stride
				}
				if indexedCount%stride == 0 {
					f.index = append(f.index, current)
					f.index[len(f.index)-1].SegmentInfo = videolog.SegmentInfo{Header: current.Header}
				}
				indexedCount++
			}
			previous = current
		}
	}
	if size == 0 {
		return mp4mux.ErrNoFrames
	}
	f.header = f.encodeHeader(parameters, mp4mux.IndexEntry{
		Time: min(previous.End, f.interval.End).Sub(f.origin), Offset: size,
	})
	f.Size, f.ETag = int64(len(f.header))+size, computeETag(f.camera, f.interval, lister.recorded)
	return nil
}

// canStartAt reports whether current has a keyframe, and bytes that do not depend on the frames of previous.
func (f *File) canStartAt(current, previous part) bool {
	mayHaveLeadingFrames := previous.startsDecoding && current.FirstKeyframe != current.Start
	return current.startsDecoding || f.interval.Contains(current.FirstKeyframe) && !mayHaveLeadingFrames
}

func dropEverySecond(parts []part) []part {
	for index := range len(parts) / 2 {
		parts[index] = parts[2*index]
	}
	return parts[:len(parts)/2]
}

func (f *File) encodeHeader(parameters *media.Parameters, end mp4mux.IndexEntry) []byte {
	entries := make([]mp4mux.IndexEntry, 0, len(f.index)+1)
	for _, start := range f.index {
		entries = append(entries, mp4mux.IndexEntry{Time: max(start.FirstKeyframe.Sub(f.origin), 0), Offset: start.offset})
	}
	return mp4mux.EncodeIndexedHeader(parameters, append(entries, end))
}

// measurePart reads the first or last part. The first sets the file's codec.
func (f *File) measurePart(ctx context.Context, current part) (size int64, parameters *media.Parameters, err error) {
	err = f.library.readSegments(ctx, []videolog.SegmentInfo{current.SegmentInfo}, f.interval, func(chunk Chunk) error {
		if current.offset == 0 && len(chunk.Frames) > 0 {
			parameters = chunk.Frames[0].Parameters
			f.codec = parameters.Codec
			if index := slices.IndexFunc(chunk.Frames, func(frame media.Frame) bool { return frame.Keyframe }); index >= 0 {
				f.shownAt = chunk.Frames[index].GetPresentationTime()
			}
		}
		filter := mp4mux.NewOpenFilter()
		fragment, err := f.buildFragment(current, chunk, &filter)
		size = mp4mux.MeasureFragment(fragment)
		return err
	})
	if size == 0 || f.codec == 0 {
		err = cmp.Or(err, ErrChanged)
	}
	return size, parameters, err
}

func (f *File) getPartSize(current part) int64 {
	switch {
	case current.offset == 0:
		return f.firstSize
	case current.shownUntil == 0:
		return f.lastSize
	default: // A body has the parameter sets and 21 bytes for each frame.
		return int64(current.Size) + mp4mux.FragmentOverhead
	}
}

func (f *File) buildFragment(current part, chunk Chunk, filter *mp4mux.StartFilter) (mp4mux.Fragment, error) {
	if current.startsDecoding {
		*filter = mp4mux.StartFilter{}
	}
	fragment := mp4mux.Fragment{
		// The milliseconds since the start increase as sequence numbers must, and need no count of earlier parts.
		Sequence: uint32(max(current.Start.Sub(f.origin).Milliseconds(), 0) + 1),
		Origin:   f.origin, End: cmp.Or(current.shownUntil, chunk.End), FollowsGap: current.startsDecoding &&
			current.offset > 0,
		Frames: slices.DeleteFunc(chunk.Frames, filter.RejectFrame),
	}
	if len(fragment.Frames) > 0 && fragment.Frames[0].Parameters.Codec != f.codec {
		return fragment,
			fmt.Errorf("%w: the camera switched from %v to %v at or before %s: use evidence.zip, which ends at the change, "+
				"or video.m3u8",
				mp4mux.ErrCodecChanged, f.codec, fragment.Frames[0].Parameters.Codec, current.Start)
	}
	return fragment, nil
}
