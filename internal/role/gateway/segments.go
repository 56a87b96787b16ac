package gateway

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func (s *server) addSegmentRoutes() {
	addRoute(s, route{
		id: "list_segments", method: http.MethodGet, path: "/cameras/{id}/segments", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "List the acknowledged segments that overlap an interval, in order",
	}, s.listSegments)
	addStreamRoute(s, route{
		id: "read_segment", method: http.MethodGet, path: "/cameras/{id}/segments/{segment_id}", role: auth.RoleViewer,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Read a segment's bytes, in which the camera's NAL units are unchanged",
	}, "application/octet-stream", s.readSegment)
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

func (s *server) listSegments(call *request, input *cameraListInput) (*jsonReply[api.Page[api.Segment]], error) {
	interval, err := input.parseRemainingInterval(call)
	if err != nil {
		return nil, err
	}
	segments, next, err := s.library.ListSegments(call, call.camera.ID, interval, min(input.Limit, unreservedItemCount))
	if next != 0 && input.Limit > unreservedItemCount {
		// The short page is read again, so that a request holds no segments while it waits.
		if err := s.reserveListItems(call, input.Limit); err != nil {
			return nil, err
		}
		segments, next, err = s.library.ListSegments(call, call.camera.ID, interval, input.Limit)
		s.releaseListItems(call, input.Limit-len(segments))
	} else if err == nil {
		err = s.reserveShortList(call, len(segments))
	}
	if err == nil {
		err = s.checkNoneIsOnFailedDisks(&call.camera, segments)
	}
	if err != nil {
		return nil, err
	}
	page := api.Page[videolog.SegmentInfo]{Items: segments}
	if next != 0 {
		page.NextCursor = encodeCursor(call, next)
	}
	return replyWithPage(page, func(info videolog.SegmentInfo) api.Segment {
		return convertSegment(info.Header, info.Machines)
	})
}

type readSegmentInput struct {
	CameraPath
	SegmentID string `path:"segment_id"`
}

// readSegment bypasses the playback cache: its callers read each segment once, and would evict
// what players share.
func (s *server) readSegment(call *request, input *readSegmentInput) error {
	epoch, sequence, err := segment.ParseID(input.SegmentID)
	if err != nil {
		return newProblem(http.StatusNotFound, "%.300s", err.Error())
	}
	return s.videoSlots.runInSlot(call, func() error {
		ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
		defer cancel()
		stored, err := s.reader.ReadSegment(ctx, call.camera.ID, epoch, sequence)
		if err != nil {
			return err
		}
		defer stored.Body.Release()
		if err := call.checkRecordedInSites(clock.Interval{Start: stored.Start, End: stored.End}); err != nil {
			return err
		}
		if call.auditDetail = describeNearbyVideo(stored.Start); s.auditor.allowItemEntry(call) {
			call.auditDetail = describeInterval(stored.Interval())
		}
		return s.writeBulk(call, stored.Body.Bytes)
	})
}

func convertSegment(header segment.Header, machines []string) api.Segment {
	return api.Segment{
		ID: segment.FormatID(header.Epoch, header.Sequence), Camera: header.Camera,
		Start: header.Start.Std(), End: header.End.Std(), Size: int64(header.Size), CRC32C: header.CRC32C, Machines: machines,
		TimeErrorMillis: header.GetTimeError().Milliseconds(),
	}
}
