package videolog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// MaxImportDuration is the longest that an import waits for an unfinished one of another node.
const MaxImportDuration = 2 * time.Minute

// GapListing is a linearizable Coverage, with the gaps that only an import can fill.
type GapListing struct {
	Coverage
	Camera cluster.Camera
	// Gaps are in time order, are clipped to the interval, and end by AcknowledgedUntil unless IsFinal.
	Gaps []clock.Interval
	// IsFinal is true if no writer can append to the log before the end of the caller's video.
	IsFinal bool
}

// FetchGaps lists the gaps of a camera in interval. They stay valid only while the caller has an open ImportEpoch.
// If the camera's writer is idle, they include the time from the end of the log to videoEnd.
func (s *Sender) FetchGaps(ctx context.Context, id string, interval clock.Interval,
	videoEnd clock.Time) (listing GapListing, err error) {
	if listing.Camera, err = s.control.FetchCamera(ctx, id); err != nil {
		return listing, err
	}
	if listing.Coverage, err = s.reader.listCameraRuns(ctx, listing.Camera, interval); err != nil {
		return listing, err
	}
	switch {
	case listing.Camera.RemovedAt != 0 && listing.isSealed:
		listing.IsFinal = true
	case listing.AcknowledgedUntil < videoEnd && s.raiseImportFloor(ctx, listing.Coverage, videoEnd):
		listing.IsFinal, interval.End = true, min(interval.End, videoEnd)
	default:
		interval.End = min(interval.End, listing.AcknowledgedUntil)
	}
	// Earlier video is of a forgotten camera with the same ID. A session can start at the keyframe before the admission.
	interval.Start = max(interval.Start, listing.Camera.AdmittedAt.Add(-cluster.MaxKeyframeDistance))
	listing.Gaps = listing.listGaps(interval, listHeldSurroundings(&listing.Camera))
	return listing, nil
}

// raiseImportFloor reports whether the camera's writer has promised to add nothing to coverage before floor.
func (s *Sender) raiseImportFloor(ctx context.Context, coverage Coverage, floor clock.Time) (isRaised bool) {
	if !coverage.Exact || floor > s.env.Clock.Now() {
		return false
	}
	newest := coverage.newest
	request := protocol.Request{
		Kind: protocol.KindGetWatermark, Camera: coverage.camera.ID, Epoch: newest.epoch.Number, ImportFloor: floor,
	}
	s.reader.queryNodes(ctx, []string{newest.epoch.Owner}, request, requiredAnswerTimeout,
		func(received answer) time.Duration {
			isRaised = received.ImportFloor >= floor && received.Committed.Sequence == newest.bound.Sequence
			return 0
		})
	return isRaised
}

// ImportEpoch stores segments in gaps of a log. They become visible together, at Commit.
type ImportEpoch struct {
	*Writer
	acknowledged []SegmentInfo // guarded by the sender's mutex
}

// OpenImport opens an import epoch and seals every unfinished one as empty, so imports exclude each other. It
// returns ErrImportInProgress instead of aborting the import of a node with precedence.
func (s *Sender) OpenImport(ctx context.Context, camera cluster.Camera) (_ *ImportEpoch, err error) {
	if s.hasPrecedingImport(camera) {
		return nil, ErrImportInProgress
	}
	epoch := &ImportEpoch{}
	epoch.Writer, err = s.openWriter(ctx, camera.ID, protocol.WriterOptions{
		Import: true,
		OnAcknowledge: func(header segment.Header, machines []string) {
			epoch.acknowledged = append(epoch.acknowledged, SegmentInfo{Header: header, Machines: machines})
		},
	})
	if err != nil {
		return nil, err
	}
	return epoch, nil
}

// hasPrecedingImport reports whether a node with precedence over this one is importing. Each import
// aborts the unfinished ones, so two nodes with slow storage would abort each other's forever.
func (s *Sender) hasPrecedingImport(camera cluster.Camera) bool {
	ranks, name := []string{camera.Standby, camera.Owner}, s.env.Name
	return slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
		return epoch.Import && epoch.Seal == nil && s.env.Clock.Now().Sub(epoch.OpenedAt) < MaxImportDuration &&
			cmp.Or(slices.Index(ranks, epoch.Owner)-slices.Index(ranks, name), cmp.Compare(epoch.Owner, name)) > 0
	})
}

// Commit seals the epoch and returns its segments. After an error they may or may not become visible.
func (e *ImportEpoch) Commit(ctx context.Context) ([]SegmentInfo, error) {
	if err := e.Flush(ctx); err != nil {
		return nil, err
	}
	sealed := make(chan error, 1)
	e.sender.runCore(func() { e.core.Close(func(err error) { sealed <- err }) })
	select {
	case err := <-sealed:
		if err != nil {
			return nil, err
		}
		return e.acknowledged, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-e.sender.ctx.Done():
		return nil, ErrClosed
	}
}

// Abandon releases an epoch, and does nothing after Commit. Its acknowledged segments may still become visible.
func (e *ImportEpoch) Abandon() {
	for _, unacknowledged := range e.Close() {
		unacknowledged.Body.Release()
	}
}
