package gateway

import (
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/videolog"
)

func (s *timelineService) addSegmentRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_segments", method: http.MethodGet, path: "/cameras/{id}/segments", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "List the acknowledged segments that overlap an interval, in order",
	}, s.listSegments)
}

type cameraListInput struct {
	CameraPath
	RangeQuery
	PageQuery
}

// parseRemainingInterval returns the part of the interval after the cursor, which is a time.
func (input *cameraListInput) parseRemainingInterval(call *request) (clock.Interval, error) {
	interval, err := input.parseRecordedInterval(call)
	if err != nil {
		return interval, err
	}
	position, err := decodeCursor[clock.Time](call, input.Cursor)
	if position != nil {
		interval.Start = min(max(interval.Start, *position), interval.End)
	}
	return interval, err
}

func (s *timelineService) listSegments(call *request, input *cameraListInput) (*jsonReply[api.Page[api.Segment]], error) {
	interval, err := input.parseRemainingInterval(call)
	if err != nil {
		return nil, err
	}
	segments, next, err := s.library.ListSegments(call, call.camera.ID, interval, min(input.Limit, unreservedItemCount))
	if next != 0 && input.Limit > unreservedItemCount {
		// The short page is read again, so that a request holds no segments while it waits.
		if err := s.lists.reserveListItems(call, input.Limit); err != nil {
			return nil, err
		}
		segments, next, err = s.library.ListSegments(call, call.camera.ID, interval, input.Limit)
		s.lists.releaseListItems(call, input.Limit-len(segments))
	} else if err == nil {
		err = s.lists.reserveShortList(call, len(segments))
	}
	if err == nil {
		err = s.recordings.checkNoneIsOnFailedDisks(&call.camera, segments)
	}
	if err != nil {
		return nil, err
	}
	page := api.Page[videolog.SegmentInfo]{Items: segments}
	if next != 0 {
		page.NextCursor = encodeCursor(call, next)
	}
	return replyWithPage(page, func(info videolog.SegmentInfo) api.Segment {
		converted := convertSegment(info.Header, info.Machines)
		converted.ParityMachines = info.Machines[len(info.Machines)-len(info.ParityNodes):]
		return converted
	})
}

func convertSegment(header segment.Header, machines []string) api.Segment {
	return api.Segment{
		ID: segment.FormatID(header.Epoch, header.Sequence), Camera: header.Camera,
		Start: header.Start.Std(), End: header.End.Std(), Size: int64(header.Size), CRC32C: header.CRC32C, Machines: machines,
		TimeErrorMillis: header.GetTimeError().Milliseconds(), Unverified: header.IsUnverified, FromSDCard: header.IsFromCard,
	}
}
