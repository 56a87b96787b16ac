package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	playlistContentType = "application/vnd.apple.mpegurl"
	// maxLiveAge is how far back a live view may start. It covers the longest GOP.
	maxLiveAge          = 70 * time.Second
	maxPlaylistDuration = 6 * time.Hour
	// maxMediaSegmentDuration covers the longest GOP. It keeps the audit log meaningful: longer
	// intervals go through routes that log them.
	maxMediaSegmentDuration = 10 * time.Minute
)

func (s *playbackService) addHLSRoutes(routes *router) {
	declare := func(id, path, summary string) route {
		return route{
			id: id, method: http.MethodGet, path: path, summary: summary, role: auth.RoleViewer, acceptsLink: true,
			auditsView: id != "read_hls_init", servesRecordings: id != "view_live",
		}
	}
	addStreamRoute(routes, declare("view_recording", "/cameras/{id}/video.m3u8", "Play an interval of at most 6 hours as HLS"),
		playlistContentType, s.writePlaylist)
	addStreamRoute(routes, declare("view_live", "/cameras/{id}/live.m3u8", "Play the newest recorded video as live HLS"),
		playlistContentType, s.writeLivePlaylist)
	addStreamRoute(routes,
		declare("read_hls_init", "/cameras/{id}/hls/init.mp4", "Get the initialization section that a playlist names"),
		"video/mp4", s.writeInitSection)
	addStreamRoute(routes, declare("read_hls_segment", "/cameras/{id}/hls/segment.m4s",
		"Get a media segment that a playlist names"),
		"video/mp4", s.writeMediaSegment)
}

func (s *playbackService) writePlaylist(call *request, input *VideoQuery) error {
	interval, err := s.parseVideoInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	if duration := interval.End.Sub(interval.Start); duration > maxPlaylistDuration {
		return newFieldProblem("query.end", input.End, fmt.Sprintf("the interval lasts %s: use an end at most %s after start",
			duration, maxPlaylistDuration))
	}
	// A player reloads a playlist whose end is in the future. The requested end gives every reload the same entry.
	if requested, err := input.parseInterval(); err == nil && requested.End != clock.MaxTime {
		call.auditDetail = describeInterval(clock.Interval{Start: interval.Start, End: requested.End})
	}
	return s.streamCompleteVideo(call, interval, func(output *bulkWriter, _ videolog.Coverage) error {
		playlist, err := s.library.BuildPlaylist(call, call.camera.ID, interval, call.earliestVideoTime)
		if err != nil {
			return err
		}
		return encodePlaylist(output, playlist, input.LinkQuery)
	})
}

type livePlaylistInput struct {
	CameraPath
	LinkQuery
	Origin int64  `query:"origin" minimum:"0" doc:"Set by the gateway in the playlist's own URL."`
	Epoch  uint32 `query:"epoch" doc:"Set by the gateway in the playlist's own URL."`
	Target uint16 `query:"target" doc:"Set by the gateway in the playlist's own URL."`
}

// writeLivePlaylist first replies with a master playlist, whose one variant carries the anchor.
func (s *playbackService) writeLivePlaylist(call *request, input *livePlaylistInput) error {
	now := s.env.Clock.Now()
	recent := clock.Interval{Start: now.Add(-maxLiveAge), End: now}
	if input.Origin != 0 {
		recent.Start = clock.Time(input.Origin)
	}
	if err := call.checkLinkScope(clock.Interval{Start: recent.Start, End: clock.MaxTime}); err != nil {
		return err
	}
	return s.streams.streamVideo(call, recent, func(output *bulkWriter) error {
		if input.Origin != 0 {
			playlist, err := s.library.BuildLivePlaylist(call, &call.camera, video.LiveAnchor{
				Origin: recent.Start, Epoch: input.Epoch, TargetDuration: time.Duration(input.Target) * time.Second,
			}, now)
			if err != nil {
				return err
			}
			return encodePlaylist(output, playlist, input.LinkQuery)
		}
		anchor, err := s.findLiveAnchor(call, recent)
		if err == nil {
			_, err = fmt.Fprintf(output, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=%.0f\nlive.m3u8?origin=%d&epoch=%d&target=%d%s\n",
				call.camera.Spec.BitrateMbps*1e6, anchor.Origin, anchor.Epoch, anchor.TargetDuration/time.Second, input.formatSuffix())
		}
		return err
	})
}

