package videolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// MaxImportDuration is the longest that an import waits for an unfinished one of another node.
const MaxImportDuration = 2 * time.Minute

// Import stores the frames of the ordered plaintext segments that lie in gaps of the camera. They
// become visible together. The caller keeps its references. It returns ErrImportTooEarly after filling
// the gaps before the log's end, if segments extend past that. After any error it is safe to retry.
func (s *Sender) Import(ctx context.Context, id string, segments []segment.Segment) error {
	return s.importSegments(ctx, id, segments, false)
}

// ImportMatched is Import, but skips each gap where only capture times could tell whether segments
// are adjacent to a run. It returns ErrImportUnmatched after filling the other gaps.
func (s *Sender) ImportMatched(ctx context.Context, id string, segments []segment.Segment) error {
	return s.importSegments(ctx, id, segments, true)
}

func (s *Sender) importSegments(ctx context.Context, id string, segments []segment.Segment, requireMatch bool) error {
	if len(segments) == 0 {
		return nil
	}
	// Most fenced owners hold nothing that the successor lacks, and then no epoch is opened.
	plan, err := s.planImport(ctx, id, segments, requireMatch)
	releaseSegments(plan.parts)
	switch {
	case errors.Is(err, controlclient.ErrNotFound):
		return nil // the camera was removed and its video has expired
	case err != nil || len(plan.parts) == 0:
	case s.hasPrecedingImport(plan.camera):
		err = ErrImportInProgress
	default:
		err = s.writeImportEpoch(ctx, id, segments, requireMatch)
	}
	if err = cmp.Or(err, plan.skipError); err == nil && !plan.isComplete {
		return ErrImportTooEarly
	}
	return err
}

// hasPrecedingImport reports whether a node with precedence over this one is importing. Each import
// aborts the unfinished ones, so two nodes with slow storage would abort each other's forever.
func (s *Sender) hasPrecedingImport(camera cluster.Camera) bool {
	ranks, name := []string{camera.Standby, camera.Owner}, s.env.Config.Name
	return slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
		return epoch.Import && epoch.Seal == nil && s.env.Clock.Now().Sub(epoch.OpenedAt) < MaxImportDuration &&
			cmp.Or(slices.Index(ranks, epoch.Owner)-slices.Index(ranks, name), cmp.Compare(epoch.Owner, name)) > 0
	})
}

func (s *Sender) writeImportEpoch(ctx context.Context, camera string, segments []segment.Segment,
	requireMatch bool) error {
	var notifications []func()
	options := protocol.WriterOptions{Import: true}
	if s.onImport != nil {
		options.OnAcknowledge = func(header segment.Header, machines []string) {
			notifications = append(notifications, func() { s.onImport(header, machines) })
		}
	}
	writer, err := s.openWriter(ctx, camera, options)
	if err != nil {
		return err
	}
	// Every earlier import is sealed now and any later one seals this one, so these gaps are exclusive.
	plan, err := s.planImport(ctx, camera, segments, requireMatch)
	trimmed := plan.parts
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
	onSealed := func(err error) {
		if err == nil {
			s.callbacks = append(s.callbacks, notifications...)
		}
		s.callbacks = append(s.callbacks, func() { sealed <- err })
	}
	s.runCore(func() { releaseSegments(writer.core.Close(onSealed)) })
	if err != nil {
		return err
	}
	select {
	case err = <-sealed:
		return cmp.Or(err, plan.skipError)
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrClosed
	}
}

// importPlan is what an import can add to a log now.
type importPlan struct {
	camera cluster.Camera
	// parts are new segments with the frames that the log lacks and that no writer can add.
	parts []segment.Segment
	// isComplete is false if some of the frames lie past the end of a log that can still grow.
	isComplete bool
	// skipError is ErrImportUnmatched if parts omits the frames of a gap, and otherwise nil.
	skipError error
}

func (s *Sender) planImport(ctx context.Context, id string, segments []segment.Segment,
	requireMatch bool) (plan importPlan, err error) {
	if plan.camera, err = s.control.FetchCamera(ctx, id); err != nil {
		return plan, err
	}
	bounds := clock.Interval{Start: segments[0].Start, End: segments[len(segments)-1].End}
	coverage, err := s.reader.listCameraRuns(ctx, plan.camera, addMargin(bounds, framematch.MaxCommonOffset))
	if err != nil {
		return plan, err
	}
	plan.isComplete = coverage.AcknowledgedUntil >= bounds.End || plan.camera.RemovedAt != 0 && coverage.isSealed
	if !plan.isComplete {
		bounds.End = coverage.AcknowledgedUntil
	}
	if bounds.Start >= bounds.End {
		return plan, nil
	}
	for _, missing := range coverage.Missing {
		if missing.Cause == cluster.CauseUnavailable && missing.Overlaps(bounds) {
			return plan, fmt.Errorf("list the gaps of camera %q from %s: %w", id, missing.Start, ErrUnavailable)
		}
	}
	for _, gap := range coverage.listGaps(addMargin(bounds, framematch.MaxCommonOffset)) {
		if err == nil && gap.Overlaps(bounds) {
			plan.parts, err = s.appendGapParts(ctx, plan.parts, segments, gap, coverage.Runs, requireMatch)
		}
		if errors.Is(err, ErrImportUnmatched) {
			plan.skipError, err = err, nil
		}
	}
	return plan, err
}

func releaseSegments(segments []segment.Segment) {
	for _, s := range segments {
		s.Body.Release()
	}
}
