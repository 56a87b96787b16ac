// Package video reads recordings for playback: it finds keyframes, reads ahead through a shared
// cache, and packages frames as MP4 or HLS. A result is complete or it fails: video on unreachable
// nodes is an error, never a skipped interval.
package video

import (
	"context"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// readAheadCount segments are read while one is sent.
	readAheadCount = 2
	listPageSize   = 256
	// cachedFileCount files have at most 1.5 MB of index each.
	cachedFileCount = 16
	// cachedPlaylistItemCount bounds the parameter sets and the live positions that playlists reuse.
	cachedPlaylistItemCount = 16384
)

// Reader is the part of videolog.Reader that playback uses.
type Reader interface {
	ListRuns(ctx context.Context, camera string, interval clock.Interval) (videolog.Coverage, error)
	ListSegments(ctx context.Context, camera string, interval clock.Interval, limit int) (videolog.SegmentList, error)
	ReadSegment(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error)
	ReadListedSegment(ctx context.Context, info videolog.SegmentInfo) (segment.Segment, error)
	FindKeyframe(ctx context.Context, camera string, t clock.Time) (videolog.SegmentInfo, bool, error)
	NewScanner() *videolog.Scanner
}

// Library serves one gateway's playback. It is safe for concurrent use.
type Library struct {
	reader        Reader
	cache         *cache
	scannerSlots  scannerSlots
	files         *lru.Cache[string, *File]           // by ETag
	firstFrames   *lru.Cache[segmentKey, media.Frame] // without Data
	livePositions *lru.Cache[liveKey, livePosition]
}

// NewLibrary returns a library that caches up to cacheSize bytes of segments.
func NewLibrary(reader Reader, cacheSize int64, registry prometheus.Registerer) *Library {
	// The constructors fail only for a size below 1.
	files, _ := lru.New[string, *File](cachedFileCount)
	firstFrames, _ := lru.New[segmentKey, media.Frame](cachedPlaylistItemCount)
	livePositions, _ := lru.New[liveKey, livePosition](cachedPlaylistItemCount)
	return &Library{
		files: files, firstFrames: firstFrames, livePositions: livePositions,
		reader: reader, cache: newCache(reader, cacheSize, registry), scannerSlots: scannerSlots{cameras: map[string]bool{}},
	}
}

