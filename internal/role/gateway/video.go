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

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/mp4mux"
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

func (s *server) addVideoRoutes() {
	addStreamRoute(s, route{
		id: exportVideoAction, method: http.MethodGet, path: "/cameras/{id}/video.mp4", role: auth.RoleViewer, acceptsLink: true,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Stream an interval as one MP4 file, from the keyframe at or before start and across gaps",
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
func (s *server) parseExportInterval(call *request, query RangeQuery) (clock.Interval, error) {
	if requested, err := query.parseInterval(); err == nil && requested.End <= s.env.Clock.Now().Add(maxExportWait) {
		concurrency.Sleep(call, requested.End.Sub(s.env.Clock.Now()))
		if camera, found := s.control.GetCamera(call.camera.ID); found { // It may have left the caller's sites meanwhile.
			call.camera = camera
		}
	}
	return s.parseVideoInterval(call, query)
}

// waitForRecorded waits for the part of interval that may still be on its way to the record nodes. It leaves
// errors to the read that follows.
func (s *server) waitForRecorded(ctx context.Context, cameraID string, interval clock.Interval) {
	ctx, cancel := context.WithTimeout(ctx, defaultRouteTimeout)
	defer cancel()
	for s.env.Clock.Now().Sub(interval.End) <= gapindex.InFlightTimeout && interval.Start < interval.End {
		coverage, err := s.reader.ListRuns(ctx, cameraID, clock.Interval{Start: interval.End - 1, End: interval.End})
		if err == nil && (coverage.AcknowledgedUntil >= interval.End || s.isOffline(ctx, cameraID, coverage)) ||
			!concurrency.Sleep(ctx, inFlightPollInterval) {
			return
		}
	}
}

// isOffline reports whether the camera has an open gap, and its owner no video beyond coverage.
func (s *server) isOffline(ctx context.Context, cameraID string, coverage videolog.Coverage) bool {
	if s.env.Clock.Now().Sub(coverage.AcknowledgedUntil) <= gapindex.InFlightTimeout {
		return false
	}
	camera, _ := s.control.GetCamera(cameraID)
	live := s.cameras.GetStatus(ctx, &camera)
	return live.IsReported && live.Status.State == cluster.CameraOffline &&
		!hasVideoAfter(live.Status, coverage.AcknowledgedUntil)
}

// maxSessionOffset bounds the difference between the times that two sessions give one frame, on a usual link.
const maxSessionOffset = 100 * time.Millisecond

// hasVideoAfter reports whether the owner has received frames after logEnd. After a move, its discarded copy of the log's
// last frame can end slightly later. More discarded video counts, because another node may import it.
func hasVideoAfter(status *cluster.CameraStatus, logEnd clock.Time) bool {
	excess := clock.Interval{Start: logEnd, End: status.ReceivedUntil}
	return excess.End > excess.Start &&
		(excess.End.Sub(excess.Start) > maxSessionOffset || len(clock.SubtractIntervals(excess, status.UnheldIntervals)) > 0)
}

// checkAcknowledged fails while the camera's owner may have video of interval that is not yet readable.
func (s *server) checkAcknowledged(call *request, interval clock.Interval, coverage videolog.Coverage) error {
	if coverage.AcknowledgedUntil >= interval.End || interval.Start == interval.End {
		return nil
	}
	start := max(coverage.AcknowledgedUntil, interval.Start)
	live := s.cameras.GetStatus(call, &call.camera)
	// Without a published gap, the rest of interval is still on the camera's link.
	isPending := hasVideoAfter(live.Status, start) || live.Status.State == cluster.CameraRecording ||
		live.Status.IsGapTentative
	if live.IsReported && isPending || !live.IsReported && s.feed.IsSilent(call.camera.Owner) {
		return newPendingVideoProblem(call.camera.ID, start)
	}
	return nil
}

// storedVideo is what the record nodes have of an interval.
type storedVideo struct {
	videolog.Coverage
	// pendingHoles are the parts of the interval that a capture node may still fill.
	pendingHoles []clock.Interval
	// pendingError is nil if there are none.
	pendingError error
}

// findStoredVideo must precede the read of interval, because video can be acknowledged between the two. It waits for
// the import that follows a recent change of owner.
func (s *server) findStoredVideo(call *request, interval clock.Interval) (storedVideo, error) {
	s.waitForRecorded(call, call.camera.ID, interval)
	for {
		stored, isImporting, err := s.readStoredVideo(call, interval)
		if !isImporting || !concurrency.Sleep(call, inFlightPollInterval) {
			return stored, err
		}
	}
}

func (s *server) readStoredVideo(call *request, interval clock.Interval) (stored storedVideo, isImporting bool, err error) {
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	if stored.Coverage, err = s.reader.ListRuns(ctx, call.camera.ID, interval); err != nil {
		return stored, false, err
	}
	if stored.pendingError = s.checkAcknowledged(call, interval, stored.Coverage); stored.pendingError != nil {
		tailStart := max(stored.AcknowledgedUntil, interval.Start)
		stored.pendingHoles, interval.End = []clock.Interval{{Start: tailStart, End: interval.End}}, tailStart
	}
	if holes := s.listPendingHoles(ctx, call.camera.ID, interval, stored.Coverage); len(holes) > 0 {
		stored.pendingHoles = append(holes, stored.pendingHoles...)
		stored.pendingError = newPendingVideoProblem(call.camera.ID, holes[0].Start)
		isImporting = s.env.Clock.Now().Sub(holes[0].End) < importWait
	}
	return stored, isImporting, nil
}

// convertAbsence replaces mp4mux.ErrNoFrames while video of the interval may be pending.
func (v storedVideo) convertAbsence(err error) error {
	if errors.Is(err, mp4mux.ErrNoFrames) {
		return cmp.Or(v.pendingError, err)
	}
	return err
}

// streamCompleteVideo is streamVideo for a response that cannot state what it lacks. It fails while video before a
// past end may be pending.
func (s *server) streamCompleteVideo(call *request, interval clock.Interval,
	write func(*bulkWriter, videolog.Coverage) error) error {
	return s.streamVideo(call, interval, func(output *bulkWriter) error {
		stored, err := s.findStoredVideo(call, interval)
		if err != nil || stored.pendingError != nil && !call.isUntilNow {
			return cmp.Or(err, stored.pendingError)
		}
		return stored.convertAbsence(write(output, stored.Coverage))
	})
}

func (s *server) writeVideo(call *request, input *VideoQuery) error {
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
		description := "from " + describeInterval(interval)
		if interval.Start == interval.End { // The limits of the caller's sites or of the recording have left nothing.
			description = "in the requested interval"
		}
		return newProblem(http.StatusNotFound,
			"camera %q has no video %s: see GET /cameras/%[1]s/gaps for the cause, and choose another start and end",
			call.camera.ID, description)
	}
	return err
}

func describeInterval(interval clock.Interval) string {
	return fmt.Sprintf("%s to %s", interval.Start, interval.End)
}
