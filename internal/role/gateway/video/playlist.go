package video

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/videolog"
)

// minMediaSegmentDuration is below 2 s so that jitter does not turn two 1 s GOPs into three.
const minMediaSegmentDuration = 1800 * time.Millisecond

const minTargetDuration = time.Second

// Playlist is an HLS media playlist (RFC 8216).
type Playlist struct {
	// Origin is the capture time of media time zero.
	Origin clock.Time
	// MediaSegments is not empty. Where one does not start at the previous one's end, there is a gap
	// or, in a live playlist, a pause.
	MediaSegments         []MediaSegment
	MediaSequence         uint64
	DiscontinuitySequence int
	// TargetDuration is that of the longest media segment. In a live playlist it is fixed by the first one of its view.
	TargetDuration time.Duration
	IsLive         bool
}

// MediaSegment is one entry of a Playlist.
type MediaSegment struct {
	clock.Interval
	// StartsDecoding is true at the origin and after a gap.
	StartsDecoding bool
	// Parameters is nil where the playlist has not read them. They are then assumed to be the previous ones.
	Parameters *media.Parameters
}

// BuildPlaylist divides the video from the result of FindPlaylistStart into media segments
// that start with keyframes. It returns mp4mux.ErrNoFrames when interval has no video.
func (l *Library) BuildPlaylist(ctx context.Context, camera string, interval clock.Interval,
	earliest clock.Time) (playlist Playlist, err error) {
	if interval.Start >= interval.End {
		return playlist, mp4mux.ErrNoFrames
	}
	if interval.Start, err = l.FindPlaylistStart(ctx, camera, interval.Start, earliest); err != nil {
		return playlist, err
	}
	var segments []videolog.SegmentInfo
	for remaining := interval; remaining.Start != 0; {
		var page []videolog.SegmentInfo
		if page, remaining.Start, err = l.ListSegments(ctx, camera, remaining, api.MaxPageSize); err != nil {
			return playlist, err
		}
		segments = append(segments, page...)
	}
	changes := map[clock.Time]*media.Parameters{}
	if err := l.findParameterChanges(ctx, segments, changes); err != nil {
		return playlist, err
	}
	for _, info := range segments {
		playlist.appendSegment(info, interval, changes[info.Start])
	}
	if len(playlist.MediaSegments) == 0 {
		return playlist, mp4mux.ErrNoFrames
	}
	playlist.Origin = playlist.MediaSegments[0].Start
	playlist.raiseTargetDuration()
	return playlist, nil
}

// findParameterChanges bisects segments, and adds the new parameters to changes under the Start of each segment
// at which they change. Headers do not show a change, so one that is undone within the halves stays in band only.
func (l *Library) findParameterChanges(ctx context.Context, segments []videolog.SegmentInfo,
	changes map[clock.Time]*media.Parameters) error {
	if len(segments) < 2 {
		return nil
	}
	first, err := l.readParameters(ctx, segments[0])
	if errors.Is(err, videolog.ErrExpired) {
		return l.findParameterChanges(ctx, segments[1:], changes)
	} else if err != nil {
		return err
	}
	last, err := l.readParameters(ctx, segments[len(segments)-1])
	switch middle := len(segments) / 2; {
	case err != nil || first.Codec == last.Codec && bytes.Equal(first.SPS, last.SPS):
		return err
	case len(segments) == 2:
		changes[segments[1].Start] = last
		return nil
	default:
		return errors.Join(l.findParameterChanges(ctx, segments[:middle+1], changes),
			l.findParameterChanges(ctx, segments[middle:], changes))
	}
}

// FindPlaylistStart returns where the playlist for start begins. It is not after FindStart's result.
func (l *Library) FindPlaylistStart(ctx context.Context, camera string, start, earliest clock.Time) (clock.Time,
	error) {
	_, segmentKeyframeTime, err := l.findKeyframe(ctx, camera, start, earliest)
	return segmentKeyframeTime, err
}

func (p *Playlist) appendSegment(info videolog.SegmentInfo, interval clock.Interval, changed *media.Parameters) {
	end, hasKeyframe := min(info.End, interval.End), interval.Contains(info.FirstKeyframe)
	count := len(p.MediaSegments)
	isContiguous := count > 0 && p.MediaSegments[count-1].End == info.Start
	if isContiguous {
		last := &p.MediaSegments[count-1]
		if !hasKeyframe || changed == nil && info.FirstKeyframe.Sub(last.Start) < minMediaSegmentDuration {
			last.End = end
			return
		}
		last.End = info.FirstKeyframe
	}
	if hasKeyframe {
		p.MediaSegments = append(p.MediaSegments, MediaSegment{
			Interval: clock.Interval{Start: info.FirstKeyframe, End: end}, StartsDecoding: !isContiguous, Parameters: changed,
		})
	}
}

func (p *Playlist) raiseTargetDuration() {
	if p.IsLive && p.TargetDuration != 0 { // RFC 8216 section 6.2.1 forbids a change.
		return
	}
	for _, part := range p.MediaSegments {
		p.TargetDuration = max(p.TargetDuration, part.End.Sub(part.Start), minTargetDuration)
	}
}

// Encode writes the playlist, with the URIs of a media segment's initialization section and of the segment itself.
func (p Playlist) Encode(output io.Writer, buildInitURI, buildURI func(MediaSegment) string) error {
	text := fmt.Appendf(nil,
		"#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		math.Round(p.TargetDuration.Seconds()), p.MediaSequence, p.DiscontinuitySequence)
	if !p.IsLive {
		text = append(text, "#EXT-X-PLAYLIST-TYPE:VOD\n"...)
	} else if p.MediaSegments[0].Start == p.Origin { // Only there is a live playlist certain to have a keyframe.
		text = append(text, "#EXT-X-START:TIME-OFFSET=0\n"...)
	}
	// A longer entry would round to more than the target. Players take the times of its frames from the media, and the
	// next entry's date corrects the sum of the durations.
	maxDuration := p.TargetDuration.Round(time.Second) + time.Second/2 - time.Microsecond
	var parameters *media.Parameters
	var statedEnd clock.Time
	for index, part := range p.MediaSegments {
		hasChanged := part.Parameters != nil && !part.Parameters.Equal(parameters)
		parameters = part.Parameters
		// A live playlist numbers its discontinuities from the gaps alone. RFC 8216 section 4.3.2.3 allows that.
		if index > 0 && (part.StartsDecoding || hasChanged && !p.IsLive) {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if index == 0 || part.StartsDecoding || hasChanged {
			text = fmt.Appendf(text, "#EXT-X-MAP:URI=%q\n", buildInitURI(part))
		}
		if index == 0 || part.StartsDecoding || hasChanged || part.Start != statedEnd {
			text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", part.Start.Std().Format("2006-01-02T15:04:05.000Z"))
		}
		statedEnd = min(part.End, part.Start.Add(maxDuration))
		text = fmt.Appendf(text, "#EXTINF:%.6f,\n%s\n", statedEnd.Sub(part.Start).Seconds(), buildURI(part))
	}
	if !p.IsLive {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	_, err := output.Write(text)
	return err
}
