package gateway

import (
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/videolog"
)

// alertClipMargin covers the offset between a camera's two streams, and the frames that a B-frame refers to.
const alertClipMargin = 300 * time.Millisecond

func (s *playbackService) addAlertClipRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "view_snapshot_frame", method: http.MethodGet, path: "/alerts/{alert_id}/frame.mp4", role: auth.RoleViewer,
		auditsView: true,
		summary:    "Get the recorded frame of an alert, from the keyframe before it, whose time is in Faircam-Start-Time",
	}, "video/mp4", s.writeAlertClip)
}

func (s *playbackService) writeAlertClip(call *request, input *AlertPath) error {
	event, err := s.alerts.findAlert(call, input.AlertID)
	if err != nil {
		return err
	}
	if event.Import != nil {
		call.cell = cluster.GetCellPrefix(event.Camera)
		return s.proxy.forwardCall(call)
	}
	interval := clock.Interval{Start: event.Time, End: event.Time.Add(alertClipMargin)}
	if !call.principal.HasAllSites() {
		if interval, err = s.limitVideoToSites(call, interval); err != nil {
			return err
		} else if interval.Start > max(event.Time, call.camera.AdmittedAt) {
			return newProblem(http.StatusForbidden,
				"the keyframe before alert %q was recorded outside the sites of %s: use its snapshot", event.ID, call.principal.Name)
		}
	}
	return s.streamCompleteVideo(call, interval, func(output *bulkWriter, _ videolog.Coverage) error {
		start, err := s.library.FindStart(call, event.Camera, interval.Start, call.earliestVideoTime)
		if err != nil {
			return err
		}
		call.writer.Header().Set(startTimeHeader, start.String())
		_, err = s.library.WriteMP4(call, output, event.Camera, interval, call.earliestVideoTime)
		return err
	})
}
