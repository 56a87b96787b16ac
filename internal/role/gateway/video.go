package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	inFlightPollInterval = 100 * time.Millisecond
	// importWait is the age up to which a request waits for a gap to be filled.
	importWait = 2 * gapindex.InFlightTimeout
	// maxExportWait lets a script that an alert starts ask for the seconds after it. A later end means "until now".
	maxExportWait = 30 * time.Second
)

// playbackService serves recorded video as files, playlists and signed evidence, and the links to them.
type playbackService struct {
	env            *node.Env
	control        *controlclient.Client
	reader         limitedReader
	library        *video.Library
	auth           *auth.Service
	authorizer     *authorizer
	auditor        *auditor
	streams        *streamSender
	eventReader    *eventReader
	recordings     *recordingIndex
	alerts         *alertService
	live           *liveService
	proxy          *cellProxy
	servedVersions *lru.Cache[versionKey, string] // ETags of video.mp4
	maskingSlots   chan struct{}
}

func (s *playbackService) addRoutes(routes *router) {
	s.addVideoRoutes(routes)
	s.addHLSRoutes(routes)
	s.addCaseRoutes(routes)
	s.addLinkRoutes(routes)
	s.addEvidenceRoutes(routes)
	s.addMaskedEvidenceRoutes(routes)
	s.addAlertClipRoutes(routes)
	s.addKeyframeRoutes(routes)
}

func (s *playbackService) addVideoRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "export_video", method: http.MethodGet, path: "/cameras/{id}/video.mp4", role: auth.RoleViewer, acceptsLink: true,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Stream an interval as one MP4 file, from the keyframe at or before start and across gaps",
	}, "video/mp4", s.writeVideo)
	addStreamRoute(routes, route{
		id: "read_segment", method: http.MethodGet, path: "/cameras/{id}/segments/{segment_id}", role: auth.RoleViewer,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Read a segment's bytes, in which the camera's NAL units are unchanged",
	}, "application/octet-stream", s.readSegment)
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
func (s *playbackService) parseVideoInterval(call *request, query RangeQuery) (clock.Interval, error) {
	interval, err := query.parseInterval()
	if err == nil {
		interval, err = s.limitVideoToSites(call, interval)
	}
	if err != nil {
		return interval, err
	}
	interval.Start = max(interval.Start, call.camera.AdmittedAt)
	now := s.env.Clock.Now()
	call.isUntilNow = interval.End > now
	interval.End = max(min(interval.End, now), interval.Start)
	call.auditDetail = describeInterval(interval)
	if interval.Start == interval.End {
		return interval, nil
	}
	if link := call.link; link != nil && interval.Start < link.Interval.Start && link.Interval.End != clock.MaxTime {
		// The link's first keyframe was unknown if it was created before that was acknowledged.
		link.Interval.Start, err = s.library.FindPlaylistStart(call, call.camera.ID, link.Interval.Start,
			call.earliestVideoTime)
		if err != nil {
			return interval, err
		}
	}
	return interval, call.checkLinkScope(interval)
}

// parseExportInterval is parseVideoInterval, after waiting for an end that is at most maxExportWait away.
func (s *playbackService) parseExportInterval(call *request, query RangeQuery) (clock.Interval, error) {
	if requested, err := query.parseInterval(); err == nil && requested.End <= s.env.Clock.Now().Add(maxExportWait) {
		concurrency.Sleep(call, requested.End.Sub(s.env.Clock.Now()))
		if camera, found := s.control.GetCamera(call.camera.ID); found { // It may have left the caller's sites meanwhile.
			call.camera = camera
		}
	}
	return s.parseVideoInterval(call, query)
}

// streamCompleteVideo is streamVideo for a response that cannot state what it lacks. It fails while video before a
// past end may be pending.
func (s *playbackService) streamCompleteVideo(call *request, interval clock.Interval,
	write func(*bulkWriter, videolog.Coverage) error) error {
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		stored, err := s.recordings.findStoredVideo(call, interval)
		if err != nil || stored.pendingError != nil && !call.isUntilNow {
			return cmp.Or(err, stored.pendingError)
		}
		return stored.convertAbsence(write(output, stored.Coverage))
	})
}

