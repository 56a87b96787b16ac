package gateway

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const servedVersionCount = 1 << 16

var playerSeed = maphash.MakeSeed()

// versionKey names the first version that a gateway served for an interval or, with a player, the one which that opened.
type versionKey struct {
	camera   string
	interval clock.Interval
	player   uint64
}

// matchVersion records the version of file, and reports whether the bytes that the caller may already have of it are
// of that version. A player starts each playback with a range at byte 0, and sends no If-Range when it seeks.
func (s *server) matchVersion(call *request, file *video.File, interval clock.Interval,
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

// mayHaveChanged reports whether video was added to interval or removed from it after its end, when another gateway may
// already have served it.
func (s *server) mayHaveChanged(call *request, file *video.File, interval clock.Interval,
	coverage videolog.Coverage) bool {
	expiryTime := s.control.GetSettings().GetLatestExpiryTime()
	mayLackKeyframe := file.GetStart() > interval.Start && interval.Start.Add(-maxLiveAge) < expiryTime
	return mayLackKeyframe || len(coverage.Missing) > 0 || slices.ContainsFunc(coverage.Runs, func(run segment.Run) bool {
		epoch, found := call.camera.GetEpoch(run.Epoch)
		return !found || epoch.Import
	})
}