// findLiveAnchor returns mp4mux.ErrNoFrames only if the camera's owner has no video of recent either.
func (s *playbackService) findLiveAnchor(call *request, recent clock.Interval) (video.LiveAnchor, error) {
	permitted, err := s.limitLiveVideoToSites(call, recent)
	if err != nil || permitted.Start == permitted.End {
		return video.LiveAnchor{}, cmp.Or(err, mp4mux.ErrNoFrames)
	}
	anchor, err := s.library.FindLiveAnchor(call, call.camera.ID, permitted.Start)
	if errors.Is(err, mp4mux.ErrNoFrames) {
		err = cmp.Or(s.recordings.checkAcknowledged(call, permitted, videolog.Coverage{}), err)
	}
	return anchor, err
}

func encodePlaylist(output *bulkWriter, playlist video.Playlist, link LinkQuery) error {
	suffix := link.formatSuffix()
	buildInitURI := func(part video.MediaSegment) string {
		if part.Parameters != nil { // The URI then stays the same in each reload of a live playlist.
			return "hls/init.mp4?parameters=" + encodeParameters(part.Parameters) + suffix
		}
		return fmt.Sprintf("hls/init.mp4?start=%s&end=%s%s", part.Start, part.End, suffix)
	}
	return playlist.Encode(output, buildInitURI, func(part video.MediaSegment) string {
		return fmt.Sprintf("hls/segment.m4s?start=%s&end=%s&origin=%d&starts_decoding=%t%s", part.Start, part.End,
			playlist.Origin,
			part.StartsDecoding, suffix)
	})
}

func encodeParameters(parameters *media.Parameters) string {
	encoded, _ := json.Marshal(parameters) // It holds only bytes.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// formatSuffix passes the signature on to the URLs in a playlist.
func (q LinkQuery) formatSuffix() string {
	if q.Signature == "" {
		return ""
	}
	return "&" + signatureParameter + "=" + url.QueryEscape(q.Signature)
}

type initSectionInput struct {
	VideoQuery
	Parameters string `query:"parameters" maxLength:"32768" doc:"Set by the gateway in a playlist, instead of start and end."`
}

func (s *playbackService) writeInitSection(call *request, input *initSectionInput) error {
	if input.Parameters != "" {
		var parameters media.Parameters
		encoded, _ := base64.RawURLEncoding.DecodeString(input.Parameters)
		if json.Unmarshal(encoded, &parameters) != nil {
			return newFieldProblem("query.parameters", nil, "use a URL from a playlist")
		}
		return mp4mux.WriteInit(call.writer, &parameters)
	}
	interval, err := s.parseVideoInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		parameters, err := s.library.FindParameters(call, call.camera.ID, interval)
		if err != nil {
			return err
		}
		return mp4mux.WriteInit(output, parameters)
	})
}

type mediaSegmentInput struct {
	VideoQuery
	Origin         int64 `query:"origin" required:"true" minimum:"0" doc:"The capture time of media time zero, in Unix nanoseconds."`
	StartsDecoding bool  `query:"starts_decoding" doc:"Omit the frames that refer to earlier video."`
}

func (s *playbackService) writeMediaSegment(call *request, input *mediaSegmentInput) error {
	interval, err := s.parseVideoInterval(call, input.RangeQuery)
	origin := clock.Time(input.Origin)
	switch {
	case err != nil:
		return err
	case origin > interval.Start:
		return newFieldProblem("query.origin", input.Origin, "it is after start: use a URL from a playlist")
	case interval.End.Sub(interval.Start) > maxMediaSegmentDuration:
		return newFieldProblem("query.end", input.End,
			fmt.Sprintf("it is more than %s after start: use a URL from a playlist", maxMediaSegmentDuration))
	}
	if requested, _ := input.parseInterval(); interval.Start == call.camera.AdmittedAt {
		// A camera can start its first session with a keyframe that it captured before the admission.
		interval.Start = max(requested.Start, origin, interval.End.Add(-maxMediaSegmentDuration))
	}
	if err := call.checkLinkScope(interval); err != nil {
		return err
	}
	call.auditDetail = describeNearbyVideo(interval.Start)
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		return s.library.WriteMediaSegment(call, output, call.camera.ID,
			video.MediaSegment{Interval: interval, StartsDecoding: input.StartsDecoding}, origin)
	})
}

// describeNearbyVideo returns an audit detail that stands for many short downloads.
func describeNearbyVideo(start clock.Time) string {
	return "video near " + start.Std().Truncate(maxMediaSegmentDuration).Format(time.RFC3339)
}
