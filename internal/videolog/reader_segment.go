package videolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	// readHedgeDelay is how long a read waits for one node before it also asks the next.
	// Past the budget of such hedges, which keeps overloaded disks from doubling their own load, it
	// waits maxReadHedgeDelay for a silent node, and maxBusyReadDelay for one that answers other reads.
	readHedgeDelay      = 100 * time.Millisecond
	maxReadHedgeDelay   = time.Second
	maxBusyReadDelay    = 3 * time.Second
	readHedgesPerSecond = 20
	readHedgeBurst      = 200
	// maxBackgroundReads keeps the queue of a slow link short.
	maxBackgroundReads = 16
	// sealTimeout is how long a read waits for the seal of an epoch to become known.
	sealTimeout = 5 * time.Second
)

var errBeyondWatermark = errors.New("the sequence is above the watermark of an unsealed epoch")

// ReadSegment returns the verified plaintext of an acknowledged segment. The caller releases Body.
func (r *Reader) ReadSegment(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment,
	error) {
	return r.ReadListedSegment(ctx, SegmentInfo{
		Header: segment.Header{Camera: camera, Epoch: epoch, Sequence: sequence, End: clock.MaxTime},
	})
}

// ReadListedSegment is ReadSegment for a segment whose locations are known.
func (r *Reader) ReadListedSegment(ctx context.Context, info SegmentInfo) (segment.Segment, error) {
	return r.readSegment(ctx, info, r.hedgeBudget)
}

// ReadSegmentInBackground is ReadSegment for a caller whose own link may be the bottleneck. It asks a second node
// only when the first is silent or very late.
func (r *Reader) ReadSegmentInBackground(ctx context.Context, camera string, epoch uint32,
	sequence uint64) (segment.Segment, error) {
	select {
	case r.backgroundSlots <- struct{}{}:
		defer func() { <-r.backgroundSlots }()
	case <-ctx.Done():
		return segment.Segment{}, ctx.Err()
	}
	id := segment.Header{Camera: camera, Epoch: epoch, Sequence: sequence, End: clock.MaxTime}
	return r.readSegment(ctx, SegmentInfo{Header: id}, rate.NewLimiter(0, 0))
}

func (r *Reader) readSegment(ctx context.Context, info SegmentInfo,
	hedgeBudget *rate.Limiter) (result segment.Segment, err error) {
	e, err := r.waitUntilVisible(ctx, info.Header)
	if err == nil {
		info.Start, info.End = max(info.Start, e.bound.Start), min(info.End, e.bound.End)
		result, err = r.readFromNodes(ctx, info.Header, e.epoch.Format, r.orderSources(info, e), hedgeBudget)
	}
	if err != nil {
		err = fmt.Errorf("segment %s of camera %q: %w", segment.FormatID(info.Epoch, info.Sequence), info.Camera, err)
	}
	return result, err
}

// RecordAcknowledgement takes the header of a segment event. Reading that segment, or an earlier one of
// its epoch, then needs no request for the owner's watermark.
func (r *Reader) RecordAcknowledgement(header segment.Header) {
	r.mergeEpochState(epochKey{header.Camera, header.Epoch}, epochState{
		announced: protocol.Watermark{Sequence: header.Sequence, End: header.End},
	})
}

// waitUntilVisible returns the epoch that contains a segment.
func (r *Reader) waitUntilVisible(ctx context.Context, id segment.Header) (visibleEpoch, error) {
	for deadline := time.Now().Add(sealTimeout); time.Now().Before(deadline); {
		camera, err := r.getCamera(ctx, id.Camera, id.Epoch)
		if err != nil {
			return visibleEpoch{}, err
		}
		e, err := r.findVisibleEpoch(ctx, camera, id)
		if errors.Is(err, errBeyondWatermark) {
			current, isConfirmed := r.confirmView(ctx, camera, e)
			if current != nil {
				e, err = r.findVisibleEpoch(ctx, *current, id)
			}
			if errors.Is(err, errBeyondWatermark) && isConfirmed && e.isExact && !e.isFenced {
				err = ErrNotFound
			}
		}
		if !errors.Is(err, errBeyondWatermark) {
			return e, err
		}
		if !concurrency.Sleep(ctx, retryDelay) {
			return visibleEpoch{}, ctx.Err()
		}
	}
	return visibleEpoch{}, ErrUnavailable
}

