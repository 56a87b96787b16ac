package video

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// liveStartOffset gives a player three media segments at once, which it needs in order to start.
	liveStartOffset = 3 * time.Second
	liveWindow      = 30 * time.Second
)

// LiveAnchor is where a live view began. It is part of the view's URL, so that every gateway numbers
// the media segments alike and none keeps state for a viewer.
type LiveAnchor struct {
	Origin clock.Time
	Epoch  uint32
}

// FindLiveAnchor returns the anchor of a live view that starts now and shows nothing before earliest.
func (l *Library) FindLiveAnchor(ctx context.Context, camera string, earliest clock.Time) (LiveAnchor, error) {
	coverage, err := l.listRuns(ctx, camera, clock.Interval{Start: earliest, End: clock.MaxTime})
	if err != nil {
		return LiveAnchor{}, err
	} else if len(coverage.Runs) == 0 {
		return LiveAnchor{}, cmp.Or(checkAvailable(coverage.Missing), mp4mux.ErrNoFrames)
	}
	run := coverage.Runs[len(coverage.Runs)-1]
	origin, err := l.FindPlaylistStart(ctx, camera, max(run.Start, run.End.Add(-liveStartOffset)))
	return LiveAnchor{Origin: max(origin, run.Start, earliest), Epoch: run.Epoch}, err
}

// BuildLivePlaylist returns the newest acknowledged video. Each stored segment is one media segment,
// so the delay does not depend on the camera's GOP. A viewer causes no connection to the camera.
func (l *Library) BuildLivePlaylist(ctx context.Context, camera *cluster.Camera, anchor LiveAnchor) (Playlist, error) {
	coverage, err := l.listRuns(ctx, camera.ID, clock.Interval{Start: anchor.Origin, End: clock.MaxTime})
	if err != nil {
		return Playlist{}, err
	}
	window := clock.Interval{
		Start: max(anchor.Origin, coverage.AcknowledgedUntil.Add(-liveWindow)), End: coverage.AcknowledgedUntil,
	}
	segments, _, err := l.ListSegments(ctx, camera.ID, window, api.MaxPageSize)
	if err != nil {
		return Playlist{}, err
	}
	offsets := computeSequenceOffsets(camera, anchor)
	segments = slices.DeleteFunc(segments, func(info videolog.SegmentInfo) bool {
		_, isNumbered := offsets[info.Epoch]
		return !isNumbered
	})
	if len(segments) == 0 {
		return Playlist{}, cmp.Or(checkAvailable(coverage.Missing), mp4mux.ErrNoFrames)
	}
	playlist := Playlist{
		Origin: anchor.Origin, IsLive: true, MediaSequence: offsets[segments[0].Epoch] + segments[0].Sequence,
	}
	for _, info := range segments {
		playlist.MediaSegments = append(playlist.MediaSegments,
			clock.Interval{Start: max(info.Start, anchor.Origin), End: info.End})
	}
	var previousEnd clock.Time
	for _, run := range coverage.Runs {
		if _, isNumbered := offsets[run.Epoch]; isNumbered && run.Start <= segments[0].Start {
			if previousEnd != 0 && previousEnd != run.Start {
				playlist.DiscontinuitySequence++
			}
			previousEnd = run.End
		}
	}
	return playlist, nil
}

// computeSequenceOffsets returns, for each epoch of a live view, the number of segments before it.
// Imported video is left out: it would be inserted behind the live edge and renumber what follows.
func computeSequenceOffsets(camera *cluster.Camera, anchor LiveAnchor) map[uint32]uint64 {
	offsets := map[uint32]uint64{}
	var segmentCount uint64
	for _, epoch := range camera.Epochs {
		if epoch.Import || epoch.Number < anchor.Epoch {
			continue
		}
		offsets[epoch.Number] = segmentCount
		if epoch.Seal == nil {
			break
		}
		segmentCount += epoch.Seal.LastSequence
	}
	return offsets
}
