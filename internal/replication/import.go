package replication

import (
	"context"
	"errors"
	"fmt"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/controlplane"
	"github.com/faircam/faircam/internal/replication/protocol"
	"github.com/faircam/faircam/internal/segment"
)

// Import stores the frames of the ordered plaintext segments that lie in gaps of the camera. They
// become visible together. The caller keeps its references. After any error, including
// ErrImportTooEarly, it is safe to retry.
func (s *Sender) Import(ctx context.Context, camera string, segments []segment.Segment) error {
	if len(segments) == 0 {
		return nil
	}
	// Most fenced owners hold nothing that the successor lacks, and then no epoch is opened.
	trimmed, err := s.trimToGaps(ctx, camera, segments)
	releaseSegments(trimmed)
	if errors.Is(err, controlplane.ErrNotFound) {
		return nil // the camera was removed and its video has expired
	}
	if err != nil || len(trimmed) == 0 {
		return err
	}
	writer, err := s.openWriter(ctx, camera, protocol.WriterOptions{Import: true})
	if err != nil {
		return err
	}
	// Every earlier import is sealed now and any later one seals this one, so these gaps are exclusive.
	trimmed, err = s.trimToGaps(ctx, camera, segments)
	for err == nil && len(trimmed) > 0 {
		if err = writer.Append(ctx, trimmed[0]); err == nil {
			trimmed = trimmed[1:]
		}
	}
	releaseSegments(trimmed)
	if err == nil {
		err = writer.Flush(ctx)
	}
	sealed := make(chan error, 1)
	s.runCore(func() { releaseSegments(writer.core.Close(func(err error) { sealed <- err })) })
	if err != nil {
		return err
	}
	select {
	case err = <-sealed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrClosed
	}
}

// trimToGaps returns new segments with the frames of segments that the camera's log lacks for good.
func (s *Sender) trimToGaps(ctx context.Context, id string, segments []segment.Segment) (trimmed []segment.Segment, err error) {
	bounds := clock.Interval{Start: segments[0].Start, End: segments[len(segments)-1].End}
	coverage, err := s.fetchFinalCoverage(ctx, id, bounds)
	if err != nil {
		return nil, err
	}
	var occupied []clock.Interval
	for _, run := range coverage.Runs {
		occupied = append(occupied, run.Interval())
	}
	for _, missing := range coverage.Missing {
		occupied = append(occupied, missing.Interval)
	}
	sortByStart(occupied, func(interval clock.Interval) clock.Time { return interval.Start })
	for _, gap := range subtractIntervals(addSessionSkew(bounds), occupied) {
		if !gap.Overlaps(bounds) {
			continue
		}
		sourceGap, err := s.alignGap(ctx, segments, gap, coverage.Runs)
		if err == nil {
			trimmed, err = appendParts(trimmed, segments, sourceGap, gap)
		}
		if err != nil {
			return trimmed, err
		}
	}
	return trimmed, nil
}

// fetchFinalCoverage returns the coverage around bounds, unless a writer can still add to it.
func (s *Sender) fetchFinalCoverage(ctx context.Context, id string, bounds clock.Interval) (Coverage, error) {
	camera, err := s.control.FetchCamera(ctx, id)
	if err != nil {
		return Coverage{}, err
	}
	coverage, err := s.reader.listCameraRuns(ctx, camera, addSessionSkew(bounds))
	if err != nil {
		return Coverage{}, err
	}
	if coverage.AcknowledgedUntil < bounds.End && (camera.RemovedAt == 0 || !coverage.isSealed) {
		return Coverage{}, ErrImportTooEarly
	}
	for _, missing := range coverage.Missing {
		if missing.Cause == cluster.CauseUnavailable && missing.Overlaps(bounds) {
			return Coverage{}, fmt.Errorf("list the gaps of camera %q from %s: %w", id, missing.Start, ErrUnavailable)
		}
	}
	return coverage, nil
}

func releaseSegments(segments []segment.Segment) {
	for _, s := range segments {
		s.Body.Release()
	}
}
