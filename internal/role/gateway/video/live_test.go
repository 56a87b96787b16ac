package video

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// logReader serves the headers that have not expired. Each segment has one keyframe.
type logReader struct {
	Reader
	headers      []segment.Header
	expiredUntil clock.Time
	missing      videolog.MissingRange // hides its segments
}

func (r *logReader) ListSegments(_ context.Context, _ string, interval clock.Interval,
	_ int) (list videolog.SegmentList, _ error) {
	for _, header := range r.headers {
		if header.Start >= r.expiredUntil && header.Interval().Overlaps(interval) && !r.missing.Contains(header.Start) {
			list.Segments = append(list.Segments, videolog.SegmentInfo{Header: header})
		}
	}
	return list, nil
}

func (r *logReader) ListRuns(ctx context.Context, camera string, interval clock.Interval) (coverage videolog.Coverage,
	_ error) {
	list, err := r.ListSegments(ctx, camera, interval, 0)
	for _, info := range list.Segments {
		coverage.Runs, coverage.AcknowledgedUntil = append(coverage.Runs, info.Run()), info.End
	}
	if interval.Start < r.expiredUntil {
		coverage.Missing = []videolog.MissingRange{
			{Interval: clock.Interval{Start: interval.Start, End: r.expiredUntil}, Cause: cluster.CauseExpired},
		}
	}
	if r.missing.Overlaps(interval) {
		coverage.Missing = append(coverage.Missing, r.missing)
	}
	return coverage, err
}

func (r *logReader) FindKeyframe(ctx context.Context, camera string, t clock.Time) (videolog.SegmentInfo, bool, error) {
	list, err := r.ListSegments(ctx, camera, clock.Interval{Start: t, End: t + 1}, 0)
	if len(list.Segments) == 0 {
		return videolog.SegmentInfo{}, false, err
	}
	return list.Segments[0], true, err
}

func (*logReader) ReadListedSegment(_ context.Context, info videolog.SegmentInfo) (segment.Segment, error) {
	var builder segment.Builder
	builder.AddFrame(media.Frame{
		Time: info.FirstKeyframe, Keyframe: true, Data: []byte{0}, Parameters: &media.Parameters{},
	})
	return builder.Finish(info.Camera, info.Interval()), nil
}

func TestLiveNumbersStayFixedWhileEpochsAndGapsExpire(t *testing.T) {
	const segmentsPerEpoch, retention = 7, 20 * second
	reader, camera, anchor := &logReader{}, &cluster.Camera{}, LiveAnchor{Origin: 100 * second, Epoch: 1}
	library, now := NewLibrary(reader, 1<<20, nil), anchor.Origin
	for index := range 20 * segmentsPerEpoch {
		epoch, sequence := uint32(index/segmentsPerEpoch+1), uint64(index%segmentsPerEpoch+1)
		if sequence == 1 {
			camera.Epochs = append(camera.Epochs, cluster.Epoch{Number: epoch})
		}
		reader.headers = append(reader.headers, segment.Header{
			Epoch: epoch, Sequence: sequence, Start: now, End: now + second, FirstKeyframe: now,
		})
		now += second
		if sequence == segmentsPerEpoch { // A gap follows each epoch.
			camera.Epochs[len(camera.Epochs)-1].Seal, now = &cluster.Seal{LastSequence: sequence, End: now}, now+second
		}
		reader.expiredUntil = now - retention
		if seal := camera.Epochs[0].Seal; seal != nil && seal.End <= reader.expiredUntil {
			camera.Epochs = camera.Epochs[1:]
		}
		playlist, err := library.BuildLivePlaylist(t.Context(), camera, anchor, now)
		require.NoError(t, err)
		firstIndex := index + 1 - len(playlist.MediaSegments)
		require.EqualValues(t, firstIndex+1, playlist.MediaSequence)
		require.Equal(t, firstIndex/segmentsPerEpoch, playlist.DiscontinuitySequence)
	}
	_, err := NewLibrary(reader, 1<<20, nil).BuildLivePlaylist(t.Context(), camera, anchor, now)
	require.ErrorIs(t, err, ErrLiveViewExpired, "a gateway that did not follow the view cannot number it")
}

