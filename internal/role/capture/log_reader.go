package capture

import (
	"context"
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/videolog"
)

// maxJoinDistance is how far from a gap the log can contain the proof of a join: a GOP, and a time error as long.
const maxJoinDistance = 2 * maxKeyframeWait

// neighborReader reads the stored frames on both sides of the gaps of one camera. It keeps the descriptions of the
// segments that it has read, so it serves one join or import.
type neighborReader struct {
	fetchSegment segmentFetcher
	backlog      *backlog
	cache        map[segmentID]storedSegment
}

type segmentFetcher func(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error)

type segmentID struct {
	epoch    uint32
	sequence uint64
}

type storedSegment struct {
	clock.Interval
	checksum uint32
	frames   []join.Frame
	next     join.Frame // the keyframe that followed it in its writer's session, or zero
}

func newNeighborReader(fetchSegment segmentFetcher, b *backlog) *neighborReader {
	return &neighborReader{fetchSegment: fetchSegment, backlog: b, cache: map[segmentID]storedSegment{}}
}

// readLeft returns the frames before gapStart that join.Fit needs for run, and sets run.OwnStart. logRuns is ordered
// by End, and a run may contain gaps. With an error it returns the frames that it has read.
func (r *neighborReader) readLeft(ctx context.Context, logRuns []segment.Run, gapStart clock.Time,
	run *backlogRun) (left []join.Frame, err error) {
	run.OwnStart = r.backlog.locateOwnEdge(*run, logEdge{time: gapStart}, true)
	edge := gapStart
	for _, logRun := range slices.Backward(logRuns) {
		if logRun.End != edge {
			continue
		}
		for sequence := logRun.Last; sequence >= logRun.First; sequence-- {
			if run.OwnStart.IsKnown || len(left) > 1 && !run.NeedsEarlierFrames(left) {
				return left, nil
			}
			stored, err := r.readSegment(ctx, segmentID{logRun.Epoch, sequence})
			if err != nil {
				return left, ignoreDeletion(err)
			}
			if stored.End != edge || gapStart.Sub(edge) > maxJoinDistance {
				return left, nil
			}
			if len(left) == 0 {
				run.leftEdge, run.leftNext = logEdge{gapStart, optionalChecksum{stored.checksum, true}}, stored.next
				run.OwnStart = r.backlog.locateOwnEdge(*run, run.leftEdge, true)
			}
			left, edge = slices.Concat(stored.frames, left), stored.Start
		}
	}
	return left, nil
}

// readRight mirrors readLeft. If the contiguous video ends before it has enough frames, it returns that end as
// truncatedAt.
func (r *neighborReader) readRight(ctx context.Context, logRuns []segment.Run, gapEnd clock.Time,
	run *backlogRun) (right []join.Frame, truncatedAt clock.Time, err error) {
	run.OwnEnd = r.backlog.locateOwnEdge(*run, logEdge{time: gapEnd}, false)
	isEnough := func() bool { return run.OwnEnd.IsKnown || len(right) > 0 && !run.NeedsLaterFrames(right) }
	edge := gapEnd
	for _, logRun := range logRuns {
		if logRun.Start != edge {
			continue
		}
		for sequence := logRun.First; sequence <= logRun.Last && (!isEnough() || len(right) == 1 && !run.OwnEnd.IsKnown); sequence++ {
			stored, err := r.readSegment(ctx, segmentID{logRun.Epoch, sequence})
			if err != nil {
				return right, 0, ignoreDeletion(err)
			}
			if len(right) == 0 {
				run.OwnEnd = r.backlog.locateOwnEdge(*run, logEdge{gapEnd, optionalChecksum{stored.checksum, true}}, false)
			}
			right = append(right, stored.frames...)
		}
		edge = logRun.End
	}
	if len(right) > 0 && !isEnough() {
		truncatedAt = edge
	}
	return right, truncatedAt, nil
}

func (r *neighborReader) readSegment(ctx context.Context, id segmentID) (storedSegment, error) {
	if cached, found := r.cache[id]; found {
		return cached, nil
	}
	plaintext, err := r.fetchSegment(ctx, r.backlog.camera, id.epoch, id.sequence)
	if err != nil {
		return storedSegment{}, err
	}
	defer plaintext.Body.Release()
	frames, err := describeFrames(plaintext, join.DescribeStoredFrame)
	if err != nil {
		return storedSegment{}, err
	}
	provenance := plaintext.Provenance
	r.cache[id] = storedSegment{
		Interval: plaintext.Interval(), checksum: plaintext.CRC32C, frames: frames,
		next: join.Frame{Earliest: provenance.NextEarliest, Latest: provenance.NextLatest, KeyframeHash: provenance.NextHash},
	}
	return r.cache[id], nil
}

// ignoreDeletion returns nil for a segment that will never be readable. The join then does without it.
func ignoreDeletion(err error) error {
	if errors.Is(err, videolog.ErrExpired) || errors.Is(err, videolog.ErrDataLost) || errors.Is(err, segment.ErrCorrupt) {
		return nil
	}
	return err
}