// findVisibleEpoch returns the visible part of the epoch of id, with an error unless it contains the segment.
func (r *Reader) findVisibleEpoch(ctx context.Context, camera cluster.Camera, id segment.Header) (visibleEpoch, error) {
	epoch, found := camera.GetEpoch(id.Epoch)
	switch {
	case id.Epoch == 0 || id.Sequence == 0 || id.Epoch > camera.LastEpoch || !found && camera.ExpiredBefore == 0:
		return visibleEpoch{}, ErrNotFound
	case !found:
		return visibleEpoch{}, ErrExpired
	}
	isVisible := func(bound protocol.Watermark) bool { return id.Sequence <= bound.Sequence }
	if announced := r.getEpochState(epochKey{id.Camera, id.Epoch}).announced; epoch.Seal == nil && isVisible(announced) {
		return visibleEpoch{epoch: epoch, bound: announced}, nil
	}
	switch e := r.resolveEpoch(ctx, id.Camera, epoch, isVisible); {
	case isVisible(e.bound):
		return e, nil
	case epoch.Seal == nil:
		return e, errBeyondWatermark
	case e.isExact:
		return e, ErrNotFound
	default:
		return e, ErrUnavailable
	}
}

// orderSources returns the epoch's members, the likeliest holders of the segment first.
func (r *Reader) orderSources(info SegmentInfo, e visibleEpoch) []string {
	previous := r.getEpochState(epochKey{info.Camera, info.Epoch}).source
	getScore := func(node string) (score int) {
		if slices.Contains(info.Nodes, node) {
			score += 2
		}
		if node == previous {
			score++
		}
		if r.isDown(node) {
			score -= 4
		}
		return score
	}
	nodes := protocol.ListMembers(r.control, e.epoch)
	slices.SortStableFunc(nodes, func(a, b string) int { return getScore(b) - getScore(a) })
	return nodes
}

func (r *Reader) isDown(name string) bool {
	node, _ := r.control.GetNode(name)
	return node.DownSince != 0
}

// readFromNodes asks nodes in turn until one returns a valid copy. It moves on when a node fails,
// lacks the segment or exceeds readHedgeDelay. It waits only minRequiredAnswerTimeout for nodes that are down. A node
// that can decode the segment is asked again for that, after the others that answer.
func (r *Reader) readFromNodes(ctx context.Context, id segment.Header, format cluster.EpochFormat,
	nodes []string, hedgeBudget *rate.Limiter) (segment.Segment, error) {
	request := protocol.NewReadRequest(id)
	answers, modes := make(chan *answer, 2*len(nodes)), make([]protocol.ReadMode, len(nodes))
	var lastDeletion protocol.LastDeletion
	failure, pending := ErrDataLost, slices.Clone(nodes)
	askedCount, answerCount, silentCount, askedAt := 0, 0, 0, time.Now()
	defer func() {
		if answerCount < askedCount {
			go releaseAnswers(answers, askedCount-answerCount)
		}
	}()
	askNextNode := func() {
		if askedCount < len(nodes) {
			name := nodes[askedCount]
			request.Mode = modes[askedCount]
			r.client.Call(name, request, func(response protocol.Response) { answers <- &answer{name, response} })
			askedCount, askedAt = askedCount+1, time.Now()
		}
	}
	askNextNode()
	for answerCount < len(nodes) {
		select {
		case received := <-answers:
			answerCount++
			pending = slices.DeleteFunc(pending, func(name string) bool { return name == received.node })
			err := r.openSegment(&received.Segment, id, format)
			if err == nil {
				r.mergeEpochState(epochKey{id.Camera, id.Epoch}, epochState{source: received.node})
				received.Segment.Provenance = received.Provenance
				return received.Segment, nil
			}
			received.Segment.Body.Release()
			lastDeletion = lastDeletion.Merge(received.LastDeletion)
			if len(received.CodedRuns) > 0 && len(nodes) < cap(answers) {
				position := askedCount
				for position < len(nodes) && !r.isDown(nodes[position]) && r.client.GetSilence(nodes[position], protocol.KindRead) < readHedgeDelay {
					position++
				}
				nodes, modes = slices.Insert(nodes, position, received.node), slices.Insert(modes, position, protocol.ReadDecoded)
				pending = append(pending, received.node)
			}
			if received.Status != protocol.StatusOK && received.Status != protocol.StatusNotFound {
				silentCount++
			}
			refusal := received.DescribeRefusal(received.node)
			switch {
			case refusal != "":
				r.logRefusal(id.Camera, refusal)
				failure = fmt.Errorf("%w: %s", ErrUnavailable, refusal)
			case received.Status == protocol.StatusOK:
				r.logRefusal(id.Camera, fmt.Sprintf("node %s returned an invalid copy: %s", received.node, err))
				if errors.Is(failure, ErrDataLost) {
					failure = fmt.Errorf("%w: %w", ErrDataLost, err)
				}
			case received.Status != protocol.StatusNotFound && !errors.Is(failure, ErrUnavailable):
				failure = fmt.Errorf("%w: node %s is unreachable", ErrUnavailable, received.node)
			}
			askNextNode()
		case <-time.After(readHedgeDelay):
			if answerCount == len(nodes)-1 && r.isDeleted(id, lastDeletion, silentCount+1) {
				return segment.Segment{}, ErrExpired
			}
			if askedCount == len(nodes) && time.Since(askedAt) >= minRequiredAnswerTimeout &&
				!slices.ContainsFunc(pending, func(name string) bool { return !r.isDown(name) }) {
				return segment.Segment{}, fmt.Errorf("%w: nodes %v are down", ErrUnavailable, pending)
			}
			if askedCount < len(nodes) && (r.isOverdue(nodes[askedCount-1], time.Since(askedAt)) || hedgeBudget.Allow()) {
				askNextNode()
			}
		case <-ctx.Done():
			return segment.Segment{}, ctx.Err()
		}
	}
	if r.isDeleted(id, lastDeletion, silentCount) {
		failure = ErrExpired
	}
	return segment.Segment{}, failure
}