func (r *logReader) appendSegments(start clock.Time, count int) (end clock.Time) {
	for end = start; end < start+clock.Time(count)*second; end += second {
		r.headers = append(r.headers, segment.Header{
			Epoch: 1, Sequence: uint64(len(r.headers) + 1), Start: end, End: end + second, FirstKeyframe: end,
		})
	}
	return end
}

// buildLivePlaylist returns the playlist of a view that began at 100 s, in the camera's only epoch.
func buildLivePlaylist(t *testing.T, library *Library, now clock.Time) (Playlist, error) {
	camera := &cluster.Camera{Epochs: []cluster.Epoch{{Number: 1}}}
	return library.BuildLivePlaylist(t.Context(), camera, LiveAnchor{Origin: 100 * second, Epoch: 1}, now)
}

func TestGatewayThatCannotSeeALiveViewsPastDoesNotCountItAsAGap(t *testing.T) {
	for cause, expected := range map[cluster.GapCause]error{
		cluster.CauseUnavailable: videolog.ErrUnavailable, cluster.CauseDataLost: ErrLiveViewExpired,
	} {
		reader := &logReader{}
		now, follower := reader.appendSegments(100*second, 100), NewLibrary(reader, 1<<20, nil)
		_, err := buildLivePlaylist(t, follower, now)
		require.NoError(t, err)
		reader.missing = videolog.MissingRange{Interval: clock.Interval{Start: 110 * second, End: 120 * second}, Cause: cause}
		playlist, err := buildLivePlaylist(t, follower, now)
		require.NoError(t, err)
		require.Zero(t, playlist.DiscontinuitySequence)
		_, err = buildLivePlaylist(t, NewLibrary(reader, 1<<20, nil), now)
		require.ErrorIs(t, err, expected)
	}
}

func TestLiveViewCountsAGapThatOutlastsTheRetention(t *testing.T) {
	reader := &logReader{}
	library := NewLibrary(reader, 1<<20, nil)
	_, err := buildLivePlaylist(t, library, reader.appendSegments(100*second, 5))
	require.NoError(t, err)
	reader.expiredUntil = 150 * second
	playlist, err := buildLivePlaylist(t, library, reader.appendSegments(200*second, 5))
	require.NoError(t, err)
	require.Equal(t, 1, playlist.DiscontinuitySequence)
	require.True(t, playlist.MediaSegments[0].StartsDecoding)
}

func TestStaleLivePlaylistFailsOnlyWhileNewerVideoMayExist(t *testing.T) {
	reader := &logReader{}
	end, library := reader.appendSegments(100*second, 5), NewLibrary(reader, 1<<20, nil)
	_, err := buildLivePlaylist(t, library, end+60*second)
	require.NoError(t, err, "the camera is offline")
	reader.missing = videolog.MissingRange{Interval: clock.Interval{Start: end, End: clock.MaxTime}, Cause: cluster.CauseUnavailable}
	_, err = buildLivePlaylist(t, library, end.Add(maxUncertainDelay))
	require.NoError(t, err)
	_, err = buildLivePlaylist(t, library, end.Add(maxUncertainDelay)+1)
	require.ErrorIs(t, err, videolog.ErrUnavailable)
}

func TestContentIncludesTheTimeInWhichASlowCameraShowsItsLastFrame(t *testing.T) {
	reader := &logReader{headers: []segment.Header{
		{Sequence: 1, Start: 10 * second, End: 11 * second, FirstKeyframe: 10 * second},
		{Sequence: 2, Start: 11 * second, End: 13 * second, FirstKeyframe: 12 * second},
	}}
	interval := clock.Interval{Start: 10 * second, End: 11*second + second/2}
	content, err := NewLibrary(reader, 1<<20, nil).WriteMP4(t.Context(), io.Discard, "a", interval, 0)
	require.NoError(t, err)
	require.Equal(t, Content{Intervals: []clock.Interval{interval}}, content)
}
