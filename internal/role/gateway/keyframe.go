package gateway

import (
	"bytes"
	"net/http"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/videolog"
)

// startTimeHeader has the capture time of an MP4 file's media time zero.
const startTimeHeader = "Faircam-Start-Time"

func (s *playbackService) addKeyframeRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "view_keyframe", method: http.MethodGet, path: "/cameras/{id}/keyframe.mp4", role: auth.RoleViewer,
		auditsView: true, servesRecordings: true,
		summary: "Get only the keyframe at or before a time, for reverse and fast play; " + startTimeHeader + " has its own",
	}, "video/mp4", s.writeKeyframe)
}

type keyframeInput struct {
	CameraPath
	Time string `query:"time" required:"true" doc:"RFC 3339."`
}

func (s *playbackService) writeKeyframe(call *request, input *keyframeInput) error {
	instant, err := parseTime("query.time", input.Time, 0)
	if err != nil {
		return err
	}
	instant = min(instant, clock.MaxTime-1)
	interval, err := s.parseVideoInterval(call, RangeQuery{Start: instant.String(), End: (instant + 1).String()})
	if err != nil {
		return err
	}
	call.auditDetail = describeNearbyVideo(interval.Start)
	return s.streamCompleteVideo(call, interval, func(output *bulkWriter, _ videolog.Coverage) error {
		var file bytes.Buffer
		start, err := s.library.WriteKeyframe(call, &file, call.camera.ID, interval, call.earliestVideoTime)
		if err == nil {
			call.writer.Header().Set(startTimeHeader, start.String())
			_, err = output.Write(file.Bytes())
		}
		return err
	})
}
