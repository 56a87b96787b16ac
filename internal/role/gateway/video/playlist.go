package video

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/videolog"
)

// minMediaSegmentDuration is below 2 s so that jitter does not turn two 1 s GOPs into three.
const minMediaSegmentDuration = 1800 * time.Millisecond

// Playlist is an HLS media playlist (RFC 8216).
type Playlist struct {
	// Origin is the capture time of media time zero.
	Origin clock.Time
	// MediaSegments is not empty. Where one does not start at the previous one's end, there is a gap.
	MediaSegments         []clock.Interval
	MediaSequence         uint64
	DiscontinuitySequence int
	IsLive                bool
}

// BuildPlaylist divides the video from the keyframe at or before interval.Start into media segments
// that start with keyframes. It returns playback.ErrNoFrames when interval has no video.
func (l *Library) BuildPlaylist(ctx context.Context, camera string, interval clock.Interval) (playlist Playlist,
	err error) {
	if interval.Start >= interval.End {
		return playlist, mp4mux.ErrNoFrames
	}
	if interval.Start, err = l.FindPlaylistStart(ctx, camera, interval.Start); err != nil {
		return playlist, err
	}
	for remaining := interval; remaining.Start != 0; {
		var segments []videolog.SegmentInfo
		if segments, remaining.Start, err = l.ListSegments(ctx, camera, remaining, api.MaxPageSize); err != nil {
			return playlist, err
		}
		for _, info := range segments {
			playlist.appendSegment(info, interval)
		}
	}
	if len(playlist.MediaSegments) == 0 {
		return playlist, mp4mux.ErrNoFrames
	}
	playlist.Origin = playlist.MediaSegments[0].Start
	return playlist, nil
}

// FindPlaylistStart returns where the playlist for start begins. It is not after FindStart's result.
func (l *Library) FindPlaylistStart(ctx context.Context, camera string, start clock.Time) (clock.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	info, found, err := l.reader.FindKeyframe(ctx, camera, start)
	if !found {
		return start, err
	}
	return info.FirstKeyframe, err
}

func (p *Playlist) appendSegment(info videolog.SegmentInfo, interval clock.Interval) {
	end, hasKeyframe := min(info.End, interval.End), interval.Contains(info.FirstKeyframe)
	if count := len(p.MediaSegments); count > 0 && p.MediaSegments[count-1].End == info.Start {
		last := &p.MediaSegments[count-1]
		if !hasKeyframe || info.FirstKeyframe.Sub(last.Start) < minMediaSegmentDuration {
			last.End = end
			return
		}
		last.End = info.FirstKeyframe
	}
	if hasKeyframe {
		p.MediaSegments = append(p.MediaSegments, clock.Interval{Start: info.FirstKeyframe, End: end})
	}
}

// Encode writes the playlist. buildURI returns the URI of a media segment.
func (p Playlist) Encode(output io.Writer, initURI string, buildURI func(clock.Interval) string) error {
	longest := time.Second
	for _, interval := range p.MediaSegments {
		longest = max(longest, interval.End.Sub(interval.Start))
	}
	text := fmt.Appendf(nil,
		"#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		math.Round(longest.Seconds()), p.MediaSequence, p.DiscontinuitySequence)
	if !p.IsLive {
		text = append(text, "#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	text = fmt.Appendf(text, "#EXT-X-MAP:URI=\"%s\"\n", initURI)
	for index, interval := range p.MediaSegments {
		followsGap := index > 0 && p.MediaSegments[index-1].End != interval.Start
		if followsGap {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if index == 0 || followsGap {
			text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", interval.Start.Std().Format("2006-01-02T15:04:05.000Z"))
		}
		text = fmt.Appendf(text, "#EXTINF:%.6f,\n%s\n", interval.End.Sub(interval.Start).Seconds(), buildURI(interval))
	}
	if !p.IsLive {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	_, err := output.Write(text)
	return err
}