// ListSegments returns the first limit segments that overlap interval. next is the start of the
// remaining interval, or zero when there are no more.
func (l *Library) ListSegments(ctx context.Context, camera string, interval clock.Interval,
	limit int) (segments []videolog.SegmentInfo, next clock.Time, err error) {
	if interval.Start >= interval.End {
		return nil, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	list, err := l.reader.ListSegments(ctx, camera, interval, limit)
	if err == nil {
		err = checkAvailable(list.Missing)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("list the segments of camera %q: %w", camera, err)
	}
	if list.Truncated && len(list.Segments) > 0 {
		next = list.Segments[len(list.Segments)-1].End
	}
	return list.Segments, next, nil
}

func (l *Library) listRuns(ctx context.Context, camera string, interval clock.Interval) (videolog.Coverage, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return l.reader.ListRuns(ctx, camera, interval)
}

func checkAvailable(missingRanges []videolog.MissingRange) error {
	for _, missing := range missingRanges {
		if missing.Cause == cluster.CauseUnavailable {
			return fmt.Errorf("video from %s to %s: %w: retry, or request an interval without it", missing.Start, missing.End,
				videolog.ErrUnavailable)
		}
	}
	return nil
}

// FindStart returns the time of the last keyframe that is shown at or before start and from which video is
// contiguous up to start. Without one, such as in a gap, it returns start. The search does not go back before earliest.
func (l *Library) FindStart(ctx context.Context, camera string, start, earliest clock.Time) (clock.Time, error) {
	keyframeTime, _, err := l.findKeyframe(ctx, camera, start, earliest)
	return keyframeTime, err
}

// findKeyframe returns the result of FindStart and the first keyframe of its segment.
func (l *Library) findKeyframe(ctx context.Context, camera string, start, earliest clock.Time) (keyframeTime,
	segmentKeyframeTime clock.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	ctx = window.WithPriority(ctx)
	keyframeTime, segmentKeyframeTime = start, start
	// With B-frames, a keyframe is shown later than its Time, and the frames before it belong to the previous GOP.
	for latest, isShown := start, false; !isShown; latest = segmentKeyframeTime - 1 {
		info, found, err := l.reader.FindKeyframe(ctx, camera, latest)
		if err != nil || !found || info.FirstKeyframe < earliest {
			return keyframeTime, segmentKeyframeTime, err
		}
		keyframeTime, segmentKeyframeTime = info.FirstKeyframe, info.FirstKeyframe
		err = l.readSegments(ctx, []videolog.SegmentInfo{info}, info.Interval(), func(chunk Chunk) error {
			for _, frame := range chunk.Frames {
				if frame.Keyframe && frame.GetPresentationTime() <= start {
					keyframeTime, isShown = frame.Time, true
				}
			}
			return nil
		})
		if err != nil {
			return 0, 0, err
		}
	}
	return keyframeTime, segmentKeyframeTime, nil
}

// Chunk is the part of one segment that lies in a requested interval.
type Chunk struct {
	clock.Interval
	// Frames is valid only during the call that receives the chunk. It is empty while an earlier frame still shows.
	Frames []media.Frame
	// startsDecoding is true for the first chunk of a response and the first after each gap.
	startsDecoding bool
	header         segment.Header
}

// ReadChunks calls handle, in order, for the decodable frames in interval that are acknowledged when it
// starts or while it runs. It skips expired and lost segments, which are gaps.
func (l *Library) ReadChunks(ctx context.Context, camera string, interval clock.Interval,
	handle func(Chunk) error) error {
	return l.readChunks(ctx, camera, interval, mp4mux.StartFilter{}, handle)
}

func (l *Library) readChunks(ctx context.Context, camera string, interval clock.Interval, filter mp4mux.StartFilter,
	handle func(Chunk) error) error {
	var previousEnd clock.Time
	handleDecodable := func(chunk Chunk) error {
		if previousEnd != 0 && previousEnd != chunk.Start {
			filter = mp4mux.StartFilter{}
		}
		previousEnd, chunk.startsDecoding = chunk.End, !filter.HasKeyframe()
		chunk.Frames = slices.DeleteFunc(chunk.Frames, filter.RejectFrame)
		if !filter.HasKeyframe() {
			return nil
		}
		return handle(chunk)
	}
	response := responseReader{library: l, camera: camera, interval: interval, handle: handleDecodable}
	defer response.close()
	for remaining := interval; ; {
		segments, next, err := l.ListSegments(ctx, camera, remaining, listPageSize)
		if err == nil && next != 0 && remaining == interval {
			// A long interval is checked as a whole, so that it fails before its first byte.
			var coverage videolog.Coverage
			coverage, err = l.listRuns(ctx, camera, interval)
			err = errors.Join(err, checkAvailable(coverage.Missing))
		}
		if err == nil {
			err = response.readPage(ctx, segments)
		}
		remaining.Start = next
		if err != nil || next == 0 {
			return err
		}
	}
}

func (l *Library) readSegments(ctx context.Context, segments []videolog.SegmentInfo, interval clock.Interval,
	handle func(Chunk) error) error {
	var entries []*cacheEntry
	defer func() {
		for _, entry := range entries {
			l.cache.releaseEntry(entry)
		}
	}()
	for index, info := range segments {
		for len(entries) == 0 || len(entries) <= readAheadCount && index+len(entries) < len(segments) &&
			l.cache.allowsReadAhead() {
			entries = append(entries, l.cache.acquireEntry(ctx, segments[index+len(entries)]))
		}
		body, readErr := entries[0].waitForBody(ctx)
		if err := deliverChunk(info, body, readErr, interval, handle); err != nil {
			return err
		}
		l.cache.releaseEntry(entries[0])
		entries = entries[1:]
	}
	return nil
}

// deliverChunk passes the frames in interval of one read's result to handle. A segment that has
// expired since it was listed is a gap.
func deliverChunk(info videolog.SegmentInfo, body *bufferpool.Buffer, readErr error, interval clock.Interval,
	handle func(Chunk) error) error {
	if errors.Is(readErr, videolog.ErrExpired) {
		return nil
	} else if readErr != nil {
		return readErr
	}
	interval = clock.Interval{Start: max(info.Start, interval.Start), End: min(info.End, interval.End)}
	frames, err := segment.ParseFrames(body.Bytes)
	if err != nil {
		return err
	}
	frames = slices.DeleteFunc(frames, func(frame media.Frame) bool { return !interval.Contains(frame.Time) })
	return handle(Chunk{Interval: interval, Frames: frames, header: info.Header})
}
