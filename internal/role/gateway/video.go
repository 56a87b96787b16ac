package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *server) addVideoRoutes() {
	addStreamRoute(s, route{
		id: "export_video", method: http.MethodGet, path: "/cameras/{id}/video.mp4", role: auth.RoleViewer, acceptsLink: true,
		auditsView: true,
		summary:    "Stream an interval as one MP4 file, from the keyframe at or before start and across gaps",
	}, "video/mp4", s.writeVideo)
}

// LinkQuery documents the parameter with which a signed link authenticates.
type LinkQuery struct {
	Signature string `query:"signature" doc:"From POST /cameras/{id}/playback-links. It replaces the Authorization header."`
}

// VideoQuery selects an interval of one camera's video.
type VideoQuery struct {
	CameraPath
	RangeQuery
	LinkQuery
}

// parseVideoInterval returns the part of the interval in which the camera can have video, checks it
// against the call's link and notes it for the audit log. It can be empty.
func (s *server) parseVideoInterval(call *request, query RangeQuery) (clock.Interval, error) {
	interval, err := query.parseInterval()
	if err != nil {
		return interval, err
	}
	interval.Start = max(interval.Start, call.camera.AdmittedAt)
	interval.End = max(min(interval.End, s.env.Clock.Now()), interval.Start)
	call.auditDetail = describeInterval(interval)
	if interval.Start == interval.End {
		return interval, nil
	}
	return interval, call.checkLinkScope(interval)
}

func (s *server) writeVideo(call *request, input *VideoQuery) error {
	interval, err := s.parseVideoInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	call.writer.Header().Set("Content-Disposition", `inline; filename="`+buildExportName(call.camera.ID, interval)+`.mp4"`)
	return s.streamVideo(call, interval, func(output *bulkWriter) error {
		_, err := s.library.WriteMP4(call, output, call.camera.ID, interval)
		return err
	})
}

// buildExportName needs no escaping: a camera ID is safe in a header and in a file name.
func buildExportName(cameraID string, interval clock.Interval) string {
	return cameraID + "_" + interval.Start.Std().Format("20060102T150405Z")
}

// streamVideo calls write within the limits of a video stream, and explains an interval without video.
func (s *server) streamVideo(call *request, interval clock.Interval, write func(*bulkWriter) error) error {
	err := s.videoSlots.runInSlot(call, func() error {
		output := s.newBulkWriter(call)
		defer output.Close()
		if s.config.VideoStreamMbps > 0 {
			output.bandwidth.SetLimit(rate.Limit(s.config.VideoStreamMbps * 1e6 / 8))
		}
		return write(output)
	})
	if errors.Is(err, http.ErrBodyNotAllowed) {
		return nil // HEAD stops at the first byte
	}
	if errors.Is(err, mp4mux.ErrNoFrames) {
		return newProblem(http.StatusNotFound,
			"camera %q has no video from %s: see GET /cameras/%[1]s/gaps for the cause, and choose another start and end",
			call.camera.ID, describeInterval(interval))
	}
	return err
}

func describeInterval(interval clock.Interval) string {
	return fmt.Sprintf("%s to %s", interval.Start, interval.End)
}