// isDeleted reports whether deletion explains why no answering member has a segment. A read by ID has no Size and only
// its epoch's times, so with one silent member the other holder's answer decides.
func (r *Reader) isDeleted(id segment.Header, deletion protocol.LastDeletion, silentCount int) bool {
	if id.Size == 0 && !cluster.GetRedundancy().CanLoseVideo(silentCount) {
		silentCount = 0
	}
	return deletion.Covers(id.Epoch, id.Sequence, id.End) &&
		!slices.ContainsFunc(r.getRetention(id.Camera).ListRetained(silentCount, deletion),
			clock.Interval{Start: id.Start, End: min(id.End, deletion.Run.End)}.Overlaps)
}

// releaseAnswers returns the bodies of the next count answers to the pool. A node's collection pacer does not count an
// abandoned buffer as garbage, so a burst of hedges would raise the RSS by a segment each.
func releaseAnswers(answers <-chan *answer, count int) {
	for range count {
		(<-answers).Segment.Body.Release()
	}
}

// isOverdue reports whether a read that has waited for node may ask another without a budget.
func (r *Reader) isOverdue(node string, waitTime time.Duration) bool {
	return waitTime >= maxBusyReadDelay ||
		min(waitTime, r.client.GetSilence(node, protocol.KindRead)) >= maxReadHedgeDelay
}

// openSegment makes s plaintext and verifies that it is an intact copy of the segment id. Whoever can write to a disk
// can forge a checksum, so an unencrypted copy is accepted only if control says that the epoch has such copies.
func (r *Reader) openSegment(s *segment.Segment, id segment.Header, format cluster.EpochFormat) error {
	switch {
	case s.Body == nil || s.Camera != id.Camera || s.Epoch != id.Epoch || s.Sequence != id.Sequence:
		return errors.New("the answer lacks the requested segment")
	case s.Encrypted || format == cluster.FormatPlaintext:
	case format != cluster.FormatUndeclared:
		return errors.New("the copy is unencrypted although its epoch is encrypted")
	case !r.AcceptsUndeclaredPlaintext:
		return errors.New(
			"the copy is unencrypted: if --store-plaintext recorded it, start the gateways with --read-plaintext")
	}
	return r.cipher.Decrypt(s)
}
