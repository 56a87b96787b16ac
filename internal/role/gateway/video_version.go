package gateway

import (
	"context"
	"encoding/json"
	"hash/maphash"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	servedVersionCount = 1 << 16
	// maxFrameDelay exceeds the time for which a capture node accepts the frames of a silent connection.
	maxFrameDelay = 2 * time.Minute
	// provisionalVersionPrefix is between the interval and the ETag in the detail of an audit entry.
	provisionalVersionPrefix = ", provisional version "
)

var playerSeed = maphash.MakeSeed()

// versionKey names the first version that a gateway served for an interval or, with a player, the one which that opened.
type versionKey struct {
	camera   string
	interval clock.Interval
	player   uint64
}

// matchVersion records the version of file, and reports whether the bytes that the caller may already have of it are
// of that version. A player starts each playback with a range at byte 0, and sends no If-Range when it seeks.
func (s *playbackService) matchVersion(call *request, file *video.File, interval clock.Interval,
	coverage videolog.Coverage) bool {
	key := versionKey{camera: call.camera.ID, interval: interval}
	firstETag, wasServed, _ := s.servedVersions.PeekOrAdd(key, file.ETag)
	key.player = maphash.Comparable(playerSeed, [...]string{
		call.principal.Name, call.getClientAddress(), call.httpRequest.UserAgent(), call.httpRequest.URL.RawQuery,
	})
	if strings.HasPrefix(call.httpRequest.Header.Get("Range"), "bytes=0-") {
		s.servedVersions.Add(key, file.ETag)
	}
	if openedETag, found := s.servedVersions.Get(key); found {
		return openedETag == file.ETag
	}
	return (!wasServed || firstETag == file.ETag) && !s.mayHaveChanged(call, file, interval, coverage)
}

// mayHaveChanged reports whether another gateway may have served other bytes for interval: before its end, or before
// video was added to it or removed from it.
func (s *playbackService) mayHaveChanged(call *request, file *video.File, interval clock.Interval,
	coverage videolog.Coverage) bool {
	expiryTime := s.control.GetSettings().ResolveCamera(&call.camera).GetLatestExpiryTime()
	mayLackKeyframe := file.GetStart() > interval.Start && interval.Start.Add(-maxLiveAge) < expiryTime
	if mayLackKeyframe || len(coverage.Missing) > 0 || slices.ContainsFunc(coverage.Runs, func(run segment.Run) bool {
		epoch, found := call.camera.GetEpoch(run.Epoch)
		return !found || epoch.Import
	}) {
		return true
	}
	if header := call.httpRequest.Header; header.Get("Range") == "" || header.Get("If-Range") != "" {
		return false // The result has no effect.
	}
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	return s.mayHaveOtherExport(ctx, call, file, interval)
}

// storeProvisionalVersion precedes a file that ends before interval does. While the camera's connection can still deliver
// the rest, it stores the version in the call's audit entry, where every gateway finds it.
func (s *playbackService) storeProvisionalVersion(call *request, file *video.File, interval clock.Interval) error {
	if s.env.Clock.Now().Sub(interval.End) > maxFrameDelay {
		return nil
	}
	call.auditDetail = describeInterval(interval) + provisionalVersionPrefix + file.ETag
	if err := s.auditor.storeView(call); err != nil {
		return newProblem(http.StatusServiceUnavailable, "late frames of camera %q can change this file until %s, and the "+
			"event group has not stored its version: retry, or omit end: %v", call.camera.ID, interval.End.Add(maxFrameDelay), err)
	}
	return nil
}

// mayHaveOtherExport reports whether an export from the start of interval was answered before its end, and so may have
// been this URL with the meaning "until now", or whether interval had another provisional version than file.
func (s *playbackService) mayHaveOtherExport(ctx context.Context, call *request, file *video.File, interval clock.Interval) bool {
	searched := clock.Interval{Start: interval.Start, End: interval.End.Add(2 * maxFrameDelay)}
	events, err := s.eventReader.listAllEvents(ctx, eventlog.ListOptions{
		Type: cluster.EventAudit, Cameras: []string{call.camera.ID}, Interval: searched,
		Labels: [][]eventlog.Label{makeLabels(eventlog.ActionField, call.route.id)},
	})
	return err != nil || slices.ContainsFunc(events, func(event cluster.Event) bool {
		var entry api.AuditEntry
		if json.Unmarshal(event.Data, &entry) != nil {
			return true
		}
		etag, isProvisional := strings.CutPrefix(entry.Detail, describeInterval(interval)+provisionalVersionPrefix)
		return entry.Action == call.route.id && (isProvisional && etag != file.ETag ||
			event.Time < interval.End && strings.HasPrefix(entry.Detail, interval.Start.String()))
	})
}