func (s *playbackService) writeVideo(call *request, input *VideoQuery) error {
	interval, err := s.parseExportInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	return s.streamCompleteVideo(call, interval, func(output *bulkWriter, coverage videolog.Coverage) error {
		requested, _ := input.parseInterval()
		isFixed := requested.Start != 0 && requested.End == interval.End
		file, err := s.library.OpenFile(call, call.camera.ID, interval, call.earliestVideoTime)
		if errors.Is(err, video.ErrChanged) { // Its first segment has just expired.
			file, err = s.library.OpenFile(call, call.camera.ID, interval, call.earliestVideoTime)
		}
		if err != nil {
			return err
		}
		if isFixed && coverage.AcknowledgedUntil < interval.End {
			if err := s.storeProvisionalVersion(call, file, interval); err != nil {
				return err
			}
		}
		call.writer.Header().Set("Content-Disposition",
			`inline; filename="`+buildExportName(call.camera.ID, interval)+`.mp4"`)
		offset, length := writeFileHeader(call, file, isFixed && s.matchVersion(call, file, interval, coverage))
		if length == 0 {
			return nil
		}
		return file.WriteRange(call, output, offset, length)
	})
}

// writeFileHeader answers the call's conditions and range, and returns the part of file that must follow. Unless
// isSameVersion, the caller may have other bytes from the same URL, so a range needs If-Range.
func writeFileHeader(call *request, file *video.File, isSameVersion bool) (offset, length int64) {
	head := call.httpRequest.Clone(call)
	head.Method = http.MethodHead
	if strings.Contains(head.Header.Get("Range"), ",") || !isSameVersion && head.Header.Get("If-Range") == "" {
		head.Header.Del("Range")
	}
	call.writer.Header().Set("ETag", file.ETag)
	content := io.NewSectionReader(nil, 0, file.Size)
	http.ServeContent(call.writer, head, "", time.Time{}, content)
	if call.writer.status < http.StatusMultipleChoices {
		offset, _ = content.Seek(0, io.SeekCurrent)
		length, _ = strconv.ParseInt(call.writer.Header().Get("Content-Length"), 10, 64)
	}
	return offset, length
}

// buildExportName needs no escaping: a camera ID is safe in a header and in a file name.
func buildExportName(cameraID string, interval clock.Interval) string {
	return cameraID + "_" + interval.Start.Std().Format("20060102T150405Z")
}

func describeInterval(interval clock.Interval) string {
	return fmt.Sprintf("%s to %s", interval.Start, interval.End)
}

type readSegmentInput struct {
	CameraPath
	SegmentID string `path:"segment_id"`
}

// readSegment bypasses the playback cache: its callers read each segment once, and would evict
// what players share.
func (s *playbackService) readSegment(call *request, input *readSegmentInput) error {
	epoch, sequence, err := segment.ParseID(input.SegmentID)
	if err != nil {
		return newProblem(http.StatusNotFound, "%.300s", err.Error())
	}
	return s.streams.videoSlots.runInSlot(call, func() error {
		ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
		defer cancel()
		stored, err := s.reader.ReadSegment(ctx, call.camera.ID, epoch, sequence)
		if err != nil {
			return err
		}
		defer stored.Body.Release()
		if err := s.authorizeSegment(call, stored.Header); err != nil {
			return err
		}
		return s.streams.writeBulk(call, stored.Body.Bytes)
	})
}

// authorizeSegment checks the sites in which a segment of the call's camera was recorded, and sets the audit detail.
func (s *playbackService) authorizeSegment(call *request, header segment.Header) error {
	if err := call.checkRecordedInSites(header.Interval()); err != nil {
		return err
	}
	if call.auditDetail = describeNearbyVideo(header.Start); s.auditor.allowItemEntry(call) {
		call.auditDetail = describeInterval(header.Interval())
	}
	return nil
}
